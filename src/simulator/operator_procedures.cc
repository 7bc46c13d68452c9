#include "simulator/operator_procedures.h"

#include <algorithm>
#include <span>

#include "cluster/catalog/offline_changes.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRemovalTimeout = 60s;

FakeDisk::TokenCounts ListDeliveredCounts(const HistoryChecker& checker) {
  FakeDisk::TokenCounts counts;
  for (const auto& [response_id, response] : checker.GetResponses()) {
    if (response.delivered_count > 0) counts[response_id] = response.delivered_count;
  }
  return counts;
}

void AddStoredCounts(FakeDisk& disk, FakeDisk::TokenCounts& counts) {
  for (const wire::RecordSummary& summary : disk.LoadSnapshot().records) {
    if (summary.is_released()) continue;
    int& count = counts[summary.metadata().response_id()];
    count = std::max(count, summary.token_count());
  }
}

void CheckSurvival(Environment& environment, const HistoryChecker& checker,
                   const FakeDisk::TokenCounts& delivered_counts,
                   const FakeDisk::TokenCounts& stored_counts, std::string_view store_description) {
  for (const auto& [response_id, count] : delivered_counts) {
    if (checker.GetResponses().at(response_id).is_deletion_requested) continue;
    environment.Count("procedure: record checked");
    if (HasTokens(stored_counts, response_id, count)) continue;
    environment.ReportViolation("survival", "the {} delivered tokens of {} are in no {}", count,
                                response_id, store_description);
  }
}

void RunRollingBackup(Environment& environment, SimulatedCluster& cluster,
                      const HistoryChecker& checker) {
  const FakeDisk::TokenCounts delivered_counts = ListDeliveredCounts(checker);
  FakeDisk::TokenCounts stored_counts;
  for (const int node : cluster.ListRunningNodes()) {
    cluster.PostInput(node, MembershipInput(DrainRequested{true}));
    environment.RunFor(environment.DrawDuration(100ms, 3s));
    cluster.Crash(node, /*is_silent=*/false);
    AddStoredCounts(*cluster.GetNode(node).disk, stored_counts);
    environment.RunFor(environment.DrawDuration(1ms, 5s));
    cluster.Start(node);
  }
  CheckSurvival(environment, checker, delivered_counts, stored_counts, "backup");
}

// Repeats the request until it is confirmed, as `seqsplit remove` does.
void RemoveNode(Environment& environment, SimulatedCluster& cluster, int node) {
  struct Attempt {
    bool is_pending = false;
    bool is_confirmed = false;
  };
  RegistryChange change{.writes = {{std::string(kRemovalKeyPrefix) + GetNodeId(node), "1"}}};
  const auto attempt = std::make_shared<Attempt>();
  const Duration deadline = environment.GetTime() + kRemovalTimeout;
  while (!attempt->is_confirmed && !environment.GetViolation()) {
    if (environment.GetTime() >= deadline)
      environment.ReportViolation("liveness", "n{} cannot be removed", node);
    if (!std::exchange(attempt->is_pending, true)) {
      cluster.StartCall(
          0, ChangeRegistryCall{.build_change = [change](const RegistryReader&) { return change; }},
          [attempt](const std::optional<ClientEvent>& event) {
            *attempt = {.is_confirmed = event && std::holds_alternative<ChangeApplied>(*event)};
          });
    }
    environment.RunFor(kTickInterval);
  }
}

void CheckRunningNodes(Environment& environment, SimulatedCluster& cluster,
                       const HistoryChecker& checker) {
  FakeDisk::TokenCounts stored_counts;
  for (const int node : cluster.ListRunningNodes())
    AddStoredCounts(*cluster.GetNode(node).disk, stored_counts);
  CheckSurvival(environment, checker, ListDeliveredCounts(checker), stored_counts, "running node");
}

void RunRemovals(Environment& environment, SimulatedCluster& cluster,
                 const HistoryChecker& checker) {
  // Repair is slower than a removal, as it is with many records.
  cluster.SetMessageFilter(
      [&environment, end_time = environment.GetTime() +
                                environment.DrawDuration(0s, 8s)](MessageReceived& message) {
        if (environment.GetTime() < end_time && message.envelope.replication().is_repair())
          message.envelope.clear_replication();
      });
  for (const int node : cluster.ListRunningNodes()) {
    if (node < 2) continue;
    RemoveNode(environment, cluster, node);
    cluster.Crash(node, /*is_silent=*/false);
    cluster.ReplaceDisk(node);
    CheckRunningNodes(environment, cluster, checker);
  }
  cluster.SetMessageFilter(nullptr);
}

void MarkDiskAsCopy(FakeDisk& disk) {
  wire::StoreState state = disk.LoadSnapshot().state;
  MarkStoreAsCopy(state);
  disk.SaveState(state);
}

