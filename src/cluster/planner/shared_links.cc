#include "cluster/planner/shared_links.h"

#include <algorithm>
#include <utility>

#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// The rest is for standby copies, uploads and the office's other traffic.
constexpr double kUsableShare = 0.8;
// The requests that a second of a link's time delays: if it is idle, and for each second of
// backlog.
constexpr double kIdlePenaltyWeight = 0.1;
constexpr double kPenaltyWeightPerBacklogSecond = 1;

}  // namespace

SharedLinks::SharedLinks(const ClusterView& view, std::span<const NodeId* const> nodes)
    : nodes_(nodes.size()) {
  const auto find_index = [&](const NodeId& id) {
    const auto found = std::ranges::lower_bound(
        nodes, id, {}, [](const NodeId* node) -> const NodeId& { return *node; });
    return found != nodes.end() && **found == id ? static_cast<int>(found - nodes.begin()) : -1;
  };
  using enum LinkId::Kind;
  for (int index = 0; index < std::ssize(nodes); ++index) {
    const NodeView& state = view.nodes.at(*nodes[index]);
    const NodeTopology& topology = state.topology;
    Node& node = nodes_[index];
    const auto add_zone = [&](LinkId::Kind kind, const Zone& zone) {
      return AddLink(view, {kind, zone.name}, state.GetZoneRate(zone));
    };
    // Lent machines may all be on one access point, which is assumed until they are surveyed.
    if (!topology.channel.name.empty() ||
        (topology.source == ZoneSource::kUnknown && !state.stores_records))
      node.channel = add_zone(kChannel, topology.channel);
    has_wired_node_ |= node.channel < 0;
    if (!topology.site.name.empty()) {
      node.site_outbound = add_zone(kSiteOutbound, topology.site);
      node.site_inbound = add_zone(kSiteInbound, topology.site);
    }
    node.parent = find_index(state.parent);
    if (node.parent >= 0 && nodes_[node.parent].relay < 0) {
      nodes_[node.parent].relay =
          AddLink(view, {kNodeOutbound, state.parent}, view.nodes.at(state.parent).GetLinkRate());
      links_.back().parent = node.parent;
    }
    for (const NodeId& peer : topology.unreachable_peers) {
      const int peer_index = find_index(peer);
      if (peer_index < 0) continue;
      node.unreachable_nodes.push_back(peer_index);
      nodes_[peer_index].unreachable_nodes.push_back(index);
    }
  }
  for (int index = 0; index < std::ssize(nodes); ++index) {
    Node& node = nodes_[index];
    std::ranges::sort(node.unreachable_nodes);
    node.unreachable_nodes.erase(std::ranges::unique(node.unreachable_nodes).begin(),
                                 node.unreachable_nodes.end());
    if (node.channel < 0) continue;
    const double own_rate =
        std::max(view.nodes.at(*nodes[index]).GetLinkRate(), kMinBitsPerSecond) / 8;
    node.channel_seconds_per_byte = 1 / std::min(own_rate, links_[node.channel].bytes_per_second);
  }
}

// A zone has the highest capacity that one of its nodes states.
int SharedLinks::AddLink(const ClusterView& view, LinkId id, double bits_per_second) {
  auto link = std::ranges::find(links_, id, &Link::id);
  if (link == links_.end()) {
    const auto backlog = view.link_backlogs.find(id);
    link = links_.insert(link, {.id = std::move(id)});
    if (backlog != view.link_backlogs.end())
      link->backlog_seconds = ConvertToSeconds(backlog->second);
  }
  link->bytes_per_second = std::max(
      link->bytes_per_second, kUsableShare * std::max(bits_per_second, kMinBitsPerSecond) / 8);
  return static_cast<int>(link - links_.begin());
}

double SharedLinks::ComputePenaltySeconds(std::span<const double> load_seconds) const {
  double seconds = 0;
  for (size_t link = 0; link < links_.size(); ++link)
    seconds += load_seconds[link] *
               (kIdlePenaltyWeight + kPenaltyWeightPerBacklogSecond * links_[link].backlog_seconds);
  return seconds;
}

// A worker exchanges every message through its parent.
bool SharedLinks::CanConnect(int first, int second) const {
  const auto get_member = [&](int node) { return HasParent(node) ? nodes_[node].parent : node; };
  return !std::ranges::binary_search(nodes_[get_member(first)].unreachable_nodes,
                                     get_member(second));
}

double SharedLinks::GetUnreachableShare(int node) const {
  return static_cast<double>(nodes_[node].unreachable_nodes.size()) /
         static_cast<double>(nodes_.size());
}

}  // namespace seqsplit
