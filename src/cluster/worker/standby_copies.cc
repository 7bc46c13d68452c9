#include "cluster/worker/standby_copies.h"

#include <algorithm>
#include <utility>

#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

// A session's newest blocks keep a ready copy current. Summaries are next, because a byte of them
// saves more recomputation than a byte of rows. Spare copies are last, one session after another,
// and those of the sessions with the fewest copies first.
SendOrder GetCopyOrder(bool is_initial, int rank, const wire::SpanIdentity& span) {
  if (!is_initial) return {.priority = 0};
  if (rank > 0) return {.priority = int64_t{2} + rank};
  return {.priority = DecodeSpan(span).kind == ContextKind::kRows ? 2 : 1};
}

}  // namespace

SpanExchange::FetchHandle StandbyCopies::StartFetch(const NodeId& owner,
                                                    const wire::StandbyUpdate& update,
                                                    bool is_initial, SpanPin span) {
  const bool has_other_source = is_initial && context_.view.IsReachable(update.source());
  const SendOrder order = GetCopyOrder(is_initial, update.rank(), span->identity);
  return exchange_.StartFetch({.span = std::move(span),
                               .source = has_other_source ? update.source() : owner,
                               .is_background = true,
                               .order = order});
}

void StandbyCopies::HandleUpdate(const NodeId& owner, const wire::StandbyUpdate& update,
                                 int64_t available_bytes) {
  Copy& copy = copies_.try_emplace({owner, update.copy_id()}, Copy{Lease(context_)}).first->second;
  copy.lease.Renew();
  if (update.has_plan()) {
    copy.origin = {update.response_id(), update.document_key(), update.plan()};
    copy.initial_span_count = update.spans_size();
  }
  // The source and the order change when the session loses another standby.
  for (size_t index = 0; index < copy.fetches.size(); ++index) {
    SpanExchange::FetchHandle& fetch = copy.fetches[index];
    if (cache_.IsComplete(*fetch->span)) continue;
    fetch = StartFetch(owner, update, index < copy.initial_span_count, fetch->span);
  }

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
    copy.fetches.push_back(StartFetch(owner, update, copy.fetches.size() < copy.initial_span_count,
                                      cache_.PinSpan(identity, copy.origin)));
  }

  wire::StandbyStatus& status = *context_.AddMessage(owner).mutable_standby_status();
  status.set_copy_id(update.copy_id());
  status.set_known_span_count(static_cast<int>(copy.fetches.size()));
  // New blocks are copied first, and must not count in place of a large initial span.
  const auto incomplete = std::ranges::find_if_not(
      copy.fetches, [&](const auto& fetch) { return cache_.IsComplete(*fetch->span); });
  status.set_complete_span_count(static_cast<int>(incomplete - copy.fetches.begin()));
}

void StandbyCopies::HandleTick() {
  std::erase_if(copies_, [](const auto& entry) { return entry.second.lease.HasExpired(); });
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
