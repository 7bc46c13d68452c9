#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "cluster/spans/span_exchange.h"

namespace seqsplit {

// The standby's end: fetches and pins the spans of other nodes' sessions while their owners renew
// them. The spans then stay in the cache, from which a takeover reads them.
class StandbyCopies {
 public:
  StandbyCopies(SessionContext& context, SpanCache& cache, SpanExchange& exchange)
      : context_(context), cache_(cache), exchange_(exchange) {}

  // Spans that would exceed `available_bytes` are not copied.
  void HandleUpdate(const NodeId& owner, const wire::StandbyUpdate& update,
                    int64_t available_bytes);
  void HandleTick();
  void RemoveResponse(const std::string& response_id);

  int64_t CountReservedBytes() const;

 private:
  struct Copy {
    Lease lease;
    SpanOrigin origin;
    std::vector<SpanExchange::FetchHandle> fetches;
    size_t initial_span_count = 0;  // Later spans are the session's new blocks.
    int64_t reserved_bytes = 0;
  };

  SpanExchange::FetchHandle StartFetch(const NodeId& owner, const wire::StandbyUpdate& update,
                                       bool is_initial, SpanPin span);

  SessionContext& context_;
  SpanCache& cache_;
  SpanExchange& exchange_;
  std::map<std::pair<NodeId, uint64_t>, Copy> copies_;  // By owner and copy ID.
};

}  // namespace seqsplit
