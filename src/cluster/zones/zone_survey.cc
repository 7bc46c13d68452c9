#include "cluster/zones/zone_survey.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <ranges>
#include <tuple>
#include <utility>

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

// Two flows share a capacity if the sum of their rates falls by this share of the lower rate. On
// one link that each can fill, it falls by all of that. Acknowledgements cost a fifth on a
// full-duplex one.
constexpr double kMembershipLossShare = 0.4;
constexpr double kNewZoneLossShare = 0.56;
constexpr double kNoiseShare = 0.1;           // Of the sum.
constexpr double kMaxFullDuplexShare = 0.72;  // Of a channel, for a station that seems full-duplex.
constexpr int kSiteTrialCount = 3;
constexpr int kNewZoneRoundCount = 5;
constexpr int kMaxSampleCount = 4;
constexpr double kAgreementRatio = 0.85;

// A survey takes under 2 s of a channel, so repeated ones use 0.3% of it.
constexpr Duration kRepetitionInterval = 10min;
constexpr Duration kRetryInterval = 10s;
// A new node first measures its own link.
constexpr Duration kStartDelay = 5s;
// Prefills disturb a survey, but a large cluster is never idle.
constexpr Duration kIdleTimeout = 2min;

double ComputeMaxSharedRate(double first_rate, double second_rate, double loss_share) {
  const double sum = first_rate + second_rate;
  return sum - std::max(kNoiseShare * sum, loss_share * std::min(first_rate, second_rate));
}

class NodeSurvey {
 public:
  NodeSurvey(const ClusterView& view, const NodeId& node, const FlowMeter& measure)
      : view_(view), node_(node), measure_(measure) {}

  std::map<NodeId, NodeTopology> FindZones() {
    const std::vector<NodeId> partners = ListPartners(node_);
    if (partners.empty()) return {};
    const Zone channel = FindChannel(partners);
    changes_[node_] = {.channel = channel, .source = ZoneSource::kMeasured};
    if (!AssignSite(partners.front()) && channel.name.empty()) DiscoverSite();
    if (has_failed_) changes_.clear();
    return std::move(changes_);
  }

 private:
  const NodeTopology& GetTopology(const NodeId& node) const {
    return view_.nodes.at(node).topology;
  }
  bool IsSurveyed(const NodeId& node) const {
    return node != node_ && view_.IsResponsive(node) &&
           GetTopology(node).source != ZoneSource::kUnknown;
  }
  bool IsWired(const NodeId& node) const { return GetTopology(node).channel.name.empty(); }

  // Returns the nodes with which `node` can run a flow, the most suitable first.
  std::vector<NodeId> ListPartners(const NodeId& node) const {
    if (const NodeId& parent = view_.nodes.at(node).parent; !parent.empty())
      return view_.IsResponsive(parent) ? std::vector{parent} : std::vector<NodeId>();
    std::vector<NodeId> partners;
    for (const auto& [id, state] : view_.nodes) {
      if (id != node && state.stores_records && view_.IsResponsive(id) &&
          view_.CanConnect(node, id))
        partners.push_back(id);
    }
    std::ranges::stable_sort(partners, {}, [&](const NodeId& id) {
      return std::tuple(!IsWired(id), !IsSurveyed(id), -view_.nodes.at(id).GetLinkRate());
    });
    return partners;
  }

  // Returns the flows, in both directions, between surveyed nodes. The fastest are first.
  std::vector<ProbeFlow> ListSurveyedFlows() const {
    std::vector<ProbeFlow> flows;
    for (const NodeId& id : std::views::keys(view_.nodes)) {
      if (!IsSurveyed(id)) continue;
      for (const NodeId& partner : ListPartners(id)) {
        if (!IsSurveyed(partner)) continue;
        for (const bool is_sending : {false, true}) flows.push_back({id, partner, is_sending});
      }
    }
    std::ranges::stable_sort(flows, {}, [&](const ProbeFlow& flow) {
      return std::pair(!IsWired(flow.partner),
                       -std::min(view_.nodes.at(flow.node).GetLinkRate(),
                                 view_.nodes.at(flow.partner).GetLinkRate()));
    });
    return flows;
  }

