#include "cluster/heads/head_service.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "cluster/heads/head_cost.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

// A decode step's messages are small and urgent. A prefill's must not delay heartbeats and tokens.
constexpr size_t kMaxControlMessageBytes = size_t{64} << 10;

bool IsValidRequest(const ModelShape& model, const wire::HeadLease& request, const Plan& plan) {
  const int head_count = model.GetTotalKvHeadCount();
  return plan.model_hash == model.model_hash &&
         ValidatePlan(plan, request.header().prompt_tokens_size(), head_count) &&
         request.begin() >= 0 && request.begin() <= request.end() &&
         std::ranges::all_of(request.heads(),
                             [&](int head) { return head >= 0 && head < head_count; });
}

}  // namespace

void SendHeadMessage(SessionContext& context, const NodeId& peer, uint64_t lease_id,
                     SharedBytes bytes) {
  wire::HeadMessage& message = *context.AddMessage(peer).mutable_head_message();
  message.set_lease_id(lease_id);
  message.set_checksum(ComputeChecksum(*bytes));
  OutgoingMessage& outgoing = context.core.outbox.messages.back();
  outgoing.lane = bytes->size() <= kMaxControlMessageBytes ? Lane::kControl : Lane::kBulk;
  outgoing.attachment = std::move(bytes);
}

void ReceiveHeadMessage(SessionContext& context, TaskId task_id, const wire::HeadMessage& message,
                        SharedBytes bytes) {
  if (!bytes || ComputeChecksum(*bytes) != message.checksum()) return;
  context.core.outbox.executor_commands.emplace_back(ImportHeadMessage{task_id, std::move(bytes)});
}

void HeadService::HandleLease(const NodeId& delegator, const wire::HeadLease& lease,
                              int64_t available_bytes) {
  if (!served_ && lease.has_header()) StartLease(delegator, lease, available_bytes);
  if (HasLease(delegator, lease.lease_id())) served_->lease.Renew();
  SendStatus(delegator, lease.lease_id());
}

void HeadService::StartLease(const NodeId& delegator, const wire::HeadLease& request,
                             int64_t available_bytes) {
  const Plan plan = DecodePlan(request.header().plan());
  if (!IsValidRequest(context_.GetModel(), request, plan) ||
      context_.is_deleted(request.header().response_id(), request.header().principal()))
    return;
  const std::vector<int> heads(request.heads().begin(), request.heads().end());
  ServedTask served = {
      .delegator = delegator,
      .id = request.lease_id(),
      .response_id = request.header().response_id(),
      .principal = request.header().principal(),
      .task_id = context_.CreateId(),
      .cache_bytes = CountAttendedBytes(context_.GetModel(), plan, heads, request.end()),
      .lease = Lease(context_)};
  const SpanOrigin origin = BuildSpanOrigin(request.header(), request.block_keys());
  int64_t required_bytes = served.cache_bytes;
  for (const wire::SpanIdentity& identity : request.spans()) {
    const ContextSpan span = DecodeSpan(identity);
    const int usable_end = FindUsableEnd(identity, plan, request.block_keys());
    if (usable_end == span.range.begin) return;
    SpanPin pin = cache_.PinSpan(identity, origin, usable_end);
    // The cache and `pin` are the only holders of a span that the ledger does not count yet.
    if (pin.use_count() == 2) required_bytes += pin->complete_byte_count;
    served.inputs.push_back({exchange_.StartFetch({std::move(pin), delegator}), usable_end});
  }
  if (required_bytes > available_bytes) return;
  context_.core.outbox.executor_commands.emplace_back(
      StartHeadServer{.task_id = served.task_id,
                      .header = std::make_shared<const wire::ResponseHeader>(request.header()),
                      .heads = heads,
                      .begin = request.begin(),
                      .priority = std::numeric_limits<int64_t>::max()});
  served_ = std::move(served);
  ImportChunks();
}

void HeadService::HandleRelease(const NodeId& delegator, uint64_t lease_id) {
  if (HasLease(delegator, lease_id)) EndLease();
}

void HeadService::HandleQuery(const NodeId& delegator, const wire::HeadMessage& message,
                              SharedBytes bytes) {
  if (!HasLease(delegator, message.lease_id())) return;
  ReceiveHeadMessage(context_, served_->task_id, message, std::move(bytes));
}

void HeadService::HandleExecutorEvent(const ExecutorEvent& event) {
  if (!served_) return;
  const auto* reply = std::get_if<HeadMessageProduced>(&event);
  const auto* ready = std::get_if<HeadServerReady>(&event);
  const auto* end = std::get_if<TaskEnded>(&event);
  if (reply != nullptr && reply->task_id == served_->task_id) {
    SendHeadMessage(context_, served_->delegator, served_->id, reply->bytes);
  } else if (ready != nullptr && ready->task_id == served_->task_id) {
    served_->has_context = true;
    SendStatus(served_->delegator, served_->id);
  } else if (end != nullptr && end->task_id == served_->task_id) {
    EndLease();
  }
}

void HeadService::ImportChunks() {
  if (served_) ImportArrivedChunks(context_, served_->task_id, served_->inputs);
}

void HeadService::HandleTick() {
  if (served_ && served_->lease.HasExpired()) EndLease();
}

void HeadService::RemoveDeletedResponse() {
  if (served_ && context_.is_deleted(served_->response_id, served_->principal)) EndLease();
}

void HeadService::AddToLedger(MemoryLedger& ledger) const {
  if (!served_) return;
  ledger.AddEngineBytes(MemoryRole::kStandby, served_->cache_bytes);
  for (const SpanInput& input : served_->inputs)
    ledger.AddSpan(MemoryRole::kStandby, input.fetch->span);
}

bool HeadService::HasLease(const NodeId& delegator, uint64_t lease_id) const {
  return served_ && served_->delegator == delegator && served_->id == lease_id;
}

void HeadService::EndLease() {
  const ServedTask served = *std::exchange(served_, std::nullopt);
  context_.core.outbox.executor_commands.emplace_back(StopTask{served.task_id});
  SendStatus(served.delegator, served.id);
}

void HeadService::SendStatus(const NodeId& delegator, uint64_t lease_id) {
  wire::HeadLeaseStatus& status = *context_.AddMessage(delegator).mutable_head_lease_status();
  status.set_lease_id(lease_id);
  status.set_is_granted(HasLease(delegator, lease_id));
  status.set_has_context(status.is_granted() && served_->has_context);
}

}  // namespace seqsplit
