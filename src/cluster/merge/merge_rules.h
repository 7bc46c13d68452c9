#pragma once

// What a cluster takes from an archive or a stopped store, both in a restore and while it runs.
//
// Each restore adds a restore version to the registry. It is above every registry version and
// setting version of the restore's inputs, and at most that of every later write and record. So the
// data of an earlier cluster is merged as if it had been written before the next restore.

#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "cluster/catalog/catalog.h"
#include "cluster/merge.pb.h"

namespace seqsplit {

// Followed by a restore version in 20 decimal digits, which is also the value.
inline constexpr const char* kRestoreKeyPrefix = "restore/";

// Followed by a cluster's ID. The value is the greatest cluster time at which that cluster created
// a record of the inputs of this one's restore and merges.
inline constexpr const char* kRecordTimeKeyPrefix = "record_time/";
// Written by a restore that writes those entries. After one of release 0.3.0, each store writes
// them for its own records once it is upgraded.
inline constexpr const char* kHasRecordTimesKey = "has_record_times";

// Of two entries for one cluster, the one with the greater time prevails.
wire::CatalogEntry BuildRecordTimeEntry(uint64_t cluster_id, int64_t cluster_time_ms);

using RecordTimes = std::map<uint64_t, int64_t>;  // By cluster ID.

RecordTimes ListRecordTimes(const Catalog& catalog);

// Returns the order of the registry entries with one key, except tombstones.
std::pair<int64_t, int64_t> GetEntryOrder(const wire::CatalogEntry& entry);

// The result directly follows `entry`, so it stays an entry of the same cluster.
void ReviseEntry(const std::string& value, wire::CatalogEntry& entry);

// Followed by a person's ID, this is the registry key by which a restored cluster states that the
// person has deleted every copy of `file_id` that they could. The value is its restore version.
std::string FormatCopyDeletionPrefix(const std::string& file_id);

// True if `entry` deletes or replaces one blob of the library.
bool IsBlobMarker(const wire::CatalogEntry& entry);

// Both return the greatest restore version, or 0 if no restore created the cluster.
int64_t FindRestoreVersion(const Catalog& catalog);
int64_t FindRestoreVersion(std::span<const wire::CatalogEntry> entries);

// Adds a restore version of at least `min_version` to the empty catalog of a new cluster, and makes
// every later write follow it.
void AddRestoreVersion(Catalog& catalog, const ClusterClock& clock, int64_t min_version);

// Returns the first restore version after that of the batch's source, or nothing if the source is
// from the cluster of `catalog` itself.
std::optional<int64_t> FindVersionLimit(const Catalog& catalog, const wire::MergeBatch& batch);

// Fails with kConflict if the batch's source is from a later cluster than `catalog`, or from a
// later epoch that the `recover` command of a release up to 0.2.4 started.
Status CheckSourceIsNotLater(const Catalog& catalog, uint32_t epoch, const wire::MergeBatch& batch);

// True if `entry` sets a shorter period for the audit log than `catalog` has. That would also erase
// entries of a cluster which never had it, so only a restore takes it, from its latest cluster.
bool ShortensAuditRetention(const Catalog& catalog, const wire::CatalogEntry& entry);

// Returns the entries of `batch` to merge into `catalog`: those about people, settings and records,
// and none about nodes, secrets or the model. BuildMergedEntries adds the rules for API keys.
Catalog::Entries SelectMergedEntries(const Catalog& catalog, const wire::MergeBatch& batch);

// Removes those records in `partial_file_record_ids` that `is_omitted` accepts, and returns their
// IDs.
std::vector<std::string> RemovePartialFileRecords(
    const std::function<bool(const wire::RecordMetadata&)>& is_omitted, wire::MergeBatch& batch);

// A cluster that has kept a version of a file has deleted only a surplus one. This removes the
// files that `is_kept` accepts from `file_identity_keys`, and returns true if there were any.
bool RemoveIdentitiesOfKeptFiles(const std::function<bool(const wire::FileVersions&)>& is_kept,
                                 wire::MergeBatch& batch);

// Removes the tokens beyond the final length of a cancellation marker. Returns true if there were
// any.
bool TruncateToFinalLength(const wire::CatalogEntry& marker, wire::RecordCopy& record);

// Returns the copy to store for `record` of `batch`, or nothing if it is deleted or expired.
std::optional<wire::RecordCopy> SelectMergedRecord(const Catalog& catalog,
                                                   const ClusterClock& clock,
                                                   const wire::MergeBatch& batch,
                                                   wire::RecordCopy record);

}  // namespace seqsplit
