#include "library/edit_markers.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "base/json_fields.h"
#include "cluster/listed_metadata.h"
#include "cluster/replication/deletion_markers.h"

namespace seqsplit {

std::string FormatBlobMarkerKey(const FileInfo& file) {
  return FormatConversationKey(GetBlobPrincipal(file.owner_id), HashConversation(file.blob_id));
}

std::string FormatStepMarkerKey(const FileInfo& file) {
  const int rotation = IsMatterPrincipal(file.owner_id) ? 0 : file.first_readable_rotation;
  return FormatConversationKey(file.owner_id,
                               HashConversation(FormatScopedConversation({file.name, rotation})));
}

std::vector<const FileInfo*> SelectLastVersions(std::span<const FileInfo* const> files) {
  std::vector<const FileInfo*> last_versions;
  std::map<std::tuple<std::string, std::string, std::string>, const FileInfo*> definitions;
  for (const FileInfo* file : files) {
    if (file->purpose == kReviewResultsPurpose) {
      last_versions.push_back(file);
    } else if (file->purpose != kBatchPurpose) {
      const FileInfo*& latest = definitions[{file->owner_id, file->purpose, file->name}];
      if (latest == nullptr || file->created_unix_ms > latest->created_unix_ms) latest = file;
    }
  }
  for (const auto& [object, file] : definitions) last_versions.push_back(file);
  return last_versions;
}

std::string GetSyncedPath(const FileInfo& file) {
  const auto attributes =
      nlohmann::json::parse(file.attributes_json, nullptr, /*allow_exceptions=*/false);
  // Release 0.3.0 stored the source as attributes.
  const bool is_synced = file.sync_sources_json.empty() ? attributes.contains("volume_id")
                                                        : file.sync_sources_json != "[]";
  if (!is_synced) return "";
  return JsonFields(attributes, "attributes").Get<std::string>("path", "");
}

std::vector<const FileInfo*> SelectLastSyncedVersions(std::span<const FileInfo* const> files) {
  std::vector<const FileInfo*> sorted_files(files.begin(), files.end());
  std::ranges::sort(sorted_files, std::greater(), [](const FileInfo* file) {
    return std::tie(file->created_unix_ms, file->blob_id);
  });
  std::set<std::pair<std::string, std::string>> paths;  // Both start with the directory's key.
  std::set<std::pair<std::string, std::string>> hashes;
  std::vector<const FileInfo*> last_versions;
  for (const FileInfo* file : sorted_files) {
    const std::string path = GetSyncedPath(*file);
    if (path.empty()) continue;
    // Several directories can have one relative path. Release 0.3.0 stored each in the attributes.
    const auto attributes = nlohmann::json::parse(file->attributes_json);
    const JsonFields fields(attributes, "attributes");
    const std::string directory_key =
        fmt::format("{} {} {}", file->owner_id, fields.Get<std::string>("volume_id", ""),
                    fields.Get<std::string>("directory", ""));
    const bool has_new_path = paths.emplace(directory_key, path).second;
    const bool has_new_hash = hashes.emplace(directory_key, file->sha256).second;
    if (has_new_path && has_new_hash) last_versions.push_back(file);
  }
  return last_versions;
}

std::string FormatKeptObjectWarning(const FileInfo& file) {
  if (!IsInternalPurpose(file.purpose)) {
    return fmt::format(
        "Warning: the synced file {:?} of {} was replaced or deleted under release 0.3.0, and the "
        "inputs do not show which. Its earlier version is kept, unless the cluster has its "
        "deletion already. Run `seqsplit sync` again.",
        GetSyncedPath(file), file.owner_id);
  }
  if (file.purpose == kReviewResultsPurpose) return "";
  return fmt::format(
      "Warning: the {} {:?} of {} was edited or deleted under release 0.3.0, and the inputs do not "
      "show which. Its earlier version is kept, unless the cluster has its deletion already.",
      file.purpose == kReviewPurpose ? "table" : "checklist", file.name, file.owner_id);
}

std::string FormatErasedFileWarning(const FileInfo& file) {
  return fmt::format(
      "Warning: the file {:?} ({}) of {} was deleted after the backup, under release 0.3.1 or "
      "earlier. If it was moved, the inputs can lack its new copy, and only a restore of the "
      "archive alone has the file.",
      file.name, file.id, file.owner_id);
}

}  // namespace seqsplit
