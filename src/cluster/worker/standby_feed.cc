#include "cluster/worker/standby_feed.h"

#include <algorithm>
#include <utility>

namespace seqsplit {

StandbyFeed::StandbyFeed(SessionContext& context, NodeId standby)
    : context_(&context),
      standby_(std::move(standby)),
      copy_id_(context.CreateId()),
      lease_(context) {}

void StandbyFeed::SendUpdate(const SpanOrigin& origin, const std::vector<SpanPin>& spans,
                             int rank) {
  if (!lease_.RenewIfDue(/*reports_progress=*/!IsReady()) && sent_span_count_ == std::ssize(spans))
    return;
  sent_span_count_ = static_cast<int>(spans.size());

  wire::StandbyUpdate& update = *context_->AddMessage(standby_).mutable_standby_update();
  update.set_copy_id(copy_id_);
  update.set_response_id(origin.response_id);
  update.set_document_key(origin.document_key);
  update.set_source(source_);
  update.set_rank(rank);
  if (known_span_count_ == 0) *update.mutable_plan() = origin.plan;
  update.set_first_span_index(known_span_count_);
  for (int index = known_span_count_; index < sent_span_count_; ++index) {
    *update.add_spans() = spans[index]->identity;
  }
}

bool StandbyFeed::HandleStatus(const NodeId& sender, const wire::StandbyStatus& status) {
  if (sender != standby_ || status.copy_id() != copy_id_) return false;
  if (status.known_span_count() < known_span_count_) {
    awaited_span_count_ = 0;
    completed_round_count_ = 0;
  }
  known_span_count_ = std::clamp(status.known_span_count(), 0, sent_span_count_);
  if (IsReady() || status.complete_span_count() < awaited_span_count_) return false;
  if (awaited_span_count_ > 0) ++completed_round_count_;
  if (status.complete_span_count() >= sent_span_count_) completed_round_count_ = kCopyRoundCount;
  awaited_span_count_ = sent_span_count_;
  return IsReady();
}

}  // namespace seqsplit
