#include "cluster/spans/span_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "cluster/cluster_settings.h"
#include "cluster/spans/document_keys.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

// Forgetting an owner can only make a span's erasure earlier.
constexpr size_t kMaxOwnerCount = 8;
// The time for which the record of a broken `store: false` stream lasts.
constexpr Duration kUnstoredOwnerLifetime = std::chrono::seconds(20);

// Plans with equal keys are the same to the scheduler. A layout key covers the compression.
using PlanKey = std::tuple<std::string, std::vector<TokenRange>, std::vector<TokenRange>>;

PlanKey BuildPlanKey(const wire::SpanIdentity& identity, const wire::Plan& plan) {
  return {identity.layout_key(), DecodeRanges(plan.slices()),
          DecodeRanges(plan.seven_bit_ranges())};
}

// Allocator headers, map nodes and names add about half to what protobuf reports.
int64_t EstimateHeapBytes(const google::protobuf::Message& message) {
  return static_cast<int64_t>(message.SpaceUsedLong()) * 3 / 2;
}

int64_t EstimateIndexBytes(const CachedSpan& span, int layer_count) {
  constexpr int64_t kChunkOverheadBytes = 112;  // Its pointer, control block and checksum.
  int64_t byte_count = int64_t{sizeof(span)} + EstimateHeapBytes(span.identity) +
                       EstimateHeapBytes(span.origin.plan) +
                       EstimateHeapBytes(span.origin.BuildOwner()) +
                       layer_count * kChunkOverheadBytes;
  for (const wire::SpanOwner& owner : span.owners) byte_count += EstimateHeapBytes(owner);
  return byte_count;
}

}  // namespace

wire::SpanOwner SpanOrigin::BuildOwner() const {
  wire::SpanOwner owner;
  owner.set_response_id(response_id);
  owner.set_principal(principal);
  owner.set_document_key(document_key);
  owner.mutable_prefix_keys()->Assign(prefix_keys.begin(), prefix_keys.end());
  owner.set_is_unstored(is_unstored);
  return owner;
}

SpanOrigin BuildSpanOrigin(const wire::ResponseHeader& header, const std::string& block_keys) {
  return {header.response_id(), block_keys.substr(0, kKeyByteCount), header.plan(),
          header.principal(),   ComputeDocumentKey(header),          ListPrefixKeys(header),
          header.is_temporary()};
}

SpanOrigin BuildSpanOrigin(const wire::SpanFileMetadata& file) {
  const wire::SpanFileUse& use = file.last_use();
  return {use.response_id(),  file.first_block_key(),
          file.plan(),        use.principal(),
          use.document_key(), {use.prefix_keys().begin(), use.prefix_keys().end()}};
}

