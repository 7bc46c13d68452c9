#include "cluster/export/record_export.h"

#include "cluster/audit_keys.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

// A commit waits for at most this many reads in a store's queue; see journal/online-backup.md.
constexpr size_t kMaxFetchCount = 8;
constexpr Duration kMaxPageDuration = std::chrono::seconds(2);
constexpr Duration kProgressTimeout = std::chrono::seconds(20);
constexpr Duration kRetryInterval = std::chrono::milliseconds(100);

}  // namespace

bool BlobInterval::Contains(const wire::RecordMetadata& record) const {
  return IsBlobPrincipal(record.principal()) && record.principal() != kAuditPrincipal &&
         record.created_cluster_time_ms() >= start_time_ms &&
         record.created_cluster_time_ms() <= end_time_ms;
}

RecordExport::RecordExport(ReplicationContext& context, std::string after_response_id,
                           std::optional<BlobInterval> interval)
    : context_(context),
      after_response_id_(std::move(after_response_id)),
      interval_(interval),
      start_time_(context.core.now),
      page_{.last_response_id = after_response_id_},
      next_scan_time_(context.core.now),
      range_{.last_response_id = after_response_id_} {}

std::optional<Result<ExportedRecords>> RecordExport::Poll() {
  const Instant now = context_.core.now;
  if (scan_) {
    std::optional<Result<ScannedRange>> range = scan_->Poll(released_generations_);
    if (!range) return std::nullopt;
    scan_.reset();
    if (*range) {
      range_ = **std::move(range);
      std::erase_if(range_.records, [&](const ScannedRecord& record) {
        return interval_ && !interval_->Contains(record.metadata);
      });
    } else if (now >= start_time_ + kMaxPageDuration && !IsPageDue()) {
      return std::unexpected(range->error());
    } else {
      next_scan_time_ = now + kRetryInterval;
    }
  }
  const bool needs_scan = PollFetches();
  if (!page_.last_response_id || IsPageDue()) return std::move(page_);
  if (!needs_scan || now < next_scan_time_) return std::nullopt;
  if (now >= start_time_ + kProgressTimeout)
    return MakeError(ErrorCode::kUnavailable,
                     "No storage node sent the next record of the backup.");
  scan_.emplace(context_, *page_.last_response_id, excluded_nodes_);
  return std::nullopt;
}

bool RecordExport::PollFetches() {
  for (RecordFetch& fetch : fetches_) fetch.Poll();
  while (byte_count_ < kMaxExportPageByteCount) {
    for (; fetches_.size() < kMaxFetchCount && !range_.records.empty(); range_.records.pop_front())
      fetches_.emplace_back(context_, std::move(range_.records.front()), failed_nodes_).Poll();
    if (fetches_.empty()) {
      page_.last_response_id = range_.last_response_id;
      return true;
    }
    RecordFetch& fetch = fetches_.front();
    if (!fetch.Poll()) break;
    const wire::RecordMetadata& metadata = fetch.GetRecord().metadata;
    if (std::optional<wire::RecordCopy> copy = fetch.TakeCopy()) {
      byte_count_ += copy->ByteSizeLong();
      page_.records.Add(*std::move(copy));
    } else if (!context_.catalog.IsErased(metadata)) {
      fetches_.clear();
      range_ = {.last_response_id = page_.last_response_id};
      excluded_nodes_ = failed_nodes_;
      next_scan_time_ = context_.core.now + kRetryInterval;
      return true;
    }
    page_.last_response_id = metadata.response_id();
    fetches_.pop_front();
  }
  return false;
}

bool RecordExport::IsPageDue() const {
  return page_.last_response_id != after_response_id_ &&
         (byte_count_ >= kMaxExportPageByteCount ||
          context_.core.now >= start_time_ + kMaxPageDuration);
}

}  // namespace seqsplit
