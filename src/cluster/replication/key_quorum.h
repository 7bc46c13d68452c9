#pragma once

// Which stores are a majority for idempotency keys.

#include <set>

#include "cluster/replication/broadcast.h"

namespace seqsplit {

// True if `status` is that of the store with which a node joined, and that store has yet to
// receive the votes from before the join. It has every vote that it acknowledged.
bool AwaitsEarlierVotes(const StorageSet& storage_set, const wire::StoreStatus& status);

struct KeyVoters {
  std::set<NodeId> complete;  // Stores that lack no votes.
  std::set<NodeId> joined;    // Stores for which AwaitsEarlierVotes holds.
};

// Returns the stores that have synced the vote of `broadcast`, and have lost no earlier one.
KeyVoters ListKeyVoters(const ReplicationContext& context, const Broadcast& broadcast);

// True if `voters.complete` is a majority of the members other than `voters.joined`, so that it
// has the votes from before those joins.
bool HasEarlierMajority(const StorageSet& storage_set, const KeyVoters& voters);

// True if `voters` are a majority of all members, and HasEarlierMajority holds.
bool HasKeyQuorum(const StorageSet& storage_set, const KeyVoters& voters);

// For a store that has just joined: true if a majority of the earlier members has no vote at all,
// as in a new cluster.
bool HasNoEarlierVotes(const ReplicationContext& context);

}  // namespace seqsplit
