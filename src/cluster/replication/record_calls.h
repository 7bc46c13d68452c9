#pragma once

#include <map>
#include <memory>
#include <optional>

#include "cluster/catalog/catalog_change.h"
#include "cluster/replication/open_records.h"

namespace seqsplit {

// Serves the client calls that read, cancel, delete and list records, and those on the registry. A
// call advances only while the node holds its lease, and fails with kUnavailable after a timeout.
class RecordCalls {
 public:
  RecordCalls(const CatalogServices& services, OpenRecords& open_records)
      : services_(services), context_(services.context), open_records_(open_records) {}

  void Start(CallId call_id, const ClientCall& call);
  // A change that has begun runs to its end, without an event.
  void Close(CallId call_id);
  void Poll();
  bool HasPendingChange() const;

 private:
  struct PendingCall {
    ClientCall call;
    Instant start_time;
    std::optional<TransferQueue::Entry> queue_entry;
    Instant queue_deadline;
    std::optional<Instant> ordering_deadline;  // For the final length of a cancelled record.
    std::unique_ptr<RecordSession> session;
    std::optional<RecordLookup> lookup;
    std::optional<RecordListing> listing;
    std::optional<RecordPage> page;                        // The result of `listing`.
    std::map<std::string, KeyResolution> key_resolutions;  // Of the records of `page`, by ID.
    std::optional<KeyLookup> key_lookup;
    std::optional<CatalogChange> change;
    bool is_closed = false;
  };

  // Each returns the call's event, or nothing while it waits.
  using Outcome = std::optional<ClientEvent>;
  Outcome PollCall(PendingCall& pending);
  Outcome PollHeaderRead(PendingCall& pending, const ReadRecordCall& call);
  Outcome PollRead(PendingCall& pending, const std::string& response_id,
                   const std::string& principal, bool cancels);
  Outcome PollBlobWrite(PendingCall& pending, const StoreBlobCall& call);
  Outcome PollDelete(PendingCall& pending, const DeleteCall& call);
  Outcome PollKeyLookup(PendingCall& pending, ReadRecordCall& call);
  Outcome PollList(PendingCall& pending, ListRecordsCall& call);
  // Removes the records that are not their key's response from the page. Returns true when done.
  static bool PollKeyResolutions(PendingCall& pending);
  Outcome StartChange(PendingCall& pending, CatalogChange::Builder build_change);
  Status CheckCaller(const ClientCall& call) const;

  CatalogServices services_;
  ReplicationContext& context_;
  OpenRecords& open_records_;
  // Every holder answers a lookup with up to 16 KiB, which other people's inputs would wait for.
  static constexpr int kMaxLookupCount = 16;
  TransferQueue reads_{kMaxLookupCount};
  TransferQueue changes_{kMaxLookupCount};  // Cancellations, and the lookups of deletions.
  std::map<CallId, PendingCall> calls_;
};

}  // namespace seqsplit