void RunMove(Environment& environment, SimulatedCluster& cluster, const HistoryChecker& checker) {
  std::vector<int> nodes = cluster.ListRunningNodes();
  if (environment.DrawPercent(60))
    std::erase_if(nodes, [&](int) { return environment.DrawPercent(30); });
  for (const int node : nodes) {
    if (cluster.GetNode(node).process) cluster.Crash(node, /*is_silent=*/false);
    MarkDiskAsCopy(*cluster.GetNode(node).disk);
    environment.RunFor(environment.DrawDuration(0ms, 300ms));
  }
  for (const int node : nodes) {
    environment.RunFor(environment.DrawDuration(0ms, 500ms));
    cluster.Start(node);
  }
  environment.RunFor(8s);
  if (environment.GetCounters().contains("disk: copied store set aside"))
    environment.ReportViolation("survival", "a moved store was set aside");
  CheckRunningNodes(environment, cluster, checker);
}

void RunEmptyDiskBesideStaleNodes(Environment& environment, SimulatedCluster& cluster,
                                  const HistoryChecker& checker) {
  const std::vector<int> nodes = cluster.ListRunningNodes();
  const std::span stale_nodes = std::span(nodes).last((nodes.size() - 1) / 2);
  for (const int node : stale_nodes) cluster.Crash(node, /*is_silent=*/false);
  environment.RunFor(7s);
  for (const int node : cluster.ListRunningNodes()) cluster.Crash(node, /*is_silent=*/false);
  cluster.ReplaceDisk(0);
  cluster.Start(0);
  for (const int node : stale_nodes) cluster.Start(node);
  environment.RunFor(6s);
  for (const int node : nodes) {
    if (!cluster.GetNode(node).process) cluster.Start(node);
  }
  CheckRunningNodes(environment, cluster, checker);
}

bool HasEntry(const SimulatedNode& node, const std::string& key) {
  return !node.core->ListRegistryEntries(key).empty();
}

void WriteEntry(Environment& environment, SimulatedCluster& cluster, int node,
                const std::string& key) {
  cluster.StartCall(node, WriteRegistryCall{key, "1"}, [](const auto&) {});
  environment.RunFor(6s);
  if (!HasEntry(cluster.GetNode(node), key))
    environment.ReportViolation("liveness", "n{} cannot write {}", node, key);
}

void RunCopiesWithSurvivor(Environment& environment, SimulatedCluster& cluster,
                           const HistoryChecker& checker) {
  const int survivor = cluster.CountNodes() - 1;
  const std::vector<wire::Member> members = cluster.GetNode(0).core->GetMembership().ListMembers();
  std::vector<std::unique_ptr<FakeDisk>> copies(survivor);
  for (int node = 0; node < survivor; ++node)
    copies[node] = cluster.GetNode(node).disk->CreateBackup();
  cluster.Start(survivor);
  environment.RunFor(8s);
  WriteEntry(environment, cluster, survivor, "history/original");
  for (const int node : cluster.ListRunningNodes()) cluster.Crash(node, /*is_silent=*/false);

  for (int node = 0; node < survivor; ++node) {
    MarkDiskAsCopy(*copies[node]);
    cluster.RestoreDisk(node, std::move(copies[node]), members);
    cluster.Start(node);
  }
  environment.RunFor(8s);
  WriteEntry(environment, cluster, 0, "history/copy");
  cluster.Start(survivor);
  environment.RunFor(10s);
  environment.Count("procedure: two histories met");
  for (int node = 0; node <= survivor; ++node) {
    if (HasEntry(cluster.GetNode(node), node == survivor ? "history/copy" : "history/original"))
      environment.ReportViolation("history", "n{} has merged the other history", node);
    if (cluster.GetNode(node).core->HasLease())
      environment.ReportViolation("history", "n{} serves beside the other history", node);
  }
  cluster.Crash(survivor, /*is_silent=*/false);
  cluster.ReplaceDisk(survivor);
  environment.RunFor(12s);
  CheckRunningNodes(environment, cluster, checker);
}

}  // namespace

void RunProcedure(std::string_view fault_name, Environment& environment, SimulatedCluster& cluster,
                  const HistoryChecker& checker) {
  const std::string_view name = fault_name.substr(kProcedurePrefix.size());
  if (name == "rolling backup") return RunRollingBackup(environment, cluster, checker);
  if (name == "removals") return RunRemovals(environment, cluster, checker);
  if (name == "empty disk beside stale nodes")
    return RunEmptyDiskBesideStaleNodes(environment, cluster, checker);
  if (name == "move") return RunMove(environment, cluster, checker);
  if (fault_name == kSurvivorProcedure) return RunCopiesWithSurvivor(environment, cluster, checker);
  environment.ReportViolation("usage", "no procedure has the name '{}'", name);
}

}  // namespace seqsplit::simulator