  double MeasureRate(const std::vector<ProbeFlow>& flows) {
    const double rate = has_failed_ ? 0 : measure_(flows);
    has_failed_ = rate <= 0;
    return rate;
  }

  // Other traffic or a busy processor can lower one sample, which would hide a shared capacity. So
  // the highest must agree with another one, or with the rate that the two links imply.
  double MeasureOwnRate(const ProbeFlow& flow) {
    if (own_rates_.contains(flow)) return own_rates_.at(flow);
    std::vector rates = {std::min(view_.nodes.at(flow.GetSender()).send_bits_per_second,
                                  view_.nodes.at(flow.GetReceiver()).receive_bits_per_second)};
    double& best_rate = own_rates_[flow];
    for (int index = 0; index < kMaxSampleCount; ++index) {
      best_rate = std::max(best_rate, rates.emplace_back(MeasureRate({flow})));
      std::ranges::sort(rates, std::greater());
      if (rates[1] >= kAgreementRatio * rates[0]) break;
    }
    return best_rate;
  }

  // Returns the capacity that the flows share. Interference only lowers a rate, so one fast trial
  // is proof that there is none.
  std::optional<double> MeasureSharedRate(const ProbeFlow& first, const ProbeFlow& second,
                                          double loss_share, int trial_count = 2) {
    const double first_rate = MeasureOwnRate(first);
    const double second_rate = MeasureOwnRate(second);
    double rate = std::max(first_rate, second_rate);
    const double max_rate = ComputeMaxSharedRate(first_rate, second_rate, loss_share);
    const auto is_shared = [&] { return rate < max_rate; };
    for (int index = 0; index < trial_count && is_shared(); ++index)
      rate = std::max(rate, MeasureRate({first, second}));
    return is_shared() ? std::optional(rate) : std::nullopt;
  }

  // A slowdown that begins after the flows have run alone looks like a shared capacity, and other
  // nodes join a zone on less evidence. So the joint and the lone measurements alternate.
  std::optional<double> MeasureNewZoneRate(const ProbeFlow& first, const ProbeFlow& second) {
    double rate = 0;
    int confirmation_count = 0;
    for (int round = 0; round < kNewZoneRoundCount; ++round) {
      const std::optional<double> joint_rate =
          MeasureSharedRate(first, second, kNewZoneLossShare, 1);
      if (!joint_rate) return std::nullopt;
      rate = std::max(rate, *joint_rate);
      const double first_rate = MeasureRate({first});
      const double second_rate = MeasureRate({second});
      confirmation_count +=
          *joint_rate < ComputeMaxSharedRate(first_rate, second_rate, kMembershipLossShare);
    }
    return 2 * confirmation_count > kNewZoneRoundCount ? std::optional(rate) : std::nullopt;
  }

  // Otherwise they share a node's own link.
  static bool AreDisjoint(const ProbeFlow& first, const ProbeFlow& second) {
    return first.GetSender() != second.GetSender() && first.GetReceiver() != second.GetReceiver();
  }

  std::map<std::string, Zone> ListZones(Zone NodeTopology::* kind) const {
    std::map<std::string, Zone> zones;
    for (const auto& [id, state] : view_.nodes) {
      const Zone& zone = state.topology.*kind;
      if (IsSurveyed(id) && !zone.name.empty()) zones.emplace(zone.name, zone);
    }
    return zones;
  }

