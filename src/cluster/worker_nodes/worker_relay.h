#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/worker_nodes/worker_attachment.h"
#include "cluster/worker_nodes/worker_audit.h"
#include "cluster/worker_nodes/worker_directory.h"

namespace seqsplit {

// Records the end points, the lane and the order of `message` in its envelope.
void AddRelayFields(const NodeId& source, OutgoingMessage& message);

// A storage node's part in the use of worker nodes. It is the parent of those that attach to it,
// and routes the session messages from and for any worker. The gateway, the scheduler and the
// Worker address a worker node like a member. See docs/internals/worker-nodes.md.
class WorkerRelay {
 public:
  // Gets each message of a worker node for this node.
  using MessageHandler =
      std::function<void(const NodeId& source, const wire::SessionMessage&, SharedBytes)>;

  WorkerRelay(SessionContext& context, const Membership& membership, WorkerDirectory& directory,
              Worker& local_worker, MessageHandler handle_message);

  void HandleWorkerMessage(const NodeId& worker, wire::Envelope envelope, SharedBytes attachment);
  // For an envelope with a WorkerList or a Relay.
  void HandleMemberMessage(const NodeId& member, wire::Envelope envelope, SharedBytes attachment);
  void NoteActivity(const NodeId& worker);
  void HandleConnectionReset(const NodeId& peer);
  void HandleExecutorEvent(const ExecutorEvent& event);
  // A node without a lease can have missed a revocation or a deletion, so it is no parent.
  void HandleTick(bool has_lease);

  void ApplyErasures(std::span<const wire::ContextErasure> erasures);
  // `causes` has the registry's exclusions, by worker ID.
  void SetExclusions(std::map<NodeId, std::string> causes);
  // Returns the exclusions that this node's audits have caused and that the registry lacks.
  const std::map<NodeId, std::string>& GetUnrecordedExclusions() const {
    return unrecorded_exclusions_;
  }

  // Call it after each input. It readdresses the outbox's messages for worker nodes to their
  // parents, and removes and returns those that this node sends to a worker itself.
  std::vector<OutgoingMessage> RouteOutgoingMessages();

 private:
  void HandleHeartbeat(const NodeId& worker, const wire::WorkerHeartbeat& heartbeat);
  void EraseDistrustedContexts(std::span<const wire::ContextErasure> erasures);
  void ApplyAuditOutcome(const WorkerAudit::Outcome& outcome);
  // Returns null unless the attachment is confirmed and the worker is not excluded.
  WorkerAttachment* FindAttachment(const NodeId& worker);
  bool IsExcluded(const NodeId& worker) const;
  // Returns `node`, or its parent if it is a worker node. The result is empty for an unknown node.
  NodeId FindStorageNode(const NodeId& node) const;
  void RouteMessage(OutgoingMessage message, bool may_forward);
  void DeliverToWorker(WorkerAttachment& attachment, OutgoingMessage message);
  void SendHeartbeat(const NodeId& worker, WorkerAttachment& attachment,
                     bool includes_members = false);
  // Returns true if `member_list_hash_` has changed.
  bool UpdateMemberList();
  void PublishStatuses();
  void SendToMembers(const wire::WorkerList& list);

  SessionContext& context_;
  const Membership& membership_;
  WorkerDirectory& directory_;
  Worker& local_worker_;
  MessageHandler handle_message_;
  FailureDetector failure_detector_{context_.core.now};
  WorkerAudit audit_{context_, local_worker_};
  std::map<NodeId, WorkerAttachment> attachments_;
  std::vector<OutgoingMessage> messages_to_workers_;
  std::set<NodeId> indirect_workers_;  // They failed to dial this node.
  std::map<NodeId, std::string> exclusions_;
  std::map<NodeId, std::string> unrecorded_exclusions_;
  google::protobuf::RepeatedPtrField<wire::NodeStatus> members_;
  uint64_t member_list_hash_ = 0;
  bool has_lease_ = false;
};

}  // namespace seqsplit
