#include "audit/audit_storage.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

using nlohmann::json;

// These bound the catalog's share of the log. Each is also the size of a full segment.
constexpr size_t kSegmentBatchCount = 2048;
constexpr size_t kSegmentBatchBytes = size_t{512} << 10;

std::string FormatBatchKeyPrefix(int64_t unix_ms) {
  return fmt::format("{}{:015}/", kAuditBatchKeyPrefix, unix_ms);
}

// `batches` are entries of `staged`. An entry of release 0.3.0 gets its batch's cluster time.
Result<std::vector<AuditEntry>> DecodeBatches(
    const AuditRead& staged, std::span<const RegistryEntries::value_type> batches) {
  std::vector<AuditEntry> entries;
  for (const auto& [key, value] : batches) {
    SEQSPLIT_ASSIGN_OR_RETURN(std::vector<AuditEntry> batch, DecodeAuditEntries(value));
    for (AuditEntry& entry : batch) {
      if (!entry.has_cluster_time_ms()) entry.set_cluster_time_ms(staged.cluster_times_ms.at(key));
    }
    std::ranges::move(batch, std::back_inserter(entries));
  }
  return entries;
}

SharedHeader BuildSegmentHeader(std::span<const AuditEntry> entries) {
  const auto [first, last] = std::ranges::minmax_element(entries, {}, &AuditEntry::unix_ms);
  // With a `turn_index`, the record belongs to no generation; see deletion_markers.h.
  const json metadata = {
      {"conversation", "audit"}, {"turn_index", "0"}, {"first_unix_ms", first->unix_ms()}};
  const auto header = std::make_shared<wire::ResponseHeader>();
  header->set_principal(kAuditPrincipal);
  header->set_created_unix_ms(last->unix_ms());
  header->set_api_metadata(json{{"metadata", metadata}}.dump());
  header->set_blob_part(EncodeAuditEntries(entries));
  header->set_nonce(GenerateRandomBytes(8));
  header->set_response_id(ComputeResponseId(*header));
  return header;
}

Result<std::vector<AuditEntry>> ReadSegment(ClusterClient& client, const std::string& segment_id) {
  const Result<RecordRead> record =
      client.RunCall<RecordRead>(ReadRecordCall{segment_id, kAuditPrincipal});
  if (record) return DecodeAuditEntries(record->header->blob_part());
  if (record.error().code == ErrorCode::kNotFound) return {};  // It has expired since the list.
  return std::unexpected(record.error());
}

// Returns the number of batches that it has moved.
Result<size_t> PackSegment(ClusterClient& client, const AuditRead& staged,
                           std::span<const RegistryEntries::value_type> batches,
                           int64_t due_unix_ms) {
  size_t batch_count = 0;
  size_t byte_count = 0;
  const auto is_full = [&] {
    return batch_count == kSegmentBatchCount || byte_count >= kSegmentBatchBytes;
  };
  while (batch_count < batches.size() && !is_full())
    byte_count += batches[batch_count++].second.size();
  if (batches.empty() || (!is_full() && batches.front().first >= FormatBatchKeyPrefix(due_unix_ms)))
    return 0;
  batches = batches.first(batch_count);
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<AuditEntry> entries, DecodeBatches(staged, batches));
  SEQSPLIT_RETURN_IF_ERROR(
      client.RunCall<ChangeApplied>(StoreBlobCall{BuildSegmentHeader(entries)}));
  WriteAuditCall erasure;
  for (const auto& [key, value] : batches) erasure.writes.push_back({key, std::nullopt});
  SEQSPLIT_RETURN_IF_ERROR(client.RunCall<ChangeApplied>(std::move(erasure)));
  return batch_count;
}

}  // namespace

WriteRegistryCall BuildAuditBatch(std::span<const AuditEntry> entries) {
  return {FormatBatchKeyPrefix(entries.front().unix_ms()) + EncodeHex(GenerateRandomBytes(8)),
          EncodeAuditEntries(entries)};
}

Status PackAuditBatches(ClusterClient& client, const AuditRead& staged, int64_t due_unix_ms) {
  std::span<const RegistryEntries::value_type> batches = staged.entries;
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(const size_t batch_count,
                              PackSegment(client, staged, batches, due_unix_ms));
    if (batch_count == 0) return {};
    batches = batches.subspan(batch_count);
  }
}

Result<AuditPartList> ListAuditParts(ClusterClient& client, int64_t since_unix_ms) {
  // A segment is committed before its batches are erased, so this order of reads misses no entry.
  SEQSPLIT_ASSIGN_OR_RETURN(AuditRead staged,
                            client.RunCall<AuditRead>(ReadAuditCall{kAuditBatchKeyPrefix}));
  AuditPartList list;
  list.parts.push_back({0, INT64_MAX, [staged = std::move(staged)] {
                          return DecodeBatches(staged, staged.entries);
                        }});
  ListRecordsCall call{.principal = kAuditPrincipal};
  while (true) {
    SEQSPLIT_ASSIGN_OR_RETURN(const RecordsListed page, client.RunCall<RecordsListed>(call));
    list.is_complete &= page.missing_nodes.empty();
    for (const RecordListEntry& record : page.records) {
      const int64_t first_unix_ms = json::parse(record.listed_metadata)
                                        .value("/metadata/first_unix_ms"_json_pointer, int64_t{0});
      list.parts.push_back({first_unix_ms, record.created_unix_ms,
                            std::bind_front(ReadSegment, std::ref(client), record.response_id)});
    }
    if (!page.is_truncated || list.parts.back().last_unix_ms < since_unix_ms) return list;
    call.cursor_response_id = page.records.back().response_id;
    call.cursor_created_unix_ms = page.records.back().created_unix_ms;
  }
}

}  // namespace seqsplit
