#pragma once

// Which records the catalog's deletion markers cover, as pure functions of its entries.
//
// A bulk deletion selects a person's records without a conversation, and optionally those with one
// but without `metadata.turn_index`. It compares no clocks. Each such record belongs to a
// generation, which has a random ID and a GENERATION entry on a majority (record_generations.h).
// The deletion writes a marker for each of the person's generations, and later records get new
// ones.
//
// A restore can lose GENERATION entries, and earlier releases wrote none. So the deletion also
// marks the implicit generations of each predecessor cluster, each earlier epoch, and the records
// without a generation ID. No message orders two histories, such as a cluster and its trial
// restore. So a marker covers the records of another cluster or epoch only up to its wall-clock
// time. Beyond that, it covers the records of a clock that was ahead, up to the cluster time of the
// latest one that a restore or a merge has brought from their cluster.
//
// If a majority's disks do not store a GENERATION entry, their restarts can lose it. Its gateway
// then flags the generation as volatile, and each deletion has a marker for all such generations.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "cluster/replication.pb.h"

namespace seqsplit {

// Returns null if the catalog has no such entry.
using EntryFinder =
    std::function<const wire::CatalogEntry*(wire::CatalogEntry::Kind, const std::string& key)>;

// Every conversation hash is odd, and every generation ID is a multiple of 4. In a marker's key, a
// generation's ID selects its records without a conversation, and the ID plus this value selects
// those with a conversation but no `metadata.turn_index`.
inline constexpr uint64_t kProgramConversationsHash = 2;
inline constexpr uint64_t kLegacyGenerationId = 4;  // Of the records without a generation ID.
// Its marker covers every record of a person. Only a merge writes one; see BuildMergedEntries.
inline constexpr uint64_t kAllRecordsHash = 16;

// Unless the first_readable_rotation of a generation's records is 0, all its 31 bits are the
// highest of the generation's ID. The lowest 4 bits then differ from those of every other ID.
inline constexpr int kRotationShift = 33;
inline constexpr uint64_t kRotationMask = (~uint64_t{0} << kRotationShift) | 0b1111;

// The results of these functions are stored, so the functions never change.
constexpr uint64_t MakeGenerationId(uint64_t random_bits) { return (random_bits << 4) | 8; }
constexpr uint64_t EncodeRotation(int first_readable_rotation) {
  return (static_cast<uint64_t>(first_readable_rotation) << kRotationShift) | 0b1100;
}
// Its marker covers the volatile generations of that rotation, or with 0 those of any.
constexpr uint64_t GetVolatileGenerationsId(int first_readable_rotation) {
  return first_readable_rotation == 0 ? 32 : EncodeRotation(first_readable_rotation) - 8;
}
// The DELETION entry with this hash covers nothing by itself, and flags the generation as volatile.
constexpr uint64_t GetVolatileFlagHash(uint64_t generation_id) { return generation_id - 8; }
// Without `epoch`, the generation has the records of all the cluster's epochs.
uint64_t ComputeClusterGenerationId(uint64_t cluster_id, std::optional<uint32_t> epoch);
// Returns the key of the DELETION marker of a conversation or of a generation.
std::string FormatConversationKey(const std::string& principal, uint64_t conversation_hash);
std::string FormatGenerationKey(const std::string& principal, uint64_t generation_id);
std::string FormatKeyDeletionKey(const wire::RecordMetadata& record);

// Both return the arguments of the Format function, or nothing if `key` is not one of its results.
std::optional<std::pair<std::string, uint64_t>> ParseConversationKey(const std::string& key);
std::optional<std::pair<std::string, uint64_t>> ParseGenerationKey(const std::string& key);

inline int64_t GetSettingVersionLimit(const wire::CatalogEntry& entry) {
  return entry.has_setting_version_limit() ? entry.setting_version_limit() : INT64_MAX;
}

// The numbers in the value of a generation's marker.
struct MarkerOrigin {
  int64_t latest_unix_ms = 0;  // As in StoreState.
  uint64_t history_id = 0;     // ComputeClusterGenerationId of the writer's cluster and epoch.
  // The writer's wall clock, and that cluster time. Releases up to 0.3.0 did not write them.
  int64_t unix_ms = INT64_MAX;
  int64_t cluster_time_ms = 0;
};

MarkerOrigin ParseMarkerOrigin(const wire::CatalogEntry& marker);

// The marker of a replaced blob names the conversation of its successor. A restore or a merge
// applies it only together with a whole successor, or with the successor's deletion.
void AppendSuccessor(uint64_t conversation_hash, wire::CatalogEntry& marker);
// Returns the key of the successor's marker, or nothing if `entry` is no marker of a replaced blob.
std::optional<std::string> ParseSuccessorKey(const wire::CatalogEntry& entry);
// The marker of a deleted blob has this flag. One of release 0.3.0 has neither it nor a successor.
void AppendNoSuccessorFlag(wire::CatalogEntry& marker);
bool HasNoSuccessorFlag(const wire::CatalogEntry& marker);

// A move is a copy and a deletion. So since release 0.4.0, the marker of a deleted blob has the
// FormatBlobTag of the blob to which its file can have moved, or one of these two values.
inline constexpr const char* kNoCopyKey = "none";
inline constexpr const char* kUnknownCopyKey = "unknown";
// It must precede AppendNoSuccessorFlag.
void AppendCopyKey(const std::string& copy_key, wire::CatalogEntry& marker);
// Returns an empty string if `entry` has none.
std::string ParseCopyKey(const wire::CatalogEntry& entry);

// Returns the value of a generation's volatile flag: the first two numbers of a MarkerOrigin, and
// the versions of the markers for volatile generations that precede the flag.
std::string FormatVolatileFlag(const EntryFinder& find_entry, const std::string& principal,
                               uint64_t generation_id, const MarkerOrigin& origin);

// True if the generation is volatile, and a later deletion covers its records of `scope`, which is
// 0 or kProgramConversationsHash.
bool IsVolatileGenerationDeleted(const EntryFinder& find_entry, const std::string& principal,
                                 uint64_t generation_id, uint64_t scope);

// True if the deletion of its conversation, or a bulk deletion, covers `record`.
bool IsConversationDeleted(const EntryFinder& find_entry, const wire::RecordMetadata& record);

// True if one of those, its own marker or the purge of its principal covers `record`.
bool IsErased(const EntryFinder& find_entry, const wire::RecordMetadata& record);

}  // namespace seqsplit
