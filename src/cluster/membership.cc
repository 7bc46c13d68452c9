#include "cluster/membership.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "base/overloaded.h"
#include "cluster/node_report.h"
#include "grammar/number_separator.h"
#include "plan/plan.h"

namespace seqsplit {
namespace {

using std::chrono::milliseconds;

constexpr size_t kRoundTripSampleCount = 15;
constexpr size_t kMaxMemberCount = 1024;
// A link is compared with the cluster's median, and all links from this rate up count as equal.
constexpr double kAmpleBitsPerSecond = 1e9;
constexpr double kDemotionRatio = 0.4;
constexpr double kPromotionRatio = 0.7;
constexpr Duration kDemotionDelay = milliseconds(2000);
constexpr Duration kPromotionDelay = milliseconds(10000);

Duration GetHeartbeatInterval(size_t member_count) {
  return member_count <= 12 ? milliseconds(100) : milliseconds(160);
}

uint64_t HashBytes(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

template <typename Value>
Value FindMedian(std::vector<Value> values) {
  const auto middle = values.begin() + values.size() / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

double GetLinkRate(const NodeView& node) {
  return std::min(node.GetLinkRate(), kAmpleBitsPerSecond);
}

}  // namespace

Membership::Membership(CoreContext& context, MembershipSettings settings)
    : context_(context),
      unshared_memory_bytes_per_second_(settings.memory_bytes_per_second),
      compute_rate_(settings.operations_per_second) {
  view_.self = settings.node_id;
  view_.scheduler = settings.node_id;

  wire::Member self;
  self.set_node_id(settings.node_id);
  self.set_version(1);
  self.set_machine_id(settings.machine_id);
  self.set_peer_address(settings.peer_address);
  self.set_url(settings.url);
  self.set_stores_records(settings.stores_records);
  self.set_key_fingerprint(settings.key_fingerprint);
  self.set_memory_budget_bytes(settings.memory_budget_bytes);
  self.set_number_rule_version(kNumberRuleVersion);
  StoreMember(self);
  for (const wire::Member& member : settings.known_members) MergeMember(member);

  report_.set_incarnation(settings.incarnation);
  report_.set_engine_hash(HashBytes(fmt::format("{}/{}", settings.model_hash, kNumericsVersion)));
  report_.set_sampling_defaults_hash(settings.sampling_defaults_hash);
  report_.set_number_rule_version(kNumberRuleVersion);
  report_.set_weights_digest(settings.weights_digest);
  report_.set_has_converted_weights(settings.has_converted_weights);
  report_.set_is_well_connected(true);
  *report_.mutable_zones() = settings.zones;
  report_.set_thread_count(settings.thread_count);
  report_.set_interleaves_decode(settings.interleaves_decode);
  report_.set_has_plain_seven_bit_kernel(settings.has_plain_seven_bit_kernel);
  report_.set_send_bits_per_second(settings.send_bits_per_second);
  report_.set_receive_bits_per_second(settings.receive_bits_per_second);
  report_.set_memory_budget_bytes(settings.memory_budget_bytes);
  view_.nodes[view_.self].is_reachable = true;
  UpdateOwnView();
}

void Membership::HandleTick() {
  for (auto& [node, peer] : peers_) {
    failure_detector_.ExcludeOwnPause(peer.activity);
    failure_detector_.ExcludeOwnPause(peer.heartbeats);
  }
  failure_detector_.RecordTick();
  for (const auto& [node, peer] : peers_) UpdateReachability(node, peer);
  UpdateOwnView();
  UpdateConnectivity();
  SelectScheduler();
  for (auto& [node, peer] : peers_) {
    if (context_.now >= peer.next_heartbeat_time ||
        (has_unreported_load_ && node == view_.scheduler)) {
      SendHeartbeat(node, peer);
    }
  }
  has_unreported_load_ = false;
}

void Membership::HandleMessage(const NodeId& sender, const wire::MembershipMessage& message) {
  if (sender == view_.self || removed_nodes_.contains(sender)) return;
  for (const wire::Member& member : message.members()) MergeMember(member);
  const auto found = peers_.find(sender);
  if (found == peers_.end()) {
    // The reply carries a different list hash, so the sender's next heartbeat has its list.
    HandleInput(PeerConnected{sender});
    return;
  }
  Peer& peer = found->second;
  const bool is_new_process = peer.report.incarnation() != message.report().incarnation();
  const bool needs_reply = is_new_process || !IsAudible(peer);
  if (is_new_process) peer = Peer();
  failure_detector_.RecordMessage(peer.activity);
  failure_detector_.RecordMessage(peer.heartbeats);
  peer.report = message.report();
  peer.member_list_hash = message.member_list_hash();
  peer.hears_this_node = message.hears_receiver();
  peer.has_merged_member_list |=
      !message.members().empty() || message.member_list_hash() == member_list_hash_;
  RecordRoundTrip(sender, peer, message);
  if (peer.report.weights_digest() != report_.weights_digest()) UpdateOwnView();
  CopyReport(peer.report, report_, view_.nodes[sender]);
  view_.nodes[sender].unix_s = message.unix_s();
  context_.NoteScheduleTime(Duration(message.schedule_time_us()));
  UpdateReachability(sender, peer);
  if (needs_reply) SendHeartbeat(sender, peer);
}

void Membership::HandleInput(MembershipInput input) {
  std::visit(
      Overloaded{
          [&](const LinkRatesMeasured& rates) {
            report_.set_send_bits_per_second(rates.send_bits_per_second);
            report_.set_receive_bits_per_second(rates.receive_bits_per_second);
          },
          [&](const ZonesAssigned& assigned) { *report_.mutable_zones() = assigned.zones; },
          [&](const CpuShareMeasured& measured) { compute_rate_.SetCpuShare(measured.cpu_share); },
          [&](const MemoryBudgetChanged& changed) {
            report_.set_memory_budget_bytes(changed.budget_bytes);
          },
          [&](const PeerConnected& connected) {
            if (connected.peer == view_.self || removed_nodes_.contains(connected.peer)) {
              return;
            }
            Peer unknown_peer;
            const auto found = peers_.find(connected.peer);
            SendHeartbeat(connected.peer, found == peers_.end() ? unknown_peer : found->second);
          },
          [&](const PeerActive& active) { NoteActivity(active.peer); },
          [&](const PeerRefused& refused) {
            const auto found = peers_.find(refused.peer);
            if (found == peers_.end()) return;
            found->second.activity.last_message_time.reset();
            found->second.hears_this_node = false;
            UpdateReachability(refused.peer, found->second);
          },
          [&](const DrainRequested& request) {
            report_.set_is_draining(request.is_draining);
            for (auto& [node, peer] : peers_) peer.next_heartbeat_time = context_.now;
          },
      },
      input);
  UpdateOwnView();
}

void Membership::NoteActivity(const NodeId& peer) {
  // Only a heartbeat ends a silence, because it says whether the peer hears this node.
  const auto found = peers_.find(peer);
  if (found != peers_.end() && IsAudible(found->second)) {
    failure_detector_.RecordMessage(found->second.activity);
  }
}

void Membership::SetWorkerLoad(const WorkerLoad& load) {
  compute_rate_.AddSample(load.latest_prefill);
  has_unreported_load_ |= load.generating_session_count != report_.generating_session_count() ||
                          load.memory_reserved_bytes != report_.memory_reserved_bytes() ||
                          load.prefill_backlog.count() > report_.prefill_backlog_us();
  report_.set_decode_time_factor(load.decode_time_factor);
  report_.set_prefill_backlog_us(load.prefill_backlog.count());
  report_.set_yielding_backlog_us(load.yielding_backlog.count());
  report_.set_has_starved_streams(load.has_starved_streams);
  report_.set_generating_session_count(load.generating_session_count);
  report_.set_generating_context_token_count(load.generating_context_token_count);
  report_.set_memory_reserved_bytes(load.memory_reserved_bytes);
  const SessionMemory& memory = load.session_memory;
  report_.set_memory_stream_bytes(memory.stream_bytes);
  report_.set_memory_final_bytes(memory.final_bytes);
  report_.set_memory_cached_bytes(memory.cached_bytes);
  *report_.mutable_memory_takeover_bytes() = {memory.takeover_bytes.begin(),
                                              memory.takeover_bytes.end()};
  UpdateOwnView();
}

void Membership::RemoveMember(const NodeId& node) {
  if (!removed_nodes_.insert(node).second) return;
  if (node == view_.self) {
    HandleInput(DrainRequested{});
    return;
  }
  members_.erase(node);
  peers_.erase(node);
  view_.nodes.erase(node);
  StoreMember(members_.at(view_.self));
  SelectScheduler();
}

std::vector<wire::Member> Membership::ListMembers() const {
  std::vector<wire::Member> members;
  members.reserve(members_.size());
  for (const auto& [node, member] : members_) members.push_back(member);
  return members;
}

void Membership::MergeMember(const wire::Member& member) {
  if (member.node_id().empty() || removed_nodes_.contains(member.node_id())) return;
  const auto found = members_.find(member.node_id());
  if (found == members_.end()) {
    if (members_.size() < kMaxMemberCount) StoreMember(member);
  } else if (member.node_id() != view_.self) {
    if (member.version() > found->second.version()) StoreMember(member);
  } else if (member.version() >= found->second.version()) {
    // An entry from an earlier start of this node is adopted if it is equal, and else superseded.
    wire::Member self = found->second;
    self.set_version(member.version());
    if (self.SerializeAsString() != member.SerializeAsString()) {
      self.set_version(member.version() + 1);
    }
    StoreMember(self);
  }
}

void Membership::StoreMember(const wire::Member& member) {
  const NodeId& node = member.node_id();
  members_[node] = member;
  if (node != view_.self) peers_.try_emplace(node);
  NodeView& view = view_.nodes[node];
  view.machine_id = member.machine_id();
  view.url = member.url();
  view.stores_records = member.stores_records();
  if (view.incarnation == 0) {
    view.memory_budget_bytes = member.memory_budget_bytes();
    view.number_rule_version = member.number_rule_version();
  }
  std::string encoded_list;
  for (const auto& [id, entry] : members_) entry.AppendToString(&encoded_list);
  member_list_hash_ = HashBytes(encoded_list);
}

void Membership::RecordRoundTrip(const NodeId& node, Peer& peer,
                                 const wire::MembershipMessage& message) {
  peer.sent_us = message.sent_us();
  peer.heartbeat_arrival_time = context_.now;
  if (message.echoed_incarnation() != report_.incarnation()) return;
  const double round_trip_us = static_cast<double>(context_.now.time_since_epoch().count()) -
                               message.echoed_sent_us() - message.echo_delay_us();
  if (round_trip_us < 0 || round_trip_us > kSilenceTimeout.count()) return;
  peer.round_trip_times.emplace_back(static_cast<int64_t>(round_trip_us));
  if (peer.round_trip_times.size() > kRoundTripSampleCount) peer.round_trip_times.pop_front();
  view_.nodes[node].round_trip_time =
      FindMedian<Duration>({peer.round_trip_times.begin(), peer.round_trip_times.end()});
  view_.nodes[node].min_round_trip_time = std::ranges::min(peer.round_trip_times);
}

void Membership::UpdateReachability(const NodeId& node, const Peer& peer) {
  // Chunks can starve the connection that carries heartbeats, tokens and leases on a slow link.
  view_.nodes[node].is_suspected =
      failure_detector_.IsSuspected(peer.activity) || !failure_detector_.IsAudible(peer.heartbeats);
  const bool is_reachable = IsAudible(peer) && peer.hears_this_node && peer.has_merged_member_list;
  if (std::exchange(view_.nodes[node].is_reachable, is_reachable) == is_reachable) return;
  context_.outbox.log_entries.push_back(
      {is_reachable ? LogEntry::Level::kInfo : LogEntry::Level::kWarning,
       fmt::format("node {} is {}", node,
                   is_reachable      ? "reachable"
                   : IsAudible(peer) ? "unreachable: it does not receive this node's messages"
                                     : "unreachable: no message arrives from it")});
  if (!is_reachable && node == view_.scheduler) SelectScheduler();
}

void Membership::UpdateConnectivity() {
  std::vector<double> link_rates;
  report_.clear_unreachable_peers();
  for (const auto& [node, view] : view_.nodes) {
    if (!view.is_reachable) report_.add_unreachable_peers(node);
    if (view.is_reachable) link_rates.push_back(GetLinkRate(view));
  }
  report_.set_reaches_majority(2 * link_rates.size() > view_.nodes.size());

  const double own_rate = GetLinkRate(view_.nodes[view_.self]);
  const double median_rate = FindMedian(std::move(link_rates));
  const bool is_well_connected = report_.is_well_connected();
  if (is_well_connected ? own_rate >= kDemotionRatio * median_rate
                        : own_rate < kPromotionRatio * median_rate) {
    connectivity_change_time_.reset();
  } else if (!connectivity_change_time_) {
    connectivity_change_time_ =
        context_.now + (is_well_connected ? kDemotionDelay : kPromotionDelay);
  } else if (context_.now >= *connectivity_change_time_) {
    report_.set_is_well_connected(!is_well_connected);
    connectivity_change_time_.reset();
  }
}

void Membership::UpdateOwnView() {
  report_.set_memory_bytes_per_second(unshared_memory_bytes_per_second_ *
                                      compute_rate_.GetCpuShare());
  report_.set_operations_per_second(compute_rate_.GetOperationsPerSecond());
  report_.set_slow_prefill_count(compute_rate_.GetSlowPrefillCount());
  std::vector<const wire::NodeReport*> peer_reports;
  for (const auto& [node, peer] : peers_) {
    if (IsAudible(peer)) peer_reports.push_back(&peer.report);
  }
  report_.set_has_disputed_weights(AreWeightsDisputed(report_, peer_reports));
  CopyReport(report_, report_, view_.nodes[view_.self]);
}

void Membership::SelectScheduler() {
  // Each node ranks itself, so that all nodes that reach the same set make the same choice.
  const auto get_rank = [&](const NodeId& node) {
    const NodeView& view = view_.nodes.at(node);
    const wire::NodeReport& report = GetReport(node);
    return std::tuple(!view.is_reachable, !view.can_compute, view.is_draining,
                      !report.reaches_majority(), !report.is_well_connected());
  };
  view_.scheduler = std::ranges::min_element(view_.nodes, {}, [&](const auto& entry) {
                      return get_rank(entry.first);
                    })->first;
}

void Membership::SendHeartbeat(const NodeId& node, Peer& peer) {
  peer.next_heartbeat_time =
      context_.now + GetHeartbeatInterval(members_.size()) - kTickInterval / 2;
  OutgoingMessage& outgoing = context_.outbox.messages.emplace_back();
  outgoing.destination = node;
  wire::MembershipMessage& message = *outgoing.envelope.mutable_membership();
  *message.mutable_report() = report_;
  message.set_hears_receiver(IsAudible(peer));
  message.set_member_list_hash(member_list_hash_);
  if (peer.member_list_hash != member_list_hash_ && (IsAudible(peer) || !peers_.contains(node))) {
    for (const auto& [id, member] : members_) *message.add_members() = member;
  }
  message.set_sent_us(context_.now.time_since_epoch().count());
  message.set_unix_s(context_.unix_ms / 1000);
  message.set_schedule_time_us(context_.GetScheduleTime().count());
  message.set_echoed_sent_us(peer.sent_us);
  message.set_echoed_incarnation(peer.report.incarnation());
  message.set_echo_delay_us((context_.now - peer.heartbeat_arrival_time).count());
}

}  // namespace seqsplit
