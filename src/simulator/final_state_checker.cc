#include "simulator/final_state_checker.h"

#include <algorithm>
#include <set>

namespace seqsplit::simulator {

std::optional<std::string> FindLeak(const SimulatedCluster& cluster) {
  for (const int index : cluster.ListRunningNodes()) {
    const SimulatedNode& node = cluster.GetNode(index);
    const NodeView& self = node.GetView().nodes.at(GetNodeId(index));
    if (!node.core->IsIdle() || node.executor->CountTasks() > 0 || self.memory_reserved_bytes > 0 ||
        self.generating_session_count > 0 || self.GetTotalBacklog() > Duration(0)) {
      return fmt::format("n{} is not idle: {} tasks, {} sessions, {} reserved bytes", index,
                         node.executor->CountTasks(), self.generating_session_count,
                         self.memory_reserved_bytes);
    }
  }
  return std::nullopt;
}

std::optional<std::string> FindSurplusCopy(const SimulatedCluster& cluster) {
  std::set<std::string> storage_machines;
  std::map<std::string, int> copy_counts;
  for (const int index : cluster.ListRunningNodes()) {
    const SimulatedNode& node = cluster.GetNode(index);
    storage_machines.insert(node.hardware.machine_id);
    for (const wire::RecordSummary& summary : node.disk->LoadSnapshot().records) {
      if (!summary.is_released()) ++copy_counts[summary.metadata().response_id()];
    }
  }
  if (storage_machines.size() < 3) return std::nullopt;
  for (const auto& [response_id, copy_count] : copy_counts) {
    if (copy_count > 3) return fmt::format("{} has {} copies", response_id, copy_count);
  }
  return std::nullopt;
}

std::optional<std::string> FindStorageProblem(
    const SimulatedCluster& cluster, const std::map<std::string, ResponseHistory>& responses) {
  std::set<std::string> storage_machines;
  std::map<std::string, std::set<std::string>> holder_machines;
  std::set<std::set<std::string>> catalogs;
  std::set<std::string> deleted_ids;
  for (const int index : cluster.ListRunningNodes()) {
    const SimulatedNode& node = cluster.GetNode(index);
    const StoreSnapshot snapshot = node.disk->LoadSnapshot();
    std::set<std::string> catalog;
    for (const wire::CatalogEntry& entry : snapshot.catalog) {
      catalog.insert(entry.SerializeAsString());
      if (entry.kind() == wire::CatalogEntry::DELETION) deleted_ids.insert(entry.key());
    }
    catalogs.insert(std::move(catalog));
    for (const wire::SpanFileMetadata& file : node.disk->GetSpanStore().ListFiles().files) {
      if (const std::string& id = file.last_use().response_id(); deleted_ids.contains(id))
        return fmt::format("n{} holds a span file of deleted record {}", index, id);
    }
    if (!snapshot.state.is_restored()) return fmt::format("n{} is not restored", index);
    if (snapshot.state.voter().needs_catch_up()) return fmt::format("n{} does not vote", index);
    if (snapshot.state.voter().lacks_key_votes()) return fmt::format("n{} lacks key votes", index);
    storage_machines.insert(node.hardware.machine_id);
    for (const wire::RecordSummary& summary : snapshot.records) {
      const std::string& response_id = summary.metadata().response_id();
      if (deleted_ids.contains(response_id)) {
        return fmt::format("n{} holds deleted record {}", index, response_id);
      }
      if (summary.is_released()) continue;
      const auto response = responses.find(response_id);
      if (response != responses.end() &&
          summary.token_count() >= response->second.delivered_count) {
        holder_machines[response_id].insert(node.hardware.machine_id);
      }
    }
  }
  if (catalogs.size() > 1) return "the catalogs differ";
  for (const auto& [response_id, response] : responses) {
    if (response.deletion_time && !deleted_ids.contains(response_id)) {
      return fmt::format("the deletion of {} was lost", response_id);
    }
    if (response.is_deletion_requested && deleted_ids.contains(response_id)) continue;
    if (holder_machines[response_id].size() < std::min<size_t>(3, storage_machines.size())) {
      return fmt::format("the {} delivered tokens of {} are on {} machines",
                         response.delivered_count, response_id,
                         holder_machines[response_id].size());
    }
  }
  return std::nullopt;
}

}  // namespace seqsplit::simulator
