#include "cluster/catalog/reconfiguration.h"

#include <algorithm>

#include "cluster/catalog/configuration_change.h"

namespace seqsplit {
namespace {

constexpr Duration kDelayPerRank = std::chrono::seconds(1);
constexpr const char* kFounderKeyPrefix = "upgrade_founder/";  // Followed by a node ID.

}  // namespace

void Reconfiguration::ClaimFounderRole() {
  if (!context_.storage_set.AwaitsUpgrade()) return;
  wire::CatalogEntry entry;
  entry.set_kind(wire::CatalogEntry::REGISTRY);
  entry.set_key(kFounderKeyPrefix + context_.view.self);
  context_.catalog.MergeEntry(entry);
}

void Reconfiguration::HandleTick() {
  if (proposer_) return;
  const StorageSet& storage_set = context_.storage_set;
  const bool can_propose = IsVoting(context_.store.GetStatus()) &&
                           storage_set.GetMembers().contains(context_.view.self) &&
                           (services_.lease.IsHeld() || storage_set.AwaitsUpgrade());
  const bool is_due =
      can_propose && (storage_set.AwaitsUpgrade() || storage_set.IsJoint() ||
                      FindMembershipChange() || !admission_.ListUnrecordedKeys().empty());
  // An accepted decision that is never completed would take effect with some much later change.
  const bool has_work =
      is_due || (can_propose && context_.store.GetVoterState().acceptor().has_decision());
  if (std::exchange(slot_, storage_set.GetSlot()) != storage_set.GetSlot() || !has_work) {
    wait_start_time_ = context_.core.now;
    has_failed_ = false;
  }
  if (!has_work) return;
  const int delay_count = ComputeRank() + (is_due && !has_failed_ ? 0 : 1);
  if (context_.core.now < wait_start_time_ + delay_count * kDelayPerRank) return;
  // Its proposer can still be sending it.
  if (!is_due && context_.core.now < wait_start_time_ + kLargeDecisionTimeout &&
      IsLargeDecision(context_.store.GetVoterState().acceptor().decision()))
    return;
  proposer_.emplace(services_, ListDepartingNodes(), [this] { return BuildDecision(); });
}

void Reconfiguration::Poll() {
  const std::optional<Status> status = proposer_ ? proposer_->Poll() : std::nullopt;
  if (!status) return;
  proposer_.reset();
  wait_start_time_ = context_.core.now;
  has_failed_ = !*status;
}

std::set<NodeId> Reconfiguration::ListDepartingNodes() const {
  std::set<NodeId> departing_nodes;
  for (const NodeId& node : context_.storage_set.GetMembers()) {
    // Only a node that returns after the upgrade can bring the removal of a member.
    if (context_.catalog.IsRemoved(node)) {
      departing_nodes.insert(node);
    }
  }
  return departing_nodes;
}

std::optional<StorageNodes> Reconfiguration::FindMembershipChange() const {
  const wire::Configuration& configuration = context_.storage_set.GetConfiguration();
  if (const std::set<NodeId> departing_nodes = ListDepartingNodes(); !departing_nodes.empty()) {
    return SubtractNodes(configuration.nodes(), departing_nodes);
  }
  std::optional<StorageNodes> nodes;
  for (const auto& [node, member] : context_.view.nodes) {
    const wire::StoreStatus& status = context_.directory.GetStatus(node);
    if (!member.is_reachable || !status.accepts_writes() || status.state().version() == 0 ||
        status.slot() > configuration.slot() || !admission_.IsAdmitted(node))
      continue;
    const wire::StorageNode* listed = FindStorageNode(configuration.nodes(), node);
    if (listed != nullptr ? listed->machine_id() == member.machine_id
                          : std::ranges::count(configuration.excluded_nodes(), node) > 0) {
      continue;
    }
    if (!nodes) nodes = configuration.nodes();
    if (listed == nullptr) {
      wire::StorageNode& added = *nodes->Add();
      added.set_node_id(node);
      added.set_joining_disk_id(status.state().disk_id());
    }
    std::ranges::find(*nodes, node, &wire::StorageNode::node_id)->set_machine_id(member.machine_id);
  }
  return nodes;
}

int Reconfiguration::ComputeRank() const {
  return static_cast<int>(
      std::ranges::count_if(context_.storage_set.GetMembers(), [&](const NodeId& node) {
        return node < context_.view.self && context_.view.IsReachable(node) &&
               IsVoting(context_.directory.GetStatus(node));
      }));
}

Result<wire::Decision> Reconfiguration::BuildDecision() {
  const StorageSet& storage_set = context_.storage_set;
  const wire::Configuration& current = storage_set.GetConfiguration();
  wire::Decision decision;
  wire::Configuration& next = *decision.mutable_configuration();
  if (storage_set.AwaitsUpgrade()) {
    wire::Configuration legacy = current;
    std::stable_partition(legacy.mutable_nodes()->begin(), legacy.mutable_nodes()->end(),
                          [&](const wire::StorageNode& node) {
                            return context_.catalog.Find(wire::CatalogEntry::REGISTRY,
                                                         kFounderKeyPrefix + node.node_id()) !=
                                   nullptr;
                          });
    next = BuildUpgradeConfiguration(legacy, context_.view, context_.random() | 1,
                                     context_.clock.GetRetentionMs());
  } else if (std::optional<StorageNodes> nodes = FindMembershipChange();
             nodes && !storage_set.IsJoint()) {
    SEQSPLIT_ASSIGN_OR_RETURN(next,
                              BuildJointConfiguration(current, *std::move(nodes), context_.view));
  } else {
    next = BuildNextConfiguration(current);
  }
  RecordKeys(next);
  return decision;
}

void Reconfiguration::RecordKeys(wire::Configuration& configuration) const {
  KeyFingerprints keys = admission_.ListUnrecordedKeys();
  for (const wire::MemberKey& member : configuration.member_keys()) {
    if (!context_.catalog.IsRemoved(member.node_id()))
      keys.try_emplace(member.node_id(), member.key_fingerprint());
  }
  configuration.clear_member_keys();
  for (const auto& [node, key_fingerprint] : keys) {
    wire::MemberKey& member = *configuration.add_member_keys();
    member.set_node_id(node);
    member.set_key_fingerprint(key_fingerprint);
  }
}

}  // namespace seqsplit
