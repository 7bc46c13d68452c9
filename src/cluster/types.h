#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace seqsplit {

// A node's name. It is unique in the cluster and survives restarts and an emptied disk.
using NodeId = std::string;

// Monotonic time since an arbitrary origin that differs between nodes. Messages carry durations.
using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// The interval between Tick inputs, which drive every timeout in the core.
inline constexpr Duration kTickInterval = std::chrono::milliseconds(20);

// How load is moved off a slow node. Only kAuto suits a real cluster; the others exist to measure
// each mechanism alone (journal/head-scheduling.md).
enum class Balancing : uint8_t {
  kAuto,  // Sessions or heads, whichever the cost model prefers.
  kOff,
  kSessions,  // Sessions only.
  kHeads,     // Half of the heads, whenever a node is idle, even at a loss.
};

// The registry key of a removed node is this prefix and its ID.
inline constexpr std::string_view kRemovalKeyPrefix = "removed/";

// The class of a message. Each lane to a peer is first in, first out among messages of equal
// SendOrder, and loses messages only together with a ConnectionReset input. Only kBackground waits
// for another lane: kBulk.
enum class Lane : uint8_t {
  kControl,     // Heartbeats, plans, tokens and acknowledgements.
  kBulk,        // Context that a computation waits for.
  kBackground,  // Standby copies and model files.
  kRepair,  // Copies of records that have too few replicas, and messages too large for kControl.
};

}  // namespace seqsplit
