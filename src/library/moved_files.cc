#include "library/moved_files.h"

#include "base/bytes.h"
#include "base/crypto.h"
#include "cluster/replication/deletion_markers.h"

namespace seqsplit {

// The deletion of the selected copy names the next one, so the markers lead to every copy.
std::map<std::string, FileInfo> FindNewestCopies(
    std::span<const FileInfo> files, std::span<const std::shared_ptr<const FileTable>> tables) {
  std::set<std::string_view> hashes;
  std::set<std::string_view> blob_ids;
  for (const FileInfo& file : files) {
    hashes.insert(file.sha256);
    blob_ids.insert(file.blob_id);
  }
  std::map<std::string, FileInfo> copies;
  for (const std::shared_ptr<const FileTable>& table : tables) {
    for (const auto& [id, file] : table->files) {
      if (!hashes.contains(file->sha256) || blob_ids.contains(file->blob_id)) continue;
      FileInfo& copy = copies[file->sha256];
      if (file->created_unix_ms >= copy.created_unix_ms) copy = *file;
    }
  }
  return copies;
}

bool IsMoveMarker(const wire::CatalogEntry& entry) {
  const std::string copy_key = ParseCopyKey(entry);
  return !copy_key.empty() && copy_key != kNoCopyKey;
}

std::string DeriveSubstituteBlobId(const BlobTag& copy) {
  return EncodeHex(ComputeSha256(FormatBlobTag(copy))).substr(0, 16);
}

FileInfo BuildSubstitute(FileInfo source, const BlobTag& copy) {
  source.owner_id = copy.owner_id;
  source.blob_id = DeriveSubstituteBlobId(copy);
  source.successor_blob_id = copy.blob_id;
  // As in an attachment, these are the source matter's own.
  source.attributes_json = "{}";
  source.sync_sources_json = "[]";
  source.first_attached_unix_ms = 0;
  for (std::string* field : {&source.batch_id, &source.first_version_id, &source.manifest_id})
    field->clear();
  for (auto* ids : {&source.request_digests, &source.byte_part_ids, &source.text_part_ids})
    ids->clear();
  return source;
}

std::set<std::string> RemoveIncompleteMoves(const std::function<bool(const std::string&)>& has_copy,
                                            wire::MergeBatch& batch) {
  std::set<std::string> removed_keys;
  if (!batch.has_ambiguous_markers()) return removed_keys;
  google::protobuf::RepeatedPtrField<wire::CatalogEntry> entries;
  entries.Swap(batch.mutable_entries());
  for (wire::CatalogEntry& entry : entries) {
    if (IsMoveMarker(entry) && !has_copy(ParseCopyKey(entry))) {
      removed_keys.insert(entry.key());
    } else {
      *batch.add_entries() = std::move(entry);
    }
  }
  return removed_keys;
}

std::string FormatSubstituteWarning(const FileInfo& source, const BlobTag& copy) {
  return fmt::format(
      "Warning: the file {:?} ({}) of {} was moved to {} after the backup, and the inputs lack "
      "that copy. The earlier one is stored there instead, without attributes.",
      source.name, source.id, source.owner_id, copy.owner_id);
}

std::string FormatIncompleteMoveWarning(const FileInfo& file) {
  return fmt::format(
      "Warning: the file {:?} ({}) of {} can have been moved after the backup, and the inputs can "
      "lack its new copy. Unless the cluster has that, the archived version stays in its owner, if "
      "that still exists. Move it or run `seqsplit sync` again.",
      file.name, file.id, file.owner_id);
}

}  // namespace seqsplit
