#pragma once

#include <optional>

#include "cluster/lease.h"
#include "cluster/worker/session_spans.h"

namespace seqsplit {

// The owner's end of one copy of a session. It lists the session's spans to the standby.
class StandbyFeed {
 public:
  StandbyFeed(SessionContext& context, NodeId standby, bool replaces_standby = false);

  // Sends an update if one is due. `rank` is as in StandbyUpdate. `ready_standby` provides the
  // spans that the owner has released. If it is empty, `former_standby` may have them in its cache.
  void SendUpdate(const SpanOrigin& origin, const SessionSpans& session, int rank,
                  const NodeId& ready_standby, const NodeId& former_standby = {});

  void SendEnd();

  // Returns true if the standby has just become ready.
  bool HandleStatus(const NodeId& sender, const wire::StandbyStatus& status);

  const NodeId& GetStandby() const { return standby_; }
  uint64_t GetCopyId() const { return copy_id_; }
  int GetCompleteSpanCount() const { return complete_span_count_; }

  // The node from which the standby fetches the session's initial spans.
  const NodeId& GetSource() const { return source_; }
  void SetSource(const NodeId& source) { source_ = source; }
  // Later updates add no span beyond the first `span_count`, if that is set.
  void SetSpanLimit(std::optional<int> span_count) { span_limit_ = span_count; }

  // True if the standby has confirmed the session's initial spans, and then those that were added
  // while it copied them. It need not have the latest span: in a fast decode, every status answers
  // an update that has just added one.
  bool IsReady() const { return completed_round_count_ >= kCopyRoundCount; }

 private:
  static constexpr int kCopyRoundCount = 2;

  SessionContext* context_;
  NodeId standby_;
  bool replaces_standby_;
  NodeId source_;
  std::optional<int> span_limit_;
  uint64_t copy_id_;
  int sent_span_count_ = 0;
  int known_span_count_ = 0;
  int complete_span_count_ = 0;
  bool is_in_prefill_ = true;   // As of the latest update.
  int awaited_span_count_ = 0;  // The current round ends when this many spans are complete.
  int completed_round_count_ = 0;
  Lease lease_;
};

// True if `node` should send a span in place of its owner, `view.self`.
bool IsFasterSource(const ClusterView& view, const NodeId& node);

}  // namespace seqsplit
