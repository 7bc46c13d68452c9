#include "library/blob_replacement.h"

#include "cluster/merge/merge_rules.h"

namespace seqsplit {
namespace {

// A deletion during a shorter write is concurrent with it, and follows the replacement. One that is
// confirmed without this node first waits for its lease to expire, which takes longer.
constexpr int64_t kMinPauseMs = 2000;

Result<int64_t> ReadClusterTimeMs(ClusterClient& client) {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client.RunCall<RegistryRead>(ReadRegistryCall{kRestoreKeyPrefix}));
  return read.cluster_time_ms;
}

// Returns the latest manifest of the blob of `file`, or nothing if that blob is erased.
Result<std::optional<FileInfo>> FindLatestManifest(ClusterClient& client, const FileInfo& file) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto manifests, ListAllManifests(client, file.owner_id, file.id));
  for (FileInfo& manifest : SelectLatestManifests(std::move(manifests))) {
    if (manifest.blob_id == file.blob_id) return std::move(manifest);
  }
  return std::nullopt;
}

}  // namespace

Result<bool> WriteReplacement(ClusterClient& client, FileInfo& file, const FileInfo& successor) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t start_time_ms, ReadClusterTimeMs(client));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto earlier, FindLatestManifest(client, successor));
  if (!earlier || earlier->successor_blob_id == file.blob_id ||
      earlier->successor_blob_id != successor.successor_blob_id)
    return false;
  SEQSPLIT_RETURN_IF_ERROR(WriteManifest(client, file));
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t end_time_ms, ReadClusterTimeMs(client));
  if (end_time_ms - start_time_ms < kMinPauseMs) return true;

  SEQSPLIT_ASSIGN_OR_RETURN(const auto later, FindLatestManifest(client, successor));
  if (later && later->successor_blob_id != file.blob_id) return true;
  // A deletion that has seen the manifest erases both blobs.
  SEQSPLIT_ASSIGN_OR_RETURN(const bool is_deleted,
                            IsBlobDeleted(client, file.owner_id, file.blob_id));
  if (is_deleted) return true;
  SEQSPLIT_RETURN_IF_ERROR(
      client.RunCall<ChangeApplied>(DeleteCall{file.manifest_id, GetBlobPrincipal(file.owner_id)}));
  return false;
}

}  // namespace seqsplit
