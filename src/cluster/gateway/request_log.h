#pragma once

#include <cstdint>
#include <deque>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <utility>

#include "cluster/gateway/gateway_job.h"

namespace seqsplit {

// These three keep a gateway's summary of a request up to date.
void SummarizeHeader(const wire::ResponseHeader& header, wire::RequestSummary& summary);
void SummarizeJob(const GatewayJob& job, wire::RequestSummary& summary);
void SummarizeReplacement(const GatewayJob& job, const std::string& reason, int token_index,
                          wire::RequestSummary& summary);

// The latest requests of every gateway, and totals since this node started. It has no document
// text.
class RequestLog {
 public:
  void AddSummary(const NodeId& gateway, const wire::RequestSummary& summary);

  // Marks the requests of unreachable gateways as ended.
  void EndOrphanedRequests(const ClusterView& view);

  // Returns the requests, newest first.
  nlohmann::json FormatRequests() const;
  nlohmann::json FormatTotals() const;

 private:
  std::deque<std::pair<NodeId, wire::RequestSummary>> requests_;
  int64_t on_time_count_ = 0;
  int64_t late_count_ = 0;
  int64_t refused_count_ = 0;
};

}  // namespace seqsplit
