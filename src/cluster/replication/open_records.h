#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/catalog/catalog_lease.h"
#include "cluster/replication/key_lookup.h"
#include "cluster/replication/record_generations.h"
#include "cluster/replication/record_retainer.h"
#include "cluster/replication/record_session.h"

namespace seqsplit {

// The records that this node's gateway has open, and the events about them; see RecordService.
class OpenRecords {
 public:
  OpenRecords(ReplicationContext& context, CatalogSync& sync, const CatalogLease& lease)
      : context_(context), lease_(lease), generations_(context, sync) {}

  void PrepareRecord(const wire::ResponseHeader& header) { generations_.PrepareGeneration(header); }
  void Create(SharedHeader header, std::vector<NodeId> compute_nodes);
  void Open(const std::string& response_id);
  void AppendTokens(const std::string& response_id, std::span<const wire::Token> tokens);
  void Cancel(const std::string& response_id);
  void Close(const std::string& response_id);
  void FindIdempotentResponse(CallId call_id, const std::string& principal,
                              const std::string& idempotency_key);

  // Keeps `session` running, for a limited time, until its record is fully replicated.
  void FinishInBackground(std::unique_ptr<RecordSession> session);

  void ReportDeletion(const std::string& response_id);
  void Poll();
  void AddEvent(RecordEvent event) { events_.push_back(std::move(event)); }
  std::vector<RecordEvent> TakeEvents() { return std::exchange(events_, {}); }
  bool IsIdle() const { return records_.empty() && closed_sessions_.empty(); }

 private:
  struct OpenRecord {
    std::unique_ptr<RecordSession> session;  // Null while the opening waits for the lease.
    Instant open_deadline;
    Instant open_time;  // Of the RecordOpened event.
    bool has_reported_opening = false;
    bool has_reported_cancellation = false;
    std::optional<int> reported_count;
    std::unique_ptr<KeyDecision> key_decision;  // Until a new record has won its idempotency key.
    std::optional<uint64_t> unconfirmed_generation_id;  // Of a new record.
    Instant vote_renewal_time;                          // Of the next renewal.
  };

  struct ClosedSession {
    std::unique_ptr<RecordSession> session;
    Instant deadline;
  };

  bool IsRenewalDue(const wire::RecordMetadata& metadata, Instant open_time) const;
  // Returns an error if the record has to be closed.
  std::optional<Error> PollRecord(const std::string& response_id, OpenRecord& record);
  // Returns the event with which the record is closed, if it has to be.
  std::optional<RecordEvent> PollKeyDecision(const std::string& response_id, OpenRecord& record);
  void PollIdempotencyLookups();

  ReplicationContext& context_;
  const CatalogLease& lease_;
  RecordGenerations generations_;
  std::map<std::string, OpenRecord> records_;
  std::list<ClosedSession> closed_sessions_;
  std::map<CallId, KeyLookup> idempotency_lookups_;
  std::vector<RecordEvent> events_;
};

}  // namespace seqsplit
