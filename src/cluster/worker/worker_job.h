#pragma once

#include <map>
#include <memory>
#include <optional>
#include <ranges>
#include <string>
#include <vector>

#include "cluster/heads/head_scheduler.h"
#include "cluster/lease.h"
#include "cluster/planner/cost_model.h"
#include "cluster/prefill_order.h"
#include "cluster/serialized_tokens.h"
#include "cluster/spans/span_identity.h"
#include "cluster/spans/span_input.h"
#include "cluster/worker/source_search.h"
#include "cluster/worker/standby_set.h"

namespace seqsplit {

// This node's tasks of one placement. It connects them to the span exchange and to their gateway.
// Its spans stay pinned until ReleaseSpans or its destruction.
class WorkerJob {
 public:
  WorkerJob(SessionContext& context, SpanCache& cache, SpanFiles& files, SpanExchange& exchange,
            NodeId gateway, const wire::JobAssignment& assignment);
  WorkerJob(const WorkerJob&) = delete;
  WorkerJob& operator=(const WorkerJob&) = delete;

  // Checks the tasks and their inputs against the plan and the tokens, and pins their spans.
  Status OpenTasks(const wire::JobAssignment& assignment);
  void StartTasks();
  // Call it before destruction.
  void StopTasks();

  // Passes the chunks that have arrived since the last call to the tasks.
  void ImportChunks();

  // Returns the inputs whose source is this node.
  std::vector<SpanPin> ListLocalInputs() const;
  // Returns the complete outputs that a new owner of the session would read.
  std::vector<SpanPin> ListSessionOutputs() const;
  // True if a task computes `span` or fetches it from another node.
  bool ProvidesSpan(const SpanPin& span) const;

  auto ListTaskIds() const { return std::views::keys(tasks_); }
  bool HasTask(TaskId task_id) const { return tasks_.contains(task_id); }
  void HandleChunk(ChunkProduced event);
  void HandleToken(const TokenProduced& event);
  void HandleTaskEnd(const TaskEnded& event);
  // Returns the task's rate up to this layer, if the task is long enough to tell.
  std::optional<PrefillSample> HandleLayer(const LayerCompleted& event);

  // Continues as the job of `assignment`, which is for the same response, and sends the tokens that
  // `gateway` lacks. Returns false if that job does not generate here, or knows more tokens and
  // has its inputs on this node.
  bool ChangeGateway(const NodeId& gateway, const wire::JobAssignment& assignment);

  void HandleHoldingsReply(const NodeId& sender, const wire::HoldingsReply& reply) {
    source_search_.HandleReply(sender, reply, session_);
  }
  void RenewLease(const wire::LeaseRenewal& renewal);
  // `queue_time` is as JobReport.queue_us.
  void HandleTick(std::optional<Duration> queue_time);
  void SendReport();

  // Updates `has_file` of the session's spans.
  void FindSessionFiles();
  void AddToLedger(MemoryLedger& ledger) const;
  // Unpins the spans with `role`, which is kDuplicate or kStandby. Returns false if there is none.
  bool ReleaseSpans(MemoryRole role);
  // Returns the size of the session's decoded context, or 0 unless it is decoding.
  int64_t EstimateDecodedContextBytes() const;
  bool KeepsDecodedContext() const { return keeps_decoded_context_ && HasSession(); }
  // Requires HasSession().
  void SetDecodedContextKept(bool is_kept);
  // True if it continues a response that has lost or must leave its owner.
  bool IsRecovery() const { return is_recovery_; }

  void AddSessions(WorkerLoad& load) const;
  // Returns the remaining time of its prefill: as predicted or, if that is longer, as measured and
  // with `cpu_share` of the CPU.
  Duration ProjectBacklog(double cpu_share = 1) const;
  QueuedPrefill DescribePrefill() const;
  // True if streams yield to its prefill even while it has time to spare.
  bool IsUrgent() const { return is_urgent_; }
  void ClearUrgency() { is_urgent_ = false; }
  bool IsBackground() const { return seqsplit::IsBackground(work_class_); }

  // Appends the tasks that are decoding, or that have completed some layers of a prefill.
  void AddHeadCandidates(std::vector<HeadCandidate>& candidates) const;
  // Adds or updates the move, and reports it.
  void RecordHeadMove(const wire::HeadMove& move);

