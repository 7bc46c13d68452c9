#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "cluster/link_times.h"
#include "cluster/types.h"

namespace seqsplit {

// A lower link rate is no measurement.
inline constexpr double kMinBitsPerSecond = 1e6;

// A node with this many slow prefills is erratic, and reports the rate of the slowest.
inline constexpr int kErraticSlowPrefillCount = 2;

// The parts of a node's memory that decide whether it can take a session; see
// spans/memory_ledger.h.
struct SessionMemory {
  int64_t stream_bytes = 0;  // Reserved memory that an interrupted stream cannot reclaim.
  int64_t final_bytes = 0;   // Of its sessions' caches, if every answer reaches its limit.
  int64_t cached_bytes = 0;  // Of whole contexts that nothing reserves.
  // By owner, the caches that this node needs to take over that owner's sessions.
  std::map<NodeId, int64_t> takeover_bytes;

  int64_t GetTakeoverBytes(const NodeId& owner) const {
    const auto found = takeover_bytes.find(owner);
    return found == takeover_bytes.end() ? 0 : found->second;
  }
  int64_t GetMaxTakeoverBytes() const {
    int64_t max_bytes = 0;
    for (const auto& [owner, bytes] : takeover_bytes) max_bytes = std::max(max_bytes, bytes);
    return max_bytes;
  }
};

// A set of nodes behind one shared capacity.
struct Zone {
  std::string name;            // Empty for none.
  double bits_per_second = 0;  // 0 stands for the highest link rate of its nodes.

  bool operator==(const Zone&) const = default;
};

enum class ZoneSource : uint8_t { kConfigured, kUnknown, kMeasured };

// Where a node is in the network.
struct NodeTopology {
  // A half-duplex medium, such as a Wi-Fi channel. It carries all that its nodes send or receive.
  Zone channel;
  // A floor or a building. Its full-duplex uplink carries what its nodes exchange with others.
  Zone site;
  ZoneSource source = ZoneSource::kConfigured;
  std::set<NodeId> unreachable_peers;  // Members only.

  bool operator==(const NodeTopology&) const = default;
};

// What one node knows about a member, from its heartbeats. Soft state.
struct NodeView {
  std::string machine_id;    // Two copies are safe only if their machine IDs differ.
  uint64_t incarnation = 0;  // Changes when the process restarts.
  // True if messages flow in both directions between this node and the member. True for itself.
  bool is_reachable = false;
  // It has been silent for an unusual time. Only work that is harmless if it is alive may start.
  bool is_suspected = false;
  bool is_draining = false;    // Takes no new work, and its sessions move away.
  bool stores_records = true;  // False for a node that only lends compute.
  bool can_compute = false;    // It has loaded this node's model, with the same numerics version.
  std::string url;             // Its HTTP API.
  uint64_t sampling_defaults_hash = 0;
  int number_rule_version = 0;
  int64_t unix_s = 0;  // Its wall clock at its latest heartbeat. 0 if unknown, and for this node.
  NodeId parent;       // Only of a worker node: the storage node that relays all that it sends.

  int thread_count = 1;
  // The rate of int8 operations of its prefills now, after other programs take their share.
  double operations_per_second = 0;
  int slow_prefill_count = 0;  // Of its last eight prefills.
  double memory_bytes_per_second = 0;
  // How many times the time that these rates imply its recent decode steps took.
  double decode_time_factor = 1;
  bool interleaves_decode = false;          // See kInterleavedShareFactor.
  bool has_plain_seven_bit_kernel = false;  // Its 7-bit rows take as long as 8-bit rows.
  // The rates of its link to the network, and its round-trip time from this node.
  double send_bits_per_second = 0;
  double receive_bits_per_second = 0;
  Duration round_trip_time{0};
  Duration min_round_trip_time{0};  // Of the same samples.
  NodeTopology topology;

