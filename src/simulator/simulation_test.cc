#include "simulator/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <thread>

namespace seqsplit::simulator {
namespace {

// The seeds together must reach each of these, or the checkers prove nothing about it.
constexpr std::array kRequiredCounters = {
    "catalog: decision passed to another proposer",
    "client: busy",
    "client: change missed a node",
    "client: idempotency key matched",
    "client: key revoked before its change",
    "client: left its connection open",
    "client: not found",
    "client: read an unfinished response",
    "client: resumed",
    "client: saw a cancelled response",
    "client: unavailable",
    "disk: announced backup",
    "disk: copied store set aside",
    "disk: corrupt store set aside",
    "disk: unannounced backup",
    "disk: unsynced writes dropped",
    "disk: write failed for lack of space",
    "fault: corrupt disk",
    "fault: empty disk",
    "fault: join",
    "fault: one-way partition",
    "fault: removal",
    "fault: removal of a running node",
    "fault: stale nodes",
    "fault: task failure",
    "plan: has 7-bit rows",
    "plan: has compressed summaries",
    "plan: reads passages",
    "plan: reuses cached context",
    "replication: catalog entries pulled",
    "replication: copy repaired",
    "replication: surplus copy released",
    "replication: tokens committed again",
    "replication: write fenced",
    "replication: write rejected",
    "session: grant refused",
    "session: lost tokens requested",
    "session: move advised",
    "session: orphaned decode found",
    "session: re-split requested",
    "session: slices kept",
    "session: spare standby ready",
    "session: standby ready",
    "span file: read",
    "span file: read failed",
    "span file: write failed",
    "task: continues a response",
    "task: head server answered",
    "task: rebuilds context",
    "task: uses part of a span",
};

// These are ctest's longest tests, so they take a share of a large host's processors.
int CountSweepThreads() { return std::max<int>(2, std::thread::hardware_concurrency() / 4); }

TEST(SimulationTest, KeepsEveryPromiseAndReachesRareBranches) {
  const SimulationResults results =
      RunSimulations({.seed_count = 200, .thread_count = CountSweepThreads()});
  for (const auto& [seed, violation] : results.violations) {
    ADD_FAILURE() << violation << "\nReplay it with: build/bin/simulate --verbose --seed " << seed;
  }
  for (const char* name : kRequiredCounters) EXPECT_TRUE(results.counters.contains(name)) << name;
}

TEST(SimulationTest, OperatorProceduresLoseNoRecord) {
  for (const char* name : {"procedure: rolling backup", "procedure: removals", "procedure: move",
                           "procedure: empty disk beside stale nodes"}) {
    const SimulationResults results =
        RunSimulations({.seed_count = 20, .thread_count = CountSweepThreads(), .fault_name = name});
    for (const auto& [seed, violation] : results.violations)
      ADD_FAILURE() << name << ", seed " << seed << ": " << violation;
    EXPECT_TRUE(results.counters.contains("procedure: record checked")) << name;
  }
}

TEST(SimulationTest, OutdatedCopiesAndASurvivorNeverMerge) {
  const SimulationResults results =
      RunSimulations({.seed_count = 12,
                      .thread_count = 2,
                      .fault_name = "procedure: outdated copies and a survivor"});
  for (const auto& [seed, violation] : results.violations)
    ADD_FAILURE() << "seed " << seed << ": " << violation;
  EXPECT_TRUE(results.counters.contains("procedure: two histories met"));
}

TEST(SimulationTest, ResultsDependOnlyOnTheSeeds) {
  EXPECT_EQ(RunSimulations({.seed_count = 4, .thread_count = 1}).counters,
            RunSimulations({.seed_count = 4, .thread_count = 2}).counters);
}

}  // namespace
}  // namespace seqsplit::simulator
