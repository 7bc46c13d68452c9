#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/session/span_exchange.h"

namespace seqsplit {

// The owner's end of one session's standby copy. It lists the session's spans to the standby.
class StandbyFeed {
 public:
  explicit StandbyFeed(SessionContext& context) : context_(context) {}

  // Starts a new copy if `standby` differs from the current one. Empty means none.
  void SetStandby(const NodeId& standby);

  // Makes `target` the standby if it accepts tasks. An empty one after that means that the move was
  // abandoned, and restores the previous standby, which still has most of its copy.
  void SetMoveTarget(const NodeId& target);

  // Sends an update if one is due. `spans` only ever grows.
  void SendUpdate(const SpanOrigin& origin, const std::vector<SpanPin>& spans);

  // Returns true if the standby has just become ready.
  bool HandleStatus(const NodeId& sender, const wire::StandbyStatus& status);

  const NodeId& GetStandby() const { return standby_; }

  // True if the standby has confirmed the session's initial spans, and then those that were added
  // while it copied them. It need not have the latest span: in a fast decode, every status answers
  // an update that has just added one.
  bool IsReady() const { return completed_round_count_ >= kCopyRoundCount; }

 private:
  static constexpr int kCopyRoundCount = 2;

  SessionContext& context_;
  NodeId standby_;
  std::optional<NodeId> standby_before_move_;
  uint64_t copy_id_ = 0;
  int sent_span_count_ = 0;
  int known_span_count_ = 0;
  int awaited_span_count_ = 0;  // The current round ends when this many spans are complete.
  int completed_round_count_ = 0;
  Instant next_update_time_;
};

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
    SpanOrigin origin;
    std::vector<SpanExchange::FetchHandle> fetches;
    int64_t reserved_bytes = 0;
    Instant expiry_time;
  };

  SessionContext& context_;
  SpanCache& cache_;
  SpanExchange& exchange_;
  std::map<std::pair<NodeId, uint64_t>, Copy> copies_;  // By owner and copy ID.
};

}  // namespace seqsplit
