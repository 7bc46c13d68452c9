#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "simulator/environment.h"

namespace seqsplit::simulator {

struct SimulationOptions {
  uint64_t first_seed = 0;
  int seed_count = 1;
  int thread_count = 1;
  bool is_verbose = false;  // Prints faults, calls, events and the nodes' logs.
  std::string fault_name;   // If not empty, only the faults whose name contains it are injected.
  bool stops_at_first_violation = false;
};

struct SimulationResults {
  std::map<uint64_t, std::string> violations;  // By seed.
  Counters counters;                           // Summed over the seeds.
};

// Runs one simulation for each seed: a cluster under load and faults, then without faults until
// every request has ended and the cluster is idle. The results depend only on the seeds.
SimulationResults RunSimulations(const SimulationOptions& options);

// Returns the seed that the calling thread is running, for a crash handler.
uint64_t GetCurrentSeed();

}  // namespace seqsplit::simulator
