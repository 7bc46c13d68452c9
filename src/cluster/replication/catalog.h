#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/replication/local_store.h"

namespace seqsplit {

// The registry, the storage roster and the deletion and cancellation markers. Every node holds all
// of them. Merging is commutative and idempotent: a tombstone wins, then the greater version, then
// the greater value. Entries are hashed into buckets, so that two nodes find their differences by
// comparing digests.
class Catalog {
 public:
  static constexpr int kBucketCount = 256;
  using Entries = google::protobuf::RepeatedPtrField<wire::CatalogEntry>;

  Catalog(LocalStore& store, const ClusterClock& clock,
          const std::vector<wire::CatalogEntry>& stored_entries);

  // Applies `entries` at once and saves those that changed the catalog.
  void Merge(const Entries& entries);

  // Creates an entry that supersedes the one held here, merges it and returns it.
  wire::CatalogEntry Write(wire::CatalogEntry::Kind kind, const std::string& key,
                           const std::optional<std::string>& value);

  // Returns null if there is no entry. The pointer is valid until the next change.
  const wire::CatalogEntry* Find(wire::CatalogEntry::Kind kind, const std::string& key) const;
  bool IsDeleted(const std::string& response_id) const;
  bool IsCancelled(const std::string& response_id) const;
  void AppendMarkers(const std::string& response_id, Entries& output) const;

  const std::map<NodeId, wire::CatalogEntry>& GetRosterEntries() const { return roster_entries_; }
  void AppendRosterEntries(Entries& output) const;

  // Returns the registry's keys that start with `key_prefix`, and their values, in order.
  std::vector<std::pair<std::string, std::string>> ListRegistry(
      const std::string& key_prefix) const;

  // Increases with each change of the registry.
  uint64_t GetRegistryRevision() const { return registry_revision_; }

  // Returns and clears the response IDs whose deletion was learned since the last call.
  std::vector<std::string> TakeNewDeletions() { return std::exchange(new_deletions_, {}); }

  uint64_t GetDigest() const { return digest_; }
  uint64_t GetBucketDigest(int bucket) const { return buckets_[bucket].digest; }
  void AppendBucket(int bucket, Entries& output) const;

  void DropExpiredMarkers();
  void SaveAll();

 private:
  using Key = std::pair<wire::CatalogEntry::Kind, std::string>;
  struct Bucket {
    uint64_t digest = 0;
    std::map<Key, wire::CatalogEntry> entries;
  };

  bool Insert(const wire::CatalogEntry& entry);
  void ToggleDigests(Bucket& bucket, const wire::CatalogEntry& entry);
  bool IsExpired(const wire::CatalogEntry& entry) const;

  LocalStore& store_;
  const ClusterClock& clock_;
  std::array<Bucket, kBucketCount> buckets_;
  uint64_t digest_ = 0;
  std::map<std::string, std::string> registry_values_;  // Without the tombstones.
  uint64_t registry_revision_ = 0;
  std::map<NodeId, wire::CatalogEntry> roster_entries_;
  std::vector<std::string> new_deletions_;
  int64_t marker_cutoff_ms_ = 0;
};

}  // namespace seqsplit
