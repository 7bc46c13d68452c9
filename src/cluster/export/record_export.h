#pragma once

#include <deque>
#include <optional>
#include <string>

#include "cluster/export/summary_scan.h"

namespace seqsplit {

// A page ends with the record or the catalog bucket that reaches this size.
inline constexpr size_t kMaxExportPageByteCount = size_t{4} << 20;

struct ExportedRecords {
  google::protobuf::RepeatedPtrField<wire::RecordCopy> records;
  std::optional<std::string> last_response_id;  // As in ScannedRange.
};

// Selects the records of the library's blobs that were created in this range of cluster time.
struct BlobInterval {
  int64_t start_time_ms = 0;
  int64_t end_time_ms = 0;

  bool Contains(const wire::RecordMetadata& record) const;
};

// Collects one page of all principals' records, in the order of their IDs. Within its range, it has
// every token that was committed before its start, unless the record is deleted or has expired.
class RecordExport {
 public:
  // With `interval`, the page has only its records.
  RecordExport(ReplicationContext& context, std::string after_response_id,
               std::optional<BlobInterval> interval);

  const std::optional<BlobInterval>& GetInterval() const { return interval_; }

  // Returns nothing while it waits, and must not be called after its result. Fails with
  // kUnavailable, and only if it could not advance.
  std::optional<Result<ExportedRecords>> Poll();

 private:
  // Returns true once `range_` is exported, or has to be scanned again.
  bool PollFetches();
  bool IsPageDue() const;

  ReplicationContext& context_;
  const std::string after_response_id_;
  const std::optional<BlobInterval> interval_;
  const Instant start_time_;
  ExportedRecords page_;
  size_t byte_count_ = 0;
  std::optional<SummaryScan> scan_;
  Instant next_scan_time_;
  SummaryScan::ReleasedGenerations released_generations_;
  ScannedRange range_;  // The rest of the latest scan.
  std::deque<RecordFetch> fetches_;
  std::set<NodeId> failed_nodes_;
  std::set<NodeId> excluded_nodes_;  // `failed_nodes_` when a fetch last found no copy.
};

}  // namespace seqsplit
