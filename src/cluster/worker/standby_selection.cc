#include "cluster/worker/standby_selection.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <map>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

namespace seqsplit {
namespace {

// The proposed node's smaller copy is worth this many sessions ahead in a takeover.
constexpr double kProposalBonus = 0.9;
// A session earns a spare for each this many tokens. Most answers end before the first.
constexpr int kTokenCountPerSpare = 256;
// A session with a long rebuild gets its first spare at once, and the next after this many tokens.
constexpr int kTokenCountPerEarlySpare = 64;
// A copy takes up to half a CPU at each end, so a second spare waits for any longer prefill.
constexpr Duration kMaxBacklogForNewSpare = std::chrono::milliseconds(300);
// With less of its budget free, a node takes only small tasks of a prefill.
constexpr double kPreferredFreeShare = 0.15;
// With more free, a node can own another long session, so it keeps its copies.
constexpr double kMaxFreeShareForBalancing = 0.35;
constexpr double kMinBalancingGainShare = 0.05;
// A node's streams grow by about this share of its budget while a copy moves over a slow link.
constexpr double kMinTakeoverHeadroom = 0.05;
// The owner's unfinished copies to the fastest link. A slower link gets proportionally fewer.
constexpr double kMaxCopyCountToFastestLink = 2.2;
// A node's own session delays a takeover by this share of another takeover.
constexpr double kOwnSessionWeight = 0.25;

class StandbySelector {
 public:
  StandbySelector(const ClusterView& view, const std::set<NodeId>& slow_link_nodes,
                  std::span<const OwnedSession> sessions)
      : view_(view), slow_link_nodes_(slow_link_nodes) {
    for (const OwnedSession& session : sessions) {
      for (const StandbyFeed& feed : session.standbys->GetFeeds()) CountFeed(feed);
      takeovers_.AddTakeover(session.standbys->GetIntendedStandby(), session.takeover);
    }
  }

  // Adds one standby if the session has exactly `standby_count`.
  void AddStandby(const OwnedSession& session, int standby_count) {
    const std::vector<StandbyFeed>& feeds = session.standbys->GetFeeds();
    if (std::ssize(feeds) != standby_count || !session.can_be_copied) return;
    const NodeId node = feeds.empty() ? SelectFirstStandby(session) : SelectSpare(session);
    if (node.empty()) return;
    session.standbys->AddStandby(node);
    CountFeed(feeds.back());
    if (standby_count == 0) takeovers_.AddTakeover(node, session.takeover);
  }

  // Moves a copy from a node that is short of memory for it or for its takeover, or that has too
  // many takeovers. The session keeps its ready standby meanwhile.
  void MoveCopyIfNeeded(const OwnedSession& session) {
    StandbySet& standbys = *session.standbys;
    const std::vector<StandbyFeed>& feeds = standbys.GetFeeds();
    if (feeds.empty() || !std::ranges::all_of(feeds, &StandbyFeed::IsReady) ||
        !session.can_be_copied)
      return;
    takeovers_.RemoveTakeover(standbys.GetIntendedStandby(), session.takeover);
    if (const NodeId successor = SelectSuccessor(session); !successor.empty()) {
      standbys.AddSuccessor(successor);
      CountFeed(feeds.back());
    }
    takeovers_.AddTakeover(standbys.GetIntendedStandby(), session.takeover);
  }

 private:
  // `takeovers_` does not include the session. Returns an empty ID if its copy should stay.
  NodeId SelectSuccessor(const OwnedSession& session) {
    const NodeId standby = session.standbys->GetFirstStandby();
    const double headroom = takeovers_.ComputeHeadroom(standby, session.takeover);
    const bool has_too_many = takeovers_.HasTooManyTakeovers(standby, session.takeover);
    const double free_share = GetFreeShare(standby, 0);
    const bool needs_copy_memory = session.standbys->GetFeeds().size() == 1 &&
                                   !IsWrittenToDisk(standby, session) &&
                                   free_share < kMaxFreeShareForBalancing;
    if (headroom >= kMinTakeoverHeadroom && !has_too_many && !needs_copy_memory) return {};
    std::vector<NodeId> nodes = ListCandidates(session);
    std::erase_if(nodes, [&](const NodeId& node) {
      if (unfinished_copy_counts_[node] > 0 || IsInOwnerFailureDomain(node) ||
          takeovers_.ComputeHeadroom(node, session.takeover) <
              std::clamp(headroom, 0.0, kMinTakeoverHeadroom) + kMinBalancingGainShare)
        return true;
      if (headroom < 0) return false;
      if (takeovers_.HasTooManyTakeovers(node, session.takeover)) return true;
      return headroom >= kMinTakeoverHeadroom && !has_too_many &&
             GetFreeShare(node, session.memory_bytes) < free_share + kMinBalancingGainShare;
    });
    if (nodes.empty()) return {};
    // The node with the most memory often has a link that is too slow for an owner.
    return std::ranges::max(nodes, {}, [&](const NodeId& node) {
      return std::pair(needs_copy_memory || !slow_link_nodes_.contains(node),
                       GetFreeShare(node, 0));
    });
  }

