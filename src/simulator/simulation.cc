#include "simulator/simulation.h"

#include <mutex>
#include <thread>

#include "simulator/fault_injector.h"
#include "simulator/final_state_checker.h"
#include "simulator/operator_procedures.h"
#include "simulator/recovery_checker.h"
#include "simulator/workload.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStartUpTime = 1s;
constexpr Duration kFaultPhaseTime = 15s;
constexpr Duration kCheckInterval = 250ms;

thread_local uint64_t current_seed = 0;

// Runs until `find_problem` returns nothing, and reports its result if that takes over `timeout`.
template <typename ProblemFinder>
void RunUntilResolved(Environment& environment, std::string_view checker, Duration timeout,
                      ProblemFinder find_problem) {
  const Duration end_time = environment.GetTime() + timeout;
  while (!environment.GetViolation()) {
    const std::optional<std::string> problem = find_problem();
    if (!problem) return;
    if (environment.GetTime() >= end_time) environment.ReportViolation(checker, "{}", *problem);
    environment.RunFor(kCheckInterval);
  }
}

void RunSimulation(Environment& environment, std::string_view fault_name) {
  SimulatedCluster cluster(environment);
  HistoryChecker checker(environment, cluster);
  RecoveryChecker recovery_checker(environment, cluster);
  Workload workload(environment, cluster, checker);
  const bool is_procedure = fault_name.starts_with(kProcedurePrefix);
  FaultInjector faults(environment, cluster, is_procedure ? "" : fault_name);

  environment.RunFor(kStartUpTime);
  workload.Run(kStartUpTime + kFaultPhaseTime);
  if (is_procedure) {
    environment.RunFor(kFaultPhaseTime / 2);
    if (fault_name != kSurvivorProcedure) RunProcedure(fault_name, environment, cluster, checker);
    environment.RunFor(kFaultPhaseTime / 2 + kCheckInterval);
  } else {
    faults.Run(kStartUpTime + kFaultPhaseTime);
    environment.RunFor(kFaultPhaseTime + kCheckInterval);
  }
  environment.Log("all faults have ended");
  if (environment.GetViolation()) return;

  for (const int node : cluster.ListRunningNodes()) workload.AddProbeRequest(node);
  RunUntilResolved(environment, "liveness", 90s, [&]() -> std::optional<std::string> {
    if (auto request = workload.FindUnfinishedRequest()) return request;
    if (cluster.CountOpenCalls() == 0) return std::nullopt;
    return fmt::format("{} calls have had no last event", cluster.CountOpenCalls());
  });
  RunUntilResolved(environment, "removal", 30s, [&] { return faults.FindPendingRemoval(); });
  RunUntilResolved(environment, "leak", 30s, [&] { return FindLeak(cluster); });
  const auto find_storage_problem = [&] {
    return FindStorageProblem(cluster, checker.GetResponses());
  };
  RunUntilResolved(environment, "repair", 30s, find_storage_problem);
  if (fault_name == kSurvivorProcedure) {
    RunProcedure(fault_name, environment, cluster, checker);
    RunUntilResolved(environment, "repair", 30s, find_storage_problem);
  }
  RunUntilResolved(environment, "surplus", 30s, [&] { return FindSurplusCopy(cluster); });
  RunUntilResolved(environment, "repair", 0s, find_storage_problem);
}

}  // namespace

SimulationResults RunSimulations(const SimulationOptions& options) {
  SimulationResults results;
  std::mutex mutex;
  int next_index = 0;
  const auto run_seeds = [&] {
    std::unique_lock lock(mutex);
    while (next_index < options.seed_count &&
           (results.violations.empty() || !options.stops_at_first_violation)) {
      current_seed = options.first_seed + next_index++;
      lock.unlock();
      Environment environment(current_seed, options.is_verbose);
      try {
        RunSimulation(environment, options.fault_name);
      } catch (const std::exception& exception) {
        environment.ReportViolation("exception", "{}", exception.what());
      }
      lock.lock();
      if (environment.GetViolation())
        results.violations[current_seed] = *environment.GetViolation();
      for (const auto& [name, count] : environment.GetCounters()) results.counters[name] += count;
    }
  };
  std::vector<std::jthread> threads(options.thread_count);
  for (std::jthread& thread : threads) thread = std::jthread(run_seeds);
  threads.clear();
  return results;
}

uint64_t GetCurrentSeed() { return current_seed; }

}  // namespace seqsplit::simulator
