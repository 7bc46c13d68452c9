#include "cluster/replication/key_quorum.h"

#include <algorithm>

namespace seqsplit {

bool AwaitsEarlierVotes(const StorageSet& storage_set, const wire::StoreStatus& status) {
  return status.lacks_key_votes() &&
         std::ranges::count(storage_set.GetConfiguration().nodes(), status.state().disk_id(),
                            &wire::StorageNode::joining_disk_id) > 0;
}

KeyVoters ListKeyVoters(const ReplicationContext& context, const Broadcast& broadcast) {
  KeyVoters voters;
  for (const auto& [node, message] : broadcast.GetReplies()) {
    const wire::KeyVoteReply& reply = message.key_vote_reply();
    if (reply.is_valid() && reply.slot() <= context.storage_set.GetSlot())
      (reply.awaits_earlier_votes() ? voters.joined : voters.complete).insert(node);
  }
  return voters;
}

bool HasEarlierMajority(const StorageSet& storage_set, const KeyVoters& voters) {
  if (voters.joined.empty()) return storage_set.HasQuorum(voters.complete);
  const auto has_majority = [&](const StorageNodes& nodes) {
    StorageNodes earlier_nodes;
    for (const wire::StorageNode& node : nodes) {
      if (!voters.joined.contains(node.node_id())) *earlier_nodes.Add() = node;
    }
    return HasMajority(earlier_nodes, voters.complete);
  };
  const wire::Configuration& configuration = storage_set.GetConfiguration();
  return has_majority(configuration.nodes()) &&
         (!storage_set.IsJoint() || has_majority(configuration.previous_nodes()));
}

bool HasKeyQuorum(const StorageSet& storage_set, const KeyVoters& voters) {
  std::set<NodeId> present = voters.complete;
  present.insert(voters.joined.begin(), voters.joined.end());
  return storage_set.HasQuorum(present) && HasEarlierMajority(storage_set, voters);
}

bool HasNoEarlierVotes(const ReplicationContext& context) {
  KeyVoters voters;
  for (const NodeId& node : context.storage_set.GetMembers()) {
    const wire::StoreStatus& status = context.directory.GetStatus(node);
    if (!context.view.IsReachable(node)) continue;
    if (AwaitsEarlierVotes(context.storage_set, status)) {
      voters.joined.insert(node);
    } else if (IsVoting(status) && !status.lacks_key_votes() && !status.has_key_votes() &&
               status.slot() >= context.storage_set.GetSlot()) {
      // Its later votes count only for proposers that know of the join.
      voters.complete.insert(node);
    }
  }
  return HasEarlierMajority(context.storage_set, voters);
}

}  // namespace seqsplit
