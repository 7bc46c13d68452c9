#pragma once

#include <list>
#include <map>
#include <string>
#include <vector>

#include "cluster/gateway/orphaned_admissions.h"
#include "cluster/gateway/response_stream.h"

namespace seqsplit {

// Serves the generating calls of this node's clients.
class Gateway {
 public:
  Gateway(SessionContext& context, RecordService& records) : context_(context), records_(records) {}

  void HandleGenerateCall(CallId call_id, GenerateCall call);
  void HandleResumeCall(CallId call_id, const ResumeCall& call);
  void HandlePrefillCall(CallId call_id, const PrefillCall& call);
  void CloseCall(CallId call_id);

  // Continues an unfinished background response, unless a reachable gateway is generating it.
  void ResumeInBackground(const std::string& response_id);

  // Ignores the messages that are for a worker or the scheduler.
  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleRecordEvent(RecordEvent event);
  void HandleTick();

  // Ends the streams that are done. Call it after each input, before the outbox is taken.
  void FinishInput();

  bool HasJob(const std::string& response_id) const;
  bool IsIdle() const { return streams_.empty(); }

 private:
  // The search for an earlier response with a call's idempotency key. It runs beside the call's
  // admission, whose events are withheld until it ends.
  struct IdempotencyLookup {
    std::string principal;
    std::vector<ClientEvent> withheld_events;
  };

  bool RefuseIfUnavailable(CallId call_id);
  ResponseStream& OpenStream(const std::string& response_id);
  void FinishLookup(const IdempotentResponseFound& outcome);
  void WithholdEvents();

  SessionContext& context_;
  RecordService& records_;
  OrphanedAdmissions orphaned_admissions_{context_};
  std::list<ResponseStream> streams_;
  std::map<CallId, IdempotencyLookup> lookups_;
};

}  // namespace seqsplit
