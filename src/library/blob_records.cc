#include "library/blob_records.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "base/crypto.h"
#include "cluster/context_tags.h"
#include "cluster/merge/merge_rules.h"
#include "library/file_text.h"

namespace seqsplit {

using nlohmann::json;

// These names are stored, so they never change.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    FileInfo, id, name, purpose, sha256, uploader_id, attributes_json, batch_id, created_unix_ms,
    byte_count, text_byte_count, token_count, page_count, error_code, error_message, blob_id,
    revision, first_readable_rotation, byte_part_ids, text_part_ids, sync_sources_json,
    rename_count, text_encoding, replaced_blob_ids, incarnation_id, first_version_id,
    successor_blob_id, request_digests, first_attached_unix_ms)

namespace {

constexpr const char* kManifestListKey = "manifest";
constexpr size_t kMaxPendingWriteCount = 2;

// A backup reads records in the order of their IDs, and a manifest is written after its parts. Its
// ID is below this and theirs are not, so a backup that has a manifest also has its parts.
constexpr std::string_view kFirstPartId = "resp_1";

// A node of release 0.3.0 knows no successors. It neither lists nor searches a file with this
// purpose and without text, and takes no upload for a repeat of it. So the manifest of a replaced
// blob states those values, and has the real ones under kMaskedFieldsKey.
constexpr const char* kReplacedPurpose = "seqsplit.replaced";
constexpr const char* kMaskedFieldsKey = "masked_fields";

json EncodeManifest(const FileInfo& file) {
  json fields = file;
  if (file.successor_blob_id.empty()) return fields;
  fields[kMaskedFieldsKey] = {{"purpose", file.purpose}, {"text_byte_count", file.text_byte_count}};
  fields.update({{"purpose", kReplacedPurpose}, {"text_byte_count", 0}});
  return fields;
}

// With a `turn_index`, the record belongs to no generation; see deletion_markers.h.
json BuildApiMetadata(const FileInfo& file) {
  return {{"metadata", {{"conversation", file.blob_id}, {"turn_index", "0"}}}};
}

// `part` is empty for a manifest.
SharedHeader BuildHeader(const FileInfo& file, const json& api_metadata, std::string_view part,
                         std::string seed) {
  const auto header = std::make_shared<wire::ResponseHeader>();
  header->set_principal(GetBlobPrincipal(file.owner_id));
  header->set_created_unix_ms(file.created_unix_ms);
  header->set_api_metadata(api_metadata.dump());
  header->set_blob_part(std::string(part));
  do {
    seed = ComputeSha256(seed).substr(0, 8);
    header->set_nonce(seed);
    header->set_response_id(ComputeResponseId(*header));
  } while ((header->response_id() < kFirstPartId) != part.empty());
  return header;
}

// The marker of a blob makes the write of its record fail with an error that names the record.
Status WaitForRecordWrite(ClusterClient& client, std::future<ClientEvent> write) {
  const Result<ClientEvent> event = client.WaitForEvent(std::move(write));
  if (event) return {};
  return event.error().code == ErrorCode::kNotFound ? MakeUnknownFileError()
                                                    : std::unexpected(event.error());
}

// No change clears one of these fields. A node of release 0.3.0 omits them from a manifest that it
// rewrites, and an update that overlaps a replacement lacks the successor.
void InheritOmittedFields(std::vector<FileInfo>& manifests) {
  std::map<std::string_view, const FileInfo*> previous_manifests;  // By blob ID.
  for (FileInfo& file : manifests) {
    const FileInfo* previous = std::exchange(previous_manifests[file.blob_id], &file);
    if (previous == nullptr) continue;
    const auto inherit_fields = [&]<typename... Types>(Types FileInfo::*... fields) {
      ((file.*fields = file.*fields == Types() ? previous->*fields : file.*fields), ...);
    };
    inherit_fields(&FileInfo::replaced_blob_ids, &FileInfo::first_version_id,
                   &FileInfo::successor_blob_id, &FileInfo::sync_sources_json,
                   &FileInfo::rename_count, &FileInfo::text_encoding, &FileInfo::request_digests,
                   &FileInfo::first_attached_unix_ms, &FileInfo::text_byte_count);
    if (file.purpose == kReplacedPurpose) file.purpose = previous->purpose;
  }
}

}  // namespace

SharedHeader BuildPartHeader(const FileInfo& file, std::string_view part, std::string seed) {
  return BuildHeader(file, BuildApiMetadata(file), part, std::move(seed));
}

Result<std::vector<std::string>> WriteBlobParts(ClusterClient& client, const FileInfo& file,
                                                std::string_view content) {
  std::vector<std::string> part_ids;
  std::deque<std::future<ClientEvent>> pending_writes;
  while (!content.empty() || !pending_writes.empty()) {
    if (content.empty() || pending_writes.size() == kMaxPendingWriteCount) {
      SEQSPLIT_RETURN_IF_ERROR(WaitForRecordWrite(client, std::move(pending_writes.front())));
      pending_writes.pop_front();
      continue;
    }
    const std::string_view part = content.substr(0, kBlobPartBytes);
    content.remove_prefix(part.size());
    const SharedHeader header = BuildPartHeader(file, part, GenerateRandomBytes(8));
    part_ids.push_back(header->response_id());
    pending_writes.push_back(client.StartCall(StoreBlobCall{header}));
  }
  return part_ids;
}

