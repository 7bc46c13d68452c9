#pragma once

#include <optional>

#include "cluster/replication/key_decision.h"

namespace seqsplit {

// True if `record` may not be delivered or listed until a KeyResolution has succeeded. A restore
// or recovery can lose the votes on earlier records, so nothing shows that those were not
// delivered.
inline bool AwaitsKeyDecision(const Catalog& catalog, const wire::RecordMetadata& record) {
  return record.requires_key_decision() && !record.key_vote().is_decided() &&
         record.created_setting_version() >= catalog.GetVersionOffset();
}

// Finds out whether a record that awaits its key's decision is that key's response.
//
// A response was accepted by a majority before its first delivery. So a record that a majority has
// not accepted was not delivered, and one that a majority has rejected never will be. If neither
// can be shown, a KeyDecision follows.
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

  ReplicationContext& context_;
  wire::RecordMetadata record_;
  bool is_final_;
  std::optional<Broadcast> broadcast_;
  std::optional<KeyDecision> decision_;
};

}  // namespace seqsplit
