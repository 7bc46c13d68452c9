#pragma once

#include <optional>

#include "cluster/replication/key_decision.h"

namespace seqsplit {

// True if `record` may not be delivered or listed until a KeyResolution has succeeded. A restore
// or recovery can lose the votes on earlier records, so nothing shows that those were not
// delivered.
inline bool AwaitsKeyDecision(const Catalog& catalog, const wire::RecordMetadata& record) {
  return record.requires_key_decision() && !record.key_vote().is_decided() &&
         record.created_version_offset() >= catalog.GetVersionOffset();
}

// Changes whenever a storage node joins or leaves.
uint64_t ComputeMembershipDigest(const StorageSet& storage_set);

// Finds out whether a record that awaits its key's decision is that key's response.
//
// A response was accepted by a majority before its first delivery. So a record that a majority has
// not accepted was not delivered, and one that a majority has rejected never will be. If neither
// can be shown, a KeyDecision follows.
//
// After a change of membership, a majority can consist of stores that have not yet received the
// votes. A negative result then needs the reply of every storage node.
class KeyResolution {
 public:
  // With `is_final`, a negative result holds for good, so the record can be deleted.
  KeyResolution(ReplicationContext& context, wire::RecordMetadata record, bool is_final);

  // Returns whether the record is its key's response, or nothing while it waits. Fails with
  // kUnavailable.
  std::optional<Result<bool>> Poll();

 private:
  void SendVote(bool is_rejected);
  std::optional<Result<bool>> PollDecision();
  // True if the membership has changed since the creation, and some store has not replied.
  bool MayLackVotes() const;
  std::unexpected<Error> MakeVoteError() const;

  ReplicationContext& context_;
  wire::RecordMetadata record_;
  bool is_final_;
  std::optional<Broadcast> broadcast_;
  std::optional<KeyDecision> decision_;
};

}  // namespace seqsplit