  double GetFreeShare(const NodeId& node, int64_t added_bytes) const {
    return ComputeFreeMemoryShare(view_.nodes.at(node), added_bytes);
  }

  // The proposed node's reservations can include spans of the session.
  bool HasMemory(const NodeId& node, const OwnedSession& session) const {
    return node == session.standbys->GetProposedNode() ||
           GetFreeShare(node, session.memory_bytes) >= 0 ||
           (IsWrittenToDisk(node, session) && GetFreeShare(node, 0) > 0);
  }

  bool IsWrittenToDisk(const NodeId& node, const OwnedSession& session) const {
    return session.is_saved && view_.nodes.at(node).stores_records;
  }

  void CountFeed(const StandbyFeed& feed) {
    ++session_counts_[feed.GetStandby()];
    if (!feed.IsReady()) ++unfinished_copy_counts_[feed.GetStandby()];
  }

  double GetLinkRate(const NodeId& node) const {
    return std::max(view_.nodes.at(node).GetLinkRate(), kMinBitsPerSecond);
  }

  // A worker node loses its sessions with its parent.
  bool IsInOwnerFailureDomain(const NodeId& node) const {
    const std::string& machine_id = view_.nodes.at(node).machine_id;
    const NodeView& owner = view_.nodes.at(view_.self);
    const auto parent = view_.nodes.find(owner.parent);
    return machine_id == owner.machine_id ||
           (parent != view_.nodes.end() && machine_id == parent->second.machine_id);
  }

  std::vector<NodeId> ListCandidates(const OwnedSession& session) const {
    std::vector<NodeId> nodes;
    for (const auto& [node, state] : view_.nodes) {
      if (node != view_.self && state.parent.empty() && state.AcceptsTasks() &&
          HasMemory(node, session) && !session.standbys->HasRefused(node) &&
          std::ranges::count(session.standbys->GetFeeds(), node, &StandbyFeed::GetStandby) == 0) {
        nodes.push_back(node);
      }
    }
    return nodes;
  }

  // Prefers another machine, a holder, room for the takeover, a fast link, few takeovers and free
  // memory, in that order. A node takes sessions over one after another, so they are spread, by the
  // square of the link rate: a slower link also spends longer on prefills, to which copies yield.
  NodeId SelectFirstStandby(const OwnedSession& session) {
    const std::vector<NodeId> nodes = ListCandidates(session);
    if (nodes.empty()) return {};
    return std::ranges::min(nodes, {}, [&](const NodeId& node) {
      const double session_count =
          1 + session_counts_[node] -
          (node == session.standbys->GetProposedNode() ? kProposalBonus : 0);
      const double headroom = takeovers_.ComputeHeadroom(node, session.takeover);
      return std::tuple(IsInOwnerFailureDomain(node), !session.standbys->IsHolder(node),
                        headroom < 0, slow_link_nodes_.contains(node),
                        takeovers_.HasTooManyTakeovers(node, session.takeover),
                        headroom < kMinTakeoverHeadroom,
                        GetFreeShare(node, session.memory_bytes) < kPreferredFreeShare,
                        session_count / std::pow(GetLinkRate(node), 2));
    });
  }

