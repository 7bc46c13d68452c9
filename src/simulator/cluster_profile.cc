#include "simulator/cluster_profile.h"

#include "simulator/fake_model.h"

namespace seqsplit::simulator {

using namespace std::chrono_literals;

constexpr double kChannelBitsPerSecond = 300e6;

ClusterProfile DrawClusterProfile(Environment& environment) {
  ClusterProfile profile{.model_hash = environment.GetSeed() % 4 == 3 ? kCoarseSmallModelHash
                                                                      : kSmallModelHash};
  profile.nodes.resize(environment.DrawElement(std::array{2, 3, 3, 4, 4, 5, 6}) + 1);
  profile.balancing = environment.DrawPercent(20) ? Balancing::kHeads : Balancing::kAuto;
  for (size_t index = 0; index < profile.nodes.size(); ++index) {
    auto& [hardware, link] = profile.nodes[index];
    // The first two nodes are on distinct machines, so that commits are possible.
    const bool shares_machine = index >= 2 && environment.DrawPercent(12);
    hardware.machine_id =
        shares_machine ? profile.nodes[index - 1].hardware.machine_id : fmt::format("m{}", index);
    hardware.thread_count = 4;
    // One node prefills 2,000 tokens in about a second, and decodes about 25 tokens a second.
    hardware.operations_per_second = environment.DrawInteger(25, 70) * 1e9;
    hardware.memory_bytes_per_second = environment.DrawInteger(300, 600) * 1e6;
    hardware.memory_budget_bytes = int64_t{environment.DrawElement(std::array{48, 256, 256, 1024})}
                                   << 20;
    const bool is_wireless = environment.DrawPercent(30);
    link = {is_wireless ? 20e6 : 200e6, is_wireless ? Duration(10ms) : Duration(300us)};
  }
  // The third node can be removed, which must not take the vote of the second machine with it.
  const auto& nodes = profile.nodes;
  if (nodes.size() > 3 && nodes[2].hardware.machine_id != nodes[1].hardware.machine_id) {
    profile.founder_index = environment.DrawInteger(0, 2);
  }
  if (environment.DrawPercent(30)) {
    profile.timing = {.progress_interval = environment.DrawDuration(100ms, 250ms),
                      .renewal_interval = environment.DrawDuration(250ms, 600ms),
                      .lease_duration = environment.DrawDuration(2100ms, 5s)};
  }
  // The small model's answers are too short to be saved at the real threshold.
  profile.min_saving_benefit *= environment.DrawElement(std::array{0.0, 0.05, 1.0});
  return profile;
}

ClusterProfile BuildOfficeProfile(int machine_count) {
  constexpr std::array kBitsPerSecond = {900e6, 900e6, 900e6, 500e6, 300e6, 100e6};
  ClusterProfile profile{.model_hash = kLargeModelHash};
  for (int index = 0; index <= machine_count; ++index) {
    const double bits_per_second = index == machine_count ? 300e6 : kBitsPerSecond.at(index);
    // These rates give 12 s for 12,000 tokens on six machines, and a decode step of 100 ms.
    profile.nodes.push_back({{.machine_id = fmt::format("m{}", index),
                              .thread_count = 8,
                              .operations_per_second = 4.2e12,
                              .memory_bytes_per_second = 105e9,
                              .memory_budget_bytes = int64_t{4100} << 20},
                             {bits_per_second, bits_per_second < 500e6 ? Duration(10ms) : 300us}});
  }
  return profile;
}

void ApplyMeasuredCosts(ClusterProfile& profile) {
  profile.model_hash = kCompressedLargeModelHash;
  profile.costs = {.operations_per_transferred_byte = kMeasuredOperationsPerTransferredByte,
                   .attention_time_factor = 4};
  for (auto& [hardware, link] : profile.nodes) {
    hardware.operations_per_second = 2.9e12;
    hardware.memory_bytes_per_second = 82e9;
    hardware.memory_budget_bytes = int64_t{6000} << 20;
  }
}

void ShareOfficeChannel(ClusterProfile& profile) {
  for (auto& [hardware, link] : profile.nodes) {
    hardware.topology.source = ZoneSource::kUnknown;
    if (link.bits_per_second <= kChannelBitsPerSecond)
      hardware.topology.channel = {"wifi", kChannelBitsPerSecond};
  }
}

ClusterProfile BuildFirmProfile(int storage_count, int lent_count, double uplink_bits_per_second) {
  ClusterProfile profile = BuildOfficeProfile(1);
  const std::vector<ClusterProfile::Node> templates = std::exchange(profile.nodes, {});
  for (int index = 0; index <= storage_count + lent_count; ++index) {
    const bool is_wireless = index > storage_count + lent_count / 2;
    NodeView& hardware = (index <= storage_count ? profile.nodes : profile.workers)
                             .emplace_back(templates[is_wireless ? 1 : 0])
                             .hardware;
    hardware.machine_id = fmt::format("m{}", index);
    hardware.topology.source = ZoneSource::kUnknown;
    if (index % 2 == 1) hardware.topology.site = {"floor2", uplink_bits_per_second};
    if (is_wireless)
      hardware.topology.channel = {fmt::format("wifi{}", index % 2 + 1), kChannelBitsPerSecond};
  }
  return profile;
}

}  // namespace seqsplit::simulator
