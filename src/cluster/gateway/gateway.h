#pragma once

#include <list>
#include <string>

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

  // Ignores the messages that are for a worker or the scheduler.
  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleRecordEvent(RecordEvent event);
  void HandleTick();

  // Ends the streams that are done. Call it after each input, before the outbox is taken.
  void FinishInput();

  bool HasJob(const std::string& response_id) const;
  bool IsIdle() const { return streams_.empty(); }

 private:
  bool RefuseIfUnavailable(CallId call_id, bool is_later_choice = false);
  ResponseStream& OpenStream(const std::string& response_id);
  void ContinueBackgroundResponse(const std::string& response_id);
  void FinishLookup(const IdempotentResponseFound& outcome);
  void RedirectClients(const RecordSuperseded& superseded);

  SessionContext& context_;
  RecordService& records_;
  std::list<ResponseStream> streams_;
};

}  // namespace seqsplit
