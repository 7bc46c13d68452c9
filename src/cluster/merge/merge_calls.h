#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/catalog/catalog_change.h"
#include "cluster/merge.pb.h"
#include "cluster/replication/record_writer.h"

namespace seqsplit {

struct MergeRequest {
  wire::MergeBatch batch;
  // Runs on the core's thread, as CatalogChange::Builder does.
  std::function<Result<Catalog::Entries>(const Catalog&, const wire::MergeBatch&)> build_entries;
};

// Serves MergeCall. A record that the cluster lacks, or has fewer tokens of, is written to its full
// number of replicas. Then the batch's entries are confirmed as any other change is.
class MergeCalls {
 public:
  explicit MergeCalls(const CatalogServices& services)
      : services_(services), context_(services.context) {}

  void Start(CallId call_id, const MergeCall& call);
  void Close(CallId call_id) { calls_.erase(call_id); }
  void Poll();

 private:
  struct RecordMerge {
    wire::RecordCopy copy;  // Until `writer` has it.
    std::optional<RecordLookup> lookup;
    std::optional<RecordWriter> writer;
  };

  struct PendingMerge {
    std::shared_ptr<const MergeRequest> request;
    Instant deadline;
    bool is_started = false;
    int next_record_index = 0;
    size_t unpolled_input_count = 0;
    std::list<RecordMerge> records;
    std::optional<CatalogChange> change;
    BatchMerged result;
  };

  // Both return true once they have finished.
  Result<bool> PollCall(PendingMerge& pending);
  bool PollRecord(RecordMerge& record, BatchMerged& result);
  Result<PreparedChange> PrepareEntries(const MergeRequest& request) const;

  CatalogServices services_;
  ReplicationContext& context_;
  std::map<CallId, PendingMerge> calls_;
};

}  // namespace seqsplit
