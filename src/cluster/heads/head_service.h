#pragma once

#include <optional>
#include <string>

#include "cluster/spans/span_input.h"

namespace seqsplit {

// Queues the bytes of a HeadMessageProduced for the other end of a lease.
void SendHeadMessage(SessionContext& context, const NodeId& peer, uint64_t lease_id,
                     SharedBytes bytes);

// Passes a message to the task, unless its checksum is wrong; the delegating task then times out.
void ReceiveHeadMessage(SessionContext& context, TaskId task_id, const wire::HeadMessage& message,
                        SharedBytes bytes);

// Computes attention heads for a task of another node, for as long as that node renews its lease.
// It serves one task at a time, behind all other work of this node.
class HeadService {
 public:
  HeadService(SessionContext& context, SpanCache& cache, SpanExchange& exchange)
      : context_(context), cache_(cache), exchange_(exchange) {}

  // Refuses a new lease while there is another, or if it needs more than `available_bytes`.
  void HandleLease(const NodeId& delegator, const wire::HeadLease& lease, int64_t available_bytes);
  void HandleRelease(const NodeId& delegator, uint64_t lease_id);
  void HandleQuery(const NodeId& delegator, const wire::HeadMessage& message, SharedBytes bytes);
  void HandleExecutorEvent(const ExecutorEvent& event);
  void ImportChunks();
  void HandleTick();
  void RemoveDeletedResponse();

  void AddToLedger(MemoryLedger& ledger) const;
  // Requires a lease. The delegating task then computes the heads itself.
  void EndLease();
  bool IsIdle() const { return !served_; }

 private:
  struct ServedTask {
    NodeId delegator;
    uint64_t id = 0;
    std::string response_id;
    std::string principal;
    TaskId task_id = 0;
    std::vector<SpanInput> inputs;
    int64_t cache_bytes = 0;
    bool has_context = false;
    Lease lease;
  };

  bool HasLease(const NodeId& delegator, uint64_t lease_id) const;
  void StartLease(const NodeId& delegator, const wire::HeadLease& request, int64_t available_bytes);
  void SendStatus(const NodeId& delegator, uint64_t lease_id);

  SessionContext& context_;
  SpanCache& cache_;
  SpanExchange& exchange_;
  std::optional<ServedTask> served_;
};

}  // namespace seqsplit
