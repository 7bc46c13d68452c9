#include "cluster/worker_nodes/worker_relay.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "base/worker_id.h"

namespace seqsplit {

void AddRelayFields(const NodeId& source, OutgoingMessage& message) {
  wire::Relay& relay = *message.envelope.mutable_relay();
  relay.set_source(source);
  relay.set_destination(message.destination);
  relay.set_lane(std::to_underlying(message.lane));
  relay.set_priority(message.order.priority);
  relay.set_layer(message.order.layer);
  relay.set_position(message.order.position);
}

namespace {

OutgoingMessage RestoreMessage(wire::Envelope envelope, SharedBytes attachment) {
  const wire::Relay& relay = envelope.relay();
  OutgoingMessage message{.destination = relay.destination(),
                          .lane = static_cast<Lane>(
                              std::min<uint32_t>(relay.lane(), std::to_underlying(Lane::kRepair))),
                          .attachment = std::move(attachment),
                          .order = {relay.priority(), relay.layer(), relay.position()}};
  // The other fields are those of the previous hop.
  *message.envelope.mutable_session() = std::move(*envelope.mutable_session());
  *message.envelope.mutable_relay() = relay;
  return message;
}

}  // namespace

WorkerRelay::WorkerRelay(SessionContext& context, const Membership& membership,
                         WorkerDirectory& directory, Worker& local_worker,
                         MessageHandler handle_message)
    : context_(context),
      membership_(membership),
      directory_(directory),
      local_worker_(local_worker),
      handle_message_(std::move(handle_message)) {}

void WorkerRelay::HandleWorkerMessage(const NodeId& worker, wire::Envelope envelope,
                                      SharedBytes attachment) {
  if (envelope.has_worker_heartbeat()) return HandleHeartbeat(worker, envelope.worker_heartbeat());
  WorkerAttachment* state = FindAttachment(worker);
  if (state == nullptr || !envelope.has_session()) return;
  state->NoteActivity();
  wire::Relay& relay = *envelope.mutable_relay();
  relay.set_source(worker);
  if (!state->GetFilter().FilterMessageFromWorker(relay.destination(), *envelope.mutable_session()))
    return;
  audit_.ObserveMessage(worker, envelope.session(), /*is_from_worker=*/true);
  if (const NodeId source = FindStorageNode(relay.destination());
      envelope.session().has_span_subscription() && !source.empty() &&
      source != context_.view.self) {
    state->UseSource(source);
    SendHeartbeat(worker, *state);
  }
  RouteMessage(RestoreMessage(std::move(envelope), std::move(attachment)), /*may_forward=*/true);
}

void WorkerRelay::HandleHeartbeat(const NodeId& worker, const wire::WorkerHeartbeat& heartbeat) {
  if (!has_lease_) return;
  if (const auto found = attachments_.find(worker);
      found != attachments_.end() && !found->second.IsContinuedBy(heartbeat)) {
    attachments_.erase(found);
  }
  if (attachments_.empty()) UpdateMemberList();
  WorkerAttachment& attachment =
      attachments_.try_emplace(worker, context_, failure_detector_, worker).first->second;
  attachment.HandleHeartbeat(heartbeat);
  SendHeartbeat(worker, attachment);
}

void WorkerRelay::HandleMemberMessage(const NodeId& member, wire::Envelope envelope,
                                      SharedBytes attachment) {
  if (envelope.has_session()) {
    return RouteMessage(RestoreMessage(std::move(envelope), std::move(attachment)),
                        /*may_forward=*/false);
  }
  const wire::WorkerList& list = envelope.worker_list();
  for (const wire::NodeStatus& status : list.workers()) directory_.SetStatus(member, status);
  if (list.distrusted_contexts().empty()) return;
  const std::vector erasures(list.distrusted_contexts().begin(), list.distrusted_contexts().end());
  EraseDistrustedContexts(erasures);
}

void WorkerRelay::EraseDistrustedContexts(std::span<const wire::ContextErasure> erasures) {
  local_worker_.ApplyErasures(erasures);
  ApplyErasures(erasures);
  // A repetition would wait for its erased inputs.
  for (const wire::ContextErasure& erasure : erasures) audit_.DropSamples(erasure.response_id());
}

std::vector<OutgoingMessage> WorkerRelay::RouteOutgoingMessages() {
  const auto is_for_worker = [](const OutgoingMessage& message) {
    return IsWorkerId(message.destination);
  };
  std::vector<OutgoingMessage>& messages = context_.core.outbox.messages;
  // Routing can start an audit, which sends further messages.
  while (std::ranges::any_of(messages, is_for_worker)) {
    for (OutgoingMessage& message : std::exchange(messages, {})) {
      if (is_for_worker(message)) {
        AddRelayFields(context_.view.self, message);
        RouteMessage(std::move(message), /*may_forward=*/true);
      } else {
        messages.push_back(std::move(message));
      }
    }
  }
  return std::exchange(messages_to_workers_, {});
}

void WorkerRelay::RouteMessage(OutgoingMessage message, bool may_forward) {
  const NodeId& self = context_.view.self;
  const wire::Relay& relay = message.envelope.relay();
  wire::SessionMessage& session = *message.envelope.mutable_session();
  // Without an owner, a consumer that uses only a part of the span does not cache it.
  if (session.has_span_chunk()) session.mutable_span_chunk()->clear_owner();
  if (session.has_span_subscription()) {
    if (std::ranges::count(relay.unreachable_sources(), self) > 0) {
      indirect_workers_.insert(relay.source());
    } else {
      indirect_workers_.erase(relay.source());
    }
  }
  if (message.destination == self) {
    if (IsWorkerId(relay.source()))
      handle_message_(relay.source(), session, std::move(message.attachment));
  } else if (WorkerAttachment* attachment = FindAttachment(message.destination)) {
    DeliverToWorker(*attachment, std::move(message));
  } else if (NodeId hop = FindStorageNode(message.destination);
             may_forward && !hop.empty() && hop != self) {
    if (session.has_span_chunk() && hop != message.destination &&
        !indirect_workers_.contains(message.destination)) {
      return messages_to_workers_.push_back(std::move(message));
    }
    message.destination = std::move(hop);
    context_.core.outbox.messages.push_back(std::move(message));
  }
}

void WorkerRelay::DeliverToWorker(WorkerAttachment& attachment, OutgoingMessage message) {
  const NodeId& worker = message.destination;
  const NodeId& source = message.envelope.relay().source();
  wire::SessionMessage& session = *message.envelope.mutable_session();
  const wire::JobAssignment assignment = session.job_assignment();
  if (!attachment.GetFilter().FilterMessageToWorker(source, session)) {
    if (!session.has_job_assignment()) return;
    OutgoingMessage refusal{.destination = source};
    wire::JobReport& report = *refusal.envelope.mutable_session()->mutable_job_report();
    report.set_job_id(assignment.job_id());
    report.set_state(wire::JobReport::STATE_REFUSED);
    report.set_error_message("the response may not run on a worker");
    AddRelayFields(worker, refusal);
    return context_.core.outbox.messages.push_back(std::move(refusal));
  }
  if (session.has_job_assignment()) {
    audit_.ObserveAssignment(worker, assignment, attachment.GetAuditedTaskCount() > 0);
    // The worker selects a session's standby from the members' loads.
    if (std::ranges::any_of(assignment.tasks(), &wire::PlacedTask::generates)) {
      attachment.RequestHeartbeat();
      SendHeartbeat(worker, attachment, /*includes_members=*/true);
    }
  }
  audit_.ObserveMessage(worker, session, /*is_from_worker=*/false);
  messages_to_workers_.push_back(std::move(message));
}

WorkerAttachment* WorkerRelay::FindAttachment(const NodeId& worker) {
  const auto found = attachments_.find(worker);
  if (found == attachments_.end() || !found->second.IsConfirmed() || IsExcluded(worker))
    return nullptr;
  // The attachment of a worker that has changed its parent lasts until its timeout.
  const bool has_other_parent = context_.view.IsReachable(worker) &&
                                FindStorageNode(worker) != context_.view.self &&
                                !found->second.IsAudible();
  return has_other_parent ? nullptr : &found->second;
}

bool WorkerRelay::IsExcluded(const NodeId& worker) const {
  return exclusions_.contains(worker) || unrecorded_exclusions_.contains(worker);
}

NodeId WorkerRelay::FindStorageNode(const NodeId& node) const {
  const auto found = context_.view.nodes.find(node);
  if (found == context_.view.nodes.end()) return {};
  return found->second.parent.empty() ? node : found->second.parent;
}

void WorkerRelay::NoteActivity(const NodeId& worker) {
  if (WorkerAttachment* attachment = FindAttachment(worker)) attachment->NoteActivity();
}

// A reset at the worker's end of a transfer repairs it in either direction.
void WorkerRelay::HandleConnectionReset(const NodeId& peer) {
  if (const auto found = attachments_.find(peer); found != attachments_.end())
    found->second.ReportLoss();
  if (IsWorkerId(peer)) return;
  for (auto& [worker, attachment] : attachments_) attachment.ReportLoss();
}

void WorkerRelay::HandleExecutorEvent(const ExecutorEvent& event) {
  audit_.HandleExecutorEvent(event);
}

void WorkerRelay::ApplyAuditOutcome(const WorkerAudit::Outcome& outcome) {
  WorkerAttachment* attachment = FindAttachment(outcome.worker);
  if (outcome.mismatch.empty()) {
    if (attachment != nullptr) attachment->CountAuditedTask();
    return;
  }
  context_.AddLogEntry(LogEntry::Level::kError, "worker {} is excluded: {}", outcome.worker,
                       outcome.mismatch);
  unrecorded_exclusions_[outcome.worker] = outcome.mismatch;
  if (attachment == nullptr) return;
  const std::vector<wire::ContextErasure> erasures = attachment->GetFilter().ListContexts();
  wire::WorkerList list;
  list.mutable_distrusted_contexts()->Assign(erasures.begin(), erasures.end());
  SendToMembers(list);
  EraseDistrustedContexts(erasures);
}

void WorkerRelay::ApplyErasures(std::span<const wire::ContextErasure> erasures) {
  audit_.ApplyErasures(erasures);
  for (auto& [worker, attachment] : attachments_) {
    attachment.GetFilter().ApplyErasures(erasures);
    SendHeartbeat(worker, attachment);
  }
}

void WorkerRelay::SetExclusions(std::map<NodeId, std::string> causes) {
  exclusions_ = std::move(causes);
  for (const auto& [worker, cause] : exclusions_) unrecorded_exclusions_.erase(worker);
}

void WorkerRelay::HandleTick(bool has_lease) {
  has_lease_ = has_lease;
  for (auto& [worker, attachment] : attachments_) attachment.ExcludeOwnPause();
  failure_detector_.RecordTick();
  if (!attachments_.empty()) PublishStatuses();
  std::erase_if(attachments_, [](const auto& entry) { return entry.second.HasExpired(); });
  std::erase_if(indirect_workers_,
                [&](const NodeId& worker) { return !context_.view.nodes.contains(worker); });
  directory_.HandleTick();
  for (const WorkerAudit::Outcome& outcome : audit_.HandleTick()) ApplyAuditOutcome(outcome);
}

void WorkerRelay::PublishStatuses() {
  // A member that has started or returned knows no worker.
  const bool has_new_members = UpdateMemberList();
  wire::WorkerList list;
  for (auto& [worker, attachment] : attachments_) {
    if (const auto status = attachment.TakeStatus(IsExcluded(worker), has_new_members)) {
      directory_.SetStatus(context_.view.self, *status);
      *list.add_workers() = *status;
    }
    if (has_new_members) attachment.RequestHeartbeat();
    SendHeartbeat(worker, attachment);
  }
  if (!list.workers().empty()) SendToMembers(list);
}

void WorkerRelay::SendToMembers(const wire::WorkerList& list) {
  for (const auto& [member, state] : membership_.GetView().nodes) {
    if (!state.is_reachable || member == context_.view.self) continue;
    context_.core.outbox.messages.push_back({.destination = member});
    *context_.core.outbox.messages.back().envelope.mutable_worker_list() = list;
  }
}

bool WorkerRelay::UpdateMemberList() {
  members_.Clear();
  std::string hashed_fields;
  for (const wire::Member& member : membership_.ListMembers()) {
    const NodeView& state = membership_.GetView().nodes.at(member.node_id());
    wire::NodeStatus& status = *members_.Add();
    status.set_node_id(member.node_id());
    status.set_machine_id(member.machine_id());
    status.set_peer_address(member.peer_address());
    status.set_is_reachable(state.is_reachable);
    status.set_is_suspected(state.is_suspected);
    status.AppendToString(&hashed_fields);
    const wire::NodeReport& report = membership_.GetReport(member.node_id());
    *status.mutable_report() = report;
    hashed_fields += fmt::format("{} {} {} {}", report.incarnation(), report.is_draining(),
                                 report.is_well_connected(), report.has_disputed_weights());
  }
  const uint64_t hash = XXH3_64bits(hashed_fields.data(), hashed_fields.size());
  return std::exchange(member_list_hash_, hash) != hash;
}

void WorkerRelay::SendHeartbeat(const NodeId& worker, WorkerAttachment& attachment,
                                bool includes_members) {
  std::optional<wire::ParentHeartbeat> heartbeat = attachment.TakeHeartbeat();
  if (!heartbeat) return;
  heartbeat->set_member_list_hash(member_list_hash_);
  if (includes_members || attachment.NeedsMembers(member_list_hash_))
    *heartbeat->mutable_members() = members_;
  heartbeat->set_scheduler(context_.view.scheduler);
  heartbeat->set_default_deadline_us(context_.default_deadline.count());
  heartbeat->set_retention_period_us(context_.retention_period.count());
  messages_to_workers_.push_back({.destination = worker});
  *messages_to_workers_.back().envelope.mutable_parent_heartbeat() = *std::move(heartbeat);
}

}  // namespace seqsplit
