#pragma once

#include <optional>
#include <vector>

#include "engine/executor_task.h"
#include "engine/forward_pass.h"
#include "engine/head_message.h"
#include "engine/kv_cache.h"

namespace seqsplit {

// The delegating task's end of head scheduling; see DelegateHeads. Its references must outlive it.
class HeadDelegation : public RemoteAttention {
 public:
  HeadDelegation(TaskId task_id, const ModelShape& shape, const KvCache& cache,
                 const Executor::EventCallback& emit_event)
      : task_id_(task_id), shape_(shape), cache_(cache), emit_event_(emit_event) {}

  // Abandons a pending query. An invalid command emits HeadsReturned.
  void Configure(const wire::ResponseHeader& header, const DelegateHeads& command);

  // Ignores anything but the reply to the pending query.
  void AcceptReply(const SharedBytes& bytes);

  bool HasHeads() const { return assignment_.has_value(); }

  // Returns when the pending query times out.
  ExecutorClock::time_point GetDeadline() const;

  std::vector<int> SendQueries(int layer, int first_position,
                               MatrixView<const float> queries) override;
  Outcome PollOutputs(MatrixView<float> queries) override;

 private:
  struct PendingQuery {
    HeadMessageHeader header;
    ExecutorClock::time_point deadline;
    SharedBytes reply;
  };

  void ReturnHeads();
  size_t ComputeQueryByteCount(const HeadMessageHeader& header) const;

  const TaskId task_id_;
  const ModelShape& shape_;
  const KvCache& cache_;
  const Executor::EventCallback& emit_event_;
  std::optional<HeadAssignment> assignment_;
  std::chrono::microseconds timeout_{};
  int server_begin_ = 0;
  std::vector<int> sent_ends_;  // For each layer, the end of the rows that the server has.
  std::optional<PendingQuery> pending_;
};

}  // namespace seqsplit