  Zone FindChannel(const std::vector<NodeId>& partners) {
    const ProbeFlow inbound{node_, partners.front(), false};
    const std::optional<double> rate =
        MeasureSharedRate(inbound, {node_, partners.front(), true}, kNewZoneLossShare, 1);
    const std::map<std::string, Zone> channels = ListZones(&NodeTopology::channel);
    const std::vector<ProbeFlow> flows = ListSurveyedFlows();
    for (const auto& [name, channel] : channels) {
      // A station that cannot fill half of its channel appears full-duplex.
      if (!rate && MeasureOwnRate(inbound) > kMaxFullDuplexShare * channel.bits_per_second)
        continue;
      const auto outbound = std::ranges::find_if(flows, [&](const ProbeFlow& flow) {
        return flow.is_sending && GetTopology(flow.node).channel.name == name &&
               AreDisjoint(flow, inbound);
      });
      // Two machines alone cannot tell whose link is half-duplex.
      if (outbound == flows.end()
              ? rate && GetTopology(partners.front()).channel.name == name
              : MeasureSharedRate(inbound, *outbound, kMembershipLossShare, rate ? 1 : 2)
                    .has_value())
        return {name, rate.value_or(channel.bits_per_second)};
    }
    // The first partner's link can be the half-duplex one.
    const bool has_second_partner = partners.size() > 1 && IsWired(partners[1]);
    const NodeId& partner = partners[has_second_partner ? 1 : 0];
    const std::optional<double> capacity =
        rate ? MeasureNewZoneRate({node_, partner, false}, {node_, partner, true}) : std::nullopt;
    if (!capacity) return {};
    int number = 1;
    while (channels.contains("channel" + std::to_string(number))) ++number;
    return {"channel" + std::to_string(number), *capacity};
  }

  // A flow that competes with one into a site crosses that site's uplink too. Returns false if
  // there is no site to compare with.
  bool AssignSite(const NodeId& partner) {
    const Zone& partner_site = GetTopology(partner).site;
    Zone& own_site = changes_.at(node_).site = partner_site;
    const std::vector<ProbeFlow> flows = ListSurveyedFlows();
    bool has_site = false;
    for (const auto& [name, site] : ListZones(&NodeTopology::site)) {
      const bool is_partner_inside = partner_site.name == name;
      const ProbeFlow own_flow{node_, partner, /*is_sending=*/is_partner_inside};
      const auto inbound = std::ranges::find_if(flows, [&](const ProbeFlow& flow) {
        return GetTopology(flow.GetSender()).site.name != name &&
               GetTopology(flow.GetReceiver()).site.name == name && AreDisjoint(flow, own_flow);
      });
      if (inbound == flows.end()) continue;
      has_site = true;
      if (!MeasureSharedRate(own_flow, *inbound, kMembershipLossShare)) continue;
      own_site = is_partner_inside ? Zone() : site;
      if (!is_partner_inside) break;
    }
    return has_site;
  }

  // If two flows between four wired nodes compete, an uplink separates the senders from the
  // receivers. Every other node is then surveyed again.
  void DiscoverSite() {
    std::vector<ProbeFlow> flows = ListSurveyedFlows();
    std::erase_if(flows, [&](const ProbeFlow& flow) {
      return !IsWired(flow.node) || !IsWired(flow.partner);
    });
    std::vector<std::pair<ProbeFlow, ProbeFlow>> trials;
    std::set<std::tuple<NodeId, NodeId, NodeId>> ends;
    for (const NodeId& partner : ListPartners(node_)) {
      if (!IsSurveyed(partner) || !IsWired(partner)) continue;
      for (const ProbeFlow& flow : flows) {
        const auto [low, high] = std::minmax(partner, flow.GetSender());
        if (flow.node != partner && flow.partner != partner &&
            GetTopology(flow.GetReceiver()).source == ZoneSource::kMeasured &&
            ends.emplace(low, high, flow.GetReceiver()).second)
          trials.emplace_back(ProbeFlow{node_, partner, false}, flow);
      }
    }
    const NodeView& state = view_.nodes.at(node_);
    std::minstd_rand random(trials.size() + state.incarnation);
    // The few storage nodes may be the only ones that are fast enough to fill an uplink.
    const bool is_fast = !flows.empty() &&
                         2 * state.GetLinkRate() > view_.nodes.at(flows.front().node).GetLinkRate();
    const int trial_count = state.stores_records && is_fast ? 4 * kSiteTrialCount : kSiteTrialCount;
    for (int index = 0; index < trial_count && !trials.empty(); ++index) {
      std::swap(trials[random() % trials.size()], trials.back());
      const auto [own_flow, other_flow] = std::move(trials.back());
      trials.pop_back();
      const std::optional<double> rate = MeasureNewZoneRate(own_flow, other_flow);
      if (rate) return AddSite(own_flow, other_flow, *rate);
    }
  }

