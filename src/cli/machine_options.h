#pragma once

#include <vector>

#include "cluster/view.h"

namespace seqsplit {

// Machines that a person describes. Each list has one value, or one for each machine.
struct MachineOptions {
  std::vector<double> link_megabits_per_second = {900, 900, 900, 500, 300, 100};
  std::vector<double> peak_teraoperations_per_second;
  double memory_gigabytes_per_second = 0;
  double memory_budget_gigabytes = 0;
};

// Measures `thread_count` threads of this host for the rates that `options` omit.
ClusterView DescribeMachines(MachineOptions options, int thread_count);

}  // namespace seqsplit
