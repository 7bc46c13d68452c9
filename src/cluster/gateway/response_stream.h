#pragma once

#include <map>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "cluster/gateway/job_supervisor.h"
#include "cluster/record_service.h"
#include "cluster/response_author.h"

namespace seqsplit {

// One response at its gateway. It writes the generated tokens to the record, sends each client the
// committed ones, and keeps the schedulers informed.
class ResponseStream {
 public:
  // Starts a new response for `call_id`. A speculative one has no record and ends at its first
  // token.
  ResponseStream(SessionContext& context, RecordService& records, CallId call_id, GenerateCall call,
                 bool is_speculative);
  // Opens a stored response.
  ResponseStream(SessionContext& context, RecordService& records, std::string response_id);
  ResponseStream(const ResponseStream&) = delete;
  ResponseStream& operator=(const ResponseStream&) = delete;

  // A client of another principal than the record's gets kNotFound. One that does not know
  // the response's ID learns it only after the header is committed.
  void AddClient(CallId call_id, const std::string& principal, bool knows_id = false);
  void RemoveClient(CallId call_id) { clients_.erase(call_id); }

  // If the lookup is this stream's and found a response, ends the stream without an event and
  // returns the principal of its client, who must be added to that response.
  std::optional<std::string> FinishLookup(const IdempotentResponseFound& outcome);

  // Ends the stream of a superseded record. Returns the principal of each client that came by the
  // idempotency key, who gets no event and must be added to the key's response.
  std::map<CallId, std::string> ReleaseClients();

  void HandleMessage(const NodeId& sender, const wire::SessionMessage& message);
  void HandleRecordEvent(RecordEvent event);
  void HandleTick();

  // Ends the stream if nobody needs it any more. Returns true if it has ended and can be destroyed.
  bool EndIfUnused();

  // Empty until the record is created or opened.
  const std::string& GetResponseId() const { return response_id_; }
  bool HasJob() const { return supervisor_ && supervisor_->GetJob() != nullptr; }

 private:
  struct Opening {};  // The stored record is being read.
  // A new request that has no record. With an idempotency key, it gets none during a lookup.
  struct Admitting {
    bool reports_progress = false;
    bool ends_with_caller = false;  // As in GenerateCall, like the next.
    std::string previous_response_id;
    double reported_share = 0;
    bool awaits_lookup = false;
    std::optional<std::string>
        looked_up_response_id;  // PlanRequest.known_response_id at the latest lookup.
    // The client of a gateway that was cut off has probably repeated its request elsewhere. The
    // lookup is then repeated, which saves the rest of the prefill.
    bool was_cut_off = false;
    Instant next_lookup_time;
  };
  struct Streaming {
    int appended_token_count = 0;
  };
  struct Cancelled {
    SerializedTokens tokens;
    bool is_failure = false;
  };
  struct Ended {};

  struct Client {
    std::string principal;
    bool knows_id = false;
    bool is_opened = false;
    int delivered_token_count = 0;
  };

  void CheckAuthor();
  void CancelIfAuthorErased();
  void AdvanceState();
  void AdvanceAdmission(Admitting& state);
  void StartLookupIfDue(Admitting& state);
  void RefuseAtDeadline();
  void RefuseKeyClients();
  bool AwaitsCommit() const;
  std::vector<NodeId> ListOverdueFailedStores() const;
  std::optional<CallFailed> FindCommitRefusal() const;
  void DeliverTokens(const SerializedTokens& tokens);
  void SendToClients(const ClientEvent& event);
  void EndStream(const ClientEvent& last_event);
  bool IsNeededWithoutClients() const;
  wire::RequestLease::State GetLeaseState() const;
  void RenewRequestLease();

  SessionContext& context_;
  RecordService& records_;
  uint64_t request_number_ = context_.CreateId();
  RequestStatus status_{context_, request_number_};
  std::variant<Opening, Admitting, Streaming, Cancelled, Ended> state_;
  std::optional<PlanNegotiation> negotiation_;  // Set unless the response was stored before.
  std::optional<JobSupervisor> supervisor_;     // Set while Admitting or Streaming.
  std::string response_id_;
  SharedHeader header_;                   // Set while Streaming or Cancelled.
  std::optional<ResponseAuthor> author_;  // Of a background response.
  bool is_author_revoked_ = false;
  bool is_restored_ = false;                  // As in RecordOpened.
  std::optional<int> committed_token_count_;  // Unset until the header is committed.
  Instant commit_wait_start_time_ = context_.GetTime();
  std::map<CallId, Client> clients_;
  bool has_opened_client_ = false;
  std::string refusal_message_;  // Set while the prefill of a refused request continues.
  std::optional<Duration> first_token_time_;
  Lease lease_{context_};
  wire::RequestLease::State lease_state_ = wire::RequestLease::STATE_UNADMITTED;  // As last sent.
};

}  // namespace seqsplit
