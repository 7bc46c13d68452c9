#include "cluster/replication/key_resolver.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxResolutionCount = 8;
constexpr Duration kRetryDelay = std::chrono::seconds(2);

}  // namespace

void KeyResolver::HandleTick() {
  const std::set<std::string>& response_ids = replica_.GetUndecidedIds();
  const auto is_obsolete = [&](const auto& entry) { return !response_ids.contains(entry.first); };
  std::erase_if(due_times_, is_obsolete);
  std::erase_if(resolutions_, is_obsolete);
  // Without a lease, the storage set and the catalog can be outdated.
  if (!lease_.IsHeld()) resolutions_.clear();
  for (auto entry = resolutions_.begin(); entry != resolutions_.end();) {
    entry = PollResolution(entry->first, entry->second) ? resolutions_.erase(entry) : ++entry;
  }
  const bool can_start = lease_.IsHeld() && context_.store.GetStatus().accepts_writes();
  for (const std::string& response_id : response_ids) {
    // Until the timeout, the gateway can be deciding.
    const Instant due_time =
        due_times_.try_emplace(response_id, context_.core.now + KeyDecision::kTimeout)
            .first->second;
    if (!can_start || context_.core.now < due_time || resolutions_.size() >= kMaxResolutionCount)
      continue;
    const wire::RecordSummary summary = replica_.GetRecords().GetSummary(response_id);
    wire::RecordMetadata record = summary.metadata();
    if (!summary.locations().empty()) record.mutable_key_vote()->set_is_committed(true);
    if (IsSuperseded(record) && !PrecedesKeyDeletion(context_.catalog, record)) {
      due_times_[response_id] = context_.core.now + kRetryDelay;
    } else if (AwaitsKeyDecision(context_.catalog, record)) {
      resolutions_.try_emplace(response_id, context_, record, KeyResolution::Purpose::kCleanup);
    } else {
      due_times_[response_id] = Instant::max();  // This node has learned of a restore since.
    }
  }
}

bool KeyResolver::PollResolution(const std::string& response_id, KeyResolution& resolution) {
  const std::optional<Result<KeyOutcome>> outcome = resolution.Poll(/*writer=*/nullptr);
  if (!outcome) return false;
  due_times_[response_id] = context_.core.now + kRetryDelay + context_.DrawDuration(kRetryDelay);
  if (*outcome) replica_.ApplyKeyResolution(response_id, **outcome);
  return true;
}

}  // namespace seqsplit
