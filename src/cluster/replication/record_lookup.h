#pragma once

#include <map>
#include <optional>
#include <string>

#include "cluster/replication/broadcast.h"
#include "cluster/replication/copy_transfer.h"

namespace seqsplit {

enum class RecordPurpose : uint8_t {
  kClient,    // Streams or cancels. A stream generates any missing tokens again.
  kRead,      // Returns the tokens as they are, so it needs every committed one.
  kDeletion,  // Needs only the metadata and the header, so any copy will do.
  kRepair,    // Uses the repair lane, and copies what it finds even if the record is cancelled.
};

struct StoredCopy {
  uint64_t disk_id = 0;
  int token_count = 0;
  int64_t activity_time_ms = 0;  // In cluster time.
  uint32_t copy_delay_s = 0;
};

struct FoundRecord {
  wire::RecordCopy longest_copy;
  std::map<NodeId, StoredCopy> copies;
  // If set, the record is cancelled and `longest_copy` has every token that was or will be
  // committed before the cancellation.
  bool is_cancelled = false;
  uint64_t generation = 0;  // The greatest of all replies.
};

// True if the last token of `copy` ends its response.
bool IsFinished(const wire::RecordCopy& copy);

// Asks every storage node for the extent and the first part of its copy of a record, and then
// transfers the rest of the longest one. If that fails and other holders can exist, it asks every
// node again, and then also waits for late replies.
//
// A commit is on two machines, so the replies of all but one node of the StorageSet include it.
// No reply may have a later configuration, and a store that is not restored does not count. That
// quorum is required to conclude that a record does not exist, to read an unfinished one, and to
// fix the length of a cancelled one. Otherwise any copy will do, because missing tokens are
// generated again, identically.
//
// The replies are not simultaneous, so a record can move from stores that reply late to stores that
// replied early. A store that has released a copy therefore counts only if one as long was found.
//
// Once a cancellation marker has its final length, lookups need no quorum.
class RecordLookup {
 public:
  RecordLookup(ReplicationContext& context, std::string response_id, RecordPurpose purpose);

  // Returns nothing while it waits. Fails with kNotFound, kUnavailable or kConflict.
  std::optional<Result<FoundRecord>> Poll();

  bool IsTransferring() const { return transfer_.has_value(); }

 private:
  void SendRequest();
  bool IsConfigurationStale() const;
  bool HasEveryMemberReplied() const;
  int CountMissingReplies() const;
  bool HasQuorum() const;
  // True if no token can be committed after the replies, also if failed stores restart.
  bool AreWritersFenced() const;
  // Returns nothing if the replies do not determine the length of the cancelled record.
  std::optional<int> DetermineFinalLength(const wire::LookupReply& longest);
  // Returns null if there is no copy or all have expired.
  const wire::LookupReply* FindLongestCopy() const;
  void StartTransfer(const wire::LookupReply& longest, int token_count);
  // True if a new lookup can find a holder that the failed `transfer_` did not have.
  bool CanRetryTransfer() const;
  std::optional<Result<FoundRecord>> PollTransfer();
  Result<FoundRecord> CollectCopies(wire::RecordCopy longest_copy) const;

  ReplicationContext& context_;
  std::string response_id_;
  RecordPurpose purpose_;
  Instant start_time_;
  std::optional<Broadcast> broadcast_;
  std::optional<CopyTransfer> transfer_;
  // The replies from which the transfer's length was determined, and the length of the result.
  std::map<NodeId, wire::ReplicationMessage> replies_;
  int token_count_ = 0;
  bool had_all_replies_ = false;  // When the transfer started.
  int retry_count_ = 0;
  std::optional<Error> transfer_error_;  // Of the latest failed transfer.
  // As of the request. A store that is restored later can have replied too early.
  bool is_cancelled_ = false;
  uint64_t retired_digest_ = 0;
  std::map<NodeId, uint64_t> restored_disk_ids_;
};

}  // namespace seqsplit
