#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <utility>

#include "cluster/session.pb.h"
#include "cluster/view.h"

namespace seqsplit {

// The latest requests of every gateway, and totals since this node started. It has no document
// text.
class RequestLog {
 public:
  void AddSummary(const NodeId& gateway, const wire::RequestSummary& summary);

  // Marks the requests of unreachable gateways as ended.
  void EndOrphanedRequests(const ClusterView& view);

  // True if a reachable gateway supervises the response.
  bool IsActive(const std::string& response_id) const;

  // Returns the requests, newest first.
  nlohmann::json FormatRequests() const;
  nlohmann::json FormatTotals() const;
  // Returns an object with the totals of each person ID.
  nlohmann::json FormatTotalsByPerson() const;

 private:
  struct Totals {
    void AddOutcome(const wire::RequestSummary& summary);
    nlohmann::json FormatJson() const;

    int64_t on_time_count = 0;
    int64_t late_count = 0;
    int64_t refused_count = 0;
    int64_t prompt_token_count = 0;  // Of the requests that were answered.
  };

  std::deque<std::pair<NodeId, wire::RequestSummary>> requests_;
  Totals totals_;
  std::map<std::string, Totals> totals_by_person_;
};

}  // namespace seqsplit
