#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "cluster/session.pb.h"
#include "cluster/usage_totals.h"
#include "cluster/view.h"

namespace seqsplit {

// The latest requests of every gateway. It has no document text. The attempts with one idempotency
// key are one question, with the start time and the deadline of the first.
class RequestLog {
 public:
  // Returns what `summary` adds to the usage totals.
  UsageCounts AddSummary(const NodeId& gateway, const wire::RequestSummary& summary, Instant now);

  // Marks the requests of unreachable gateways as ended.
  void EndOrphanedRequests(const ClusterView& view);

  // True if a reachable gateway supervises the response.
  bool IsActive(const std::string& response_id) const;

  // Returns the requests, newest first.
  nlohmann::json FormatRequests() const;

 private:
  enum class Outcome : uint8_t { kNone, kRefused, kOnTime, kLate };

  struct Question {
    Instant start_time;
    Duration deadline{0};
    Outcome outcome = Outcome::kNone;
    int attempt_count = 0;
  };

  struct Request {
    NodeId gateway;
    wire::RequestSummary summary;
    std::shared_ptr<Question> question;
    int attempt_index = 0;
    Duration retry_delay{0};  // Since the start of the first attempt.
  };

  std::shared_ptr<Question> FindOrAddQuestion(const wire::RequestSummary& summary,
                                              Instant start_time);
  static UsageCounts CountOutcome(const Request& request);

  std::deque<Request> requests_;
  std::map<std::string, std::shared_ptr<Question>> questions_by_retry_key_;
  std::deque<std::string> retry_keys_;  // Of that map, oldest first.
};

}  // namespace seqsplit
