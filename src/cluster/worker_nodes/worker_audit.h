#pragma once

#include <list>
#include <map>
#include <optional>
#include <random>
#include <set>

#include "cluster/lease.h"
#include "cluster/worker/worker.h"

namespace seqsplit {

// Repeats a sample of the jobs of a parent's worker nodes on the parent, and compares the chunks
// and logits hashes with those that the worker sent.
//
// A repetition is flex work that starts after the job, one at a time. It starts with the job if the
// job's inputs may not last. One that makes no progress is promoted to the job's own work class.
// If a job cannot be repeated, as for lack of memory, the worker gets a synthetic one that can.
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

  void HandleExecutorEvent(const ExecutorEvent& event);
  // Returns the outcomes of the audits that have ended.
  std::vector<Outcome> HandleTick();
  // Drops the samples of deleted responses, and of those to which one of `erasures` applies. That
  // of a response with `store: false` outlasts the end of its record.
  void ApplyErasures(std::span<const wire::ContextErasure> erasures);
  void DropSamples(const std::string& response_id);

 private:
  // A span's name and a layer; or an empty name and the index of an answer token.
  using ResultKey = std::pair<std::string, int>;

  struct Sample {
    NodeId worker;
    wire::JobAssignment assignment;
    std::string block_keys;
    std::set<std::string> output_names;
    int token_limit = 0;  // Tokens from this index are not compared.
    bool starts_with_job = false;
    bool exceeds_memory_budget = false;  // Of this node.
    std::map<ResultKey, uint64_t> worker_hashes;
    std::map<ResultKey, uint64_t> own_hashes;
    // A final result is a token or a chunk of the last layer. It depends on all earlier layers,
    // whereas the first layer's chunk precedes any attention.
    bool has_final_result = false;  // In `worker_hashes`.
    bool has_final_match = false;
    std::string mismatch;
    Instant start_time;
    Instant renewal_time;                 // Of the job's lease.
    std::optional<Instant> job_end_time;  // Since then, `worker_hashes` is complete.
    bool is_dropped = false;

    // The remaining fields describe the repetition.
    std::string audit_id;  // Its response ID. Empty until the first attempt to start it.
    uint64_t job_id = 0;   // 0 unless it runs.
    std::set<TaskId> task_ids;
    Instant progress_time;
    Instant next_attempt_time;
    std::optional<Instant> promotion_time;
    bool is_repeated = false;

    bool IsSynthetic() const {
      return assignment.header().response_id().starts_with(kAuditIdPrefix);
    }
    bool HasLastToken() const { return worker_hashes.contains({"", token_limit - 1}); }
    std::string NameSpan(const ContextSpan& span) const;
  };

  // Returns null if each sample of `worker` is dropped.
  Sample* FindSample(const NodeId& worker);
  // Adds a result to `hashes`, which is one of the sample's two maps, and compares them.
  void AddResult(Sample& sample, std::map<ResultKey, uint64_t>& hashes, const ResultKey& key,
                 uint64_t hash);
  bool HasEnded(const Sample& sample) const;
  // For an ended sample without an outcome.
  void StartSyntheticJobIfNeeded(const Sample& sample);
  // This node is the job's gateway, so it renews the lease and releases the job.
  void SuperviseSyntheticJob(const Sample& sample, bool is_renewal_due);
  void AdvanceRepetition(Sample& sample);
  bool CanPromoteRepetition() const;
  wire::JobAssignment BuildRepetition(const Sample& sample);
  // Replaces the running repetition, if any, unless this node lacks the memory or an input.
  void StartRepetition(Sample& sample);
  void ReleaseRepetition(Sample& sample);

  SessionContext& context_;
  Worker& local_worker_;
  std::mt19937_64 random_;
  std::list<Sample> samples_;
  // The audit of their last selected job had no outcome, so their next job is selected.
  std::set<NodeId> overdue_workers_;
  Instant next_promotion_time_ = Instant::min();
  Lease lease_{context_};
};

}  // namespace seqsplit
