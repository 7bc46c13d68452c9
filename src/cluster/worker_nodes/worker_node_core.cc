#include "cluster/worker_nodes/worker_node_core.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"
#include "base/worker_id.h"
#include "cluster/envelope_validation.h"
#include "cluster/node_report.h"
#include "cluster/worker_nodes/worker_relay.h"

namespace seqsplit {
namespace {

constexpr int kRoundTripSmoothingDivisor = 8;
// A change of parent costs ten handshakes and the cache, and the members' link rates can oscillate.
constexpr Duration kReselectionInterval = std::chrono::minutes(2);

ParentSelector::Members TakeKnownMembers(MembershipSettings& settings) {
  ParentSelector::Members members;
  for (const wire::Member& member : std::exchange(settings.known_members, {})) {
    wire::NodeStatus& status = members[member.node_id()];
    status.set_node_id(member.node_id());
    status.set_peer_address(member.peer_address());
  }
  return members;
}

}  // namespace

WorkerNodeCore::WorkerNodeCore(CoreSettings settings, Instant now)
    : core_{.now = now},
      planner_(std::move(settings.planner)),
      members_(TakeKnownMembers(settings.membership)),
      membership_(core_, std::move(settings.membership)),
      view_(membership_.GetView()),
      session_{.core = core_,
               .view = view_,
               .planner = planner_,
               .default_deadline = settings.default_deadline,
               .last_id = settings.random_seed >> 1,
               .balancing = Balancing::kOff,
               .timing = settings.timing} {
  ChangeParent(selector_.SelectParent(members_, session_.GetSelf().topology.site.name));
}

Outbox WorkerNodeCore::HandleInput(CoreInput input, Instant now) {
  core_.now = now;
  // This precedes the input, because the machine may have been suspended since the last tick.
  if (!parent_.empty() && now > timeout_time_) {
    const bool was_suspended = now - next_heartbeat_time_ > kAttachmentTimeout / 2;
    if (!was_suspended) selector_.RecordFailure(parent_);
    ChangeParent(selector_.SelectParent(members_, session_.GetSelf().topology.site.name));
  }
  std::visit(
      Overloaded{[&](Tick) { HandleTick(); },
                 [&](MessageReceived& message) { HandleMessage(std::move(message)); },
                 [&](ConnectionReset& reset) { ResetTransfers(reset.peer); },
                 [&](ExecutorEvent& event) { worker_.HandleExecutorEvent(std::move(event)); },
                 [&](MembershipInput& value) { HandleMembershipInput(std::move(value)); },
                 [](auto&) {}},
      input);
  Outbox outbox = std::exchange(core_.outbox, {});
  std::erase_if(outbox.messages, [&](const OutgoingMessage& message) {
    return message.envelope.has_session() && (!IsAttached() || message.destination == view_.self);
  });
  for (OutgoingMessage& message : outbox.messages) {
    if (!message.envelope.has_session()) continue;
    AddRelayFields({}, message);
    if (message.envelope.session().has_span_subscription()) {
      message.envelope.mutable_relay()->mutable_unreachable_sources()->Assign(
          unreachable_sources_.begin(), unreachable_sources_.end());
    }
    peers_.insert(std::exchange(message.destination, parent_));
  }
  return outbox;
}

void WorkerNodeCore::HandleTick() {
  membership_.HandleTick();
  worker_.HandleTick();
  worker_.ExpireUnstoredContexts([](const std::string&) { return false; });
  membership_.SetWorkerLoad(worker_.GetLoad());
  UpdateOwnView();
  const wire::NodeReport& report = membership_.GetReport(view_.self);
  if (core_.now >= next_heartbeat_time_ || report.is_draining() != sent_report_.is_draining() ||
      report.generating_session_count() != sent_report_.generating_session_count() ||
      report.memory_reserved_bytes() != sent_report_.memory_reserved_bytes()) {
    SendHeartbeat();
  }
}

void WorkerNodeCore::HandleMembershipInput(MembershipInput input) {
  if (const auto* connected = std::get_if<PeerConnected>(&input)) {
    // A seed can answer while the selected member is off, or has a new address.
    if (!IsAttached() && connected->peer != parent_) ChangeParent(connected->peer);
    if (connected->peer == parent_) SendHeartbeat();
    return;
  }
  if (const auto* refused = std::get_if<PeerRefused>(&input);
      refused != nullptr && refused->peer == parent_) {
    timeout_time_ = std::min(timeout_time_, core_.now + kWorkerHeartbeatInterval);
  }
  // The choice of a parent needs the members' current zones.
  if (std::holds_alternative<ZonesAssigned>(input)) needs_members_ = true;
  membership_.HandleInput(std::move(input));
  UpdateOwnView();
}

void WorkerNodeCore::HandleMessage(MessageReceived message) {
  const wire::Envelope& envelope = message.envelope;
  if (const Status status = ValidateEnvelope(envelope, session_.GetModel()); !status) {
    return session_.AddLogEntry(LogEntry::Level::kError, "a message from node {} is dropped: {}",
                                message.sender, status.error().message);
  }
  if (envelope.has_parent_heartbeat() && message.sender == parent_)
    return HandleHeartbeat(envelope.parent_heartbeat());
  if (IsAttached() && (message.sender == parent_ || envelope.session().has_span_chunk())) {
    const NodeId& source = envelope.relay().source();
    if (envelope.session().has_holdings_query()) {
      const wire::HoldingsQuery& query = envelope.session().holdings_query();
      wire::HoldingsReply& reply = *session_.AddMessage(source).mutable_holdings_reply();
      reply.set_query_id(query.query_id());
      worker_.AddHoldings(query, reply);
    }
    worker_.HandleMessage(source, envelope.session(), std::move(message.attachment));
  }
}

void WorkerNodeCore::HandleHeartbeat(const wire::ParentHeartbeat& heartbeat) {
  const Instant sent_time{Duration(heartbeat.echoed_sent_us())};
  if (sent_time < attempt_time_ || sent_time > core_.now) return;
  timeout_time_ = std::max(timeout_time_, sent_time + kAttachmentTimeout);
  const bool is_new_attachment = heartbeat.attachment_id() != heartbeat_.attachment_id();
  const bool follows_loss = heartbeat.reset_count() != heartbeat_.reset_count();
  if (is_new_attachment) EndAttachment();
  const Duration sample = core_.now - sent_time - Duration(heartbeat.echo_delay_us());
  round_trip_time_ = is_new_attachment
                         ? sample
                         : std::min(sample * 2, round_trip_time_ + (sample - round_trip_time_) /
                                                                       kRoundTripSmoothingDivisor);
  heartbeat_ = heartbeat;
  std::erase_if(unreachable_sources_, [&](const NodeId& source) {
    return std::ranges::count(heartbeat.sources(), source) == 0;
  });
  view_.scheduler = heartbeat.scheduler();
  session_.default_deadline = Duration(heartbeat.default_deadline_us());
  session_.retention_period = Duration(heartbeat.retention_period_us());
  if (!heartbeat.members().empty()) AdoptMembers();
  if (const auto& erased_ids = heartbeat.erased_response_ids(); !erased_ids.empty()) {
    EraseResponses([&](const std::string& response_id) {
      return std::ranges::count(erased_ids, response_id);
    });
  }
  if (follows_loss) ResetTransfers(parent_);
  selector_.RecordSuccess(parent_);
  if (NodeId selected = selector_.SelectParent(members_, session_.GetSelf().topology.site.name);
      selected != parent_ && view_.IsReachable(selected) && IsIdle() &&
      (core_.now >= reselection_time_ || !view_.AcceptsTasks(parent_))) {
    reselection_time_ = core_.now + (reselection_time_ ? kReselectionInterval : Duration());
    return ChangeParent(std::move(selected));
  }
  if (!is_new_attachment) return;
  session_.AddLogEntry(LogEntry::Level::kInfo, "attached to node {}", parent_);
  SendHeartbeat();
}

void WorkerNodeCore::AdoptMembers() {
  needs_members_ = false;
  members_.clear();
  for (const wire::NodeStatus& status : heartbeat_.members()) {
    members_[status.node_id()] = status;
    NodeView& view = view_.nodes[status.node_id()];
    CopyStatus(status, membership_.GetReport(view_.self), view);
    view.round_trip_time = view.min_round_trip_time = round_trip_time_;
  }
  std::erase_if(view_.nodes, [&](const auto& entry) {
    return entry.first != view_.self && !members_.contains(entry.first);
  });
}

void WorkerNodeCore::MarkSourceUnreachable(const NodeId& source) {
  if (unreachable_sources_.insert(source).second) ResetTransfers(source);
}

std::set<NodeId> WorkerNodeCore::ListSources() const {
  std::set<NodeId> sources(heartbeat_.sources().begin(), heartbeat_.sources().end());
  std::erase_if(sources, [&](const NodeId& source) {
    return unreachable_sources_.contains(source) || !members_.contains(source);
  });
  return sources;
}

// Any storage node can be relaying the chunks of another worker node.
void WorkerNodeCore::ResetTransfers(const NodeId& peer) {
  for (const NodeId& node : peers_) {
    if (peer == parent_ || node == peer || IsWorkerId(node)) worker_.HandleConnectionReset(node);
  }
}

void WorkerNodeCore::EraseResponses(const std::function<bool(const std::string&)>& is_erased) {
  auto previous = std::exchange(
      session_.is_deleted,
      [&](const std::string& response_id, const std::string&) { return is_erased(response_id); });
  worker_.ApplyErasures({});
  session_.is_deleted = std::move(previous);
}

// No node would tell this one of a later deletion.
void WorkerNodeCore::EndAttachment() {
  if (!IsAttached()) return;
  session_.AddLogEntry(LogEntry::Level::kInfo, "detached from node {}; the cache is erased",
                       parent_);
  ResetTransfers(parent_);
  EraseResponses([](const std::string&) { return true; });
  heartbeat_.Clear();
  peers_.clear();
  unreachable_sources_.clear();
  for (auto& [node, state] : view_.nodes) state.is_reachable = node == view_.self;
}

void WorkerNodeCore::ChangeParent(NodeId parent) {
  if (IsAttached()) {
    EndAttachment();
    SendHeartbeat();  // The previous parent need not wait for a timeout.
  }
  if (!parent.empty()) parent_ = std::move(parent);
  attempt_time_ = next_heartbeat_time_ = core_.now;
  timeout_time_ = core_.now + kAttachmentTimeout;
}

void WorkerNodeCore::SendHeartbeat() {
  next_heartbeat_time_ = core_.now + kWorkerHeartbeatInterval - kTickInterval / 2;
  sent_report_ = membership_.GetReport(view_.self);
  if (parent_.empty()) return;
  core_.outbox.messages.push_back({.destination = parent_});
  wire::WorkerHeartbeat& heartbeat =
      *core_.outbox.messages.back().envelope.mutable_worker_heartbeat();
  heartbeat.set_attachment_id(heartbeat_.attachment_id());
  *heartbeat.mutable_report() = sent_report_;
  heartbeat.set_machine_id(session_.GetSelf().machine_id);
  heartbeat.set_sent_us(core_.now.time_since_epoch().count());
  heartbeat.set_round_trip_us(round_trip_time_.count());
  heartbeat.set_member_list_hash(needs_members_ ? 0 : heartbeat_.member_list_hash());
  heartbeat.set_erasure_count(heartbeat_.erasure_count());
}

void WorkerNodeCore::UpdateOwnView() {
  NodeView& self = view_.nodes[view_.self] = membership_.GetView().nodes.at(view_.self);
  self.parent = parent_;
  // `membership_` has no peers whose digests it could compare.
  std::vector<const wire::NodeReport*> reports;
  for (const auto& [node, status] : members_) {
    if (view_.IsReachable(node)) reports.push_back(&status.report());
  }
  self.can_compute &= !AreWeightsDisputed(membership_.GetReport(view_.self), reports);
}

bool WorkerNodeCore::HasOtherModelThanParent() const {
  return IsAttached() && members_.contains(parent_) &&
         members_.at(parent_).report().engine_hash() !=
             membership_.GetReport(view_.self).engine_hash();
}

}  // namespace seqsplit
