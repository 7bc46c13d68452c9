#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/heads/head_service.h"
#include "cluster/replication.pb.h"
#include "cluster/worker/kept_outputs.h"
#include "cluster/worker/prefill_meter.h"
#include "cluster/worker/standby_copies.h"
#include "cluster/worker/worker_job.h"
#include "cluster/worker/yield_budget.h"

namespace seqsplit {

// Starts the response ID of a job that repeats a worker node's job; see WorkerAudit.
inline constexpr std::string_view kAuditIdPrefix = "audit_";

// Grants this node's CPU and memory to jobs, runs them, and holds the spans that they leave.
class Worker {
 public:
  explicit Worker(SessionContext& context);

  // Ignores the messages that are for a gateway or the scheduler.
  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message,
                     SharedBytes attachment);
  void HandleExecutorEvent(ExecutorEvent event);
  void HandleSpanFileEvent(const SpanFileEvent& event);
  void HandleConnectionReset(const NodeId& peer);
  void HandleTick();
  void HandlePauseFlexCall(CallId call_id);
  void HandleSelectStoredContextsCall(CallId call_id, const SelectStoredContextsCall& call);
  void CloseCall(CallId call_id) { pause_call_ids_.erase(call_id); }

  // Stops the jobs of deleted records and purged principals. Erases their spans, and those of the
  // documents of `new_erasures`, unless another document has all their tokens.
  void ApplyErasures(std::span<const wire::ContextErasure> new_erasures);
  // Erases all spans and span files, as soon as no job uses them.
  void EraseAllContexts();
  // See SpanCache::ExpireUnstoredOwners. A response with a job on this node counts as active too.
  void ExpireUnstoredContexts(const std::function<bool(const std::string& response_id)>& is_active);
  // Erases the files that the previous process left although its catalog had their deletion, their
  // purge or one of `stored_erasures`.
  void EraseStaleFiles(std::span<const wire::ContextErasure> stored_erasures);

  // The backlog counts long rebuilds once new requests have used up their share of those rebuilds'
  // time.
  WorkerLoad GetLoad() const;

  // An orphaned job continues from its cache, so the spans that it has released count as held.
  void AddHoldings(const wire::HoldingsQuery& query, wire::HoldingsReply& reply);

  bool HasOrphanedJob(const std::string& response_id) const {
    return FindOrphanedJob(response_id) != jobs_.end();
  }

  const SpanCache& GetCache() const { return cache_; }
  const SpanFiles& GetFiles() const { return files_; }
  bool IsIdle() const { return jobs_.empty() && head_service_.IsIdle(); }

  // Reclaims the memory for an increase.
  void SetExternalMemory(const ExternalMemory& memory);
  MemoryLedger BuildLedger() const;

 private:
  using JobKey = KeptOutputs::JobKey;

  // A job that has no token yet.
  struct QueueEntry {
    const WorkerJob* job = nullptr;
    QueuedPrefill prefill;
    Duration remaining_time{0};
  };

  static constexpr int kStreamYieldDivisor = 2;
  static constexpr int kRebuildYieldDivisor = 4;

  void HandleAssignment(const NodeId& gateway, const wire::JobAssignment& assignment);
  void RemoveJob(const JobKey& key);
  void RemoveJobs(const std::function<bool(const WorkerJob&)>& should_remove);
  std::map<JobKey, WorkerJob>::const_iterator FindOrphanedJob(const std::string& response_id,
                                                              bool is_gateway_lost = false) const;
  void AdoptOrphanedJob(const JobKey& key, const wire::JobAssignment& assignment);
  bool IsSpanProvided(const SpanPin& span) const;
  Status CheckLocalInputs(const WorkerJob& job) const;
  void AdvanceFileReads();
  void MaintainStandbys();
  void HandleLeaseRenewal(const NodeId& gateway, const wire::LeaseRenewal& renewal);
  void ForwardMoveAdvice(const NodeId& scheduler, const wire::MoveAdvice& advice);
  void SendFailureReport(const JobKey& key, wire::JobReport::State state, const std::string& cause,
                         bool lacks_input = false);
  std::vector<HeadCandidate> ListHeadCandidates() const;
  void RecordHeadMove(TaskId task_id, const wire::HeadMove& move);
  void ImportChunks();
  void RecordDecodeStep(const DecodeStepCompleted& step);
  WorkerJob* FindJob(TaskId task_id);

  // worker_load.cc
  std::vector<QueueEntry> ListQueue() const;
  // Returns the remaining time of the entries that precede `prefill`, if there are any.
  static std::optional<Duration> FindQueueTime(std::span<const QueueEntry> queue,
                                               const QueuedPrefill& prefill);
  void TickJobs();
  // Returns the CPU or link time, whichever is longer, that precedes a job with `priority`.
  Duration PredictBacklog(const std::function<bool(const WorkerJob&)>& is_ahead,
                          int64_t priority) const;
  Status CheckDeadlines(const wire::JobAssignment& assignment) const;
  void UpdateSchedule();
  void UpdatePausedTasks(std::span<const QueueEntry> queue);
  void UpdateUrgentTasks(std::span<const QueueEntry> queue);
  void UpdateYieldBudgets();
  bool HasStarvedStreams() const;

  // worker_memory.cc
  Status CheckMemory(const WorkerJob& job) const;
  void ReclaimMemory();
  void GrantDecodedContexts(MemoryLedger& ledger);
  bool ReleaseUnreservedMemory();
  bool ReleaseReservedMemory(const MemoryLedger& ledger);
  bool ReleaseJobSpans(MemoryRole role);
  bool EvictJob(MemoryRole role);

  SessionContext& context_;
  SpanCache cache_;
  SpanFiles files_;
  SpanExchange exchange_;
  StandbyCopies standby_copies_;
  KeptOutputs kept_outputs_{context_};
  HeadService head_service_;
  HeadScheduler head_scheduler_;
  std::map<JobKey, WorkerJob> jobs_;
  std::set<CallId> pause_call_ids_;
  std::set<TaskId> paused_task_ids_;
  std::set<TaskId> urgent_task_ids_;
  PrefillMeter prefill_meter_{context_};
  double decode_time_factor_ = 1;
  ExternalMemory external_memory_;
  Instant next_reclaim_time_;
  YieldBudget stream_yield_budget_{kStreamYieldDivisor};
  YieldBudget rebuild_yield_budget_{kRebuildYieldDivisor};
};

}  // namespace seqsplit
