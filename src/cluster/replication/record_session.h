#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/replication/key_resolution.h"
#include "cluster/replication/record_writer.h"

namespace seqsplit {

// One user's handle on a record: finds it, commits what it found, and appends. When the record is
// cancelled, a client's session drops its own tokens and finds the record's final content.
// Unless the marker has the final length, the session commits what a quorum holds and proposes
// that.
class RecordSession {
 public:
  // Creates a record.
  RecordSession(ReplicationContext& context, SharedHeader header, uint64_t generation_id,
                std::vector<NodeId> compute_nodes);
  // Opens a stored record. With `resolves_key`, one that awaits its key's decision is resolved
  // first.
  RecordSession(ReplicationContext& context, std::string response_id, RecordPurpose purpose,
                bool resolves_key = true);

  // Does nothing after a failure, which is kNotFound, kUnavailable, kConflict or kDataCorrupt.
  void Poll();
  const std::optional<Error>& GetFailure() const { return failure_; }

  // Adds a cancellation marker without a final length. Has no effect during a lookup.
  void AnnounceCancellation(bool is_failure = false);

  // Has no effect once the record is cancelled.
  void AppendTokens(std::span<const wire::Token> tokens);

  bool IsTransferring() const { return lookup_ && lookup_->IsTransferring(); }
  // True while the cancelled record is committed, and only the Paxos slot of its length is missing.
  bool IsOrderingFinalLength() const {
    return writer_ && awaits_final_length_ && writer_->IsFullyCommitted();
  }

  // Returns null during a lookup or a key's resolution, while a cancellation has no final length,
  // and after a failure.
  RecordWriter* GetWriter() {
    return writer_ && !key_resolution_ && !awaits_final_length_ ? &*writer_ : nullptr;
  }

  // These require a writer.
  const SharedHeader& GetHeader() const { return header_; }
  std::vector<wire::Token> CopyTokens() const;
  RecordState GetState() const;
  bool IsCancelled() const { return is_cancelled_; }
  bool IsCancelledAsFailure() const;

 private:
  void StartLookup();
  void PollFinalLength();
  void FinishLookup(Result<FoundRecord> found);
  void PollKeyResolution();
  void Fail(Error error);

  ReplicationContext& context_;
  std::string response_id_;
  RecordPurpose purpose_;
  bool resolves_key_ = false;
  SharedHeader header_;
  std::optional<RecordLookup> lookup_;
  std::optional<RecordWriter> writer_;
  std::optional<KeyResolution> key_resolution_;
  bool is_cancelled_ = false;
  bool had_final_length_ = false;  // When the latest lookup started.
  bool awaits_final_length_ = false;
  std::optional<Error> failure_;
};

}  // namespace seqsplit
