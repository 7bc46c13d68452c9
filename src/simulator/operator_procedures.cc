#include "simulator/operator_procedures.h"

#include <algorithm>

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
void RemoveNode(Environment& environment, SimulatedCluster& cluster, int node,
                bool accepts_record_loss = false) {
  struct Attempt {
    bool is_pending = false;
    bool is_confirmed = false;
  };
  RegistryChange change{.writes = {{std::string(kRemovalKeyPrefix) + GetNodeId(node), "1"}},
                        .accepts_record_loss = accepts_record_loss};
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

void RunRestoreWithSurvivor(Environment& environment, SimulatedCluster& cluster,
                            const HistoryChecker& checker, bool starts_removed_nodes_last) {
  const int survivor = cluster.CountNodes() - 1;
  const NodeView& hardware = cluster.GetNode(survivor).hardware;
  if (survivor < 3 || !hardware.stores_records ||
      hardware.machine_id == cluster.GetNode(1).hardware.machine_id) {
    return;
  }
  const std::vector<wire::Member> members = cluster.GetNode(0).core->GetMembership().ListMembers();
  std::vector<std::unique_ptr<FakeDisk>> backups(survivor);
  for (int node = 0; node < survivor; ++node)
    backups[node] = cluster.GetNode(node).disk->CreateBackup();
  cluster.SetMessageFilter([](MessageReceived& message) {
    if (message.envelope.replication().is_repair()) message.envelope.clear_replication();
  });
  cluster.Start(survivor);
  environment.RunFor(8s);
  for (int node = 2; node < survivor; ++node) {
    RemoveNode(environment, cluster, node, /*accepts_record_loss=*/true);
    cluster.Crash(node, /*is_silent=*/false);
  }
  environment.RunFor(1s);
  for (const int node : cluster.ListRunningNodes()) cluster.Crash(node, /*is_silent=*/false);
  cluster.SetMessageFilter(nullptr);

  for (int node = 0; node < survivor; ++node) {
    wire::StoreState state = backups[node]->LoadSnapshot().state;
    AnnounceBackup(state);
    backups[node]->SaveState(state);
    cluster.RestoreDisk(node, std::move(backups[node]), members);
    if (node < 2 || !starts_removed_nodes_last) cluster.Start(node);
  }
  environment.RunFor(environment.DrawDuration(0s, 10s));  // The catch-up takes about 5 s.
  cluster.Start(survivor);
  environment.RunFor(10s);
  if (starts_removed_nodes_last) {
    for (int node = 2; node < survivor; ++node) cluster.Start(node);
    environment.RunFor(1s);
  }
  // The transport reports a removal to its node.
  for (int node = 2; node < survivor; ++node)
    cluster.PostInput(node, PeerIdentities{.removed_nodes = {GetNodeId(node)}});
  const Duration deadline = environment.GetTime() + kRemovalTimeout;
  while (!cluster.GetNode(0).core->ListPendingHandovers().empty() && !environment.GetViolation()) {
    if (environment.GetTime() >= deadline)
      environment.ReportViolation("liveness", "a late handover does not end");
    environment.Count("procedure: late handover awaited");
    environment.RunFor(1s);
  }
  for (int node = 2; node < survivor; ++node) cluster.Crash(node, /*is_silent=*/false);
  CheckRunningNodes(environment, cluster, checker);
}

}  // namespace

void RunProcedure(std::string_view fault_name, Environment& environment, SimulatedCluster& cluster,
                  const HistoryChecker& checker) {
  const std::string_view name = fault_name.substr(kProcedurePrefix.size());
  if (name == "rolling backup") return RunRollingBackup(environment, cluster, checker);
  if (name == "removals") return RunRemovals(environment, cluster, checker);
  if (fault_name == kRestoreProcedure || fault_name == kStagedRestoreProcedure) {
    return RunRestoreWithSurvivor(environment, cluster, checker,
                                  fault_name == kStagedRestoreProcedure);
  }
  environment.ReportViolation("usage", "no procedure has the name '{}'", name);
}

}  // namespace seqsplit::simulator
