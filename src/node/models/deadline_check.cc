#include "node/models/deadline_check.h"

#include <spdlog/spdlog.h>

#include "cluster/planner/capacity.h"
#include "kernels/thread_pool.h"

namespace seqsplit {
namespace {

// Long enough for a new node to have measured its link.
constexpr std::chrono::seconds kSettlingTime(4);
constexpr std::chrono::minutes kCheckInterval(5);

}  // namespace

void DeadlineCheck::UpdateWarning(const NodeCore& core) {
  const ClusterView& view = core.GetMembership().GetView();
  const auto now = std::chrono::steady_clock::now();
  std::set<NodeId> working_nodes;
  for (const auto& [id, node] : view.nodes) {
    if (node.AcceptsTasks()) working_nodes.insert(id);
  }
  if (working_nodes != working_nodes_ || core.GetSettings() != settings_) {
    next_check_time_ = now + kSettlingTime;
  }
  settings_ = core.GetSettings();
  working_nodes_ = std::move(working_nodes);

  if (result_.valid()) {
    if (result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    const bool had_warning = std::exchange(warning_, result_.get()).has_value();
    if (view.scheduler != view.self) return;
    if (warning_ && !had_warning) spdlog::warn("{}", *warning_);
    if (!warning_ && had_warning) spdlog::info("the cluster can now meet its deadline");
  } else if (now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval;
    result_ = std::async(std::launch::async,
                         [planner = core.GetPlanner(), view, deadline = settings_->deadline] {
                           LowerThreadPriority();
                           return DescribeUnreachableDeadline(planner, view, deadline);
                         });
  }
}

}  // namespace seqsplit
