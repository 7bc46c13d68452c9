// The functions of FileIndex for moved files; see library/moved_files.h.

#include <algorithm>

#include "cluster/library_keys.h"
#include "cluster/listed_metadata.h"
#include "cluster/merge/merge_rules.h"
#include "library/blob_records.h"
#include "library/edit_markers.h"
#include "library/moved_files.h"
#include "restore/file_index.h"

namespace seqsplit {
namespace {

std::string FormatCopyMarkerKey(const BlobTag& copy) {
  return FormatBlobMarkerKey({.owner_id = copy.owner_id, .blob_id = copy.blob_id});
}

std::string ParseOwnerId(const std::string& marker_key) {
  return GetPrincipalOwner(ParseConversationKey(marker_key).value().first);
}

}  // namespace

// True if the copies and successors of the blob lead to a whole or a deleted one.
bool FileIndex::IsMoveComplete(const std::string& marker_key) {
  std::vector<std::string> pending_keys;
  const auto add_copies = [&](const Blob& blob) {
    for (const std::string& copy_key : blob.copy_keys) {
      if (const auto copy = ParseBlobTag(copy_key))
        pending_keys.push_back(FormatCopyMarkerKey(*copy));
    }
  };
  add_copies(blobs_.at(marker_key));
  for (std::set<std::string> visited_keys; !pending_keys.empty();) {
    const std::string key = std::move(pending_keys.back());
    pending_keys.pop_back();
    if (key == marker_key) return true;  // Two copies that are deleted at once name each other.
    if (!visited_keys.insert(key).second) continue;
    Blob& blob = blobs_[key];
    // A copy that has moved on before its matter's erasure is not deleted with that.
    const bool is_purged = purged_principals_.contains(GetBlobPrincipal(ParseOwnerId(key)));
    if (blob.is_deleted || (blob.copy_keys.empty() && is_purged) || IsWhole(blob)) return true;
    add_copies(blob);
    std::ranges::copy(blob.successor_keys, std::back_inserter(pending_keys));
  }
  return false;
}

// Returns the last copy with the bytes of `blob` that its moves lead to.
std::optional<BlobTag> FileIndex::FindLastCopy(const Blob& blob) {
  std::optional<BlobTag> last_copy;
  std::set<const Blob*> visited;
  for (const Blob* current = &blob; visited.insert(current).second;) {
    // The deletion of a file also names its copy in the markers of the versions that it replaced.
    if (current->copy_keys.empty() || !current->successor_keys.empty()) break;
    const std::optional<BlobTag> copy = ParseBlobTag(*current->copy_keys.begin());
    if (!copy) break;
    last_copy = copy;
    current = &blobs_[FormatCopyMarkerKey(*copy)];
  }
  return last_copy;
}

// Applies the markers of complete moves, and of those for which the inputs have a substitute.
std::vector<std::string> FileIndex::ResolveMoves() {
  std::vector<std::string> warnings;
  std::vector<Blob*> deleted_blobs;
  std::set<std::string> substituted_keys;
  for (auto& [key, blob] : blobs_) {
    if (blob.copy_keys.empty()) continue;
    if (blob.is_deleted || IsMoveComplete(key)) {
      deleted_blobs.push_back(&blob);
      continue;
    }
    const std::optional<BlobTag> copy = FindLastCopy(blob);
    if (!copy || !IsMatterPrincipal(copy->owner_id)) continue;
    blob.lost_copy = copy;
    if (!IsWhole(blob)) continue;
    deleted_blobs.push_back(&blob);
    // Equal files can have moved to one copy.
    if (!substituted_keys.insert(FormatBlobTag(*copy)).second) {
      blob.lost_copy.reset();
      continue;
    }
    warnings.push_back(FormatSubstituteWarning(
        {.id = blob.id, .owner_id = ParseOwnerId(key), .name = blob.name}, *copy));
  }
  for (Blob* blob : deleted_blobs) {
    blob->copy_keys.clear();
    blob->is_deleted = blob->has_certain_marker = true;
  }
  return warnings;
}

// A file that was replaced and then moved has an earlier version in the inputs, or in the cluster.
void FileIndex::KeepLastVersionsOfMovedFiles(std::vector<std::string>& warnings) {
  std::multimap<std::string, std::string> predecessor_keys;
  std::vector<std::string> moved_keys;
  for (const auto& [key, blob] : blobs_) {
    for (const std::string& successor : blob.successor_keys)
      predecessor_keys.emplace(successor, key);
    if (!blob.copy_keys.empty()) moved_keys.push_back(key);
  }
  while (!moved_keys.empty()) {
    const std::string key = std::move(moved_keys.back());
    moved_keys.pop_back();
    Blob& blob = blobs_.at(key);
    if (IsWhole(blob) && !IsReplaced(blob)) {
      warnings.push_back(FormatIncompleteMoveWarning(
          {.id = blob.id, .owner_id = ParseOwnerId(key), .name = blob.name}));
    }
    for (auto [item, end] = predecessor_keys.equal_range(key); item != end; ++item) {
      Blob& predecessor = blobs_.at(item->second);
      if (predecessor.is_deleted || !predecessor.copy_keys.empty() || IsReplaced(predecessor))
        continue;
      predecessor.copy_keys = blob.copy_keys;
      moved_keys.push_back(item->second);
    }
  }
}

std::optional<wire::CatalogEntry> FileIndex::BuildIncompleteMoveMarker(
    wire::CatalogEntry entry) const {
  if (!IsBlobMarker(entry)) return std::nullopt;
  const Blob& blob = blobs_.at(entry.key());
  if (blob.copy_keys.empty()) return std::nullopt;
  // The numbers of the MarkerOrigin precede the successor or the copy.
  entry.mutable_value()->resize(entry.value().rfind(' ', entry.value().find('/')));
  AppendCopyKey(blob.lost_copy ? FormatBlobTag(*blob.lost_copy) : *blob.copy_keys.begin(), entry);
  AppendNoSuccessorFlag(entry);
  return entry;
}

void FileIndex::ConvertToSubstitute(wire::RecordCopy& record) {
  wire::RecordMetadata& metadata = *record.mutable_metadata();
  const std::string source_id = metadata.response_id();
  const auto indexed = records_.find(source_id);
  if (indexed == records_.end()) return;
  const Blob& blob = *indexed->second.blob;
  if (!blob.lost_copy || !blob.is_deleted) return;
  wire::ResponseHeader header;
  header.ParseFromString(record.header());
  const FileInfo source = ParseManifest(header.api_metadata())
                              .value_or(FileInfo{.created_unix_ms = header.created_unix_ms()});
  FileInfo file = BuildSubstitute(source, *blob.lost_copy);
  for (const std::string& id : source.byte_part_ids)
    file.byte_part_ids.push_back(substitute_record_ids_[id]);
  for (const std::string& id : source.text_part_ids)
    file.text_part_ids.push_back(substitute_record_ids_[id]);
  const SharedHeader result = indexed->second.is_manifest
                                  ? BuildManifestHeader(file, source_id)
                                  : BuildPartHeader(file, header.blob_part(), source_id);
  substitute_record_ids_[source_id] = result->response_id();
  source_record_ids_[result->response_id()] = source_id;
  record.set_header(result->SerializeAsString());
  metadata.set_response_id(result->response_id());
  metadata.set_principal(result->principal());
  metadata.set_conversation_hash(HashConversation(file.blob_id));
}

void FileIndex::AddLostCopyKeys(wire::MergeBatch& batch) const {
  for (const auto& [key, blob] : blobs_) {
    if (blob.is_deleted) continue;
    if (blob.lost_copy) {
      (*batch.mutable_lost_copy_keys())[key] = FormatBlobTag(*blob.lost_copy);
    } else if (!blob.copy_keys.empty() &&
               purged_principals_.contains(GetBlobPrincipal(ParseOwnerId(key)))) {
      // The owner's purge erases the cluster's blob before the marker of its move arrives.
      (*batch.mutable_lost_copy_keys())[key] = kUnknownCopyKey;
    }
  }
}

}  // namespace seqsplit
