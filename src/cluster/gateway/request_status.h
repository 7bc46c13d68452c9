#pragma once

#include <string>

#include "cluster/gateway/plan_negotiation.h"

namespace seqsplit {

// Describes one request to every node's status page. Nothing reads it back.
class RequestStatus {
 public:
  RequestStatus(SessionContext& context, uint64_t request_number);

  // Without this call, the request is a resume.
  void RecordRequest(const PlanNegotiation& negotiation);
  void RecordHeader(const wire::ResponseHeader& header);
  void RecordPlan(const GatewayJob& job, const PlanNegotiation& negotiation);
  void RecordProgress(const GatewayJob& job);
  void RecordReplacement(const GatewayJob& job, const std::string& reason, int token_index);
  void RecordFirstToken(Duration time) { summary_.set_first_token_us(time.count()); }

  // Sends the changes, at a limited rate.
  void HandleTick();
  // `error_message` is empty unless the request failed.
  void PublishEnd(const std::string& error_message);

 private:
  void PublishSummary();

  SessionContext& context_;
  Instant start_time_;
  wire::RequestSummary summary_;
  std::string published_summary_;
  Instant next_publication_time_ = Instant::min();
  Instant repetition_time_;
};

}  // namespace seqsplit
