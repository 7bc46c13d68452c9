#include "cluster/export/export_calls.h"

#include <charconv>

#include "cluster/directory_key.h"
#include "cluster/protocol_key.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxConcurrentPageCount = 4;
// Copying this many takes a few milliseconds of the core's thread.
constexpr int kMaxPageMarkerCount = 4096;

constexpr std::string_view kRecordCursorPrefix = "records-";  // A response ID follows.
constexpr std::string_view kMarkerCursorPrefix = "markers-";  // A bucket's index follows.
// "START_TIME_MS.END_TIME_MS." and a response ID follow.
constexpr std::string_view kIntervalCursorPrefix = "blobs-";

std::optional<int> ParseMarkerCursor(std::string_view cursor) {
  if (!cursor.starts_with(kMarkerCursorPrefix)) return std::nullopt;
  int bucket = -1;
  const char* end =
      std::from_chars(cursor.begin() + kMarkerCursorPrefix.size(), cursor.end(), bucket).ptr;
  if (end != cursor.end() || bucket < 0 || bucket >= Catalog::kBucketCount) return std::nullopt;
  return bucket;
}

// Removes the part of `cursor` that FormatIntervalCursor wrote.
std::optional<BlobInterval> TakeInterval(std::string_view& cursor) {
  if (!cursor.starts_with(kIntervalCursorPrefix)) return std::nullopt;
  BlobInterval interval;
  const char* position = cursor.begin() + kIntervalCursorPrefix.size();
  for (int64_t* time_ms : {&interval.start_time_ms, &interval.end_time_ms}) {
    position = std::from_chars(position, cursor.end(), *time_ms).ptr;
    if (position == cursor.end() || *position != '.') return std::nullopt;
    ++position;
  }
  cursor = {position, cursor.end()};
  return interval;
}

// IDs end with a hash in hexadecimal digits, so their first digits are uniformly distributed.
double EstimateCompletedShare(std::string_view response_id) {
  const std::string_view digits = response_id.substr(response_id.find('_') + 1, 4);
  uint16_t position = 0;
  std::from_chars(digits.begin(), digits.end(), position, 16);
  return position / 65536.0;
}

}  // namespace

std::string FormatIntervalCursor(const BlobInterval& interval) {
  return fmt::format("{}{}.{}.", kIntervalCursorPrefix, interval.start_time_ms,
                     interval.end_time_ms);
}

void ExportCalls::Start(CallId call_id, const ExportCall& call) {
  const std::string& cursor = call.cursor;
  if (cursor == kRegistryCursor) return SendResult(call_id, BuildRegistryPage());
  if (const std::optional<int> bucket = ParseMarkerCursor(cursor))
    return SendResult(call_id, BuildMarkerPage(*bucket));
  std::string_view after_response_id = cursor;
  const std::optional<BlobInterval> interval = TakeInterval(after_response_id);
  if (cursor.starts_with(kRecordCursorPrefix)) {
    after_response_id.remove_prefix(kRecordCursorPrefix.size());
  } else if (!cursor.empty() && !interval) {
    return SendResult(call_id, MakeError(ErrorCode::kInvalidArgument,
                                         "Parameter 'cursor' must be the next_cursor of a page."));
  }
  if (record_exports_.size() == kMaxConcurrentPageCount) {
    return SendResult(call_id,
                      MakeError(ErrorCode::kUnavailable, "This node is already serving {} backups.",
                                kMaxConcurrentPageCount));
  }
  PendingPage& pending =
      record_exports_.try_emplace(call_id, context_, std::string(after_response_id), interval)
          .first->second;
  if (!cursor.empty()) return;
  for (const wire::CatalogEntry* entry : context_.catalog.ListAuditEntries(""))
    *pending.page.add_catalog_entries() = *entry;
}

void ExportCalls::Poll() {
  for (auto entry = record_exports_.begin(); entry != record_exports_.end();) {
    std::optional<Result<ExportedRecords>> result = entry->second.records.Poll();
    if (!result) {
      ++entry;
      continue;
    }
    if (Result<ExportedRecords>& exported = *result) {
      wire::ExportPage& page = entry->second.page;
      *page.mutable_records() = std::move(exported->records);
      const std::optional<std::string>& last_id = exported->last_response_id;
      if (const std::optional<BlobInterval>& interval = entry->second.records.GetInterval()) {
        if (last_id) page.set_next_cursor(FormatIntervalCursor(*interval) + *last_id);
      } else {
        page.set_next_cursor(last_id ? std::string(kRecordCursorPrefix) + *last_id
                                     : std::string(kRegistryCursor));
      }
      if (last_id) page.set_completed_share(EstimateCompletedShare(*last_id));
      SendResult(entry->first, std::move(page));
    } else {
      SendResult(entry->first, std::unexpected(exported.error()));
    }
    entry = record_exports_.erase(entry);
  }
}

wire::ExportPage ExportCalls::BuildRegistryPage() const {
  wire::ExportPage page;
  for (auto& [key, value] : context_.catalog.ListRegistry("")) {
    if (key.starts_with(kDeletedKeyPrefix)) key.erase(0, kDeletedKeyPrefix.size());
    const wire::CatalogEntry* entry = context_.catalog.Find(wire::CatalogEntry::REGISTRY, key);
    if (entry != nullptr && !HasSecret(*entry) && key != kLastBackupKey &&
        key != kProtocolVersionKey && key != kDirectoryConfigurationKey)
      *page.add_catalog_entries() = *entry;
  }
  page.set_next_cursor(fmt::format("{}0", kMarkerCursorPrefix));
  return page;
}

wire::ExportPage ExportCalls::BuildMarkerPage(int first_bucket) const {
  wire::ExportPage page;
  size_t byte_count = 0;
  for (int bucket = first_bucket; bucket < Catalog::kBucketCount; ++bucket) {
    if (page.catalog_entries_size() >= kMaxPageMarkerCount ||
        byte_count >= kMaxExportPageByteCount) {
      page.set_next_cursor(fmt::format("{}{}", kMarkerCursorPrefix, bucket));
      break;
    }
    Catalog::Entries entries;
    context_.catalog.AppendBucket(bucket, /*known_change_count=*/0, entries);
    for (wire::CatalogEntry& entry : entries) {
      if (entry.kind() == wire::CatalogEntry::REGISTRY || entry.kind() == wire::CatalogEntry::AUDIT)
        continue;
      byte_count += entry.ByteSizeLong();
      *page.add_catalog_entries() = std::move(entry);
    }
  }
  return page;
}

void ExportCalls::SendResult(CallId call_id, Result<wire::ExportPage> page) {
  auto& events = context_.core.outbox.client_events;
  if (!page) {
    events.emplace_back(call_id, CallFailed{page.error(), kRetryAfter});
    return;
  }
  if (!page->next_cursor().starts_with(kRecordCursorPrefix)) page->set_completed_share(1);
  *page->mutable_configuration() = context_.storage_set.GetConfiguration();
  page->set_cluster_time_ms(context_.clock.GetTimeMs());
  page->set_latest_unix_ms(context_.clock.GetLatestUnixMs());
  events.emplace_back(call_id, PageExported{std::make_shared<wire::ExportPage>(*std::move(page))});
}

}  // namespace seqsplit
