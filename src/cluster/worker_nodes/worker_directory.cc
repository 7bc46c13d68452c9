#include "cluster/worker_nodes/worker_directory.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/worker_id.h"
#include "cluster/node_report.h"

namespace seqsplit {
namespace {

constexpr Duration kReportLifetime = 3 * kWorkerRefreshInterval;

}  // namespace

void CopyStatus(const wire::NodeStatus& status, const wire::NodeReport& own_report,
                NodeView& view) {
  CopyReport(status.report(), own_report, view);
  view.machine_id = status.machine_id();
  view.stores_records = !IsWorkerId(status.node_id());
  view.is_reachable = status.is_reachable();
  view.is_suspected = status.is_suspected();
  view.round_trip_time = view.min_round_trip_time = Duration(status.round_trip_us());
}

WorkerDirectory::WorkerDirectory(const CoreContext& core, const Membership& membership)
    : core_(core), membership_(membership), view_(membership.GetView()) {}

void WorkerDirectory::CopyMembers() {
  const ClusterView& members = membership_.GetView();
  view_.scheduler = members.scheduler;
  for (const auto& [node, state] : members.nodes) view_.nodes[node] = state;
  const uint64_t hash = membership_.GetMemberListHash();
  if (std::exchange(member_list_hash_, hash) == hash) return;
  std::erase_if(view_.nodes, [&](const auto& entry) {
    return !workers_.contains(entry.first) && !members.nodes.contains(entry.first);
  });
}

void WorkerDirectory::SetStatus(const NodeId& parent, const wire::NodeStatus& status) {
  if (!IsWorkerId(status.node_id())) return;
  Reports& reports = workers_[status.node_id()];
  reports[parent] = {status, core_.now};
  UpdateWorker(status.node_id(), reports, /*has_new_report=*/true);
}

void WorkerDirectory::HandleTick() {
  for (auto entry = workers_.begin(); entry != workers_.end();) {
    auto& [worker, reports] = *entry;
    std::erase_if(reports, [&](const auto& report) {
      return core_.now - report.second.time > kReportLifetime;
    });
    if (reports.empty()) {
      view_.nodes.erase(worker);
      entry = workers_.erase(entry);
    } else {
      UpdateWorker(worker, reports, /*has_new_report=*/false);
      ++entry;
    }
  }
}

void WorkerDirectory::UpdateWorker(const NodeId& worker, const Reports& reports,
                                   bool has_new_report) {
  const ClusterView& members = membership_.GetView();
  const auto is_reachable = [&](const auto& entry) {
    return entry.second.status.is_reachable() && members.IsReachable(entry.first);
  };
  const auto& entry = *std::ranges::max_element(reports, {}, [&](const auto& candidate) {
    return std::pair(is_reachable(candidate), candidate.second.time);
  });
  const auto& [parent, report] = entry;
  NodeView& view = view_.nodes[worker];
  if (has_new_report || view.parent != parent) {
    CopyStatus(report.status, membership_.GetReport(members.self), view);
    view.parent = parent;
  }
  view.is_reachable = is_reachable(entry);
  view.is_suspected = report.status.is_suspected() || members.IsSuspected(parent);
}

void WorkerDirectory::SeparateWorkers(nlohmann::json& status) const {
  nlohmann::json members = nlohmann::json::array();
  nlohmann::json workers = nlohmann::json::array();
  for (nlohmann::json& node : status["nodes"]) {
    const auto worker = workers_.find(node["id"].get<std::string>());
    if (worker != workers_.end()) {
      const NodeId& parent = view_.nodes.at(worker->first).parent;
      const wire::NodeStatus& reported = worker->second.at(parent).status;
      node.erase("url");
      node["parent"] = parent;
      node["enrolment_id"] = reported.enrolment_id();
      node["release"] = reported.release();
      node["audited_task_count"] = reported.audited_task_count();
    }
    (worker == workers_.end() ? members : workers).push_back(std::move(node));
  }
  status["nodes"] = std::move(members);
  status["workers"] = std::move(workers);
}

}  // namespace seqsplit
