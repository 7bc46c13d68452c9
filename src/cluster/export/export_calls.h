#pragma once

#include <map>
#include <string_view>

#include "cluster/export/record_export.h"

namespace seqsplit {

// The cursor of the pages that have the registry and the markers.
inline constexpr std::string_view kRegistryCursor = "registry";

// Returns the cursor of a further series of pages, which has only the records of `interval`.
std::string FormatIntervalCursor(const BlobInterval& interval);

// Serves ExportCall. The pages have the records, then the whole registry, then the markers. In that
// order, they include each record's owner and each marker that was written with a registry entry.
// The first page also has the AUDIT entries from before the first scan, because a batch of the
// audit log can move into a record that the scan has passed.
class ExportCalls {
 public:
  explicit ExportCalls(ReplicationContext& context) : context_(context) {}

  void Start(CallId call_id, const ExportCall& call);
  void Close(CallId call_id) { record_exports_.erase(call_id); }
  void Poll();

 private:
  struct PendingPage {
    PendingPage(ReplicationContext& context, std::string after_response_id,
                std::optional<BlobInterval> interval)
        : records(context, std::move(after_response_id), interval) {}

    RecordExport records;
    wire::ExportPage page;
  };

  wire::ExportPage BuildRegistryPage() const;
  wire::ExportPage BuildMarkerPage(int first_bucket) const;
  void SendResult(CallId call_id, Result<wire::ExportPage> page);

  ReplicationContext& context_;
  std::map<CallId, PendingPage> record_exports_;
};

}  // namespace seqsplit
