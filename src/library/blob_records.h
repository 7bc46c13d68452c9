#pragma once

// A file as records: parts with its bytes and its text, and a manifest with its FileInfo. They
// form one conversation, whose ID is the blob's, so one deletion marker erases them all.

#include <string_view>

#include "library/cluster_client.h"
#include "library/library_reader.h"

namespace seqsplit {

// Below the size at which a repair needs a lookup for each record.
inline constexpr size_t kBlobPartBytes = size_t{256} << 10;

// Returns the IDs of the parts of `content`, once each is on two machines.
Result<std::vector<std::string>> WriteBlobParts(ClusterClient& client, const FileInfo& file,
                                                std::string_view content);
Result<std::string> ReadBlobParts(ClusterClient& client, const FileInfo& file,
                                  const std::vector<std::string>& part_ids);

// Sets `file.manifest_id`.
Status WriteManifest(ClusterClient& client, FileInfo& file);

struct ManifestList {
  std::vector<FileInfo> manifests;  // A later one supersedes an earlier one with the same file ID.
  bool is_complete = true;
};

// Lists the manifests of one file, or of all if `file_id` is empty.
Result<ManifestList> ListManifests(ClusterClient& client, const std::string& owner_id,
                                   const std::string& file_id);

DeleteCall BuildBlobDeletion(const std::string& owner_id, const std::string& blob_id);

}  // namespace seqsplit
