#include "restore/file_index.h"

#include <algorithm>

#include "cluster/audit_keys.h"
#include "cluster/listed_metadata.h"
#include "cluster/merge/merge_rules.h"
#include "library/blob_records.h"

namespace seqsplit {

void FileIndex::AddRecord(const wire::RecordCopy& record) {
  const wire::RecordMetadata& metadata = record.metadata();
  if (!IsBlobPrincipal(metadata.principal()) || metadata.principal() == kAuditPrincipal) return;
  Blob& blob = blobs_[FormatConversationKey(metadata.principal(), metadata.conversation_hash())];
  wire::ResponseHeader header;
  header.ParseFromString(record.header());
  const std::optional<FileInfo> file =
      header.blob_part().empty() ? ParseManifest(header.api_metadata()) : std::nullopt;
  records_[metadata.response_id()] = {&blob, file.has_value()};
  if (!file) return;
  const std::string owner_id = GetPrincipalOwner(metadata.principal());
  // A file's first manifest precedes its link to an earlier version.
  if (!IsInternalPurpose(file->purpose) &&
      (blob.identity_key.empty() || !file->first_version_id.empty())) {
    blob.identity_key = FormatConversationKey(GetFileIdentityPrincipal(owner_id),
                                              HashConversation(GetFirstVersionId(*file)));
  }
  // Every manifest of a blob has the same parts.
  blob.description =
      fmt::format("{} {:?} of {}", IsInternalPurpose(file->purpose) ? "a change of" : "the file",
                  file->name, owner_id);
  blob.part_ids = file->byte_part_ids;
  std::ranges::copy(file->text_part_ids, std::back_inserter(blob.part_ids));
}

void FileIndex::AddEntries(std::span<const wire::CatalogEntry> entries) {
  for (const wire::CatalogEntry& entry : entries) {
    if (!IsBlobMarker(entry)) continue;
    Blob& blob = blobs_[entry.key()];
    if (const std::optional<std::string> successor_key = ParseSuccessorKey(entry)) {
      blob.successor_keys.insert(*successor_key);
    } else {
      blob.is_deleted = true;
    }
  }
}

void FileIndex::AddHolder(const std::string& response_id, size_t input_index) {
  const auto record = records_.find(response_id);
  if (record != records_.end() && record->second.is_manifest)
    record->second.blob->input_indices.insert(input_index);
}

void FileIndex::GroupVersions() {
  for (auto& [key, blob] : blobs_) {
    if (blob.is_deleted) continue;
    IsReplaced(blob);  // It sets `identity_key`.
    if (!blob.identity_key.empty()) versions_[blob.identity_key].add_blob_keys(key);
  }
}

void FileIndex::MarkKeptFiles(std::span<const wire::CatalogEntry> entries, size_t input_index) {
  const auto is_held = [&](const std::string& key) {
    return blobs_.at(key).input_indices.contains(input_index);
  };
  for (const wire::CatalogEntry& entry : entries) {
    const auto versions = versions_.find(entry.key());
    if (versions != versions_.end() && std::ranges::any_of(versions->second.blob_keys(), is_held))
      versions->second.set_is_kept(true);
  }
}

bool FileIndex::IsWhole(Blob& blob) const {
  if (!blob.is_whole) {
    blob.is_whole =
        !blob.description.empty() && std::ranges::all_of(blob.part_ids, [&](const std::string& id) {
          return records_.contains(id);
        });
  }
  return *blob.is_whole;
}

// A chain has one link for each edit, so this uses no recursion.
bool FileIndex::IsReplaced(Blob& blob) {
  std::vector<Blob*> path = {&blob};
  std::set<const Blob*> visited = {&blob};
  while (!path.empty() && !blob.is_replaced) {
    Blob& current = *path.back();
    Blob* pending = nullptr;
    bool is_replaced = false;
    for (const std::string& key : current.successor_keys) {
      Blob& successor = blobs_[key];
      if (&successor == &current) continue;
      if (successor.is_deleted || IsWhole(successor) || successor.is_replaced == true) {
        is_replaced = true;
        current.identity_key = successor.identity_key;
      } else if (!successor.is_replaced && !visited.contains(&successor)) {
        pending = &successor;
      }
    }
    if (!is_replaced && pending != nullptr) {
      visited.insert(path.emplace_back(pending));
    } else {
      current.is_replaced = is_replaced;
      path.pop_back();
    }
  }
  return blob.is_replaced == true;
}

bool FileIndex::IsDependentMarker(const wire::CatalogEntry& entry) const {
  return entry.kind() == wire::CatalogEntry::DELETION &&
         (records_.contains(entry.key()) || ParseSuccessorKey(entry));
}

bool FileIndex::IsReplacementApplicable(const std::string& marker_key) {
  Blob& blob = blobs_[marker_key];
  return !blob.is_deleted && IsReplaced(blob);
}

FileIndex::RecordRole FileIndex::ClassifyRecord(const std::string& response_id) {
  const auto record = records_.find(response_id);
  if (record == records_.end() || record->second.blob->is_deleted) return RecordRole::kOrdinary;
  Blob& blob = *record->second.blob;
  if (IsReplaced(blob)) return RecordRole::kReplaced;
  if (!IsWhole(blob)) return RecordRole::kPartial;
  return record->second.is_manifest ? RecordRole::kManifest : RecordRole::kOrdinary;
}

void FileIndex::AddIdentityKeys(wire::MergeBatch& batch) const {
  const auto add_key = [&](const std::string& item_key, const Blob& blob) {
    if (blob.identity_key.empty()) return;
    (*batch.mutable_file_identity_keys())[item_key] = blob.identity_key;
    const auto versions = versions_.find(blob.identity_key);
    if (versions == versions_.end() || batch.file_versions().contains(versions->first)) return;
    if (versions->second.blob_keys_size() > 1 || versions->second.is_kept())
      (*batch.mutable_file_versions())[versions->first] = versions->second;
  };
  for (const wire::RecordCopy& copy : batch.records()) {
    if (const auto record = records_.find(copy.metadata().response_id()); record != records_.end())
      add_key(record->first, *record->second.blob);
  }
  for (const wire::CatalogEntry& entry : batch.entries()) {
    if (ParseSuccessorKey(entry)) add_key(entry.key(), blobs_.at(entry.key()));
  }
}

std::string FileIndex::DescribeFile(const std::string& response_id) const {
  const auto record = records_.find(response_id);
  return record != records_.end() && record->second.is_manifest ? record->second.blob->description
                                                                : "";
}

}  // namespace seqsplit
