#pragma once

#include <map>
#include <string_view>

#include "cluster/export/record_export.h"

namespace seqsplit {

// Serves ExportCall. The pages have the records, then the whole registry, then the markers. In that
// order, they include each record's owner and each marker that was written with a registry entry.
class ExportCalls {
 public:
  explicit ExportCalls(ReplicationContext& context) : context_(context) {}

  void Start(CallId call_id, const ExportCall& call);
  void Close(CallId call_id) { record_exports_.erase(call_id); }
  void Poll();

 private:
  wire::ExportPage BuildRegistryPage() const;
  wire::ExportPage BuildMarkerPage(int first_bucket) const;
  void SendResult(CallId call_id, Result<wire::ExportPage> page);

  ReplicationContext& context_;
  std::map<CallId, RecordExport> record_exports_;
};

}  // namespace seqsplit
