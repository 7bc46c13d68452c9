#pragma once

#include <span>
#include <vector>

#include "cluster/view.h"

namespace seqsplit {

// The capacities that the transfers of different nodes share: channels, the uplinks of sites, and
// the links of the parents that relay for workers. Nodes are indices in the constructor's `nodes`.
class SharedLinks {
 public:
  static constexpr double kMaxCompetingTransferCount = 8;

  struct Link {
    LinkId id;
    int parent = -1;  // The node whose own transfers use this link too.
    double bytes_per_second = 0;
    double backlog_seconds = 0;  // Of the transfers of earlier requests.

    // Returns the time of new transfers that would take `load_seconds` on the idle link. A small
    // transfer gets a share of the link, and does not wait for the whole backlog.
    double PredictSeconds(double load_seconds) const {
      return load_seconds + std::min(backlog_seconds, kMaxCompetingTransferCount * load_seconds);
    }
  };

  SharedLinks(const ClusterView& view, std::span<const NodeId* const> nodes);

  const std::vector<Link>& GetLinks() const { return links_; }
  bool HasChannel(int node) const { return nodes_[node].channel >= 0; }
  bool HasParent(int node) const { return nodes_[node].parent >= 0; }
  // Returns the index of the link on which `node` relays for workers, or -1.
  int GetRelayLink(int node) const { return nodes_[node].relay; }
  // Equal for the nodes of one site.
  int GetSiteIndex(int node) const { return nodes_[node].site_outbound; }

  // Returns the delay to other requests of `load_seconds`, which is indexed as GetLinks.
  double ComputePenaltySeconds(std::span<const double> load_seconds) const;

  bool CanConnect(int first, int second) const;
  // Returns the share of the nodes with which `node` cannot connect.
  double GetUnreachableShare(int node) const;

  // Calls `visit(link_index, seconds_per_byte)` for each use of a link by a transfer.
  template <typename Visitor>
  void VisitPath(int source, int destination, const Visitor& visit) const {
    const Node& sender = nodes_[source];
    if (sender.parent < 0 || sender.parent == destination)
      return VisitHop(sender, nodes_[destination], visit);
    VisitRelayedPath(sender, nodes_[destination], visit);
  }

  // The same for a transfer to a wired node of the same site: what any output of `source` uses.
  template <typename Visitor>
  void VisitOutputPath(int source, const Visitor& visit) const {
    const Node& sender = nodes_[source];
    const Node neighbor{.site_outbound = sender.site_outbound, .site_inbound = sender.site_inbound};
    if (sender.parent < 0) return VisitHop(sender, neighbor, visit);
    VisitRelayedPath(sender, neighbor, visit);
  }

 private:
  // The indices are in links_, except for `parent`. -1 stands for none.
  struct Node {
    int channel = -1;
    int site_outbound = -1;
    int site_inbound = -1;
    int relay = -1;
    int parent = -1;
    double channel_seconds_per_byte = 0;  // A slow station occupies the channel for longer.
    std::vector<int> unreachable_nodes;   // Sorted.
  };

  int AddLink(const ClusterView& view, LinkId id, double bits_per_second);

  template <typename Visitor>
  void VisitHop(const Node& sender, const Node& receiver, const Visitor& visit) const {
    if (sender.channel >= 0) visit(sender.channel, sender.channel_seconds_per_byte);
    if (receiver.channel >= 0 && (has_wired_node_ || receiver.channel != sender.channel))
      visit(receiver.channel, receiver.channel_seconds_per_byte);
    if (sender.site_outbound == receiver.site_outbound) return;
    for (const int link : {sender.site_outbound, receiver.site_inbound}) {
      if (link >= 0) visit(link, 1 / links_[link].bytes_per_second);
    }
  }

  template <typename Visitor>
  void VisitRelayedPath(const Node& sender, const Node& receiver, const Visitor& visit) const {
    const Node& parent = nodes_[sender.parent];
    VisitHop(sender, parent, visit);
    visit(parent.relay, 1 / links_[parent.relay].bytes_per_second);
    VisitHop(parent, receiver, visit);
  }

  std::vector<Link> links_;
  std::vector<Node> nodes_;
  // Without one, every rate was measured between two stations, and so includes both hops.
  bool has_wired_node_ = false;
};

}  // namespace seqsplit
