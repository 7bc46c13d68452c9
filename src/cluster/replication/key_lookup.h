#pragma once

#include <optional>
#include <string>

#include "cluster/replication/key_decision.h"
#include "cluster/replication/record_listing.h"
#include "cluster/replication/record_session.h"

namespace seqsplit {

// Finds the response of an idempotency key. If the key has records but no store knows a decision,
// as after the loss of their gateway or for those of release 0.2.1, it proposes one of them.
class KeyLookup {
 public:
  KeyLookup(ReplicationContext& context, const std::string& principal,
            const std::string& idempotency_key)
      : context_(context), listing_(context, ListRecordsCall{principal}, idempotency_key) {}

  // Returns the response's ID, an empty one if none was found, or nothing while it waits. Fails
  // with kUnavailable.
  std::optional<Result<std::string>> Poll();

 private:
  ReplicationContext& context_;
  RecordListing listing_;
  std::optional<KeyDecision> decision_;
  std::optional<RecordSession> session_;  // Commits a candidate that can have a single copy.
};

}  // namespace seqsplit
