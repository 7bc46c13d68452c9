#include "cluster/merge/merge_calls.h"

#include <algorithm>

#include "cluster/merge/merge_rules.h"
#include "cluster/predecessors.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxRunningRecordCount = 64;
constexpr size_t kPolledRecordCountPerInput = 4;
constexpr std::chrono::seconds kProgressTimeout(30);

// A token's logits hash depends on all earlier tokens, so the last common one stands for them.
bool HaveSameTokens(const wire::RecordCopy& first, const wire::RecordCopy& second) {
  const int index = std::min(first.tokens_size(), second.tokens_size()) - 1;
  return index < 0 ||
         first.tokens(index).SerializeAsString() == second.tokens(index).SerializeAsString();
}

// One decision has all registry entries of a source, and those of a large cluster exceed a frame.
bool IsHeld(const Catalog& catalog, const wire::CatalogEntry& entry) {
  if (entry.kind() != wire::CatalogEntry::REGISTRY) return false;
  const wire::CatalogEntry* held = catalog.Find(entry.kind(), entry.key());
  return held != nullptr && held->value() == entry.value() &&
         held->is_tombstone() == entry.is_tombstone() &&
         std::pair(held->version(), held->uncapped_version()) >=
             std::pair(entry.version(), entry.uncapped_version());
}

}  // namespace

void MergeCalls::Start(CallId call_id, const MergeCall& call) {
  PendingMerge& pending = calls_[call_id];
  pending.request = call.request;
  pending.deadline = context_.core.now + kProgressTimeout;
}

void MergeCalls::Poll() {
  for (auto call = calls_.begin(); call != calls_.end();) {
    const Result<bool> is_finished = PollCall(call->second);
    if (is_finished && !*is_finished) {
      ++call;
      continue;
    }
    context_.core.outbox.client_events.emplace_back(
        call->first, is_finished ? ClientEvent(call->second.result)
                                 : CallFailed{is_finished.error(), kRetryAfter});
    call = calls_.erase(call);
  }
}

Result<bool> MergeCalls::PollCall(PendingMerge& pending) {
  const wire::MergeBatch& batch = pending.request->batch;
  const auto merge_time = [&] {
    context_.clock.MergeTime(batch.cluster_time_ms());
    context_.clock.MergeUnixTime(batch.latest_unix_ms());
  };
  if (pending.change) {
    const std::optional<Result<ChangeApplied>> applied = pending.change->Poll();
    if (!applied) return false;
    SEQSPLIT_RETURN_IF_ERROR(*applied);
    merge_time();
    return true;
  }
  // With a lease, this node knows every confirmed deletion and the retention period.
  if (!services_.lease.IsHeld()) return std::unexpected(services_.lease.MakeQuorumError());
  if (!std::exchange(pending.is_started, true)) {
    SEQSPLIT_RETURN_IF_ERROR(PrepareEntries(*pending.request));
    if (!batch.records().empty() &&
        std::ssize(context_.storage_set.GetMembers()) < kCommitMachineCount) {
      return MakeError(
          ErrorCode::kConflict,
          "Records need two storage machines. Join another one, and repeat the merge.");
    }
    // A matter could expire between the source's time and the entry with its later activity.
    if (!batch.records().empty() || batch.entries().empty()) merge_time();
  }
  // Each running record awaits a reply, so this bounds the work for each input and stalls none.
  if (++pending.unpolled_input_count < pending.records.size() / kPolledRecordCountPerInput)
    return false;
  pending.unpolled_input_count = 0;
  if (pending.records.remove_if(
          [&](RecordMerge& record) { return PollRecord(record, pending.result); }) > 0) {
    pending.deadline = context_.core.now + kProgressTimeout;
  }
  while (pending.records.size() < kMaxRunningRecordCount &&
         pending.next_record_index < batch.records_size()) {
    std::optional<wire::RecordCopy> copy = SelectMergedRecord(
        context_.catalog, context_.clock, batch, batch.records(pending.next_record_index++));
    if (!copy) {
      ++pending.result.erased_count;
      continue;
    }
    RecordMerge& record = pending.records.emplace_back();
    record.copy = *std::move(copy);
    record.lookup.emplace(context_, record.copy.metadata().response_id(), RecordPurpose::kRepair);
  }
  if (!pending.records.empty()) {
    if (context_.core.now < pending.deadline) return false;
    return MakeError(ErrorCode::kUnavailable,
                     "No record has reached its replicas for {} s; see `seqsplit doctor`.",
                     kProgressTimeout.count());
  }
  if (batch.entries().empty()) return true;
  pending.change.emplace(services_,
                         [this, request = pending.request] { return PrepareEntries(*request); });
  return false;
}

bool MergeCalls::PollRecord(RecordMerge& record, BatchMerged& result) {
  if (record.lookup) {
    std::optional<Result<FoundRecord>> outcome = record.lookup->Poll();
    if (!outcome) return false;
    record.lookup.reset();
    // If the holders are unreachable, the record gets surplus copies.
    FoundRecord found = std::move(*outcome).value_or(FoundRecord());
    if (!HaveSameTokens(found.longest_copy, record.copy)) {
      ++result.conflict_count;
      return true;
    }
    if (!found.copies.empty()) {
      if (found.longest_copy.tokens_size() >= record.copy.tokens_size()) return true;
      *record.copy.mutable_metadata() = found.longest_copy.metadata();
    }
    found.longest_copy = std::move(record.copy);
    record.writer.emplace(context_, std::move(found), RecordPurpose::kRepair,
                          std::vector<NodeId>());
  }
  RecordWriter& writer = record.writer.value();
  writer.Poll();
  const wire::RecordMetadata& metadata = writer.GetRecord().metadata();
  if (writer.PublishLocations()) {
    ++result.written_count;
  } else if (writer.HasConflict()) {
    ++result.conflict_count;
  } else if (context_.catalog.IsDeleted(metadata.response_id()) ||
             context_.clock.IsExpired(metadata)) {
    ++result.erased_count;
  } else {
    return false;
  }
  return true;
}

Result<PreparedChange> MergeCalls::PrepareEntries(const MergeRequest& request) const {
  SEQSPLIT_RETURN_IF_ERROR(CheckSourceIsNotLater(
      context_.catalog, context_.storage_set.GetConfiguration().identity().epoch(), request.batch));
  PreparedChange change;
  SEQSPLIT_ASSIGN_OR_RETURN(change.entries, request.build_entries(context_.catalog, request.batch));
  // The cluster's own archive lists it as a predecessor, which a joining node of release 0.3.0
  // believes.
  const std::string own_prefix =
      fmt::format("{}{:016x}/", kPredecessorKeyPrefix,
                  context_.storage_set.GetConfiguration().identity().cluster_id());
  const auto is_omitted = [&](const auto& entry) {
    return entry.key().starts_with(own_prefix) || IsHeld(context_.catalog, entry) ||
           ShortensAuditRetention(context_.catalog, entry);
  };
  change.entries.erase(std::remove_if(change.entries.begin(), change.entries.end(), is_omitted),
                       change.entries.end());
  for (wire::CatalogEntry& entry : change.entries) {
    change.is_ordered |= entry.kind() == wire::CatalogEntry::REGISTRY;
    // This cluster can have delivered further tokens, so it decides the final length itself.
    if (entry.kind() == wire::CatalogEntry::CANCELLATION) entry.clear_value();
  }
  return change;
}

}  // namespace seqsplit
