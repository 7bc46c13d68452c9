#pragma once

#include <string_view>
#include <vector>

#include "simulator/fake_executor.h"
#include "simulator/network.h"

namespace seqsplit::simulator {

// The model and the machines of a simulated cluster. The last machine starts switched off.
struct ClusterProfile {
  struct Node {
    NodeView hardware;  // With the real zones, which the node knows only if they are configured.
    Network::LinkSettings link;
  };
  std::string_view model_hash;
  std::vector<Node> nodes;
  std::vector<Node> workers;  // All of them start switched on.
  int founder_index = 0;
  Balancing balancing = Balancing::kAuto;
  Timing timing;
  ExecutorCosts costs;  // Of the storage nodes.
  double min_saving_benefit = kMinSavingBenefit;
  bool starts_workers = true;
  bool keeps_spares = true;
};

// Draws two to six machines, and one more, for the small model.
ClusterProfile DrawClusterProfile(Environment& environment);

// Returns the first `machine_count` of the office's six 16 GB machines and one more on Wi-Fi, with
// the large model.
ClusterProfile BuildOfficeProfile(int machine_count);

// Gives the office the rates and costs that six Zen 4 machines of 19 TOP/s in all had; see
// journal/due-times.md.
void ApplyMeasuredCosts(ClusterProfile& profile);

// Puts the office's Wi-Fi machines on one channel of 300 Mbit/s, and makes all zones unknown.
void ShareOfficeChannel(ClusterProfile& profile);

// Returns wired storage machines, one machine that is off, and workers, of which the second half is
// on Wi-Fi. They alternate between two floors, each with one channel of 300 Mbit/s.
ClusterProfile BuildFirmProfile(int storage_count, int lent_count, double uplink_bits_per_second);

}  // namespace seqsplit::simulator
