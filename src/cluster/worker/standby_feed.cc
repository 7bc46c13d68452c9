#include "cluster/worker/standby_feed.h"

#include <algorithm>
#include <utility>

namespace seqsplit {
namespace {

// Another node sends a span in place of its owner if its uplink is this many times as fast.
constexpr double kMinSourceRateFactor = 2;

}  // namespace

bool IsFasterSource(const ClusterView& view, const NodeId& node) {
  return view.IsReachable(node) &&
         view.nodes.at(node).send_bits_per_second >
             kMinSourceRateFactor * view.nodes.at(view.self).send_bits_per_second;
}

StandbyFeed::StandbyFeed(SessionContext& context, NodeId standby, bool replaces_standby)
    : context_(&context),
      standby_(std::move(standby)),
      replaces_standby_(replaces_standby),
      copy_id_(context.CreateId()),
      lease_(context) {}

void StandbyFeed::SendUpdate(const SpanOrigin& origin, const SessionSpans& session, int rank,
                             const NodeId& ready_standby, const NodeId& former_standby) {
  const std::vector<SessionSpans::Span>& spans = session.spans;
  const int session_span_count = static_cast<int>(spans.size());
  const int span_count =
      std::clamp(span_limit_.value_or(session_span_count), sent_span_count_, session_span_count);
  if (!lease_.RenewIfDue(/*reports_progress=*/!IsReady() && !is_in_prefill_) &&
      sent_span_count_ == span_count && is_in_prefill_ == session.is_in_prefill) {
    return;
  }
  sent_span_count_ = span_count;
  is_in_prefill_ = session.is_in_prefill;

  wire::StandbyUpdate& update = *context_->AddMessage(standby_).mutable_standby_update();
  update.set_copy_id(copy_id_);
  update.set_response_id(origin.response_id);
  update.set_first_block_key(origin.first_block_key);
  update.set_source(source_);
  update.set_rank(rank);
  update.set_replaces_standby(replaces_standby_ && !ready_standby.empty());
  update.set_is_in_prefill(is_in_prefill_);
  update.set_has_owner_released_spans(session.HasReleasedSpans());
  update.set_cache_bytes(session.cache_bytes);
  update.set_growth_bytes(session.growth_bytes);
  update.set_is_saved(session.is_saved);
  update.set_is_temporary(session.is_temporary);
  const ClusterView& view = context_->view;
  const NodeId& holder = ready_standby.empty() ? former_standby : ready_standby;
  for (int index = complete_span_count_; index < sent_span_count_; ++index) {
    const SessionSpans::Span& span = spans[index];
    const NodeId& source =
        view.IsReachable(holder) && holder != standby_ ? holder : span.other_holder;
    if (!span.IsOnOwner() || IsFasterSource(view, source))
      (*update.mutable_span_sources())[index] = source;
  }
  if (known_span_count_ == 0) {
    *update.mutable_plan() = origin.plan;
    update.set_principal(origin.principal);
    update.set_document_key(origin.document_key);
    update.mutable_prefix_keys()->Assign(origin.prefix_keys.begin(), origin.prefix_keys.end());
    update.set_is_unstored(origin.is_unstored);
  }
  update.set_first_span_index(known_span_count_);
  for (int index = known_span_count_; index < sent_span_count_; ++index) {
    *update.add_spans() = spans[index].identity;
    update.add_usable_ends(spans[index].usable_end);
  }
}

void StandbyFeed::SendEnd() {
  wire::StandbyUpdate& update = *context_->AddMessage(standby_).mutable_standby_update();
  update.set_copy_id(copy_id_);
  update.set_has_ended(true);
}

bool StandbyFeed::HandleStatus(const NodeId& sender, const wire::StandbyStatus& status) {
  if (sender != standby_ || status.copy_id() != copy_id_) return false;
  if (status.known_span_count() < known_span_count_) {
    awaited_span_count_ = 0;
    completed_round_count_ = 0;
  }
  known_span_count_ = std::clamp(status.known_span_count(), 0, sent_span_count_);
  complete_span_count_ = std::min(status.complete_span_count(), known_span_count_);
  if (is_in_prefill_ || IsReady() || status.complete_span_count() < awaited_span_count_)
    return false;
  if (awaited_span_count_ > 0) ++completed_round_count_;
  if (status.complete_span_count() >= sent_span_count_) completed_round_count_ = kCopyRoundCount;
  awaited_span_count_ = sent_span_count_;
  return IsReady();
}

}  // namespace seqsplit
