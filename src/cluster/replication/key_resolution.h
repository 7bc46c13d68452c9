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

inline bool IsSuperseded(const wire::RecordMetadata& record) {
  return record.key_vote().is_superseded() && !record.key_vote().is_decided();
}

// Returns the marker by which the deletion of `record` covers the earlier attempts of its key.
wire::CatalogEntry BuildKeyDeletionMarker(const ReplicationContext& context,
                                          wire::RecordMetadata record);
// Returns the version of the latest such marker for the key of `record`, or 0.
int64_t GetKeyDeletionVersion(const Catalog& catalog, const wire::RecordMetadata& record);

// True if a response of its key was deleted after the creation of `record`.
inline bool PrecedesKeyDeletion(const Catalog& catalog, const wire::RecordMetadata& record) {
  return record.key_deletion_version() < GetKeyDeletionVersion(catalog, record);
}

enum class KeyOutcome : uint8_t {
  kResponse,
  // The key is decided for another record. This one is not listed, but stays readable by its ID: a
  // delivered record has the same votes after snapshots of all its acceptors were put back.
  kSuperseded,
  kDeleted,  // It is erased, or is an attempt that precedes the deletion of its key's response.
};

// Finds out whether a record that awaits its key's decision is that key's response.
//
// Missing votes show nothing, because emptied disks, snapshots and changes of membership lose those
// of delivered records.
class KeyResolution {
 public:
  enum class Purpose : uint8_t {
    kList,     // Only reads the votes. An undecided key gives kResponse.
    kRead,     // Runs a KeyDecision if no store knows one.
    kCleanup,  // Likewise. Any result but kResponse is stored, so it needs every store's reply.
  };

  KeyResolution(ReplicationContext& context, wire::RecordMetadata record, Purpose purpose);

  // Returns nothing while it waits. Fails with
  // kUnavailable. `writer` is that of the record, and can be null.
  std::optional<Result<KeyOutcome>> Poll(const RecordWriter* writer);

 private:
  std::optional<Result<KeyOutcome>> PollDecision(const RecordWriter* writer);
  std::unexpected<Error> MakeVoteError() const;

  ReplicationContext& context_;
  wire::RecordMetadata record_;
  Purpose purpose_;
  Broadcast broadcast_;
  std::optional<KeyDecision> decision_;
};

}  // namespace seqsplit
