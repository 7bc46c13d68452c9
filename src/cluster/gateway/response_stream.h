#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/gateway/admission.h"
#include "cluster/gateway/generation.h"
#include "cluster/record_service.h"

namespace seqsplit {

// One response at its gateway. It writes the generated tokens to the record, and sends each client
// the committed ones. The plan is fixed, and the record created, when the first token arrives; for
// a background response, when every node has granted. Destroying it stops the generation.
class ResponseStream {
 public:
  enum class Origin : uint8_t {
    kNew,
    kOrphaned,     // A gateway that has since been lost admitted it, so it is not refused as busy.
    kSpeculative,  // It has no record and ends at its first token.
  };

  // Starts a new response.
  ResponseStream(SessionContext& context, RecordService& records, GenerateCall call, Origin origin);
  // Opens a stored response.
  ResponseStream(SessionContext& context, RecordService& records, std::string response_id);
  ~ResponseStream();
  ResponseStream(const ResponseStream&) = delete;
  ResponseStream& operator=(const ResponseStream&) = delete;

  // A client of another principal than the record's gets kNotFound. One that does not know
  // the response's ID learns it only after the header is committed.
  void AddClient(CallId call_id, const std::string& principal, bool knows_id = false);
  void RemoveClient(CallId call_id) { clients_.erase(call_id); }

  // Reports that no earlier response has the idempotency key of `call_id`. Until then no record is
  // created, because a commit that waits can be voided by the loss of a disk.
  void HandleIdempotencyMiss(CallId call_id);

  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleRecordEvent(RecordEvent event);
  void HandleTick();

  // Empty until the plan is fixed.
  const std::string& GetResponseId() const { return response_id_; }
  bool HasJob() const { return generation_ && generation_->HasJob(); }

  // True once nothing is left to do, because the response has ended or its clients have left.
  bool IsDone() const;

 private:
  struct Client {
    std::string principal;
    bool knows_id = false;
    bool is_opened = false;
    int delivered_token_count = 0;
  };

  void FixPlan();
  void AdvanceState();
  void DeliverTokens();
  void ReportPrefillProgress();
  void EndStream(const ClientEvent& last_event);
  void PublishSummary();
  const std::vector<wire::Token>& GetTokens() const;

  SessionContext& context_;
  RecordService& records_;
  wire::RequestSummary summary_;
  std::string published_summary_;
  Instant next_summary_time_;
  Instant summary_repeat_time_;
  Instant start_time_;
  bool is_background_ = false;
  bool is_speculative_ = false;
  bool reports_progress_ = false;
  double reported_prefill_share_ = 0;
  bool awaits_idempotency_lookup_ = false;
  // The owner and the standby, from when the plan is fixed until the record is created.
  std::optional<std::vector<NodeId>> compute_nodes_;
  std::string response_id_;
  SharedHeader header_;
  std::optional<Admission> admission_;
  std::optional<Generation> generation_;
  std::optional<std::vector<wire::Token>> cancelled_tokens_;
  int appended_token_count_ = 0;
  std::optional<int> committed_token_count_;  // Unset until the header is committed.
  std::map<CallId, Client> clients_;
  bool has_opened_client_ = false;
  bool has_ended_ = false;
};

}  // namespace seqsplit
