#pragma once

#include <map>
#include <memory>
#include <optional>

#include "cluster/replication/catalog_change.h"
#include "cluster/replication/open_records.h"

namespace seqsplit {

// Serves the client calls that read, cancel, delete and list records, and those on the registry. A
// call advances only while the node holds its lease, and fails with kUnavailable after a timeout.
class RecordCalls {
 public:
  RecordCalls(ReplicationContext& context, const CatalogSync& sync, OpenRecords& open_records)
      : context_(context), sync_(sync), open_records_(open_records) {}

  void Start(CallId call_id, const ClientCall& call);
  void Close(CallId call_id) { calls_.erase(call_id); }
  void Poll();

 private:
  struct PendingCall {
    ClientCall call;
    Instant start_time;
    std::unique_ptr<RecordSession> session;
    std::optional<RecordLookup> lookup;
    std::optional<RecordListing> listing;
    std::optional<CatalogChange> change;
    std::vector<WriteRegistryCall> writes;
  };

  // Each returns the call's event, or nothing while it waits.
  using Outcome = std::optional<ClientEvent>;
  Outcome PollCall(PendingCall& pending);
  Outcome PollRead(PendingCall& pending, const std::string& response_id,
                   const std::string& principal, bool cancels);
  Outcome PollDelete(PendingCall& pending, const DeleteCall& call);
  Outcome PollList(PendingCall& pending, const ListRecordsCall& call);
  Outcome PollRegistryChange(PendingCall& pending, const ChangeRegistryCall& call);
  Outcome PollRegistryWrite(PendingCall& pending, const WriteRegistryCall& call);

  ReplicationContext& context_;
  const CatalogSync& sync_;
  OpenRecords& open_records_;
  std::map<CallId, PendingCall> calls_;
};

}  // namespace seqsplit
