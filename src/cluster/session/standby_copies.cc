#include "cluster/session/standby_copies.h"

#include <algorithm>

#include "cluster/session/span_identity.h"

namespace seqsplit {
namespace {

constexpr Duration kCopyingUpdateInterval = std::chrono::milliseconds(200);
constexpr Duration kReadyUpdateInterval = std::chrono::seconds(1);
constexpr Duration kCopyLifetime = std::chrono::seconds(3);

// A session's newest blocks keep a ready copy current. Summaries are next, because a byte of them
// saves more recomputation than a byte of rows.
SendOrder GetCopyOrder(const wire::StandbyUpdate& update, const wire::SpanIdentity& span) {
  if (update.first_span_index() > 0) return {.priority = 0};
  return {.priority = DecodeSpan(span).kind == ContextKind::kRows ? 2 : 1};
}

}  // namespace

void StandbyFeed::SetStandby(const NodeId& standby) {
  if (standby == standby_) return;
  standby_ = standby;
  copy_id_ = context_.CreateId();
  sent_span_count_ = 0;
  known_span_count_ = 0;
  awaited_span_count_ = 0;
  completed_round_count_ = 0;
  next_update_time_ = context_.GetTime();
}

void StandbyFeed::SetMoveTarget(const NodeId& target) {
  if (context_.view.AcceptsTasks(target)) {
    if (!standby_before_move_) standby_before_move_ = standby_;
    SetStandby(target);
  } else if (standby_before_move_) {
    SetStandby(*std::exchange(standby_before_move_, std::nullopt));
  }
}

void StandbyFeed::SendUpdate(const SpanOrigin& origin, const std::vector<SpanPin>& spans) {
  const Instant now = context_.GetTime();
  if (standby_.empty() || (now < next_update_time_ && sent_span_count_ == std::ssize(spans)))
    return;
  next_update_time_ = now + (IsReady() ? kReadyUpdateInterval : kCopyingUpdateInterval);
  sent_span_count_ = static_cast<int>(spans.size());

  wire::StandbyUpdate& update = *context_.AddMessage(standby_).mutable_standby_update();
  update.set_copy_id(copy_id_);
  update.set_response_id(origin.response_id);
  update.set_document_key(origin.document_key);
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

void StandbyCopies::HandleUpdate(const NodeId& owner, const wire::StandbyUpdate& update,
                                 int64_t available_bytes) {
  Copy& copy = copies_[{owner, update.copy_id()}];
  copy.expiry_time = context_.GetTime() + kCopyLifetime;
  if (update.has_plan()) copy.origin = {update.response_id(), update.document_key(), update.plan()};

  const Plan plan = DecodePlan(copy.origin.plan);
  const ModelShape& model = context_.GetModel();
  const bool is_valid =
      plan.model_hash == model.model_hash && !plan.slices.empty() &&
      ValidatePlan(plan, plan.slices.back().end, model.layer_count * model.kv_head_count);
  for (int64_t index = std::ssize(copy.fetches) - update.first_span_index();
       is_valid && index >= 0 && index < update.spans_size(); ++index) {
    const wire::SpanIdentity& identity = update.spans(static_cast<int>(index));
    const int64_t byte_count = context_.planner.CountSpanBytes(plan, DecodeSpan(identity));
    if (byte_count > available_bytes) break;
    available_bytes -= byte_count;
    copy.reserved_bytes += byte_count;
    copy.fetches.push_back(exchange_.StartFetch({.span = cache_.PinSpan(identity, copy.origin),
                                                 .source = owner,
                                                 .is_background = true,
                                                 .order = GetCopyOrder(update, identity)}));
  }

  wire::StandbyStatus& status = *context_.AddMessage(owner).mutable_standby_status();
  status.set_copy_id(update.copy_id());
  status.set_known_span_count(static_cast<int>(copy.fetches.size()));
  status.set_complete_span_count(static_cast<int>(std::ranges::count_if(
      copy.fetches, [&](const auto& fetch) { return cache_.IsComplete(*fetch->span); })));
}

void StandbyCopies::HandleTick() {
  std::erase_if(copies_,
                [&](const auto& entry) { return context_.GetTime() > entry.second.expiry_time; });
}

void StandbyCopies::RemoveResponse(const std::string& response_id) {
  std::erase_if(copies_,
                [&](const auto& entry) { return entry.second.origin.response_id == response_id; });
}

int64_t StandbyCopies::CountReservedBytes() const {
  int64_t byte_count = 0;
  for (const auto& [key, copy] : copies_) byte_count += copy.reserved_bytes;
  return byte_count;
}

}  // namespace seqsplit
