// The choice of nodes and of their order; see workload_balance.h.

#include <algorithm>
#include <tuple>
#include <utility>

#include "cluster/planner/workload_balance.h"

namespace seqsplit {
namespace {

// A smaller task saves less time than its messages take. It is 256 tokens of a 350M model.
constexpr double kMinOperationsPerNewTask = 2e11;
// A task of this length is tried with any model, since its nodes can be slow.
constexpr int kUsefulTaskTokenCount = 256;
constexpr int kOwnerCandidateCount = 2;
// Link rates within this factor count as equal.
constexpr double kSimilarRateFactor = 1.25;
// Breaks ties between nodes that compute equally fast in favour of the faster link.
constexpr double kLinkTieBreakWeight = 0.02;

struct RankedNode {
  double seconds = 0;
  int node_index = 0;

  auto operator<=>(const RankedNode&) const = default;
};

double GetLinkRate(const NodeCapacity& node) {
  return std::min(node.send_bytes_per_second, node.receive_bytes_per_second);
}

// Returns an equal share of the workload, at its start or at its end.
TaskExtent GetEqualShare(const Workload& workload, int task_count, bool is_last) {
  const TaskExtent& extent = is_last ? workload.extents.back() : workload.extents.front();
  const int length = std::clamp(workload.CountTokens() / task_count, 1, extent.range.GetLength());
  const int begin = is_last ? extent.range.end - length : extent.range.begin;
  if (workload.max_slice_count > 1) return {{begin, begin + length}, begin, !is_last};
  return {{begin, begin + length}, extent.slice_begin, extent.is_slice_closed};
}

// Ranks the nodes by the time at which each would finish the first or the last equal share.
std::vector<RankedNode> RankNodes(const Workload& workload, std::span<const NodeCapacity> nodes,
                                  int task_count, bool is_last) {
  const CostModel& cost_model = *workload.cost_model;
  const TaskExtent share = GetEqualShare(workload, task_count, is_last);
  const bool generates = is_last && workload.answer_token_count > 0;
  const double operation_count = cost_model.CountOperations(share);
  const double input_bytes = cost_model.EstimateInputBytes(share);
  const double output_bytes =
      generates ? 0 : cost_model.GetSummaryBytesPerToken() * share.range.GetLength();
  const double memory_bytes =
      cost_model.EstimateMemoryBytes(share, generates ? workload.answer_token_count : 0, false);
  std::vector<RankedNode> ranking;
  ranking.reserve(nodes.size());
  for (int index = 0; index < std::ssize(nodes); ++index) {
    const NodeCapacity& node = nodes[index];
    if (!node.accepts_tasks || (generates && !node.accepts_session)) continue;
    const double transfer_seconds =
        std::max(output_bytes / node.send_bytes_per_second,
                 (input_bytes - node.held_bytes) / node.receive_bytes_per_second);
    const double memory_factor = memory_bytes / std::max(node.free_memory_bytes, 1.0);
    const double seconds =
        (std::max(operation_count / node.operations_per_second, transfer_seconds) +
         kLinkTieBreakWeight * transfer_seconds) *
        (1 + node.shared_links->GetUnreachableShare(index));
    // A node without memory for the share can at best take a smaller one.
    constexpr double kMemoryShortagePenaltySeconds = 100;
    const bool has_memory =
        generates ? node.HasMemoryForTask(cost_model, share, workload.answer_token_count, false)
                  : memory_factor <= 1;
    ranking.push_back({node.start_seconds + seconds +
                           (has_memory ? 0 : kMemoryShortagePenaltySeconds * (1 + memory_factor)) +
                           (generates ? node.session_penalty_seconds : 0),
                       index});
  }
  std::ranges::sort(ranking);
  return ranking;
}

// Returns up to `count` nodes from the top of `ranking`. Nodes with slow links take the earliest
// positions, so a node is skipped if it could not receive what those before it send. All
// selected nodes can connect with each other.
std::vector<int> SelectNodes(std::vector<RankedNode> ranking, std::span<const NodeCapacity> nodes,
                             int count, double share_bytes) {
  std::vector<int> selected;
  std::vector<int> skipped;
  const SharedLinks& links = *nodes.front().shared_links;
  std::vector<double> load_seconds(links.GetLinks().size());
  // A node ranks lower the busier the shared links are that its output would use.
  const auto get_seconds = [&](const RankedNode& candidate) {
    double seconds = candidate.seconds;
    links.VisitOutputPath(candidate.node_index, [&](int link, double seconds_per_byte) {
      const double own_seconds = share_bytes * seconds_per_byte;
      seconds +=
          own_seconds * (links.GetLinks()[link].backlog_seconds + load_seconds[link] + own_seconds);
    });
    return seconds;
  };
  const auto is_connected = [&](int node_index) {
    return std::ranges::all_of(selected,
                               [&](int index) { return links.CanConnect(index, node_index); });
  };
  for (auto next = ranking.begin(); next != ranking.end() && std::ssize(selected) < count; ++next) {
    // `ranking` is ordered by a lower bound of get_seconds.
    auto best = next;
    double best_seconds = get_seconds(*best);
    for (auto other = next + 1; other != ranking.end() && other->seconds < best_seconds; ++other) {
      if (const double seconds = get_seconds(*other); seconds < best_seconds) {
        best = other;
        best_seconds = seconds;
      }
    }
    std::rotate(next, best, best + 1);
    const RankedNode& candidate = *next;
    if (!is_connected(candidate.node_index)) continue;
    links.VisitOutputPath(candidate.node_index, [&](int link, double seconds_per_byte) {
      load_seconds[link] += share_bytes * seconds_per_byte * count / 2;
    });
    const NodeCapacity& node = nodes[candidate.node_index];
    const auto earlier_node_count = std::ranges::count_if(selected, [&](int index) {
      return GetLinkRate(nodes[index]) <= kSimilarRateFactor * GetLinkRate(node);
    });
    const double input_seconds =
        static_cast<double>(earlier_node_count) * share_bytes / node.receive_bytes_per_second;
    (input_seconds <= candidate.seconds - node.start_seconds ? selected : skipped)
        .push_back(candidate.node_index);
  }
  for (const int node_index : skipped) {
    if (std::ssize(selected) < count && is_connected(node_index)) selected.push_back(node_index);
  }
  return selected;
}

// Appends the orders of `selected` that end with `last_node`: slow links and slow processors first,
// so that they receive the least, and early starts first, because every later task waits for an
// earlier one.
void AppendOrders(std::vector<int> selected, int last_node, int task_count,
                  std::span<const NodeCapacity> nodes, double share_bytes,
                  std::vector<std::vector<int>>& orders) {
  const SharedLinks& links = *nodes.front().shared_links;
  std::erase_if(selected, [&](int index) {
    return index == last_node || !links.CanConnect(index, last_node);
  });
  selected.resize(std::min<size_t>(selected.size(), task_count - 1));
  const auto append_sorted = [&](auto get_key) {
    std::vector<int> order = selected;
    // The nodes of a site are adjacent, so that a span crosses its uplink once.
    std::ranges::stable_sort(order, {}, [&](int index) {
      const int site = links.GetSiteIndex(index);
      return std::tuple(site == links.GetSiteIndex(last_node), site, get_key(nodes[index]));
    });
    order.push_back(last_node);
    if (std::ranges::find(orders, order) == orders.end()) orders.push_back(std::move(order));
  };
  append_sorted(
      [](const NodeCapacity& node) { return GetLinkRate(node) * node.operations_per_second; });
  append_sorted([&](const NodeCapacity& node) {
    return node.start_seconds - share_bytes / GetLinkRate(node);
  });
}

}  // namespace

std::vector<int> ListTaskCounts(const Workload& workload, std::span<const NodeCapacity> nodes) {
  const int min_count = static_cast<int>(workload.extents.size());
  double operation_count = 0;
  for (const TaskExtent& extent : workload.extents) {
    operation_count += workload.cost_model->CountOperations({{0, extent.range.GetLength()}});
  }
  const int useful_count = std::clamp(static_cast<int>(operation_count / kMinOperationsPerNewTask),
                                      workload.CountTokens() / kUsefulTaskTokenCount,
                                      workload.CountTokens() / kBlockTokenCount);
  const int max_count =
      std::min({static_cast<int>(std::ranges::count(nodes, true, &NodeCapacity::accepts_tasks)),
                std::max(min_count, useful_count), kMaxParallelTaskCount});
  std::vector<int> counts;
  for (int count = min_count; count < max_count; count += 1 + count / 6) counts.push_back(count);
  if (max_count >= min_count) counts.push_back(max_count);
  return counts;
}

std::vector<std::vector<int>> ListNodeOrders(const Workload& workload,
                                             std::span<const NodeCapacity> nodes, int task_count,
                                             std::optional<int> required_owner) {
  const double share_bytes =
      workload.cost_model->GetClosedInputBytesPerToken() * workload.CountTokens() / task_count;
  const std::vector<int> selected =
      SelectNodes(RankNodes(workload, nodes, task_count, false), nodes, task_count, share_bytes);
  std::vector<int> last_nodes;
  if (required_owner && workload.answer_token_count > 0) {
    last_nodes.push_back(*required_owner);
  } else {
    // Besides the best nodes, the selected node that is free last, since it delays no other task.
    std::optional<int> latest_node;
    for (const RankedNode& candidate : RankNodes(workload, nodes, task_count, true)) {
      const int index = candidate.node_index;
      if (std::ssize(last_nodes) < kOwnerCandidateCount) last_nodes.push_back(index);
      if (std::ranges::find(selected, index) != selected.end() &&
          GetLinkRate(nodes[index]) * 2 >= GetLinkRate(nodes[last_nodes.front()]) &&
          (!latest_node || nodes[index].start_seconds > nodes[*latest_node].start_seconds)) {
        latest_node = index;
      }
    }
    if (latest_node) last_nodes.push_back(*latest_node);
  }
  std::vector<std::vector<int>> orders;
  for (const int last_node : last_nodes) {
    AppendOrders(selected, last_node, task_count, nodes, share_bytes, orders);
  }
  return orders;
}

}  // namespace seqsplit
