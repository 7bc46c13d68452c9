#include "cluster/replication/replica.h"

#include <algorithm>
#include <iterator>

namespace seqsplit {
namespace {

constexpr int kExpiryCheckCountPerTick = 16;

bool HasSameLocations(const wire::RecordSummary& summary, const wire::LocationUpdate& update) {
  return std::ranges::equal(
      summary.locations(), update.locations(), [](const auto& left, const auto& right) {
        return left.node() == right.node() && left.disk_id() == right.disk_id();
      });
}

std::set<std::string> ListIndexKeys(const wire::RecordMetadata& metadata) {
  return {"", metadata.idempotency_key()};
}

// Checks the summaries from `cursor` on, and advances it.
std::vector<std::string> FindExpiredIds(const std::map<std::string, wire::RecordSummary>& summaries,
                                        const ClusterClock& clock, std::string& cursor) {
  std::vector<std::string> expired_ids;
  auto entry = summaries.lower_bound(cursor);
  for (int count = 0; count < kExpiryCheckCountPerTick && entry != summaries.end();
       ++count, ++entry) {
    if (clock.IsExpired(entry->second.metadata())) expired_ids.push_back(entry->first);
  }
  cursor = entry == summaries.end() ? "" : entry->first;
  return expired_ids;
}

// An earlier entry can be from a stale copy that expired while the response continued.
void EraseExpiredContext(ReplicationContext& context, const wire::RecordMetadata& record) {
  if (!record.has_context_erasure()) return;
  const wire::CatalogEntry* entry =
      context.catalog.Find(wire::CatalogEntry::CONTEXT_ERASURE, record.response_id());
  const int64_t expiry_time_ms =
      std::max(record.created_cluster_time_ms(), record.activity().cluster_time_ms()) +
      context.clock.ComputeRetentionMs(record);
  if (entry != nullptr && entry->version() >= expiry_time_ms) return;
  context.catalog.MergeEntry(
      context.catalog.BuildErasureEntry(record.context_erasure(), context.core.unix_ms));
}

}  // namespace

bool IsListed(const google::protobuf::RepeatedPtrField<wire::ReplicaLocation>& locations,
              const NodeId& node) {
  return std::ranges::count(locations, node, &wire::ReplicaLocation::node) > 0;
}

Replica::Replica(ReplicationContext& context, std::vector<wire::RecordSummary> stored_records)
    : context_(context) {
  for (wire::RecordSummary& summary : stored_records) IndexRecord(std::move(summary));
  changed_records_.clear();
}

void Replica::HandleWrite(const ReplyAddress& address, const wire::WriteRequest& request) {
  const std::string& response_id = request.response_id();
  wire::ReplicationMessage message;
  wire::WriteReply& reply = *message.mutable_write_reply();
  reply.set_disk_id(context_.store.GetStatus().state().disk_id());
  reply.set_end_index(request.first_index() + request.copy().tokens_size());
  if (!context_.store.GetStatus().accepts_writes() || context_.store.IsOverloaded() ||
      context_.catalog.IsDeleted(response_id) ||
      (context_.catalog.IsCancelled(response_id) && !request.is_restoration())) {
    ReplyWithMarkers(address, response_id, std::move(message));
    return;
  }
  context_.store.Submit(
      WriteStoredRecord{request},
      [this, address, response_id, message = std::move(message)](StoreEvent event) mutable {
        message.mutable_write_reply()->set_outcome(event.outcome);
        for (const auto& [node, disk_id] : context_.directory.GetReplacedDiskIds()) {
          message.mutable_write_reply()->add_replaced_disk_ids(disk_id);
        }
        if (event.summary) IndexRecord(*std::move(event.summary));
        ReplyWithMarkers(address, response_id, std::move(message));
      });
}

void Replica::HandleLookup(const ReplyAddress& address, const std::string& response_id) {
  wire::ReplicationMessage message;
  message.mutable_lookup_reply();
  if (context_.store.IsOverloaded() || context_.catalog.IsDeleted(response_id)) {
    ReplyWithMarkers(address, response_id, std::move(message));
    return;
  }
  // The read follows every accepted write in the store's queue, so the reply includes them.
  context_.store.Submit(
      ReadStoredRecord{response_id},
      [this, address, response_id, message = std::move(message)](StoreEvent event) mutable {
        wire::LookupReply& reply = *message.mutable_lookup_reply();
        if (event.copy) *reply.mutable_copy() = *std::move(event.copy);
        if (event.summary && !context_.clock.IsExpired(event.summary->metadata())) {
          reply.set_generation(event.summary->generation());
          reply.set_released_length(event.summary->released_length());
        }
        if (event.status) reply.set_disk_id(context_.store.GetStatus().state().disk_id());
        reply.set_slot(context_.storage_set.GetSlot());
        ReplyWithMarkers(address, response_id, std::move(message));
      });
}

void Replica::HandleList(const ReplyAddress& address, const wire::ListRequest& request) {
  wire::ReplicationMessage message;
  wire::ListReply& reply = *message.mutable_list_reply();
  if (const auto owned =
          records_by_principal_.find({request.principal(), request.idempotency_key()});
      owned != records_by_principal_.end()) {
    const auto& keys = owned->second;
    const auto end =
        request.cursor_response_id().empty()
            ? keys.end()
            : keys.lower_bound({request.cursor_created_unix_ms(), request.cursor_response_id()});
    for (auto key = std::make_reverse_iterator(end); key != keys.rend(); ++key) {
      const wire::RecordSummary& summary = records_.at(key->second);
      if (request.idempotency_key().empty() && summary.metadata().is_temporary()) continue;
      wire::RecordSummary& listed = *reply.add_records();
      *listed.mutable_metadata() = summary.metadata();
      listed.set_token_count(summary.token_count());
      if (reply.records_size() == kMaxListedRecordCount) break;
    }
  }
  context_.messenger.Reply(address, std::move(message));
}

void Replica::HandleLocationUpdate(const wire::LocationUpdate& update) {
  const auto found = records_.find(update.response_id());
  if (found == records_.end() || found->second.generation() > update.generation()) return;
  wire::RecordSummary& summary = found->second;
  const bool is_newer = update.generation() > summary.generation();
  if (summary.token_count() > update.token_count()) {
    // Two sets of replicas exist, with different lengths. A repair merges them.
    if (is_newer && !summary.locations().empty()) {
      summary.clear_locations();
      changed_records_.insert(update.response_id());
    }
    return;
  }
  if (!is_newer && HasSameLocations(summary, update)) return;
  const bool can_write = !context_.store.GetFailure() && !context_.store.IsOverloaded();
  if (is_newer && update.releases_copies() && can_write && context_.directory.CanReleaseCopies() &&
      !IsListed(update.locations(), context_.view.self)) {
    context_.store.Submit(ReleaseStoredRecord{update}, [this](StoreEvent event) {
      if (event.summary) IndexRecord(*std::move(event.summary));
    });
    return;
  }
  // If the save is lost, the record is only checked once more after a restart.
  ApplyLocationUpdate(update, summary);
  changed_records_.insert(update.response_id());
  if (can_write) context_.store.Submit(SaveLocations{update});
}

void Replica::PurgeRecords(const std::string& principal) {
  const auto owned = records_by_principal_.find({principal, ""});
  if (owned == records_by_principal_.end()) return;
  Catalog::Entries markers;
  for (const auto& [created_unix_ms, response_id] : owned->second) {
    if (context_.catalog.IsDeleted(response_id)) continue;
    *markers.Add() = context_.catalog.BuildMarker(
        wire::CatalogEntry::DELETION, records_.at(response_id).metadata(), std::nullopt);
  }
  context_.catalog.Merge(markers);
}

void Replica::Erase(const std::string& response_id) {
  if (UnindexRecord(response_id) || released_summaries_.erase(response_id) > 0) {
    SubmitErasure(response_id);
  }
}

bool Replica::UnindexRecord(const std::string& response_id) {
  const auto found = records_.find(response_id);
  if (found == records_.end()) return false;
  const wire::RecordMetadata& metadata = found->second.metadata();
  for (const std::string& key : ListIndexKeys(metadata)) {
    const auto owned = records_by_principal_.find({metadata.principal(), key});
    owned->second.erase({metadata.created_unix_ms(), response_id});
    if (owned->second.empty()) records_by_principal_.erase(owned);
  }
  records_.erase(found);
  changed_records_.insert(response_id);
  return true;
}

void Replica::RetryFailedErasures() {
  for (const std::string& response_id : std::exchange(failed_erasures_, {})) {
    SubmitErasure(response_id);
  }
}

void Replica::EraseExpiredRecords() {
  std::vector<std::string> expired_ids = FindExpiredIds(records_, context_.clock, expiry_cursor_);
  std::ranges::move(FindExpiredIds(released_summaries_, context_.clock, released_expiry_cursor_),
                    std::back_inserter(expired_ids));
  for (const std::string& response_id : expired_ids) {
    if (const auto found = records_.find(response_id); found != records_.end())
      EraseExpiredContext(context_, found->second.metadata());
    Erase(response_id);
  }
}

void Replica::IndexRecord(wire::RecordSummary summary) {
  const std::string response_id = summary.metadata().response_id();
  if (summary.is_released()) {
    UnindexRecord(response_id);
    released_summaries_[response_id] = std::move(summary);
  } else {
    released_summaries_.erase(response_id);
    const std::string principal = summary.metadata().principal();
    for (const std::string& key : ListIndexKeys(summary.metadata())) {
      records_by_principal_[{principal, key}].emplace(summary.metadata().created_unix_ms(),
                                                      response_id);
    }
    records_[response_id] = std::move(summary);
    changed_records_.insert(response_id);
    if (context_.catalog.IsPurged(principal)) PurgeRecords(principal);
  }
  if (context_.catalog.IsDeleted(response_id)) Erase(response_id);
}

void Replica::SubmitErasure(const std::string& response_id) {
  context_.store.Submit(EraseStoredRecord{response_id},
                        [this, response_id](const StoreEvent& event) {
                          if (!event.status) failed_erasures_.insert(response_id);
                        });
}

void Replica::ReplyWithMarkers(const ReplyAddress& address, const std::string& response_id,
                               wire::ReplicationMessage message) {
  context_.catalog.AppendMarkers(response_id, *message.mutable_catalog_entries());
  context_.messenger.Reply(address, std::move(message));
}

}  // namespace seqsplit
