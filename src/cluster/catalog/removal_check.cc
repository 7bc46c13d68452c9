#include "cluster/catalog/removal_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/catalog/configuration_change.h"

namespace seqsplit {
namespace {

constexpr Duration kCheckTimeout = std::chrono::seconds(4);
constexpr Duration kRequestInterval = std::chrono::milliseconds(200);

// False if the store can lack copies that an earlier store of `member` acknowledged.
bool HasAllWrites(const wire::StorageNode& member, const wire::StoreState& state) {
  return state.is_restored() || member.joining_disk_id() == state.disk_id();
}

}  // namespace

RemovalCheck::RemovalCheck(ReplicationContext& context, NodeId node)
    : context_(context), node_(std::move(node)), deadline_(context.core.now + kCheckTimeout) {}

std::optional<Status> RemovalCheck::Poll() {
  const bool can_hand_over = CanHandOver();
  if (can_hand_over) RequestHandover();
  if (IsHandoverComplete()) return Status();
  // A store that fails writes may also fail the reads of a handover.
  const bool awaits_handover = can_hand_over && context_.directory.IsWritable(node_);
  if (!awaits_handover && context_.directory.IsLastRetirementRepaired() &&
      ListIncompleteStores().empty() && !CanAllCopiesBeAbsent()) {
    return Status();
  }
  if (context_.core.now < deadline_) return std::nullopt;
  return std::unexpected(BuildTimeoutError());
}

void RemovalCheck::AddHandover(wire::Configuration& joint) const {
  if (!IsHandoverComplete()) return;
  // An emptied or rolled-back store cannot hand over the copies that it lost, so the remaining
  // stores must restore those as after the removal of a dead node.
  const wire::StorageNode* member =
      FindStorageNode(context_.storage_set.GetConfiguration().nodes(), node_);
  const wire::StoreStatus& status = context_.directory.GetStatus(node_);
  if (member == nullptr || !status.is_verified() || !HasAllWrites(*member, status.state())) return;
  wire::Handover& handover = *joint.mutable_handover();
  handover.set_previous_retired_digest(retired_digest_);
  handover.set_retired_digest(BuildNextConfiguration(joint).retired_digest());
  *handover.mutable_absent_nodes() = reply_.absent_nodes();
}

bool RemovalCheck::IsHandoverComplete() const {
  return reply_.is_complete() && retired_digest_ == context_.storage_set.GetRetiredDigest();
}

bool RemovalCheck::CanHandOver() const {
  std::set<NodeId> targets;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (node != node_ && context_.directory.IsWritable(node)) targets.insert(node);
  }
  // Just after this node's start, a reachable store has not reported its status yet.
  const wire::StoreStatus& status = context_.directory.GetStatus(node_);
  return context_.view.IsReachable(node_) && (status.is_loaded() || status.process_id() == 0) &&
         context_.storage_set.CountMachines(targets) >= kCommitMachineCount;
}

void RemovalCheck::RequestHandover() {
  const uint64_t retired_digest = context_.storage_set.GetRetiredDigest();
  if (!subscription_ || retired_digest != retired_digest_) {
    retired_digest_ = retired_digest;
    reply_.Clear();
    subscription_ = context_.messenger.Subscribe(
        [this](const NodeId& sender, const wire::ReplicationMessage& message) {
          if (sender == node_) reply_ = message.handover_reply();
        });
  } else if (context_.core.now < next_request_time_) {
    return;
  }
  next_request_time_ = context_.core.now + kRequestInterval;
  wire::ReplicationMessage message;
  message.set_request_id(subscription_->request_id);
  message.mutable_handover_request()->set_retired_digest(retired_digest);
  context_.messenger.Send(node_, std::move(message));
}

std::vector<NodeId> RemovalCheck::ListIncompleteStores() const {
  std::vector<NodeId> nodes;
  for (const wire::StorageNode& member : context_.storage_set.GetConfiguration().nodes()) {
    const NodeId& node = member.node_id();
    const wire::StoreStatus& status = context_.directory.GetStatus(node);
    // One node that is off is taken to keep its disk. Otherwise its own removal is refused, or
    // RecordAudit reports its emptied store.
    if (node == node_ || (status.process_id() == 0 && !context_.view.IsReachable(node))) continue;
    if (!status.accepts_writes() || !HasAllWrites(member, status.state())) nodes.push_back(node);
  }
  return nodes;
}

bool RemovalCheck::CanAllCopiesBeAbsent() const {
  std::set<NodeId> nodes = context_.storage_set.GetMembers();
  std::erase_if(
      nodes, [&](const NodeId& node) { return node != node_ && context_.view.IsReachable(node); });
  return context_.storage_set.CountMachines(nodes) >= kReplicaCount;
}

Error RemovalCheck::BuildTimeoutError() const {
  if (CanHandOver()) {
    return {ErrorCode::kUnavailable,
            fmt::format("{}: node {} has {} records left to hand over. Repeat the request.",
                        kRemovalPendingMessage, node_, reply_.remaining_record_count())};
  }
  const std::vector<NodeId> incomplete_stores = ListIncompleteStores();
  const std::string cause =
      CanAllCopiesBeAbsent() ? "the machines with its other copies can be among those that are down"
      : incomplete_stores.empty()
          ? "the copies of an earlier member are not restored"
          : fmt::format("the copies of {} are not restored", fmt::join(incomplete_stores, ", "));
  std::vector<NodeId> unwritable_nodes;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    if (!context_.directory.IsWritable(node)) unwritable_nodes.push_back(node);
  }
  if (unwritable_nodes.empty()) {
    return {ErrorCode::kUnavailable,
            fmt::format("{}: {}. Repeat the request.", kRemovalPendingMessage, cause)};
  }
  return {ErrorCode::kConflict,
          fmt::format("Node {} can hold the last copy of a record, because {}. Start or repair {}, "
                      "or accept the loss with --accept-loss (accept_loss=true in the API).",
                      node_, cause, fmt::join(unwritable_nodes, ", "))};
}

}  // namespace seqsplit
