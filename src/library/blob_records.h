#pragma once

// A file as records: parts with its bytes and its text, and a manifest with its FileInfo. They
// form one conversation, whose ID is the blob's, so one deletion marker erases them all.

#include <optional>
#include <string_view>

#include "library/cluster_client.h"
#include "library/library_reader.h"

namespace seqsplit {

// Below the size at which a repair needs a lookup for each record.
inline constexpr size_t kBlobPartBytes = size_t{256} << 10;

// Returns the IDs of the parts of `content`, once each is committed.
Result<std::vector<std::string>> WriteBlobParts(ClusterClient& client, const FileInfo& file,
                                                std::string_view content);
Result<std::string> ReadBlobParts(ClusterClient& client, const FileInfo& file,
                                  const std::vector<std::string>& part_ids);

// Sets `file.manifest_id`.
Status WriteManifest(ClusterClient& client, FileInfo& file);

// Both return the same header for the same `file` and `seed`.
SharedHeader BuildPartHeader(const FileInfo& file, std::string_view part, std::string seed);
SharedHeader BuildManifestHeader(const FileInfo& file, std::string seed);

// Returns nothing unless `api_metadata` is that of a manifest. The fields that ListManifests
// derives from the record are not set.
std::optional<FileInfo> ParseManifest(const std::string& api_metadata);

// Returns the restore version of the cluster that created a record with `setting_version`.
// `restores` has the registry entries under kRestoreKeyPrefix.
int64_t FindRestoreVersion(const RegistryEntries& restores, int64_t setting_version);

struct ManifestList {
  std::vector<FileInfo> manifests;  // A later one supersedes an earlier one with the same file ID.
  bool is_complete = true;
};

// Lists the manifests of one file, or of all if `file_id` is empty.
Result<ManifestList> ListManifests(ClusterClient& client, const std::string& owner_id,
                                   const std::string& file_id);

// The same, but fails with kUnavailable unless the list is complete.
Result<std::vector<FileInfo>> ListAllManifests(ClusterClient& client, const std::string& owner_id,
                                               const std::string& file_id);

// Keeps the last of each blob's `manifests`, and their order.
std::vector<FileInfo> SelectLatestManifests(std::vector<FileInfo> manifests);

// True if this node's catalog has the blob's marker.
Result<bool> IsBlobDeleted(ClusterClient& client, const std::string& owner_id,
                           const std::string& blob_id);

inline const std::string& GetFirstVersionId(const FileInfo& file) {
  return file.first_version_id.empty() ? file.id : file.first_version_id;
}

// The `error_code` of a file that has lost a part. It is one of those that OpenAI's API defines.
inline constexpr char kDamagedFileErrorCode[] = "server_error";

inline std::string FormatDamagedFileKey(const std::string& owner_id, const std::string& file_id) {
  return kDamagedFileKeyPrefix + owner_id + "/" + file_id;
}

inline std::string FormatDamagedFileMessage(const std::string& file_id) {
  return fmt::format(
      "A part of {} is on no storage node. Merge a backup, or delete the file and upload it again.",
      file_id);
}

std::unexpected<Error> MakeUnknownFileError();
std::unexpected<Error> MakeUnreachableFileError();

}  // namespace seqsplit
