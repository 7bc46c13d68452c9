#include "cluster/scheduler/request_table.h"

#include <algorithm>

namespace seqsplit {

bool RequestTable::NotePlanRequest(const RequestKey& key) {
  const auto [entry, is_new] = entries_.try_emplace(
      key, Entry{Lease(context_), context_.view.nodes.at(key.first).incarnation});
  entry->second.lease.Renew();
  return is_new;
}

void RequestTable::HandleLease(const NodeId& gateway, const wire::RequestLease& lease) {
  const RequestKey key(gateway, lease.request_number());
  NotePlanRequest(key);
  StopWaiting(key);
  entries_.at(key).request = lease;
}

void RequestTable::HandleTick() {
  std::erase_if(entries_, [](const auto& entry) { return entry.second.lease.HasExpired(); });
}

bool RequestTable::IsGatewayAlive(const NodeId& gateway, const Entry& entry) const {
  return context_.view.IsResponsive(gateway) &&
         context_.view.nodes.at(gateway).incarnation == entry.gateway_incarnation;
}

RequestTable::KeyClaim RequestTable::ClaimRetryKey(const RequestKey& key,
                                                   const wire::PlanRequest& request) {
  using enum KeyClaim::Outcome;
  if (request.retry_key().empty()) return {};
  const bool has_claim = entries_.at(key).request.retry_key() == request.retry_key();
  std::optional<RequestKey> orphan;
  for (const auto& [other_key, entry] : entries_) {
    const wire::RequestLease& other = entry.request;
    if (other_key == key || other.retry_key() != request.retry_key()) continue;
    if (!other.response_id().empty()) {
      if (other.response_id() != request.known_response_id())
        return {kDuplicate, other.response_id()};
    } else if (IsGatewayAlive(other_key.first, entry)) {
      // Both have claimed the key if a gateway was silent meanwhile, and one of them must proceed.
      if (has_claim && key < other_key && other.state() == wire::RequestLease::STATE_UNADMITTED)
        continue;
      StopWaiting(key);
      return {kDuplicate};
    } else if (other.state() == wire::RequestLease::STATE_ADMITTED &&
               other.prompt_token_count() == request.prompt_token_count()) {
      orphan = other_key;
    }
  }
  entries_.at(key).request.set_retry_key(request.retry_key());
  if (!orphan) return {};
  entries_.erase(*orphan);
  return {kInherited};
}

bool RequestTable::HasInterruptedStream() const {
  return std::ranges::any_of(entries_, [](const auto& entry) {
    return entry.second.request.state() == wire::RequestLease::STATE_INTERRUPTED;
  });
}

void RequestTable::StartWaiting(const RequestKey& key, wire::WorkClass work_class,
                                Duration max_wait) {
  std::optional<Wait>& wait = entries_.at(key).wait;
  wait = {wait ? wait->position : std::pair(work_class, context_.GetTime()),
          context_.GetTime() + max_wait};
}

bool RequestTable::IsWaitingBehindOthers(const RequestKey& key) const {
  const std::optional<Wait>& wait = entries_.at(key).wait;
  return wait && context_.GetTime() < wait->end_time &&
         std::ranges::any_of(
             entries_,
             [&](const auto& entry) {
               return entry.second.wait && entry.second.wait->position < wait->position;
             });
}

}  // namespace seqsplit
