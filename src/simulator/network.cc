#include "simulator/network.h"

#include <algorithm>

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPropagationDelay = 150us;
constexpr Duration kMaxConnectionTime = 200ms;
constexpr Duration kMaxOrdinaryJitter = 10ms;
constexpr Duration kMaxBufferTime = 20ms;

std::string DescribeMessage(wire::SessionMessage message) {
  if (message.has_job_assignment()) {
    message.mutable_job_assignment()->clear_header();
    message.mutable_job_assignment()->clear_known_tokens();
  }
  return message.ShortDebugString();
}

int GetMessageKind(const wire::Envelope& envelope) {
  return (envelope.body_case() << 16) | (envelope.session().body_case() << 8) |
         envelope.replication().body_case();
}

}  // namespace

Network::Network(Environment& environment, int node_count, int worker_count, int attachment_scale,
                 InputHandler handler)
    : environment_(environment),
      node_count_(node_count),
      attachment_scale_(attachment_scale),
      handler_(std::move(handler)),
      hosts_(node_count + worker_count) {
  while (directions_.size() < hosts_.size()) directions_.emplace_back(hosts_.size());
}

void Network::Send(int sender, OutgoingMessage message) {
  int receiver = 0;
  while (GetHostId(receiver) != message.destination) {
    if (++receiver == std::ssize(hosts_)) return;  // As the transport does for an unknown peer.
  }
  const NodeId& relay_source = message.envelope.relay().source();
  const int source = relay_source.empty() ? sender : GetNodeIndex(relay_source);
  for (const SendObserver& observer : observers_) {
    if (message.envelope.has_session()) observer(source, receiver, message.envelope.session());
  }
  const Direction& direction = GetDirection(sender, receiver);
  if (!direction.is_connected) return;
  CountMessage(message.envelope);
  if (environment_.IsVerbose() && message.envelope.has_session()) {
    environment_.Log("n{} to n{}: {:.600}", sender, receiver,
                     DescribeMessage(message.envelope.session()));
  }
  Packet packet{sender, receiver, direction.generation, std::move(message)};
  if (sender == receiver) {
    environment_.Schedule(
        10us, [this, packet = std::move(packet)]() mutable { Deliver(std::move(packet)); });
  } else if (packet.message.lane == Lane::kControl || packet.message.lane == Lane::kRepair) {
    const Duration transmission_time = ReserveLinks(packet);
    Propagate(std::move(packet), transmission_time);
  } else {
    Host& host = hosts_[sender];
    std::deque<Packet>& queue = host.queues[packet.message.lane == Lane::kBackground];
    const auto position = std::ranges::upper_bound(
        queue, packet.message.order, {}, [](const Packet& queued) { return queued.message.order; });
    queue.insert(position, std::move(packet));
    if (!host.is_sending) SendNextQueued(sender);
  }
}

void Network::CancelTransfer(int sender, uint64_t transfer_id) {
  for (std::deque<Packet>& queue : hosts_[sender].queues) {
    std::erase_if(queue,
                  [&](const Packet& packet) { return packet.message.transfer_id == transfer_id; });
  }
}

void Network::SendNextQueued(int sender) {
  Host& host = hosts_[sender];
  std::deque<Packet>& queue = host.queues[host.queues[0].empty()];
  host.is_sending = !queue.empty();
  if (queue.empty()) return;
  const Duration transmission_time = ReserveLinks(queue.front());
  for (const int end : {sender, queue.front().receiver})
    transfer_handler_(end, CountBits(queue.front()) / 8);
  Propagate(std::move(queue.front()), transmission_time);
  queue.pop_front();
  environment_.Schedule(transmission_time, [this, sender] { SendNextQueued(sender); });
}

double Network::CountBits(const Packet& packet) const {
  const size_t byte_count =
      packet.message.envelope.ByteSizeLong() +
      (packet.message.attachment ? packet.message.attachment->size() * attachment_scale_ : 0);
  return 8 * static_cast<double>(byte_count);
}

std::vector<std::pair<LinkId, double>> Network::ListZoneLinks(int sender, int receiver) const {
  std::vector<std::pair<LinkId, double>> links;
  const bool leaves_site = hosts_[sender].topology.site.name != hosts_[receiver].topology.site.name;
  using enum LinkId::Kind;
  for (const int node : {sender, receiver}) {
    const Host& host = hosts_[node];
    if (const Zone& channel = host.topology.channel; !channel.name.empty())
      links.push_back(
          {{kChannel, channel.name}, std::min(channel.bits_per_second, host.link.bits_per_second)});
    if (const Zone& site = host.topology.site; leaves_site && !site.name.empty())
      links.push_back(
          {{node == sender ? kSiteOutbound : kSiteInbound, site.name}, site.bits_per_second});
  }
  return links;
}