Result<std::string> ReadBlobParts(ClusterClient& client, const FileInfo& file,
                                  const std::vector<std::string>& part_ids) {
  std::string content;
  if (part_ids.size() > 1) content.reserve(part_ids.size() * kBlobPartBytes);
  for (const std::string& part_id : part_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(
        const RecordRead part,
        client.RunCall<RecordRead>(ReadRecordCall{part_id, GetBlobPrincipal(file.owner_id)}));
    if (ComputeResponseId(*part.header) != part_id)
      return MakeError(ErrorCode::kDataCorrupt, "Part {} of {} is damaged.", part_id, file.id);
    content += part.header->blob_part();
    if (part_ids == file.text_part_ids) RemoveLeadingRanges(content);
  }
  return content;
}

SharedHeader BuildManifestHeader(const FileInfo& file, std::string seed) {
  json api_metadata = BuildApiMetadata(file);
  api_metadata["metadata"]["file"] = EncodeManifest(file);
  // Every store indexes its records by these two keys; see ParseListedMetadata.
  api_metadata["prompt_time"]["prompt_key"] = kManifestListKey;
  api_metadata["earlier_turns"]["first_message_key"] = file.id;
  return BuildHeader(file, api_metadata, "", std::move(seed));
}

Status WriteManifest(ClusterClient& client, FileInfo& file) {
  const SharedHeader header = BuildManifestHeader(file, GenerateRandomBytes(8));
  SEQSPLIT_RETURN_IF_ERROR(WaitForRecordWrite(client, client.StartCall(StoreBlobCall{header})));
  file.manifest_id = header->response_id();
  return {};
}

std::optional<FileInfo> ParseManifest(const std::string& api_metadata) {
  try {
    json fields = std::move(json::parse(api_metadata).at("metadata").at("file"));
    fields.update(fields.value(kMaskedFieldsKey, json::object()));
    return fields.get<FileInfo>();
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

int64_t FindRestoreVersion(const RegistryEntries& restores, int64_t setting_version) {
  int64_t result = 0;
  for (const auto& [key, digits] : restores) {
    if (const int64_t version = std::stoll(digits); version <= setting_version) result = version;
  }
  return result;
}

Result<ManifestList> ListManifests(ClusterClient& client, const std::string& owner_id,
                                   const std::string& file_id) {
  // A list by first_message_key matches either key, and waits for a complete result.
  ListRecordsCall call{.principal = GetBlobPrincipal(owner_id),
                       .first_message_key = file_id.empty() ? kManifestListKey : file_id};
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead restores,
                            client.RunCall<RegistryRead>(ReadRegistryCall{kRestoreKeyPrefix}));
  ManifestList list;
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(const RecordsListed page, client.RunCall<RecordsListed>(call));
    list.is_complete &= page.missing_nodes.empty();
    for (const RecordListEntry& record : page.records) {
      std::optional<FileInfo> file = ParseManifest(record.listed_metadata);
      if (!file) {
        spdlog::warn("manifest {} of {} is invalid and is ignored", record.response_id, owner_id);
        continue;
      }
      file->owner_id = owner_id;
      file->manifest_id = record.response_id;
      file->restore_version = FindRestoreVersion(restores.entries, record.created_setting_version);
      if (file_id.empty() || file->id == file_id) list.manifests.push_back(*std::move(file));
    }
    if (!page.is_truncated) break;
    call.cursor_response_id = page.records.back().response_id;
    call.cursor_created_unix_ms = page.records.back().created_unix_ms;
  }
  std::ranges::sort(list.manifests, {}, [](const FileInfo& file) {
    return std::tie(file.restore_version, file.revision, file.manifest_id);
  });
  InheritOmittedFields(list.manifests);
  return list;
}

Result<std::vector<FileInfo>> ListAllManifests(ClusterClient& client, const std::string& owner_id,
                                               const std::string& file_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(ManifestList list, ListManifests(client, owner_id, file_id));
  if (!list.is_complete) return MakeUnreachableFileError();
  return std::move(list.manifests);
}

std::vector<FileInfo> SelectLatestManifests(std::vector<FileInfo> manifests) {
  std::set<std::string> blob_ids;
  std::vector<FileInfo> latest_manifests;
  for (FileInfo& file : manifests | std::views::reverse) {
    if (blob_ids.insert(file.blob_id).second) latest_manifests.push_back(std::move(file));
  }
  std::ranges::reverse(latest_manifests);
  return latest_manifests;
}

Result<bool> IsBlobDeleted(ClusterClient& client, const std::string& owner_id,
                           const std::string& blob_id) {
  const Result<RegistryRead> read = client.RunCall<RegistryRead>(
      ReadRegistryCall{.key_prefix = kRestoreKeyPrefix,
                       .requires_lease = false,
                       .context_tags = {FormatBlobTag({owner_id, blob_id})}});
  if (!read && read.error().code != ErrorCode::kNotFound) return std::unexpected(read.error());
  return !read.has_value();
}

std::unexpected<Error> MakeUnknownFileError() {
  return MakeError(ErrorCode::kNotFound, "No file with this ID exists here.");
}

std::unexpected<Error> MakeUnreachableFileError() {
  return MakeError(ErrorCode::kUnavailable,
                   "Files can be on storage nodes that are unreachable; see `seqsplit doctor`.");
}

}  // namespace seqsplit
