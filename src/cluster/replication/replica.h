#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/replication/erased_positions.h"
#include "cluster/replication/key_resolution.h"
#include "cluster/replication/replication_context.h"
#include "cluster/replication/summary_index.h"

namespace seqsplit {

// True if `node` is among `locations`, with any disk ID.
bool IsListed(const google::protobuf::RepeatedPtrField<wire::ReplicaLocation>& locations,
              const NodeId& node);

// True if the copy of `summary` is older than those at `locations`. It is then not released, so
// that backups of all nodes have the record whenever each is taken.
bool IsOldestCopy(const wire::RecordSummary& summary,
                  const google::protobuf::RepeatedPtrField<wire::ReplicaLocation>& locations);

// False for the summary of a vote on a record that may never have been committed.
bool ProvesCommit(const wire::RecordSummary& released_summary);

// This node's copies of records: serves peers' writes, lookups, lists and votes, and erases
// deleted, expired and surplus copies. Its index holds only what the store has synced.
class Replica {
 public:
  Replica(ReplicationContext& context, PackedSummaries summaries);

  void HandleWrite(const ReplyAddress& address, const wire::WriteRequest& request, bool has_lease);
  void HandleWriteBatch(const ReplyAddress& address, const wire::WriteBatch& batch, bool has_lease);
  // Stores a copy that the caller has checked. `on_outcome` runs once that is synced or has failed.
  void StoreCopy(wire::WriteRequest request,
                 std::function<void(wire::WriteReply::Outcome)> on_outcome);
  void HandleLookup(const ReplyAddress& address, const wire::LookupRequest& request);
  void HandleList(const ReplyAddress& address, const wire::ListRequest& request);
  void HandleKeyVote(const ReplyAddress& address, const wire::RecordMetadata& request);
  void HandleLocationUpdate(const wire::LocationUpdate& update);

  // Erases this node's records of `principal`, a bounded number at a time.
  void PurgeRecords(const std::string& principal);

  // The same for the records of a conversation that has a deletion marker. A hash of 0 checks all
  // records of `principal`.
  void EraseConversation(const std::string& principal, uint64_t conversation_hash);

  const std::set<std::string>& GetStepPersonIds() const { return step_person_ids_; }

  // Erases the released summaries of these records, a bounded number at a time.
  void EraseReleasedSummaries(std::set<std::string> response_ids);

  // Erases this node's copy or released summary, if it has one.
  void Erase(const std::string& response_id);
  void RetryFailedErasures();

  // Erases a bounded number of expired copies. Segments of the audit log need `has_lease`, because
  // a longer period applies to existing ones too, and this node can have missed it.
  void EraseExpiredRecords(bool has_lease);

  const SummaryIndex& GetRecords() const { return records_; }
  const SummaryIndex& GetReleasedSummaries() const { return released_summaries_; }
  // These cover both the copies and the released summaries.
  const PackedSummaries& GetSummaries() const { return summaries_; }
  std::optional<wire::RecordSummary> FindSummary(const std::string& response_id) const;
  std::optional<wire::RecordSummary> FindNextSummary(const std::string& response_id) const;

  const std::set<std::string>& GetUnfinishedBackgroundIds() const {
    return unfinished_background_ids_;
  }
  // A cancelled response never gets a last token.
  void DropCancelledBackgroundIds();

  // The copies that await their key's decision.
  const std::set<std::string>& GetUndecidedIds() const { return undecided_ids_; }
  // Marks such a copy as decided or superseded, or deletes its record.
  void ApplyKeyResolution(const std::string& response_id, KeyOutcome outcome);

  // Returns and clears the IDs of the records whose summary changed or was erased.
  std::set<std::string> TakeChangedRecords() { return std::exchange(changed_records_, {}); }

 private:
  bool AcceptsWrite(const wire::WriteRequest& request, bool has_lease) const;
  void IndexRecord(const wire::RecordSummary& summary);
  // Adds the record to the sets of IDs that it belongs in.
  void TrackRecord(const wire::RecordSummary& summary);
  // Erases the indexed record if a marker covers it.
  void ApplyMarkers(const wire::RecordSummary& summary);
  // Returns false if the index has no copy of the record.
  bool UnindexRecord(const std::string& response_id);
  // The same for a released summary.
  bool UnindexReleasedSummary(const std::string& response_id);
  // Calls `visit` with the copies, and then the released summaries, that match `request`, until it
  // returns false.
  void VisitSummaries(const wire::ListRequest& request, const SummaryIndex::Visitor& visit) const;
  void ListKeyRecords(const wire::ListRequest& request, wire::ListReply& reply) const;
  // Returns the creation time of the principal's record, also of one that was erased recently.
  std::optional<int64_t> FindCreationTime(const std::string& principal,
                                          const std::string& response_id) const;
  void ContinuePurges();
  // Erases a record that a wider marker covers. It gets its own only where that is needed.
  void PurgeRecord(const wire::RecordSummary& summary);
  // Adds the deletion marker and the context erasure of an indexed record, and erases it.
  void DeleteRecord(const std::string& response_id);
  void SubmitErasure(const std::string& response_id);
  void ReplyWithMarkers(const ReplyAddress& address, const std::string& response_id,
                        wire::ReplicationMessage message);

  ReplicationContext& context_;
  PackedSummaries summaries_;
  SummaryIndex records_{summaries_};
  SummaryIndex released_summaries_{summaries_};
  std::set<std::string> temporary_ids_;              // Their expiry is checked in a shorter cycle.
  std::set<std::string> unfinished_background_ids_;  // Of `records_`.
  std::set<std::string> undecided_ids_;              // Of `records_`.
  std::set<std::string> step_person_ids_;            // They can own records of a review's steps.
  ErasedPositions erased_positions_;
  std::set<std::string> changed_records_;
  std::set<std::string> failed_erasures_;
  // The purged records without a marker whose erasure is in the store's queue, by response ID.
  std::map<std::string, wire::RecordMetadata> unmarked_purges_;
  std::set<std::string> purged_principals_;  // Those of whom copies can remain.
  std::set<std::string> queued_deletions_;   // IDs of records of deleted conversations.
  std::set<std::string> queued_summary_erasures_;
  int pending_erasure_count_ = 0;
  std::string expiry_cursor_;
  std::string released_expiry_cursor_;
  std::string temporary_expiry_cursor_;
};

}  // namespace seqsplit