  bool HasLeaseExpired() const;
  bool IsDeleted() const { return context_.is_deleted(origin_.response_id, origin_.principal); }
  bool HasGenerated() const;
  bool IsDecoding() const;
  wire::WorkClass GetWorkClass() const { return work_class_; }
  int64_t GetPriority() const { return priority_; }
  // True for a prefill whose gateway is unresponsive. It is about to be stopped, but its client's
  // retry is planned before that.
  bool IsAbandoned() const;
  // True if it has produced tokens for a gateway that is now unresponsive or draining.
  bool IsOrphaned() const;
  // True if it is decoding, and its session was not moved here just now.
  bool IsMovable() const;
  int CountTokens() const { return tokens_.size(); }
  int CountRemainingTokens() const;
  // True if it has a generating task that has not ended.
  bool HasSession() const { return FindSessionTask() != nullptr; }
  const SessionSpans& GetSession() const { return session_; }
  const std::string& GetResponseId() const { return origin_.response_id; }
  StandbySet& GetStandbys() { return standbys_; }

 private:
  struct Task {
    wire::PlacedTask placed;
    std::vector<SpanInput> inputs;
    wire::TaskProgress progress;
    double remaining_share = 1;          // Of its predicted operations.
    Duration projected_compute_time{0};  // Of all layers, at the rate of the completed ones.
    std::vector<ContextSpan> outputs;
    bool has_started = false;
    bool has_ended = false;
  };

  Status OpenTask(const wire::PlacedTask& placed);
  Result<SpanInput> OpenInput(const wire::TaskInput& input, const SendOrder& order);
  SpanPin PinOutput(const ContextSpan& span);
  bool HasPassedAllLayers(const Task& task) const;
  const Task* FindSessionTask() const;
  TaskExtent GetExtent(const Task& task) const;
  TaskExtent GetExtent(TokenRange range) const;
  int64_t EstimateOwnCacheBytes(const Task& task, int added_token_count) const;
  void UpdateSession();
  bool HasLongRebuild() const;
  bool IsSessionWorthSaving() const;
  bool IsMemoryContended() const;
  void KeepSessionFiles();
  void StoreContextIfRequested();
  void MarkAsWholeContext(const CachedSpan& span);
  void RestoreMissingSpan();
  MemoryRole GetPrefillRole() const;
  MemoryRole GetSessionSpanRole(int span_index) const;
  std::vector<SpanPin> ListPinnedSpans(const Task& task) const;
  void AppendToken(const wire::Token& token);
  void SendNewTokens();
  void SendTokens(int first_index);

  SessionContext& context_;
  SpanCache& cache_;
  SpanFiles& files_;
  SpanExchange& exchange_;
  NodeId gateway_;
  uint64_t job_id_;
  wire::WorkClass work_class_;
  int64_t priority_;
  Instant deadline_;
  bool is_urgent_;
  bool is_balancing_;
  bool is_recovery_;
  SharedHeader header_;
  Plan plan_;
  std::unique_ptr<const CostModel> cost_model_;  // Set once the plan is known to be valid.
  BlockKeyChain block_keys_;
  SpanOrigin origin_;
  SerializedTokens tokens_;
  int sent_token_count_;
  Instant next_delivery_time_ = Instant::min();
  // Withheld until the task has ended and the scheduler has been sent its spans, so that the
  // client's next request can reuse them.
  std::optional<wire::Token> last_token_;
  std::map<TaskId, Task> tasks_;
  std::map<ContextSpan, SpanPin> outputs_;
  SessionSpans session_;
  bool keeps_decoded_context_ = false;
  std::vector<SpanFiles::Handle> file_handles_;  // Of the session's first spans.
  int next_saving_token_count_ = 0;
  SpanExchange::FetchHandle restoring_fetch_;  // Of RestoreMissingSpan.
  StandbySet standbys_;
  SourceSearch source_search_{context_};
  NodeId reported_standby_;
  HeadMoves head_moves_;
  Instant start_time_;
  Lease lease_;
  std::optional<Duration> queue_time_;
  std::optional<Error> error_;
};

}  // namespace seqsplit
