#include "simulator/operator_procedures.h"

#include <algorithm>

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
  const auto attempt = std::make_shared<Attempt>();
  const Duration deadline = environment.GetTime() + kRemovalTimeout;
  while (!attempt->is_confirmed && !environment.GetViolation()) {
    if (environment.GetTime() >= deadline)
      environment.ReportViolation("liveness", "n{} cannot be removed", node);
    if (!std::exchange(attempt->is_pending, true)) {
      cluster.StartCall(
          0, WriteRegistryCall{std::string(kRemovalKeyPrefix) + GetNodeId(node), "1"},
          [attempt](const std::optional<ClientEvent>& event) {
            *attempt = {.is_confirmed = event && std::holds_alternative<ChangeApplied>(*event)};
          });
    }
    environment.RunFor(kTickInterval);
  }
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
    FakeDisk::TokenCounts stored_counts;
    for (const int other : cluster.ListRunningNodes())
      AddStoredCounts(*cluster.GetNode(other).disk, stored_counts);
    CheckSurvival(environment, checker, ListDeliveredCounts(checker), stored_counts,
                  "running node");
  }
  cluster.SetMessageFilter(nullptr);
}

}  // namespace

void RunProcedure(std::string_view fault_name, Environment& environment, SimulatedCluster& cluster,
                  const HistoryChecker& checker) {
  const std::string_view name = fault_name.substr(kProcedurePrefix.size());
  if (name == "rolling backup") return RunRollingBackup(environment, cluster, checker);
  if (name == "removals") return RunRemovals(environment, cluster, checker);
  environment.ReportViolation("usage", "no procedure has the name '{}'", name);
}

}  // namespace seqsplit::simulator