uint64_t ComputeChecksum(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

SpanPin SpanCache::PinSpan(const wire::SpanIdentity& identity, const SpanOrigin& origin,
                           int usable_end) {
  const std::string name = ComputeSpanName(identity);
  std::shared_ptr<CachedSpan>& span = spans_[name];
  if (!span) {
    span = std::make_shared<CachedSpan>(CachedSpan{
        .name = name,
        .identity = identity,
        .complete_byte_count =
            context_.planner.CountSpanBytes(DecodePlan(origin.plan), DecodeSpan(identity))});
  }
  span->origin = origin;
  span->response_ids.insert(origin.response_id);
  span->last_use_time = context_.GetTime();
  if (usable_end >= identity.range().end()) AddOwner(*span, origin.BuildOwner());
  span_byte_count_ -= CountSpanBytes(*span);
  span->index_byte_count = EstimateIndexBytes(*span, context_.GetModel().layer_count);
  span_byte_count_ += CountSpanBytes(*span);
  return span;
}

void SpanCache::AdoptOwner(const std::string& name, const wire::SpanOwner& owner) {
  const auto found = spans_.find(name);
  if (found != spans_.end() && found->second->owners.empty()) AddOwner(*found->second, owner);
}

void SpanCache::AddOwner(CachedSpan& span, wire::SpanOwner owner) {
  if (context_.is_deleted(owner.response_id(), owner.principal()) ||
      context_.HasDeletedBlob(owner.prefix_keys()))
    return;
  if (owner.is_unstored()) unstored_activity_times_[owner.response_id()] = context_.GetTime();
  RemoveOwners(span, [&](const wire::SpanOwner& earlier) {
    return earlier.principal() == owner.principal() &&
           earlier.document_key() == owner.document_key();
  });
  if (span.owners.size() == kMaxOwnerCount) {
    owner_index_.RemoveName(span.owners.front(), span.name);
    span.owners.erase(span.owners.begin());
  }
  owner_index_.AddName(owner, span.name);
  span.owners.push_back(std::move(owner));
}

void SpanCache::RemoveOwners(CachedSpan& span, const SpanOwnerPredicate& is_removed) {
  std::erase_if(span.owners, [&](const wire::SpanOwner& owner) {
    if (!is_removed(owner)) return false;
    owner_index_.RemoveName(owner, span.name);
    return true;
  });
}

SpanPin SpanCache::FindSpan(const std::string& name) const {
  const auto found = spans_.find(name);
  return found == spans_.end() ? nullptr : found->second;
}

bool SpanCache::IsComplete(const CachedSpan& span) const {
  return std::ssize(span.chunks) == context_.GetModel().layer_count;
}

bool SpanCache::AppendChunk(const std::string& name, int layer, SharedBytes bytes,
                            uint64_t checksum) {
  const auto found = spans_.find(name);
  if (found == spans_.end()) return false;
  CachedSpan& span = *found->second;
  if (IsComplete(span) || layer != std::ssize(span.chunks)) return false;
  span.checksums.push_back(checksum);
  span_byte_count_ -= CountSpanBytes(span);
  span.chunks.push_back(std::move(bytes));
  span_byte_count_ += CountSpanBytes(span);
  if (IsComplete(span)) {
    span.is_erased |= span.owners.empty();
    changed_names_.insert(name);
  }
  return true;
}

std::vector<wire::SpanIdentity> SpanCache::OfferUsableSpans(const std::string& response_id,
                                                            const Plan& plan,
                                                            const std::string& block_keys) {
  std::vector<wire::SpanIdentity> identities;
  for (const auto& [name, span] : spans_) {
    if (IsComplete(*span) && !span->may_be_corrupt &&
        (!span->is_erased || span->response_ids.contains(response_id)) &&
        FindUsableEnd(span->identity, plan, block_keys) > span->identity.range().begin()) {
      identities.push_back(span->identity);
      span->last_use_time = context_.GetTime();
    }
  }
  return identities;
}

void SpanCache::EraseOwners(const SpanOwnerPredicate& is_erased) {
  for (const std::string& name : owner_index_.FindNames(is_erased)) {
    const std::shared_ptr<CachedSpan>& span = spans_.at(name);
    RemoveOwners(*span, is_erased);
    if (!span->owners.empty()) continue;
    span->is_erased = true;
    changed_names_.insert(name);
    if (span.use_count() == 1) RemoveSpan(name);
  }
}

void SpanCache::ExpireUnstoredOwners(const std::function<bool(const std::string&)>& is_active) {
  const Instant now = context_.GetTime();
  for (auto& [response_id, time] : unstored_activity_times_) {
    if (is_active(response_id)) time = now;
  }
  const auto is_expired = [&](const auto& entry) {
    return now - entry.second > kUnstoredOwnerLifetime;
  };
  if (std::erase_if(unstored_activity_times_, is_expired) == 0) return;
  EraseOwners([&](const wire::SpanOwner& owner) {
    return owner.is_unstored() && !unstored_activity_times_.contains(owner.response_id());
  });
}

void SpanCache::EraseCorruptSpans(const std::string& first_block_key) {
  for (auto& [name, span] : spans_) {
    if (span->origin.first_block_key != first_block_key) continue;
    span->is_erased = span->may_be_corrupt = true;
    changed_names_.insert(name);
  }
}

void SpanCache::EvictSpans(int64_t limit_bytes) {
  const Instant now = context_.GetTime();
  std::vector<const CachedSpan*> unpinned;
  int64_t total_bytes = file_index_byte_count_;
  for (auto& [name, span] : spans_) {
    total_bytes += span->complete_byte_count + span->index_byte_count;
    if (span.use_count() > 1) {
      span->last_use_time = now;
    } else {
      unpinned.push_back(span.get());
    }
  }
  const Duration lifetime = ComputeCacheLifetime(context_.retention_period);
  const auto is_reusable = [&](const CachedSpan* span) {
    return !span->is_erased && IsComplete(*span) && now - span->last_use_time <= lifetime;
  };
  // A span that was just used or offered can be the input of a placement that is about to start.
  // Among spans of equal age, later positions go first: they are unusable without earlier ones.
  const auto get_rank = [&](const CachedSpan* span) {
    return std::tuple(is_reusable(span), now - span->last_use_time < context_.timing.lease_duration,
                      span->is_in_whole_context, span->last_use_time,
                      -span->identity.range().begin());
  };
  if (total_bytes > limit_bytes) std::ranges::stable_sort(unpinned, {}, get_rank);
  cached_context_bytes_ = 0;
  for (const CachedSpan* span : unpinned) {
    if (total_bytes > limit_bytes || !is_reusable(span)) {
      total_bytes -= span->complete_byte_count + span->index_byte_count;
      RemoveSpan(span->name);
    } else if (span->is_in_whole_context) {
      cached_context_bytes_ += span->complete_byte_count;
    }
  }
}

void SpanCache::RemoveSpan(const std::string& name) {
  const auto found = spans_.find(name);
  if (IsComplete(*found->second)) changed_names_.insert(name);
  for (const wire::SpanOwner& owner : found->second->owners) owner_index_.RemoveName(owner, name);
  span_byte_count_ -= CountSpanBytes(*found->second);
  spans_.erase(found);
}

void SpanCache::ListFile(const std::string& name, const wire::SpanFileMetadata& file) {
  const auto [entry, is_new] = listed_files_.try_emplace(name);
  if (!is_new) return;
  auto& [span, index_byte_count] = entry->second;
  *span.mutable_identity() = file.identity();
  *span.mutable_plan() = file.plan();
  index_byte_count = EstimateHeapBytes(span) + EstimateHeapBytes(file);
  file_index_byte_count_ += index_byte_count;
  changed_names_.insert(name);
}

void SpanCache::UnlistFile(const std::string& name) {
  const auto entry = listed_files_.extract(name);
  if (!entry) return;
  file_index_byte_count_ -= entry.mapped().index_byte_count;
  changed_names_.insert(entry.key());
}

void SpanCache::PublishChanges() {
  const NodeId& scheduler = context_.view.scheduler;
  if (!context_.view.IsReachable(scheduler)) {
    informed_scheduler_ = {};
    changed_names_.clear();
    return;
  }
  const std::pair current_scheduler(scheduler, context_.view.nodes.at(scheduler).incarnation);
  const bool replaces_all = current_scheduler != informed_scheduler_;
  if (!replaces_all && changed_names_.empty()) return;
  informed_scheduler_ = current_scheduler;
  if (replaces_all) {
    for (const auto& [name, span] : spans_) changed_names_.insert(name);
    for (const auto& [name, span] : listed_files_) changed_names_.insert(name);
  }
  wire::CacheUpdate update;
  update.set_replaces_all(replaces_all);
  std::map<PlanKey, std::vector<const wire::SpanIdentity*>> identities;
  std::map<PlanKey, const wire::Plan*> plans;
  const auto add_span = [&](const wire::SpanIdentity& identity, const wire::Plan& plan) {
    const PlanKey key = BuildPlanKey(identity, plan);
    identities[key].push_back(&identity);
    plans[key] = &plan;
  };
  for (const std::string& name : std::exchange(changed_names_, {})) {
    const SpanPin span = FindSpan(name);
    if (span && IsComplete(*span) && !span->is_erased) {
      add_span(span->identity, span->origin.plan);
    } else if (const auto file = listed_files_.find(name); file != listed_files_.end()) {
      add_span(file->second.span.identity(), file->second.span.plan());
    } else {
      update.add_removed_names(name);
    }
  }
  for (const auto& [key, group] : identities) {
    for (const wire::SpanIdentity* identity : group) {
      wire::CacheUpdate::Span& added = *update.add_added_spans();
      *added.mutable_identity() = *identity;
      if (identity == group.front()) *added.mutable_plan() = *plans.at(key);
    }
  }
  // No update may overtake an earlier one.
  const Lane lane =
      unacknowledged_update_ids_.contains(scheduler) ? Lane::kRepair : SelectLaneBySize(update);
  if (lane == Lane::kRepair)
    update.set_update_id(unacknowledged_update_ids_[scheduler] = context_.CreateId());
  *context_.AddMessage(scheduler, lane).mutable_cache_update() = std::move(update);
}

void SpanCache::HandleUpdateAck(const NodeId& scheduler, const wire::CacheUpdateAck& ack) {
  const auto found = unacknowledged_update_ids_.find(scheduler);
  if (found != unacknowledged_update_ids_.end() && found->second == ack.update_id())
    unacknowledged_update_ids_.erase(found);
}

void SpanCache::HandleConnectionReset(const NodeId& peer) {
  if (peer == informed_scheduler_.first) informed_scheduler_ = {};
}

int64_t SpanCache::EstimateBytes(const CachedSpan& span, int64_t layer_count) const {
  return span.complete_byte_count * layer_count / context_.GetModel().layer_count;
}

int64_t SpanCache::CountSpanBytes(const CachedSpan& span) const {
  if (span.chunks.empty()) return 0;
  return EstimateBytes(span, std::ssize(span.chunks)) + span.index_byte_count;
}

}  // namespace seqsplit
