#include "cluster/replication/storage_roster.h"

#include <xxhash.h>

#include <algorithm>

namespace seqsplit {
namespace {

constexpr int64_t kAppliedVersion = 1;
constexpr int64_t kAdmittedVersion = 2;

}  // namespace

void StorageRoster::Update() {
  catalog_digest_ = catalog_.GetDigest();
  members_.clear();
  retired_digest_ = 0;
  for (const auto& [node, entry] : catalog_.GetRosterEntries()) {
    const auto member = view_.nodes.find(node);
    const bool is_retired =
        (member != view_.nodes.end() && !member->second.stores_records) ||
        catalog_.Find(wire::CatalogEntry::REGISTRY, std::string(kRemovalKeyPrefix) + node);
    if (is_retired) {
      retired_digest_ ^= XXH3_64bits(node.data(), node.size());
    } else {
      members_[node] = entry.version() >= kAdmittedVersion;
    }
  }
}

bool StorageRoster::IsAdmitted(const NodeId& node) const {
  const auto member = members_.find(node);
  return member != members_.end() && member->second;
}

bool StorageRoster::HasAdmittedMember() const {
  return std::ranges::any_of(members_, [](const auto& member) { return member.second; });
}

wire::CatalogEntry BuildRosterEntry(const NodeId& node, bool is_admitted) {
  wire::CatalogEntry entry;
  entry.set_kind(wire::CatalogEntry::ROSTER);
  entry.set_key(node);
  entry.set_version(is_admitted ? kAdmittedVersion : kAppliedVersion);
  return entry;
}

}  // namespace seqsplit
