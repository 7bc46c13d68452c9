#pragma once

#include <map>
#include <optional>
#include <random>
#include <set>

#include "cluster/lease.h"
#include "cluster/worker/worker.h"

namespace seqsplit {

// Repeats a sample of the jobs of a parent's worker nodes on the parent, as flex work, and compares
// the chunks and logits hashes with those that the worker sent. It runs one audit at a time, and
// starts it only after the job, so a worker cannot tell which job is audited.
class WorkerAudit {
 public:
  struct Outcome {
    NodeId worker;
    std::string mismatch;  // Empty if the worker has passed.
  };

  WorkerAudit(SessionContext& context, Worker& local_worker)
      : context_(context), local_worker_(local_worker), random_(context.last_id) {}

  // Both get the messages that have passed the worker's filter, but `assignment` is not redacted.
  void ObserveAssignment(const NodeId& worker, const wire::JobAssignment& assignment,
                         bool has_passed_audit);
  void ObserveMessage(const NodeId& worker, const wire::SessionMessage& message,
                      bool is_from_worker);

  // Returns the outcome of the audit that `event` completes.
  std::optional<Outcome> HandleExecutorEvent(const ExecutorEvent& event);
  void HandleTick();
  // Drops the samples of deleted responses, and of those to which one of `erasures` applies.
  void ApplyErasures(std::span<const wire::ContextErasure> erasures);

 private:
  // A span's name and a layer; or an empty name and the index of an answer token.
  using ResultKey = std::pair<std::string, int>;

  struct Sample {
    NodeId worker;
    wire::JobAssignment assignment;
    std::string block_keys;
    std::set<std::string> output_names;
    std::map<ResultKey, uint64_t> hashes;  // As the worker sent them.
    Instant progress_time;
    bool is_released = false;
    std::set<TaskId> task_ids;  // Of the repetition.
    int match_count = 0;

    std::string NameSpan(const ContextSpan& span) const;
  };

  void StartRepetition();
  void EndRepetition();

  SessionContext& context_;
  Worker& local_worker_;
  std::mt19937_64 random_;
  std::vector<Sample> samples_;  // Those that await their repetition.
  std::optional<Sample> repetition_;
  Lease lease_{context_};
};

}  // namespace seqsplit