Duration Network::ReserveLinks(const Packet& packet) {
  const double bit_count = CountBits(packet);
  const auto compute_time = [&](double rate) {
    return Duration(static_cast<int64_t>(bit_count * 1e6 / rate));
  };
  Duration time = compute_time(std::min(hosts_[packet.sender].link.bits_per_second,
                                        hosts_[packet.receiver].link.bits_per_second));
  const Duration now = environment_.GetTime();
  for (const auto& [link, rate] : ListZoneLinks(packet.sender, packet.receiver)) {
    Duration& free_time = link_free_times_[link];
    const Duration queue_time = std::max(free_time - now, Duration());
    free_time = now + queue_time + compute_time(rate);
    // A real link interleaves the frames of its connections.
    const bool is_control = packet.message.lane == Lane::kControl;
    time = std::max(time, (is_control ? std::min(queue_time, kMaxBufferTime) : queue_time) +
                              compute_time(rate));
  }
  return time;
}

double Network::ComputeTotalRate(const std::vector<std::pair<int, int>>& flows) const {
  constexpr double kRateStep = 1e6;
  std::vector<std::map<LinkId, double>> step_utilizations;
  for (const auto& [sender, receiver] : flows) {
    if (directions_[sender][receiver].block_count > 0) return 0;
    std::map<LinkId, double>& step = step_utilizations.emplace_back();
    // A node's own link is as the uplink of a site with one node.
    step[{LinkId::Kind::kSiteOutbound, GetNodeId(sender)}] =
        kRateStep / hosts_[sender].link.bits_per_second;
    step[{LinkId::Kind::kSiteInbound, GetNodeId(receiver)}] =
        kRateStep / hosts_[receiver].link.bits_per_second;
    for (const auto& [link, rate] : ListZoneLinks(sender, receiver)) step[link] += kRateStep / rate;
  }
  std::map<LinkId, double> utilizations;
  double total_rate = 0;
  while (!step_utilizations.empty()) {
    std::erase_if(step_utilizations, [&](const std::map<LinkId, double>& step) {
      if (std::ranges::any_of(step, [&](const auto& use) { return utilizations[use.first] >= 1; }))
        return true;
      for (const auto& [link, utilization] : step) utilizations[link] += utilization;
      total_rate += kRateStep;
      return false;
    });
  }
  return total_rate;
}

void Network::Propagate(Packet packet, Duration delay) {
  const Duration max_jitter =
      std::max(hosts_[packet.sender].link.max_jitter, hosts_[packet.receiver].link.max_jitter);
  const Duration now = environment_.GetTime();
  Duration& arrival_time = GetDirection(packet.sender, packet.receiver)
                               .last_arrival_times[static_cast<int>(packet.message.lane)];
  const Duration jitter =
      environment_.DrawLatency(0us, max_jitter, RandomPurpose::kMessage, packet.sender,
                               packet.receiver, GetMessageKind(packet.message.envelope));
  arrival_time = std::max(arrival_time, now + delay + kPropagationDelay + jitter);
  environment_.Schedule(arrival_time - now, [this, packet = std::move(packet)]() mutable {
    Deliver(std::move(packet));
  });
}

void Network::Deliver(Packet packet) {
  Direction& direction = GetDirection(packet.sender, packet.receiver);
  if (packet.generation != direction.generation) return;
  if (direction.block_count > 0) {
    direction.held_packets.push_back(std::move(packet));
    return;
  }
  handler_(packet.receiver,
           MessageReceived{GetHostId(packet.sender), std::move(packet.message.envelope),
                           std::move(packet.message.attachment)});
}

void Network::StartNode(int node) {
  hosts_[node].is_running = true;
  GetDirection(node, node).is_connected = true;
  for (int peer = 0; peer < std::ssize(hosts_); ++peer) {
    if (peer != node && hosts_[peer].is_running && std::min(node, peer) < node_count_)
      ScheduleConnection(node, peer);
  }
}

void Network::StopNode(int node, bool is_silent) {
  hosts_[node].is_running = false;
  hosts_[node].queues = {};
  for (int peer = 0; peer < std::ssize(hosts_); ++peer) {
    const bool is_noticed = !is_silent && peer != node && GetDirection(node, peer).block_count == 0;
    Disconnect(node, peer);
    if (!is_noticed) continue;
    const Duration delay = environment_.DrawLatency(1ms, 50ms, RandomPurpose::kRefusal, node, peer);
    environment_.Schedule(delay, [this, node, peer] {
      if (!hosts_[node].is_running) handler_(peer, MembershipInput(PeerRefused{GetHostId(node)}));
    });
  }
}

