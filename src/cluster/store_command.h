#pragma once

// The commands that the cluster core sends to its durable store, and the events that answer them.
// Commands run in order. Each has exactly one event, which is emitted after its writes are synced.

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "cluster/replication.pb.h"

namespace seqsplit {

// Returns true if `source` has the later activity time, which `target` then takes.
inline bool MergeActivityTime(const wire::RecordMetadata& source, wire::RecordMetadata& target) {
  if (source.activity().cluster_time_ms() <= target.activity().cluster_time_ms()) return false;
  *target.mutable_activity() = source.activity();
  return true;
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

// Overwrites the record's key, also if its rows cannot be deleted because the disk is full.
struct EraseStoredRecord {
  std::string response_id;
};

// Has no effect if the store holds more tokens than `update`, or a greater generation.
struct SaveLocations {
  wire::LocationUpdate update;
};

// Erases the header and the tokens, and sets StoreEvent::summary. Has no effect if the store holds
// more tokens than `update`, or at least its generation.
struct ReleaseStoredRecord {
  wire::LocationUpdate update;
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
                 SaveStoreState, ProbeStore>;

struct StoreCommand {
  uint64_t command_id = 0;
  StoreOperation operation;
};

struct StoreEvent {
  uint64_t command_id = 0;
  Status status;  // kIoFailure (a full disk, for example) or kDataCorrupt.
  wire::WriteReply::Outcome outcome = wire::WriteReply::REJECTED;
  std::optional<wire::RecordSummary> summary;
  std::optional<wire::RecordCopy> copy;
  wire::CopyExtent extent;
  std::vector<std::optional<std::string>> listed_metadata;  // Nothing for a record without a copy.
};

// What the store holds when the node starts.
struct StoreSnapshot {
  wire::StoreState state;  // Its disk_id is 0 in a new store.
  std::vector<wire::CatalogEntry> catalog;
  std::vector<wire::RecordSummary> records;
  std::optional<Error> failure;  // Set if the store is unusable. The node then holds no copies.
};

}  // namespace seqsplit
