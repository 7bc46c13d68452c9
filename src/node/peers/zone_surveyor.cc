#include "node/peers/zone_surveyor.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <numeric>

#include "cluster/node_report.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 250ms;
constexpr Duration kFlowTimeout = 3s;
constexpr int kMaxRunningFlowCount = 2;

}  // namespace

ZoneSurveyor::ZoneSurveyor(const asio::any_io_executor& executor, PeerNetwork& network,
                           const ClusterView& view, LinkProber& prober,
                           std::function<void(ZonesAssigned)> on_zones)
    : network_(network),
      view_(view),
      prober_(prober),
      on_zones_(std::move(on_zones)),
      timer_(executor) {
  network.SubscribeToMessages(
      [this](const NodeId& sender, const wire::PeerMessage& message, const SharedBytes&) {
        if (message.has_link_survey()) HandleMessage(sender, message.link_survey());
      });
  if (view.nodes.at(view.self).stores_records) SpawnCoroutine(executor, RunSurveys());
}

asio::awaitable<void> ZoneSurveyor::RunSurveys() {
  while (true) {
    co_await WaitOnTimer(timer_, kPollInterval);
    if (view_.scheduler != view_.self) {
      sent_counts_.clear();
      continue;
    }
    SendSharingCounts();
    std::optional<NodeId> node = schedule_.SelectNode(view_, ReadProbeClock());
    if (node) co_await RunSurvey(*std::move(node));
  }
}

asio::awaitable<void> ZoneSurveyor::RunSurvey(NodeId node) {
  const ClusterView view = view_;
  std::vector<double> rates;
  while (view_.scheduler == view_.self) {
    size_t rate_index = 0;
    std::vector<ProbeFlow> next_flows;
    const auto changes = SurveyNode(view, node, [&](const std::vector<ProbeFlow>& flows) {
      if (rate_index < rates.size()) return rates[rate_index++];
      next_flows = flows;
      return 0.0;
    });
    for (const auto& [id, topology] : changes) {
      wire::LinkSurvey message;
      *message.mutable_zones() = EncodeZones(topology);
      SendMessage(id, std::move(message));
    }
    // The next survey compares its node with these.
    const auto is_reported = [&](const auto& change) {
      return !view_.IsReachable(change.first) ||
             view_.nodes.at(change.first).topology.source == change.second.source;
    };
    for (Duration time{0}; time < kFlowTimeout && !std::ranges::all_of(changes, is_reported);
         time += kPollInterval)
      co_await WaitOnTimer(timer_, kPollInterval);
    if (next_flows.empty()) co_return;
    rates.push_back(co_await MeasureFlows(std::move(next_flows)));
  }
}

asio::awaitable<double> ZoneSurveyor::MeasureFlows(std::vector<ProbeFlow> flows) {
  // A request that has started meanwhile gets the links first.
  const auto has_prefill = [&](const NodeId& node) {
    return view_.IsReachable(node) && view_.nodes.at(node).GetTotalBacklog() > Duration();
  };
  while (std::ranges::any_of(flows, has_prefill, &ProbeFlow::node) ||
         std::ranges::any_of(flows, has_prefill, &ProbeFlow::partner))
    co_await WaitOnTimer(timer_, kPollInterval);
  AnnounceSurvey();
  pending_flows_.clear();
  flow_rates_.clear();
  for (const ProbeFlow& flow : flows) {
    pending_flows_[++last_flow_id_] = flow.node;
    wire::LinkSurvey message;
    message.set_flow_id(last_flow_id_);
    message.mutable_flow()->set_partner(flow.partner);
    message.mutable_flow()->set_is_sending(flow.is_sending);
    SendMessage(flow.node, std::move(message));
  }
  co_await WaitOnTimer(timer_, kFlowTimeout);
  const bool is_complete =
      std::exchange(pending_flows_, {}).empty() &&
      std::ranges::all_of(flow_rates_, [](double rate) { return std::isfinite(rate) && rate > 0; });
  const double rate = is_complete ? std::reduce(flow_rates_.begin(), flow_rates_.end()) : 0;
  spdlog::debug(
      "survey: {} to {}{}: {:.0f} Mbit/s", flows.front().GetSender(), flows.front().GetReceiver(),
      flows.size() == 1
          ? ""
          : fmt::format(" and {} to {}", flows.back().GetSender(), flows.back().GetReceiver()),
      rate / 1e6);
  co_return rate;
}

