#pragma once

#include <optional>
#include <string>

#include "cluster/replication/broadcast.h"
#include "cluster/replication/record_writer.h"

namespace seqsplit {

// Decides which record is the response of an idempotency key, by single-decree Paxos among the
// storage nodes. specs/idempotency.pml is its model.
//
// A vote is part of a record's summary, so it is erased with the record. As in Disk Paxos, a store
// syncs every vote and then returns all its votes on the key, and the proposer abandons its ballot
// if they have a greater one. Only a committed record is proposed.
class KeyDecision {
 public:
  static constexpr std::chrono::seconds kTimeout{15};

  // Starts the first phase, which needs no commit. `candidate` has an idempotency key.
  KeyDecision(ReplicationContext& context, wire::RecordMetadata candidate);

  // Returns the ID of the key's response, or nothing while it waits. Fails with kUnavailable.
  // `writer` is that of the candidate, and can be null.
  std::optional<Result<std::string>> Poll(const RecordWriter* writer);

  const wire::RecordMetadata& GetCandidate() const { return candidate_; }

 private:
  void StartBallot();
  void ScheduleRetry(Duration min_delay);
  void SendVote(wire::RecordMetadata record, const wire::KeyVote& vote);
  std::string AnnounceDecision(const wire::RecordMetadata& record);

  ReplicationContext& context_;
  wire::RecordMetadata candidate_;
  bool is_candidate_committed_;
  Instant deadline_;
  uint64_t ballot_ = 0;
  uint64_t greatest_ballot_;  // Of all that this proposer has used or seen.
  int retry_count_ = 0;
  std::optional<Instant> retry_time_;             // Set while the ballot is abandoned.
  std::optional<wire::RecordMetadata> proposal_;  // Set in the second phase.
  std::optional<Broadcast> broadcast_;
};

}  // namespace seqsplit
