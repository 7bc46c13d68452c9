#pragma once

#include <vector>

#include "base/json_fields.h"
#include "cluster/view.h"

namespace seqsplit {

// Machines that a person describes. Each list has one value, or one for each machine.
struct MachineOptions {
  std::vector<double> link_megabits_per_second = {900, 900, 900, 500, 300, 100};
  std::vector<double> peak_teraoperations_per_second;
  std::vector<NodeTopology> topologies;
  double memory_gigabytes_per_second = 0;
  double memory_budget_gigabytes = 0;
};

// Returns the nodes and workers of a reply of GET /v1/cluster. Errors are recorded in `status`.
ClusterView ReadMachines(const JsonFields& status);

// Measures `thread_count` threads of this host for the rates that `options` omit.
ClusterView DescribeMachines(MachineOptions options, int thread_count);

}  // namespace seqsplit
