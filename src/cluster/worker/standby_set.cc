#include "cluster/worker/standby_set.h"

#include <algorithm>
#include <ranges>
#include <string>
#include <tuple>
#include <utility>

#include "cluster/node_draw.h"

namespace seqsplit {
namespace {

// A node with less free memory than this loses its spare copies.
constexpr double kMinFreeShareWithSpares = 0.25;

}  // namespace

double ComputeFreeMemoryShare(const NodeView& node, int64_t added_bytes) {
  return 1 - static_cast<double>(node.memory_reserved_bytes + added_bytes) /
                 static_cast<double>(std::max<int64_t>(node.memory_budget_bytes, 1));
}

StandbySet::StandbySet(SessionContext& context, const wire::JobAssignment& assignment)
    : context_(context), proposed_node_(assignment.proposed_standby()) {
  for (const NodeId& node : assignment.holders()) AddHolder(node);
}

void StandbySet::AddHolder(const NodeId& node) {
  if (const auto found = context_.view.nodes.find(node); found != context_.view.nodes.end()) {
    holder_incarnations_[node] = found->second.incarnation;
  }
}

bool StandbySet::IsHolder(const NodeId& node) const {
  const auto found = holder_incarnations_.find(node);
  return found != holder_incarnations_.end() && context_.view.IsReachable(node) &&
         (is_saved_ || found->second == context_.view.nodes.at(node).incarnation);
}

bool StandbySet::HasRefused(const NodeId& node) const {
  const auto found = refusal_times_.find(node);
  return found != refusal_times_.end() &&
         context_.GetTime() - found->second < context_.timing.lease_duration;
}

// A spare does not count, because any request can reclaim it.
int StandbySet::CountCopiedSpans() const {
  return !feeds_.empty() && feeds_.front().IsReady() ? feeds_.front().GetCompleteSpanCount() : 0;
}

bool StandbySet::CanCopySession(const SessionSpans& session) const {
  return CountCopiedSpans() > 0 || session.IsOnOwner() ||
         std::ranges::none_of(std::views::keys(refusal_times_),
                              [&](const NodeId& node) { return HasRefused(node); });
}

void StandbySet::AddSuccessor(const NodeId& node) {
  successor_ = node;
  feeds_.emplace_back(context_, node, /*replaces_standby=*/true);
}

void StandbySet::AddStandby(const NodeId& node) {
  if (std::ranges::count(feeds_, node, &StandbyFeed::GetStandby) == 0) {
    feeds_.emplace_back(context_, node);
  }
}

void StandbySet::SetMoveTarget(const NodeId& target) {
  if (target != move_target_ && feeds_.size() > 1) {
    std::erase_if(feeds_, [&](const StandbyFeed& feed) {
      return feed.GetStandby() == move_target_ && !feed.IsReady();
    });
  }
  move_target_ = context_.view.AcceptsTasks(target) ? target : NodeId();
  if (!move_target_.empty()) AddStandby(move_target_);
  SortFeeds();
}

void StandbySet::PreferStandby(const NodeId& node) {
  std::ranges::stable_partition(feeds_,
                                [&](const StandbyFeed& feed) { return feed.GetStandby() == node; });
  SortFeeds();
}

void StandbySet::SortFeeds() {
  std::ranges::stable_sort(feeds_, {}, [&](const StandbyFeed& feed) {
    return std::tuple(!feed.IsReady(), !feed.IsReady() || feed.GetStandby() != move_target_);
  });
}

bool StandbySet::HasFastSource(const std::set<NodeId>& slow_link_nodes) const {
  return !slow_link_nodes.contains(context_.view.self) ||
         (CountCopiedSpans() > 0 && !slow_link_nodes.contains(GetFirstStandby()));
}

void StandbySet::RemoveUnusableStandbys(const std::set<NodeId>& slow_link_nodes) {
  const ClusterView& view = context_.view;
  const bool has_fast_source = HasFastSource(slow_link_nodes);
  int standby_count = 0;
  std::vector<StandbyFeed> kept_feeds;
  for (StandbyFeed& feed : feeds_) {
    const NodeId& node = feed.GetStandby();
    if (!view.AcceptsTasks(node)) continue;
    if (node != move_target_ && node != successor_) {
      const NodeView& state = view.nodes.at(node);
      const bool has_room = (is_saved_ && state.stores_records) ||
                            ComputeFreeMemoryShare(state, 0) >= kMinFreeShareWithSpares;
      const bool can_be_spare = has_room && !slow_link_nodes.contains(node) && has_fast_source;
      if (standby_count >= (can_be_spare ? kMaxStandbyCount : 1)) continue;
      ++standby_count;
    }
    kept_feeds.push_back(std::move(feed));
  }
  feeds_ = std::move(kept_feeds);
  if (!view.AcceptsTasks(successor_) || successor_ == GetFirstStandby()) successor_.clear();
}

// Draws a node in proportion to its uplink's rate, so that the copies of all sessions share the
// uplinks. A source is kept while it is ready, because a change restarts the transfers.
NodeId StandbySet::SelectSource(const StandbyFeed& feed) const {
  std::vector<NodeId> nodes = ListReadyStandbys();
  nodes.push_back(context_.view.self);
  if (std::ranges::count(nodes, feed.GetSource()) > 0) return feed.GetSource();
  return DrawNode(nodes, std::to_string(feed.GetCopyId()), [&](const NodeId& node) {
    return context_.view.nodes.at(node).send_bits_per_second;
  });
}

void StandbySet::SendUpdates(const SpanOrigin& origin, const SessionSpans& session) {
  is_saved_ = session.is_saved;
  const NodeId ready_standby = CountCopiedSpans() > 0 ? GetFirstStandby() : NodeId();
  if (!ready_standby.empty()) last_ready_standby_ = ready_standby;
  for (int index = 0; index < std::ssize(feeds_); ++index) {
    StandbyFeed& feed = feeds_[index];
    if (!feed.IsReady()) feed.SetSource(SelectSource(feed));
    // A spare that asked the first standby for a span too early would turn to the slower owner.
    feed.SetSpanLimit(index > 0 && !ready_standby.empty() &&
                              IsFasterSource(context_.view, ready_standby)
                          ? std::optional(CountCopiedSpans())
                          : std::nullopt);
    const bool is_reserved = feed.GetStandby() == move_target_ || feed.GetStandby() == successor_;
    feed.SendUpdate(origin, session, is_reserved ? 0 : index, ready_standby, last_ready_standby_);
  }
}

bool StandbySet::HandleStatus(const NodeId& sender, const wire::StandbyStatus& status) {
  const auto feed = std::ranges::find(feeds_, sender, &StandbyFeed::GetStandby);
  if (feed == feeds_.end()) return false;
  if (status.is_refused() && status.copy_id() == feed->GetCopyId()) {
    refusal_times_[sender] = context_.GetTime();
    if (sender == successor_) successor_.clear();
    feeds_.erase(feed);
    return true;
  }
  const bool was_ready = feed->IsReady();
  const bool has_become_ready = feed->HandleStatus(sender, status);
  if (feed->IsReady() != was_ready) SortFeeds();
  if (!has_become_ready) return false;
  AddHolder(sender);
  proposed_node_.clear();
  if (sender == successor_) {
    successor_.clear();
    std::erase_if(feeds_, [&](StandbyFeed& other) {
      const bool is_replaced = other.GetStandby() != sender && other.GetStandby() != move_target_;
      if (is_replaced) other.SendEnd();
      return is_replaced;
    });
  }
  return true;
}

std::vector<NodeId> StandbySet::ListReadyStandbys() const {
  std::vector<NodeId> nodes;
  for (const StandbyFeed& feed : feeds_) {
    if (feed.IsReady() && context_.view.AcceptsTasks(feed.GetStandby())) {
      nodes.push_back(feed.GetStandby());
    }
  }
  return nodes;
}

void StandbySet::AddToReport(wire::JobReport& report) const {
  if (feeds_.empty()) return;
  report.set_standby(GetFirstStandby());
  report.set_is_standby_ready(feeds_.front().IsReady());
  for (const NodeId& node : ListReadyStandbys()) {
    if (node != report.standby()) report.add_other_ready_standbys(node);
  }
}

}  // namespace seqsplit
