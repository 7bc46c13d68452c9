#include "library/object_deletions.h"

#include <sstream>

#include "base/bytes.h"
#include "base/crypto.h"
#include "library/cluster_client.h"

namespace seqsplit {

std::string FormatOwnerDeletionPrefix(const std::string& owner_id) {
  return kObjectDeletionKeyPrefix + owner_id + "/";
}

// The registry is not encrypted, and a client chooses the name.
std::string FormatObjectDeletionPrefix(const FileInfo& file) {
  const std::string purpose = file.purpose == kReviewResultsPurpose ? kReviewPurpose : file.purpose;
  return FormatOwnerDeletionPrefix(file.owner_id) +
         EncodeHex(ComputeSha256(purpose + "/" + file.name)).substr(0, 20) + "/";
}

WriteRegistryCall BuildObjectDeletion(const FileInfo& file, int64_t restore_version,
                                      int64_t unix_ms) {
  return {FormatObjectDeletionPrefix(file) + file.incarnation_id,
          fmt::format("{} {}", restore_version, unix_ms)};
}

std::string DeriveIncarnationId(const RegistryEntries& deletions, const FileInfo& file) {
  const std::string prefix = FormatObjectDeletionPrefix(file);
  const int rotation = IsMatterPrincipal(file.owner_id) ? 0 : file.first_readable_rotation;
  for (int deletion_count = 0;; ++deletion_count) {
    std::string id = fmt::format("legacy-{}-{}", rotation, deletion_count);
    std::istringstream value(FindExactValue(deletions, prefix + id));
    std::pair<int64_t, int64_t> deletion_time;
    if (!(value >> deletion_time.first >> deletion_time.second) ||
        std::pair(file.restore_version, file.created_unix_ms) <= deletion_time)
      return id;
  }
}

std::string SelectNewIncarnationId(const RegistryEntries& deletions, const FileInfo& file) {
  const std::string prefix = FormatObjectDeletionPrefix(file);
  const int rotation = IsMatterPrincipal(file.owner_id) ? 0 : file.first_readable_rotation;
  for (int deletion_count = 0;; ++deletion_count) {
    std::string id = fmt::format("{}-{}-{}", file.restore_version, rotation, deletion_count);
    if (FindExactValue(deletions, prefix + id).empty()) return id;
  }
}

bool IsObjectDeleted(const RegistryEntries& deletions, const FileInfo& file) {
  return !deletions.empty() &&
         !FindExactValue(deletions, FormatObjectDeletionPrefix(file) + file.incarnation_id).empty();
}

}  // namespace seqsplit