  // A holder is taken at once. A new copy waits for the earlier ones, and for a link with few
  // others, so that a fast link or a returning node takes most of them.
  NodeId SelectSpare(const OwnedSession& session) {
    const StandbySet& standbys = *session.standbys;
    if (!standbys.HasFastSource(slow_link_nodes_)) return {};
    const int standby_count = static_cast<int>(standbys.GetFeeds().size());
    const int min_token_count = session.has_long_rebuild
                                    ? kTokenCountPerEarlySpare * (standby_count - 1)
                                    : kTokenCountPerSpare * standby_count;
    // The owner's uplink is idle until the first token, so two copies can share it.
    const bool needs_copy = (standbys.GetFeeds().back().IsReady() || session.token_count == 0) &&
                            session.token_count >= min_token_count;
    std::vector<NodeId> nodes = ListCandidates(session);
    std::erase_if(nodes, [&](const NodeId& node) {
      return (!needs_copy && !standbys.IsHolder(node)) || IsInOwnerFailureDomain(node) ||
             slow_link_nodes_.contains(node) ||
             (!IsWrittenToDisk(node, session) &&
              GetFreeShare(node, session.memory_bytes) < kMinFreeShareForNewSpare);
    });
    if (nodes.empty()) return {};
    const auto get_rate = [&](const NodeId& node) { return GetLinkRate(node); };
    const auto get_copy_time = [&](const NodeId& node) {
      return (1 + unfinished_copy_counts_[node]) / get_rate(node);
    };
    NodeId best = std::ranges::min(nodes, {}, [&](const NodeId& node) {
      return std::tuple(!standbys.IsHolder(node), get_copy_time(node));
    });
    if (standbys.IsHolder(best)) return best;
    const bool is_link_busy =
        get_copy_time(best) * get_rate(std::ranges::max(nodes, {}, get_rate)) >
        kMaxCopyCountToFastestLink;
    const bool waits_for_prefill =
        standby_count > 1 && view_.nodes.at(best).GetTotalBacklog() > kMaxBacklogForNewSpare;
    return is_link_busy || waits_for_prefill ? NodeId() : best;
  }

  const ClusterView& view_;
  const std::set<NodeId>& slow_link_nodes_;
  std::map<NodeId, int> session_counts_;
  TakeoverLoads takeovers_{view_};
  std::map<NodeId, int> unfinished_copy_counts_;
};

// Sessions with one ready standby have no choice, so they are counted first, and then the largest.
void DivideTakeovers(const ClusterView& view, const std::set<NodeId>& slow_link_nodes,
                     std::span<const OwnedSession> sessions) {
  std::vector<std::pair<const OwnedSession*, std::vector<NodeId>>> choices;
  for (const OwnedSession& session : sessions) {
    if (std::vector<NodeId> nodes = session.standbys->ListReadyStandbys(); !nodes.empty())
      choices.emplace_back(&session, std::move(nodes));
  }
  // Sizes count in powers of two, so that growing answers rarely change the order.
  std::ranges::stable_sort(choices, std::greater(), [](const auto& choice) {
    return std::pair(choice.second.size() == 1,
                     std::bit_width(static_cast<uint64_t>(choice.first->takeover.cache_bytes)));
  });
  TakeoverLoads takeovers(view);
  std::map<NodeId, int> takeover_counts;
  for (const auto& [session, nodes] : choices) {
    const TakeoverCost& cost = session->takeover;
    const NodeId& node = *std::ranges::min_element(nodes, {}, [&](const NodeId& standby) {
      return std::tuple(-std::min(takeovers.ComputeHeadroom(standby, cost), kMinTakeoverHeadroom),
                        slow_link_nodes.contains(standby),
                        takeovers.HasTooManyTakeovers(standby, cost),
                        takeover_counts[standby] +
                            kOwnSessionWeight * view.nodes.at(standby).generating_session_count,
                        standby);
    });
    ++takeover_counts[node];
    takeovers.AddTakeover(node, cost);
    session->standbys->PreferStandby(node);
  }
}

}  // namespace

void AssignStandbys(const ClusterView& view, std::span<const OwnedSession> sessions,
                    bool keeps_spares) {
  if (sessions.empty()) return;
  const std::set<NodeId> slow_link_nodes = view.ListSlowLinkNodes();
  for (const OwnedSession& session : sessions) {
    session.standbys->RemoveUnusableStandbys(slow_link_nodes);
  }
  StandbySelector selector(view, slow_link_nodes, sessions);
  const int max_standby_count = keeps_spares ? StandbySet::kMaxStandbyCount : 1;
  for (int standby_count = 0; standby_count < max_standby_count; ++standby_count) {
    for (const OwnedSession& session : sessions) selector.AddStandby(session, standby_count);
  }
  for (const OwnedSession& session : sessions) selector.MoveCopyIfNeeded(session);
  DivideTakeovers(view, slow_link_nodes, sessions);
}

}  // namespace seqsplit