void Network::ResetConnection(int first, int second) {
  if (first == second || !GetDirection(first, second).is_connected) return;
  Disconnect(first, second);
  GetDirection(first, second).disturbance_end_time = environment_.GetTime() + kMaxConnectionTime;
  ScheduleConnection(first, second);
}

void Network::Disconnect(int first, int second) {
  for (Direction* direction : {&GetDirection(first, second), &GetDirection(second, first)}) {
    ++direction->generation;
    direction->is_connected = false;
    direction->held_packets.clear();
    direction->last_arrival_times = {};
  }
}

void Network::ScheduleConnection(int first, int second) {
  const uint64_t generation = GetDirection(first, second).generation;
  const Duration delay =
      environment_.DrawLatency(1ms, kMaxConnectionTime, RandomPurpose::kConnection, first, second);
  environment_.Schedule(delay, [=, this] {
    Direction& forward = GetDirection(first, second);
    Direction& backward = GetDirection(second, first);
    if (forward.generation != generation) return;
    if (forward.block_count > 0 || backward.block_count > 0) {
      ScheduleConnection(first, second);
      return;
    }
    forward.is_connected = backward.is_connected = true;
    for (const auto& [node, peer] : {std::pair(first, second), std::pair(second, first)}) {
      handler_(node, ConnectionReset{GetHostId(peer)});
      if (peer < node_count_) handler_(node, MembershipInput(PeerConnected{GetNodeId(peer)}));
    }
  });
}

void Network::Block(int sender, int receiver) { ++GetDirection(sender, receiver).block_count; }

void Network::Unblock(int sender, int receiver) {
  Direction& direction = GetDirection(sender, receiver);
  if (--direction.block_count > 0) return;
  direction.disturbance_end_time = environment_.GetTime() + kMaxConnectionTime;
  for (Packet& packet : std::exchange(direction.held_packets, {})) Deliver(std::move(packet));
}

void Network::SetLink(int node, LinkSettings link) {
  Host& host = hosts_[node];
  if (link.max_jitter > kMaxOrdinaryJitter) {
    host.jitter_end_time = Duration::max();
  } else if (host.link.max_jitter > kMaxOrdinaryJitter) {
    host.jitter_end_time = environment_.GetTime() + host.link.max_jitter;
  }
  host.link = link;
}

Duration Network::GetUndisturbedTime(int first, int second) const {
  const Direction& forward = directions_[first][second];
  const Direction& backward = directions_[second][first];
  if (forward.block_count > 0 || backward.block_count > 0) return Duration::max();
  return std::max({forward.disturbance_end_time, backward.disturbance_end_time,
                   hosts_[first].jitter_end_time, hosts_[second].jitter_end_time});
}

void Network::CountMessage(const wire::Envelope& envelope) {
  if (envelope.has_session()) {
    const wire::SessionMessage& message = envelope.session();
    if (message.plan_request().is_admitted()) environment_.Count("session: re-split requested");
    if (!message.plan_request().kept_spans().empty()) environment_.Count("session: slices kept");
    if (!message.job_report().other_ready_standbys().empty()) {
      environment_.Count("session: spare standby ready");
    }
    if (message.has_move_advice_for_gateway()) environment_.Count("session: move advised");
    if (message.holdings_reply().has_orphaned_job())
      environment_.Count("session: orphaned decode found");
    if (message.job_report().is_standby_ready()) environment_.Count("session: standby ready");
    if (message.job_report().state() == wire::JobReport::STATE_REFUSED) {
      environment_.Count("session: grant refused");
    }
    if (message.lease_renewal().has_resend_from_token_index()) {
      environment_.Count("session: lost tokens requested");
    }
  } else if (envelope.has_replication()) {
    const wire::ReplicationMessage& message = envelope.replication();
    if (message.has_write_request() && message.write_request().is_restoration()) {
      environment_.Count(message.is_repair() ? "replication: copy repaired"
                                             : "replication: tokens committed again");
    }
    if (message.has_write_reply() && message.write_reply().outcome() != wire::WriteReply::SYNCED) {
      environment_.Count(message.catalog_entries().empty() ? "replication: write rejected"
                                                           : "replication: write fenced");
    }
    if (message.has_sync_reply() && !message.catalog_entries().empty()) {
      environment_.Count("replication: catalog entries pulled");
    }
  }
}

}  // namespace seqsplit::simulator
