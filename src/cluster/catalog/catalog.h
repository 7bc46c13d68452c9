#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/replication/deletion_markers.h"
#include "cluster/replication/local_store.h"

namespace seqsplit {

// Returns the node that `entry` removes from the cluster, if any.
std::optional<NodeId> ParseRemovedNode(const wire::CatalogEntry& entry);
// True if the value of `entry` contains a cluster secret.
bool HasSecret(const wire::CatalogEntry& entry);

// Converts an entry that an earlier release stored.
void NormalizeStoredEntry(wire::CatalogEntry& entry);
// Returns the token count of a cancellation marker, if it has one.
std::optional<int> ParseFinalLength(const wire::CatalogEntry& marker);

// The registry, and the deletion, cancellation and purge markers. Every node holds all
// of them. Merging is commutative and idempotent: a tombstone or a final length wins, then the
// greater version, then the greater value. Entries are hashed into buckets, so that two nodes find
// their differences by comparing digests.
class Catalog {
 public:
  static constexpr int kBucketCount = 256;
  using Entries = google::protobuf::RepeatedPtrField<wire::CatalogEntry>;

  Catalog(LocalStore& store, ClusterClock& clock,
          const std::vector<wire::CatalogEntry>& stored_entries);

  // Applies `entries` at once and saves those that changed the catalog.
  void Merge(const Entries& entries);

  void MergeEntry(const wire::CatalogEntry& entry);

  // Both return an entry that supersedes the one held here. No `value` makes a tombstone.
  wire::CatalogEntry BuildEntry(wire::CatalogEntry::Kind kind, const std::string& key,
                                const std::optional<std::string>& value) const;
  wire::CatalogEntry BuildMarker(wire::CatalogEntry::Kind kind, const wire::RecordMetadata& record,
                                 const std::optional<std::string>& value) const;

  wire::CatalogEntry BuildErasureEntry(wire::ContextErasure erasure, int64_t unix_ms) const;

  // A restore or recovery moves cluster time back, and a node that was away can still bring
  // registry writes of the lost time. This makes all later writes supersede those.
  void RaiseRegistryVersions(int64_t unix_ms);
  // Returns the latest argument of RaiseRegistryVersions on any node, or 0.
  int64_t GetVersionOffset() const;
  // Returns a version that is at least that of every earlier retention setting, also of one that a
  // restore has lost, and at most that of every later one.
  int64_t ComputeSettingVersion() const;

  // Returns null if there is no entry. The pointer is valid until the next change.
  const wire::CatalogEntry* Find(wire::CatalogEntry::Kind kind, const std::string& key) const;
  bool IsDeleted(const std::string& response_id) const;
  bool IsCancelled(const std::string& response_id) const;
  // Returns the token count that the cluster has fixed for a cancelled response, if it has.
  std::optional<int> FindFinalLength(const std::string& response_id) const;
  bool IsPurged(const std::string& principal) const;
  // True from the revocation of the principal's API key until a rotation replaces it.
  bool IsRevoked(const std::string& principal) const;
  // Also true if the owner is purged.
  bool IsBlobDeleted(const std::string& owner_id, const std::string& blob_id) const;
  // See deletion_markers.h for these two.
  bool IsConversationDeleted(const wire::RecordMetadata& record) const;
  bool IsErased(const wire::RecordMetadata& record) const;
  // Returns the IDs of the principal's GENERATION entries.
  std::vector<uint64_t> ListGenerationIds(const std::string& principal) const;
  bool IsRemoved(const NodeId& node) const { return removed_nodes_.contains(node); }
  const std::set<NodeId>& GetRemovedNodes() const { return removed_nodes_; }
  void AppendMarkers(const std::string& response_id, Entries& output) const;

  const std::set<NodeId>& GetLegacyStorageNodes() const { return legacy_storage_nodes_; }

  // Returns the registry's keys that start with `key_prefix`, and their values, in order.
  std::vector<std::pair<std::string, std::string>> ListRegistry(
      const std::string& key_prefix) const;

  // Returns the AUDIT entries whose keys start with `key_prefix`, without tombstones. The pointers
  // are valid until the next change.
  std::vector<const wire::CatalogEntry*> ListAuditEntries(const std::string& key_prefix) const;

  // Increases with each change of the registry.
  uint64_t GetRegistryRevision() const { return registry_revision_; }

  // Returns and clears the response IDs whose deletion was learned since the last call.
  std::vector<std::string> TakeNewDeletions() { return std::exchange(new_deletions_, {}); }
  // The same for purged principals.
  std::vector<std::string> TakeNewPurges() { return std::exchange(new_purges_, {}); }
  // The same for context erasures.
  std::vector<wire::ContextErasure> TakeNewErasures() { return std::exchange(new_erasures_, {}); }
  std::vector<wire::ContextErasure> ListErasures() const;

  uint64_t GetDigest() const { return digest_; }
  uint64_t GetBucketDigest(int bucket) const { return buckets_[bucket].digest; }
  // Counts the entries that this object has inserted, replaced or dropped.
  uint64_t GetChangeCount() const { return change_count_; }
  // Counts the calls that dropped registry entries which peers can still have.
  uint64_t GetRegistryDropCount() const { return registry_drop_count_; }
  // Appends the entries that are from after `known_change_count`.
  void AppendBucket(int bucket, uint64_t known_change_count, Entries& output) const;

  void DropExpiredMarkers();
  // Drops every registry entry except the tombstones, the removals of nodes and the settings that
  // no admin has written, which an upgrade merges in any order.
  void DropRegistryValues();
  void SaveAll();

 private:
  using Key = std::pair<wire::CatalogEntry::Kind, std::string>;
  struct HeldEntry {
    wire::CatalogEntry entry;
    uint64_t change_number = 0;
  };
  struct Bucket {
    uint64_t digest = 0;
    std::map<Key, HeldEntry> entries;                       // Those of the registry come first.
    std::map<uint64_t, const wire::CatalogEntry*> markers;  // By change number.
  };

  // Returns true if `entry` has expired, and otherwise lowers the time of the next expiry to its
  // own.
  bool CheckExpiry(const wire::CatalogEntry& entry);
  bool IsStepOfDeletedFile(const wire::RecordMetadata& record) const;
  bool Insert(const wire::CatalogEntry& entry);
  void ToggleDigests(Bucket& bucket, const wire::CatalogEntry& entry);
  void DropEntries(const std::function<bool(const wire::CatalogEntry&)>& should_drop);

  LocalStore& store_;
  ClusterClock& clock_;
  std::array<Bucket, kBucketCount> buckets_;
  uint64_t digest_ = 0;
  uint64_t change_count_ = 0;
  uint64_t registry_drop_count_ = 0;
  std::map<std::string, std::string> registry_values_;  // Without the tombstones.
  uint64_t registry_revision_ = 0;
  std::set<NodeId> legacy_storage_nodes_;
  std::set<NodeId> removed_nodes_;
  std::vector<std::string> new_deletions_;
  std::vector<std::string> new_purges_;
  std::vector<wire::ContextErasure> new_erasures_;
  std::set<uint64_t> deleted_blob_hashes_;   // The conversation hashes of their markers.
  std::set<uint64_t> purged_matter_hashes_;  // As RecordMetadata::file_owner_hash.
  // No marker expires before one of these times is reached.
  int64_t next_expiry_time_ms_ = 0;
  int64_t next_expiry_unix_ms_ = 0;
  int64_t upgrade_marker_lifetime_ms_ = 0;  // The one that those times assume.
};

}  // namespace seqsplit
