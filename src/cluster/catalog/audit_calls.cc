#include "cluster/catalog/audit_calls.h"

#include <algorithm>

namespace seqsplit {

void AuditCalls::StartWrite(CallId call_id, const WriteAuditCall& call) {
  if (call.writes.empty()) {
    context_.core.outbox.client_events.emplace_back(call_id, ChangeApplied{});
    return;
  }
  Catalog::Entries entries;
  for (const auto& [key, value] : call.writes)
    *entries.Add() = context_.catalog.BuildEntry(wire::CatalogEntry::AUDIT, key, value);
  context_.catalog.Merge(entries);
  queued_entries_.MergeFrom(entries);
  queued_call_ids_.push_back(call_id);
}

void AuditCalls::AnswerRead(CallId call_id, const ReadAuditCall& call) {
  auto& events = context_.core.outbox.client_events;
  if (!services_.lease.IsHeld()) {
    events.emplace_back(call_id, CallFailed{services_.lease.MakeQuorumError(), kRetryAfter});
    return;
  }
  AuditRead read{.entries = ListAuditValues(context_.catalog, call.key_prefix)};
  for (const wire::CatalogEntry* entry : context_.catalog.ListAuditEntries(call.key_prefix))
    read.cluster_times_ms[entry->key()] = entry->version();
  for (const wire::MemberKey& member : context_.storage_set.GetConfiguration().member_keys())
    read.member_nodes.push_back(member.node_id());
  read.is_first_storage_node =
      context_.storage_set.GetMembers().contains(context_.view.self) &&
      std::ranges::none_of(context_.storage_set.GetMembers(), [&](const NodeId& node) {
        return node < context_.view.self && context_.view.IsReachable(node);
      });
  events.emplace_back(call_id, std::move(read));
}

void AuditCalls::Poll() {
  if (round_) {
    const QuorumRound::State state = round_->Poll();
    if (state == QuorumRound::State::kPending) return;
    round_.reset();
    const ClientEvent event = state == QuorumRound::State::kSucceeded
                                  ? ClientEvent(ChangeApplied{})
                                  : CallFailed{services_.lease.MakeQuorumError(), kRetryAfter};
    for (const CallId call_id : round_call_ids_)
      context_.core.outbox.client_events.emplace_back(call_id, event);
  }
  if (queued_call_ids_.empty()) return;
  round_call_ids_ = std::exchange(queued_call_ids_, {});
  wire::ReplicationMessage request;
  request.mutable_catalog_entries()->Swap(&queued_entries_);
  round_.emplace(context_, services_.sync, QuorumRound::Goal::kStored, std::move(request));
}

RegistryEntries ListAuditValues(const Catalog& catalog, const std::string& key_prefix) {
  RegistryEntries values;
  for (const wire::CatalogEntry* entry : catalog.ListAuditEntries(key_prefix))
    values.emplace_back(entry->key(), entry->value());
  std::ranges::sort(values);
  return values;
}

}  // namespace seqsplit
