#pragma once

#include <optional>

#include "cluster/replication/key_decision.h"

namespace seqsplit {

// True if `record` may not be delivered or listed until a KeyResolution has succeeded. A restore
// or recovery can lose the votes on earlier records, so their keys can have two delivered ones.
inline bool AwaitsKeyDecision(const Catalog& catalog, const wire::RecordMetadata& record) {
  return record.requires_key_decision() && !record.key_vote().is_decided() &&
         record.created_version_offset() >= catalog.GetVersionOffset();
}

// Finds out whether a record that awaits its key's decision is that key's response.
//
// The result is negative only if the key is decided for another record. Missing votes show nothing,
// because emptied disks, snapshots and changes of membership lose those of delivered records.
class KeyResolution {
 public:
  enum class Purpose : uint8_t {
    kList,     // Only reads the votes. The result is positive unless another record is decided.
    kRead,     // Runs a KeyDecision if no store knows one.
    kCleanup,  // Likewise. A negative result deletes the record, so it needs every store's reply.
  };

  KeyResolution(ReplicationContext& context, wire::RecordMetadata record, Purpose purpose);

  // Returns whether the record is its key's response, or nothing while it waits. Fails with
  // kUnavailable. `writer` is that of the record, and can be null.
  std::optional<Result<bool>> Poll(const RecordWriter* writer);

 private:
  std::optional<Result<bool>> PollDecision(const RecordWriter* writer);
  std::unexpected<Error> MakeVoteError() const;

  ReplicationContext& context_;
  wire::RecordMetadata record_;
  Purpose purpose_;
  Broadcast broadcast_;
  std::optional<KeyDecision> decision_;
};

}  // namespace seqsplit