  void AddSite(const ProbeFlow& own_flow, const ProbeFlow& other_flow, double rate) {
    const Zone site{"site1", rate};
    changes_.at(node_).site = site;
    for (const auto& [id, state] : view_.nodes) {
      if (id == node_ || state.topology.source != ZoneSource::kMeasured) continue;
      const bool is_inside = id == other_flow.GetReceiver();
      const bool is_known = is_inside || id == own_flow.GetSender() || id == other_flow.GetSender();
      changes_[id] = {state.topology.channel, is_inside ? site : Zone(),
                      is_known ? ZoneSource::kMeasured : ZoneSource::kUnknown};
    }
  }

  const ClusterView& view_;
  const NodeId& node_;
  const FlowMeter& measure_;
  std::map<ProbeFlow, double> own_rates_;
  std::map<NodeId, NodeTopology> changes_;
  bool has_failed_ = false;
};

}  // namespace

std::map<NodeId, NodeTopology> SurveyNode(const ClusterView& view, const NodeId& node,
                                          const FlowMeter& measure) {
  return NodeSurvey(view, node, measure).FindZones();
}

std::optional<NodeId> SurveySchedule::SelectNode(const ClusterView& view, Instant now) {
  const auto is_partner = [&](const auto& entry) {
    return entry.second.stores_records && view.IsResponsive(entry.first);
  };
  if (std::ranges::count_if(view.nodes, is_partner) < 2) return std::nullopt;
  const bool is_idle =
      std::ranges::none_of(std::views::values(view.nodes), [](const NodeView& node) {
        return node.is_reachable && node.GetTotalBacklog() > Duration();
      });
  if (is_idle || !latest_idle_time_) latest_idle_time_ = now;
  if (!latest_survey_time_) latest_survey_time_ = now;
  std::erase_if(attempts_, [&](const auto& entry) { return !view.nodes.contains(entry.first); });

  // New nodes come first: storage nodes, which are the others' partners, and among them the fast
  // ones, which are probably wired. Then come those whose rate has changed, as by a docking
  // station.
  std::optional<std::tuple<bool, bool, double, NodeId>> best;
  for (const auto& [id, node] : view.nodes) {
    const double link_rate = std::max(node.GetLinkRate(), kMinBitsPerSecond);
    Attempt& attempt = attempts_.try_emplace(id, Attempt{now, link_rate}).first->second;
    const bool is_new = node.topology.source == ZoneSource::kUnknown;
    if (!is_new && std::exchange(attempt.failure_count, 0) > 0) attempt.link_rate = link_rate;
    const bool is_due =
        is_new ? now - attempt.time >= kStartDelay + attempt.failure_count * kRetryInterval
               : now - *latest_survey_time_ >= kRepetitionInterval;
    if (!is_due || node.topology.source == ZoneSource::kConfigured || !view.IsResponsive(id) ||
        node.is_draining || node.GetTotalBacklog() > Duration())
      continue;
    const std::tuple rank =
        is_new ? std::tuple(false, !node.stores_records, -link_rate, id)
               : std::tuple(true, std::abs(std::log2(link_rate / attempt.link_rate)) < 1,
                            static_cast<double>((attempt.time - now).count()), id);
    if (!best || rank < *best) best = rank;
  }
  if (!best || (!is_idle && now - *latest_idle_time_ < kIdleTimeout)) return std::nullopt;
  Attempt& attempt = attempts_.at(std::get<NodeId>(*best));
  latest_survey_time_ = attempt.time = now;
  ++attempt.failure_count;
  return std::get<NodeId>(*best);
}

}  // namespace seqsplit
