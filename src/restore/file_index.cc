#include "restore/file_index.h"

#include <algorithm>

#include "cluster/audit_keys.h"
#include "cluster/listed_metadata.h"
#include "cluster/merge/merge_rules.h"
#include "library/blob_records.h"
#include "library/edit_markers.h"
#include "library/moved_files.h"
#include "library/object_deletions.h"
#include "library/replacement_cycles.h"

namespace seqsplit {

void FileIndex::AddRecord(const wire::RecordCopy& record) {
  const wire::RecordMetadata& metadata = record.metadata();
  if (!IsBlobPrincipal(metadata.principal()) || metadata.principal() == kAuditPrincipal) return;
  Blob& blob = blobs_[FormatConversationKey(metadata.principal(), metadata.conversation_hash())];
  wire::ResponseHeader header;
  header.ParseFromString(record.header());
  const std::optional<FileInfo> file =
      header.blob_part().empty() ? ParseManifest(header.api_metadata()) : std::nullopt;
  records_[metadata.response_id()] = {&blob, file.has_value(),
                                      file && !file->successor_blob_id.empty()};
  if (!file) return;
  const std::string owner_id = GetPrincipalOwner(metadata.principal());
  // A file's first manifest precedes its link to an earlier version.
  if (!IsInternalPurpose(file->purpose) &&
      (blob.identity_key.empty() || !file->first_version_id.empty())) {
    blob.identity_key = FormatConversationKey(GetFileIdentityPrincipal(owner_id),
                                              HashConversation(GetFirstVersionId(*file)));
  }
  blob.blob_id = file->blob_id;
  blob.id = file->id;
  blob.name = file->name;
  if (IsInternalPurpose(file->purpose)) {
    blob.internal_file = std::make_unique<FileInfo>(*file);
    blob.internal_file->owner_id = owner_id;
  } else if (IsMatterPrincipal(owner_id)) {
    blob.file_id = file->id;
    const bool is_latest = !blob.synced_file || blob.synced_file->revision < file->revision;
    if (is_latest && !GetSyncedPath(*file).empty()) {
      blob.synced_file = std::make_unique<FileInfo>(*file);
      blob.synced_file->owner_id = owner_id;
    }
  }
  // Every manifest of a blob has the same parts.
  blob.description =
      fmt::format("{} {:?} of {}", IsInternalPurpose(file->purpose) ? "a change of" : "the file",
                  file->name, owner_id);
  blob.part_ids = file->byte_part_ids;
  std::ranges::copy(file->text_part_ids, std::back_inserter(blob.part_ids));
}

void FileIndex::AddEntries(std::span<const wire::CatalogEntry> entries, int64_t complete_time_ms) {
  for (const wire::CatalogEntry& entry : entries) {
    const std::string& key = entry.key();
    if (!IsBlobMarker(entry)) {
      if (key.starts_with(kObjectDeletionKeyPrefix)) {
        deletion_keys_.insert(key.substr(0, key.rfind('/') + 1));
      } else if (entry.kind() == wire::CatalogEntry::DELETION && ParseConversationKey(key)) {
        deletion_keys_.insert(key);
      } else if (entry.kind() == wire::CatalogEntry::PURGE) {
        purged_principals_.insert(key);
      }
      continue;
    }
    Blob& blob = blobs_[entry.key()];
    if (const std::optional<std::string> successor_key = ParseSuccessorKey(entry)) {
      blob.successor_keys.insert(*successor_key);
    } else if (IsMoveMarker(entry) && entry.version() > complete_time_ms) {
      blob.copy_keys.insert(ParseCopyKey(entry));
    } else {
      blob.is_deleted = true;
      blob.has_certain_marker |=
          entry.version() <= complete_time_ms || ParseCopyKey(entry) == kNoCopyKey;
      blob.has_no_successor_flag |= HasNoSuccessorFlag(entry);
    }
  }
}

std::vector<std::string> FileIndex::KeepLastVersions() {
  std::vector<std::string> warnings = ResolveMoves();
  SuccessorGraph graph;
  for (const auto& [key, blob] : blobs_) {
    if (!blob.is_deleted && !blob.successor_keys.empty()) graph[key] = blob.successor_keys;
  }
  std::set<std::string> cyclic_keys = FindCyclicKeys(graph);
  // A cycle that leads to a further version has that as its result.
  const auto is_result = [&](const std::string& key) {
    return !cyclic_keys.contains(key) && (blobs_[key].is_deleted || IsWhole(blobs_[key]));
  };
  for (const std::string& key : cyclic_keys) {
    if (std::ranges::any_of(graph[key], is_result)) graph.erase(key);
  }
  cyclic_keys = FindCyclicKeys(graph);
  for (const std::string& key : cyclic_keys) {
    blobs_[key].is_on_cycle = true;
    std::erase_if(blobs_[key].successor_keys,
                  [&](const std::string& successor) { return cyclic_keys.contains(successor); });
  }
  std::vector<const FileInfo*> internal_files;
  std::vector<const FileInfo*> synced_files;
  for (auto& [key, blob] : blobs_) {
    if (blob.internal_file && IsWhole(blob)) internal_files.push_back(blob.internal_file.get());
    if (blob.synced_file && IsWhole(blob)) synced_files.push_back(blob.synced_file.get());
  }
  const auto keep_file = [&](const FileInfo& file) {
    Blob& blob = blobs_[FormatBlobMarkerKey(file)];
    if (!blob.is_deleted || blob.has_certain_marker) return;
    blob.is_deleted = false;
    blob.is_marker_ignored = true;
    if (std::string warning = FormatKeptObjectWarning(file); !warning.empty())
      warnings.push_back(std::move(warning));
  };
  for (const FileInfo* file : SelectLastVersions(internal_files)) {
    if (!deletion_keys_.contains(FormatStepMarkerKey(*file)) &&
        !deletion_keys_.contains(FormatObjectDeletionPrefix(*file)))
      keep_file(*file);
  }
  for (const FileInfo* file : SelectLastSyncedVersions(synced_files)) {
    if (!blobs_[FormatBlobMarkerKey(*file)].has_no_successor_flag) keep_file(*file);
  }
  KeepLastVersionsOfMovedFiles(warnings);
  return warnings;
}

std::set<std::string> FileIndex::ListLostVersionWarnings(
    const wire::ArchivedCluster& cluster, std::span<const wire::CatalogEntry> entries,
    size_t input_index) {
  std::set<std::string> warnings;
  if (cluster.release() != "0.3.0" && !cluster.has_earlier_release()) return warnings;
  const auto get_object_key = [](const Blob& blob) {
    return blob.description + (blob.internal_file ? blob.internal_file->purpose : "");
  };
  const auto get_time = [](const Blob& blob) {
    return blob.internal_file ? blob.internal_file->created_unix_ms : 0;
  };
  std::map<std::string, int64_t> latest_times;  // Of each object's versions that remain.
  for (auto& [key, blob] : blobs_) {
    if (blob.is_deleted || !IsWhole(blob)) continue;
    int64_t& unix_ms = latest_times[get_object_key(blob)];
    unix_ms = std::max(unix_ms, get_time(blob));
  }
  for (const wire::CatalogEntry& entry : entries) {
    if (!IsBlobMarker(entry)) continue;
    Blob& blob = blobs_.at(entry.key());
    // A later release names a successor, but a backup by 0.3.0 has no hold that keeps the blob.
    const bool is_lost = blob.is_deleted
                             ? !blob.has_certain_marker
                             : ParseSuccessorKey(entry).value_or(entry.key()) != entry.key() &&
                                   !IsWhole(blob) && !IsReplaced(blob);
    if (!is_lost || (!blob.input_indices.contains(input_index) &&
                     entry.record_created_unix_ms() < cluster.started_unix_ms()))
      continue;
    const auto latest = latest_times.find(get_object_key(blob));
    if ((latest != latest_times.end() && latest->second >= get_time(blob)) ||
        (blob.internal_file && deletion_keys_.contains(FormatStepMarkerKey(*blob.internal_file))))
      continue;
    const std::string owner_id = GetPrincipalOwner(ParseConversationKey(entry.key()).value().first);
    warnings.insert(fmt::format(
        "Warning: the archive can lack {}, which was edited or deleted during a backup with "
        "release 0.3.0. Restore it together with another archive; a later merge cannot add that.",
        blob.description.empty() ? "a file, table or checklist of " + owner_id : blob.description));
  }
  return warnings;
}

std::set<std::string> FileIndex::ListErasedFileWarnings(
    std::span<const wire::CatalogEntry> entries) {
  std::set<std::string> warnings;
  for (const wire::CatalogEntry& entry : entries) {
    if (!IsBlobMarker(entry)) continue;
    Blob& blob = blobs_.at(entry.key());
    // An unflagged marker erases a synced file only if the inputs have its later version.
    if (!blob.is_deleted || blob.has_certain_marker || blob.internal_file || !IsWhole(blob) ||
        (blob.synced_file && !blob.has_no_successor_flag))
      continue;
    const std::string owner_id = GetPrincipalOwner(ParseConversationKey(entry.key()).value().first);
    warnings.insert(
        FormatErasedFileWarning({.id = blob.id, .owner_id = owner_id, .name = blob.name}));
  }
  return warnings;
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
    if (blob.identity_key.empty()) continue;
    wire::FileVersions& versions = versions_[blob.identity_key];
    versions.add_blob_keys(key);
    // A move in a restored cluster also writes the marker that covers every version.
    if (!blob.copy_keys.empty()) versions.set_is_kept(true);
  }
  // Each round doubles the length that a link spans, and a cycle needs no special case.
  for (size_t length = 1; length < blobs_.size(); length *= 2) {
    for (auto& [key, blob] : blobs_) {
      if (blob.successor != nullptr && blob.successor->successor != nullptr)
        blob.successor = blob.successor->successor;
    }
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

bool FileIndex::IsAmbiguous(const Blob& blob) {
  return blob.is_deleted && !blob.has_certain_marker &&
         (blob.description.empty() ||
          ((blob.internal_file || blob.synced_file) && blob.is_whole != true));
}

bool FileIndex::HasAllRecords(const std::string& marker_key) const {
  const auto blob = blobs_.find(marker_key);
  return blob != blobs_.end() && HasAllRecords(blob->second);
}

bool FileIndex::HasAllRecords(const Blob& blob) const {
  return !blob.description.empty() &&
         std::ranges::all_of(blob.part_ids,
                             [&](const std::string& id) { return records_.contains(id); });
}

bool FileIndex::IsWhole(Blob& blob) const {
  if (!blob.is_whole) blob.is_whole = HasAllRecords(blob);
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
        current.successor = &successor;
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
  if (entry.kind() != wire::CatalogEntry::DELETION) return false;
  const auto blob = blobs_.find(entry.key());
  return records_.contains(entry.key()) || ParseSuccessorKey(entry) ||
         (blob != blobs_.end() && (blob->second.is_marker_ignored ||
                                   !blob->second.copy_keys.empty() || IsAmbiguous(blob->second)));
}

bool FileIndex::IsAmbiguousMarker(const wire::CatalogEntry& entry) const {
  const auto blob = blobs_.find(entry.key());
  return blob != blobs_.end() && IsAmbiguous(blob->second) && !ParseSuccessorKey(entry);
}

bool FileIndex::IsReplacementApplicable(const std::string& marker_key) {
  Blob& blob = blobs_[marker_key];
  return !blob.is_deleted && IsReplaced(blob);
}

FileIndex::RecordRole FileIndex::ClassifyRecord(const std::string& response_id) {
  const auto record = records_.find(response_id);
  if (record == records_.end()) return RecordRole::kOrdinary;
  Blob& blob = *record->second.blob;
  if (blob.lost_copy && blob.is_deleted)
    return record->second.is_manifest ? RecordRole::kManifest : RecordRole::kOrdinary;
  if (blob.is_deleted) return IsAmbiguous(blob) ? RecordRole::kReplaced : RecordRole::kOrdinary;
  if (IsReplaced(blob) || (blob.is_on_cycle && record->second.names_successor))
    return RecordRole::kReplaced;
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
    const std::string& id = copy.metadata().response_id();
    const auto source_id = source_record_ids_.find(id);
    const auto record =
        records_.find(source_id != source_record_ids_.end() ? source_id->second : id);
    if (record == records_.end()) continue;
    const Blob& blob = *record->second.blob;
    if (source_id == source_record_ids_.end()) add_key(id, blob);
    if (!blob.file_id.empty()) (*batch.mutable_file_ids())[id] = blob.file_id;
  }
  for (const wire::CatalogEntry& entry : batch.entries()) {
    if (!ParseSuccessorKey(entry)) continue;
    const Blob& blob = blobs_.at(entry.key());
    add_key(entry.key(), blob);
    if (const Blob* last = blob.successor; last != nullptr && !last->is_deleted && !last->successor)
      (*batch.mutable_successor_blob_ids())[entry.key()] = last->blob_id;
  }
}

std::string FileIndex::DescribeFile(const std::string& response_id) const {
  const auto record = records_.find(response_id);
  return record != records_.end() && record->second.is_manifest ? record->second.blob->description
                                                                : "";
}

}  // namespace seqsplit
