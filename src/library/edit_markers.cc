#include "library/edit_markers.h"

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

std::string FormatKeptObjectWarning(const FileInfo& file) {
  if (file.purpose == kReviewResultsPurpose) return "";
  return fmt::format(
      "Warning: the {} {:?} of {} was edited or deleted under release 0.3.0, and the inputs do not "
      "show which. Its earlier version is kept.",
      file.purpose == kReviewPurpose ? "table" : "checklist", file.name, file.owner_id);
}

}  // namespace seqsplit
