// The members of Worker that grant and reclaim memory.

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

#include "cluster/worker/worker.h"

namespace seqsplit {
namespace {

// A context is decoded only if one part in this many of the budget then stays free, so that the
// next prefill or answer block does not release it again.
constexpr int kDecodingHeadroomDivisor = 6;

}  // namespace

MemoryLedger Worker::BuildLedger() const {
  MemoryLedger ledger(context_.GetSelf().memory_budget_bytes);
  for (const auto& [key, job] : jobs_) job.AddToLedger(ledger);
  standby_copies_.AddToLedger(ledger);
  kept_outputs_.AddToLedger(ledger);
  head_service_.AddToLedger(ledger);
  exchange_.AddToLedger(ledger);
  ledger.AddEngineBytes(MemoryRole::kOptional, external_memory_.optional_bytes);
  ledger.AddEngineBytes(MemoryRole::kPrefill, external_memory_.request_bytes);
  return ledger;
}

// `job` is in the ledger already, so spans that the node has pinned for another purpose cost
// nothing.
Status Worker::CheckMemory(const WorkerJob& job) const {
  const MemoryLedger ledger = BuildLedger();
  const int64_t byte_count =
      job.IsRecovery() ? ledger.CountBytes(MemoryRole::kStream) : ledger.CountReservedBytes();
  if (byte_count > ledger.GetBudgetBytes()) {
    return MakeError(ErrorCode::kBusy,
                     "with the job, the node needs {} bytes of a memory budget of {}", byte_count,
                     ledger.GetBudgetBytes());
  }
  if (job.IsRecovery() || !job.HasSession()) return {};
  if (!ledger.CanFinishAnswers())
    return MakeError(ErrorCode::kBusy,
                     "the node lacks the memory for every answer to reach its limit");
  if (!ledger.CanTakeOverSessions())
    return MakeError(ErrorCode::kBusy,
                     "the node would lack the memory for its standbys' takeovers");
  return {};
}

void Worker::SetExternalMemory(const ExternalMemory& memory) {
  external_memory_ = memory;
  ReclaimMemory();
}

void Worker::ReclaimMemory() {
  next_reclaim_time_ = context_.GetTime() + context_.timing.progress_interval;
  for (auto& [key, job] : jobs_) job.FindSessionFiles();
  MemoryLedger ledger = BuildLedger();
  while (!ledger.FitsBudget() && (ReleaseUnreservedMemory() || ReleaseReservedMemory(ledger))) {
    ledger = BuildLedger();
  }
  GrantDecodedContexts(ledger);
  cache_.EvictSpans(ledger.GetSpanLimitBytes());
}

void Worker::GrantDecodedContexts(MemoryLedger& ledger) {
  const int64_t limit_bytes =
      ledger.GetBudgetBytes() - ledger.GetBudgetBytes() / kDecodingHeadroomDivisor;
  for (auto& [key, job] : jobs_) {
    if (job.KeepsDecodedContext()) continue;
    const int64_t byte_count = job.EstimateDecodedContextBytes();
    if (byte_count == 0 || ledger.CountBytes() + byte_count > limit_bytes) continue;
    job.SetDecodedContextKept(true);
    ledger.AddEngineBytes(MemoryRole::kDecodedContext, byte_count);
  }
}

// These two release one holder of the earliest MemoryRole that has any, and return false if none is
// left. The holders of kOptional release it themselves.
bool Worker::ReleaseUnreservedMemory() {
  for (auto& [key, job] : jobs_) {
    if (!job.KeepsDecodedContext()) continue;
    job.SetDecodedContextKept(false);
    return true;
  }
  return standby_copies_.DropCopy(MemoryRole::kSpare) || ReleaseJobSpans(MemoryRole::kDuplicate) ||
         standby_copies_.ReleaseSavedSpans() || kept_outputs_.ReleaseSpans();
}

bool Worker::ReleaseReservedMemory(const MemoryLedger& ledger) {
  using enum MemoryRole;
  if (ledger.FitsBudget(kStandby)) return false;
  if (!head_service_.IsIdle()) {
    head_service_.EndLease();
    return true;
  }
  // An owner's span that is about to be written is freed then, and may have no other source.
  if (!files_.IsWritable() && ReleaseJobSpans(kStandby)) return true;
  return exchange_.CancelTransfers(kStandby) || standby_copies_.DropCopy(kStandby) ||
         ReleaseJobSpans(kStandby) || EvictJob(kPrefill) || exchange_.CancelTransfers(kPrefill) ||
         standby_copies_.DropCopy(kStandby, /*includes_pending_writes=*/true) ||
         (!ledger.FitsBudget(kStream) && EvictJob(kStream));
}

// The largest session goes first, so that the fewest sessions depend on other nodes' copies.
bool Worker::ReleaseJobSpans(MemoryRole role) {
  std::vector<WorkerJob*> jobs;
  jobs.reserve(jobs_.size());
  for (auto& [key, job] : jobs_) jobs.push_back(&job);
  std::ranges::stable_sort(jobs, std::greater(),
                           [](const WorkerJob* job) { return job->GetSession().CountCopyBytes(); });
  return std::ranges::any_of(jobs, [&](WorkerJob* job) { return job->ReleaseSpans(role); });
}

// The gateway places the job's response again, ahead of new requests. Admission leaves the memory
// for every answer, so a stream is evicted only after takeovers have added others.
bool Worker::EvictJob(MemoryRole role) {
  const auto has_role = [&](const WorkerJob& job) {
    return (job.IsRecovery() || job.HasGenerated()) == (role == MemoryRole::kStream);
  };
  const auto evicted = std::ranges::max_element(jobs_, {}, [&](auto& entry) {
    WorkerJob& job = entry.second;
    return std::tuple(has_role(job), !job.HasGenerated(),
                      !job.GetStandbys().ListReadyStandbys().empty(), job.GetPriority());
  });
  if (evicted == jobs_.end() || !has_role(evicted->second)) return false;
  const JobKey key = evicted->first;
  RemoveJob(key);
  SendFailureReport(key, wire::JobReport::STATE_UNKNOWN, "streams needed the job's memory");
  return true;
}

}  // namespace seqsplit
