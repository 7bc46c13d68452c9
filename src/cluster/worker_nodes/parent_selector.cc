#include "cluster/worker_nodes/parent_selector.h"

#include <xxhash.h>

#include <algorithm>
#include <tuple>

namespace seqsplit {
namespace {

// A change of parent erases the worker's cache, so one that has failed is rarely tried again.
constexpr Duration kFailureLifetime = std::chrono::minutes(10);

}  // namespace

NodeId ParentSelector::SelectParent(const Members& members, const std::string& site) const {
  const auto get_rank = [&](const auto& entry) {
    const auto& [node, status] = entry;
    const auto failure = failure_times_.find(node);
    const bool has_failed =
        failure != failure_times_.end() && now_ - failure->second < kFailureLifetime;
    const std::string key = worker_ + node;
    return std::tuple(has_failed ? failure->second : Instant::min(), !status.is_reachable(),
                      status.report().is_draining(), !status.report().is_well_connected(),
                      status.report().zones().site() != site, XXH3_64bits(key.data(), key.size()));
  };
  return members.empty() ? NodeId() : std::ranges::min_element(members, {}, get_rank)->first;
}

}  // namespace seqsplit