  // Its reservations.
  Duration prefill_backlog{0};       // The work that a request with the default deadline waits for.
  Duration yielding_backlog{0};      // Its other prefills, except those of flex requests.
  bool has_starved_streams = false;  // Its streams yield to no further prefill; see YieldBudget.
  int generating_session_count = 0;
  int64_t generating_context_token_count = 0;  // Summed over those sessions.
  int64_t memory_budget_bytes = 0;
  int64_t memory_reserved_bytes = 0;  // By tasks and pinned context; evictable cache is excluded.
  SessionMemory session_memory;

  Duration GetTotalBacklog() const { return prefill_backlog + yielding_backlog; }
  bool AcceptsTasks() const { return is_reachable && can_compute && !is_draining; }
  double GetLinkRate() const { return std::min(send_bits_per_second, receive_bits_per_second); }
  double GetZoneRate(const Zone& zone) const {
    return zone.bits_per_second > 0 ? zone.bits_per_second : GetLinkRate();
  }
};

struct ClusterView {
  NodeId self;
  NodeId scheduler;                  // The first eligible node that its peers can reach.
  std::map<NodeId, NodeView> nodes;  // Every member that was not removed, reachable or not.
  // The transfers that precede a new request's. Only the scheduler knows them.
  LinkTimes link_backlogs;

  // Returns whether two members can exchange messages with each other.
  bool CanConnect(const NodeId& first, const NodeId& second) const {
    return !nodes.at(first).topology.unreachable_peers.contains(second) &&
           !nodes.at(second).topology.unreachable_peers.contains(first);
  }

  // Returns the latest wall clock of the reachable peers, or 0.
  int64_t GetLatestPeerUnixS() const {
    int64_t unix_s = 0;
    for (const auto& [id, node] : nodes) {
      if (node.is_reachable) unix_s = std::max(unix_s, node.unix_s);
    }
    return unix_s;
  }

  bool IsReachable(const NodeId& node) const {
    const auto found = nodes.find(node);
    return found != nodes.end() && found->second.is_reachable;
  }

  bool IsSuspected(const NodeId& node) const {
    const auto found = nodes.find(node);
    return found == nodes.end() || found->second.is_suspected;
  }

  // False sooner than a client gives up on a silent node, which IsReachable need not be.
  bool IsResponsive(const NodeId& node) const { return IsReachable(node) && !IsSuspected(node); }

  // Returns the nodes with under a quarter of the link rates of two nodes that accept tasks. A
  // session on one would need many seconds for each new standby copy.
  std::set<NodeId> ListSlowLinkNodes() const {
    double highest_rate = 0;
    double second_rate = 0;
    for (const auto& [node, state] : nodes) {
      if (!state.AcceptsTasks()) continue;
      second_rate = std::max(second_rate, std::min(highest_rate, state.GetLinkRate()));
      highest_rate = std::max(highest_rate, state.GetLinkRate());
    }
    std::set<NodeId> slow_nodes;
    for (const auto& [node, state] : nodes) {
      if (4 * state.GetLinkRate() < second_rate) slow_nodes.insert(node);
    }
    return slow_nodes;
  }

  bool AcceptsTasks(const NodeId& node) const {
    const auto found = nodes.find(node);
    return found != nodes.end() && found->second.AcceptsTasks();
  }
};

struct PrefillSample {
  double operations_per_second = 0;
  Duration compute_time{0};
  Instant end_time;

  bool operator==(const PrefillSample&) const = default;
};

// What a node's worker reports about itself in heartbeats.
struct WorkerLoad {
  PrefillSample latest_prefill;  // Empty before the first.
  double decode_time_factor = 1;
  Duration prefill_backlog{0};
  Duration yielding_backlog{0};
  bool has_starved_streams = false;
  int generating_session_count = 0;
  int64_t generating_context_token_count = 0;
  int64_t memory_reserved_bytes = 0;
  SessionMemory session_memory;
};

}  // namespace seqsplit