void ZoneSurveyor::AnnounceSurvey() {
  if (ReadProbeClock() < next_announcement_time_) return;
  next_announcement_time_ = ReadProbeClock() + kMeasurementDeferral / 2;
  wire::LinkSurvey message;
  message.set_defers_measurements(true);
  for (const auto& [id, node] : view_.nodes) SendMessage(id, message);
}

// A worker sees no other worker. Small changes are not sent, so that a join costs few messages.
void ZoneSurveyor::SendSharingCounts() {
  std::erase_if(sent_counts_, [&](const auto& entry) { return !view_.IsReachable(entry.first); });
  std::map<std::string, int> counts_by_channel;
  for (const auto& [id, node] : view_.nodes) {
    if (!node.is_reachable || node.topology.source == ZoneSource::kUnknown) continue;
    int& count = counts_by_channel[node.topology.channel.name];
    if (count == 0) count = CountSharingNodes(view_, id);
    auto& [incarnation, sent_count] = sent_counts_[id];
    if (incarnation == node.incarnation && 8 * std::abs(count - sent_count) <= sent_count) continue;
    incarnation = node.incarnation;
    sent_count = count;
    wire::LinkSurvey message;
    message.set_sharing_node_count(count);
    SendMessage(id, std::move(message));
  }
}

void ZoneSurveyor::HandleMessage(const NodeId& sender, wire::LinkSurvey message) {
  if (!view_.IsReachable(sender)) return;
  // A lent machine can only report the rates of its own flows.
  if (!view_.nodes.at(sender).stores_records) {
    if (!message.has_bits_per_second()) return;
    message.set_origin(sender);
  }
  RouteMessage(message);
}

asio::awaitable<void> ZoneSurveyor::RunFlow(wire::LinkSurvey command) {
  if (running_flow_count_ == kMaxRunningFlowCount) co_return;
  ++running_flow_count_;
  wire::LinkSurvey reply;
  reply.set_flow_id(command.flow_id());
  reply.set_bits_per_second(
      co_await prober_.MeasureFlow(command.flow().is_sending(), command.flow().partner()));
  --running_flow_count_;
  SendMessage(command.origin(), std::move(reply));
}

void ZoneSurveyor::SendMessage(const NodeId& destination, wire::LinkSurvey message) {
  message.set_origin(view_.self);
  message.set_destination(destination);
  RouteMessage(message);
}

void ZoneSurveyor::RouteMessage(const wire::LinkSurvey& message) {
  const NodeView& self = view_.nodes.at(view_.self);
  if (message.destination() != view_.self) {
    NodeId next_hop = self.parent.empty() ? message.destination() : self.parent;
    if (!view_.IsReachable(next_hop)) return;
    if (const NodeId& parent = view_.nodes.at(next_hop).parent;
        !parent.empty() && parent != view_.self)
      next_hop = parent;
    wire::PeerMessage outgoing;
    *outgoing.mutable_link_survey() = message;
    network_.Send(next_hop, Channel::kControl, outgoing);
  } else if (message.has_flow()) {
    SpawnCoroutine(timer_.get_executor(), RunFlow(message));
  } else if (message.has_sharing_node_count()) {
    prober_.SetSharingNodeCount(message.sharing_node_count());
  } else if (message.has_defers_measurements()) {
    prober_.DeferMeasurements();
  } else if (message.has_zones()) {
    if (self.topology.source != ZoneSource::kConfigured) on_zones_({message.zones()});
  } else if (const auto flow = pending_flows_.find(message.flow_id());
             flow != pending_flows_.end() && flow->second == message.origin()) {
    pending_flows_.erase(flow);
    flow_rates_.push_back(message.bits_per_second());
    if (pending_flows_.empty()) timer_.cancel();
  }
}

}  // namespace seqsplit
