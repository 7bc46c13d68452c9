#pragma once

#include <cstdint>
#include <deque>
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
