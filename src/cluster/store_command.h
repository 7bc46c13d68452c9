#pragma once

// The commands that the cluster core sends to its durable store, and the events that answer them.
// Commands run in order. Each has exactly one event, which is emitted after its writes are synced.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "cluster/replication.pb.h"
#include "cluster/replication/packed_summaries.h"

namespace seqsplit {

// Returns true if `source` has the later activity time, which `target` then takes.
inline bool MergeActivityTime(const wire::RecordMetadata& source, wire::RecordMetadata& target) {
  if (source.activity().cluster_time_ms() <= target.activity().cluster_time_ms()) return false;
  *target.mutable_activity() = source.activity();
  return true;
}

inline void MergeKeyVote(const wire::RecordMetadata& source, wire::RecordMetadata& target) {
  if (!source.has_key_vote()) return;
  const wire::KeyVote& other = source.key_vote();
  wire::KeyVote& vote = *target.mutable_key_vote();
  vote.set_promised_ballot(std::max(vote.promised_ballot(), other.promised_ballot()));
  vote.set_accepted_ballot(std::max(vote.accepted_ballot(), other.accepted_ballot()));
  vote.set_is_decided(vote.is_decided() || other.is_decided());
  vote.set_is_committed(vote.is_committed() || other.is_committed());
  vote.set_is_superseded(vote.is_superseded() || other.is_superseded());
}

inline void ApplyLocationUpdate(const wire::LocationUpdate& update, wire::RecordSummary& summary) {
  *summary.mutable_locations() = update.locations();
  summary.set_generation(update.generation());
  summary.set_releases_copies(update.releases_copies());
}

// Stores the header if the request has one, compares the tokens at stored indexes, and appends the
// others. Appending, or raising the generation, clears the summary's locations. Sets
// StoreEvent::outcome and `summary`.
struct WriteStoredRecord {
  wire::WriteRequest request;
};

// Sets StoreEvent::summary if the store has one, and `copy` and `extent` unless that is released.
struct ReadStoredRecord {
  std::string response_id;
  std::optional<wire::CopyRange> range;  // Default: the whole copy.
};

// Sets StoreEvent::listed_metadata for a prefix of `response_ids`. It ends with the value that
// reaches `max_byte_count`.
struct ReadListedMetadata {
  std::vector<std::string> response_ids;
  size_t max_byte_count = 0;
};

// Sets StoreEvent::serialized_copies for a prefix of `response_ids`. It ends with the copy that
// reaches `max_byte_count`.
struct ReadSerializedCopies {
  std::vector<std::string> response_ids;
  size_t max_byte_count = 0;
};

// Empty if the store has no copy, or one of more than `max_byte_count`.
struct SerializedCopy {
  wire::RecordSummary summary;
  std::string header;
  std::string tokens;  // A serialized TokenBlock.
};

// Overwrites the record's key, also if its rows cannot be deleted because the disk is full.
struct EraseStoredRecord {
  std::string response_id;
};

// Has no effect if the store holds more tokens than `update`, or a greater generation.
struct SaveLocations {
  wire::LocationUpdate update;
};

// Erases the header and the tokens, and sets StoreEvent::summary and `has_released_copy`. Has no
// effect if the store holds more tokens than `update`, or at least its generation.
struct ReleaseStoredRecord {
  wire::LocationUpdate update;
};

// Merges the key vote and the activity time of `record` into its summary, which is a released one
// if the store has no copy. Sets StoreEvent::summary.
struct SaveKeyVote {
  wire::RecordMetadata record;
};

struct SaveCatalogEntries {
  std::vector<wire::CatalogEntry> entries;
};

struct EraseCatalogEntries {
  std::vector<wire::CatalogEntry> entries;
};

// The state describes the other rows, so after a lost write this fails until a ProbeStore succeeds.
struct SaveStoreState {
  wire::StoreState state;
};

// Succeeds if the store has space for several records.
struct ProbeStore {};

using StoreOperation =
    std::variant<WriteStoredRecord, ReadStoredRecord, ReadListedMetadata, EraseStoredRecord,
                 SaveLocations, ReleaseStoredRecord, SaveCatalogEntries, EraseCatalogEntries,
                 SaveStoreState, ProbeStore, SaveKeyVote, ReadSerializedCopies>;

struct StoreCommand {
  uint64_t command_id = 0;
  StoreOperation operation;
};

struct StoreEvent {
  uint64_t command_id = 0;
  Status status;  // kIoFailure (a full disk, for example) or kDataCorrupt.
  wire::WriteReply::Outcome outcome = wire::WriteReply::REJECTED;
  std::optional<wire::RecordSummary> summary;
  bool has_released_copy = false;
  std::optional<wire::RecordCopy> copy;
  wire::CopyExtent extent;
  std::vector<std::optional<std::string>> listed_metadata;  // Nothing for a record without a copy.
  std::vector<SerializedCopy> serialized_copies;
};

// What the store holds when the node starts.
struct StoreSnapshot {
  wire::StoreState state;  // Its disk_id is 0 in a new store.
  std::vector<wire::CatalogEntry> catalog;
  PackedSummaries records;
  std::optional<Error> failure;  // Set if the store is unusable. The node then holds no copies.
};

}  // namespace seqsplit
