#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "cluster/failure_detector.h"
#include "cluster/membership.pb.h"
#include "cluster/membership_compute_rate.h"
#include "cluster/outbox.h"
#include "cluster/view.h"

namespace seqsplit {

struct MembershipSettings {
  NodeId node_id;
  std::string machine_id;
  uint64_t incarnation = 0;  // Not 0, and different at each start.
  bool stores_records = true;
  std::string model_hash;
  uint64_t sampling_defaults_hash = 0;
  uint64_t weights_digest = 0;
  bool has_converted_weights = false;  // False if they were read from a cache.
  std::string peer_address;
  std::string url;
  std::string key_fingerprint;
  // The persisted result of Membership::ListMembers. One other member is enough to learn the rest.
  std::vector<wire::Member> known_members;

  wire::NodeZones zones;
  int thread_count = 1;
  bool interleaves_decode = false;
  bool has_plain_seven_bit_kernel = false;
  int64_t memory_budget_bytes = 0;
  double memory_bytes_per_second = 0;
  // The values until the first measurement of each.
  double operations_per_second = 0;
  double send_bits_per_second = 100e6;
  double receive_bits_per_second = 100e6;
};

struct LinkRatesMeasured {
  double send_bits_per_second = 0;
  double receive_bits_per_second = 0;
};

struct ZonesAssigned {
  wire::NodeZones zones;
};

// The share of this node's threads' time, in (0, 1], that other programs leave to it.
struct CpuShareMeasured {
  double cpu_share = 1;
};

// The new budget holds what this node has reserved.
struct MemoryBudgetChanged {
  int64_t budget_bytes = 0;
};

// The transport authenticated `peer`, which need not be a member yet.
struct PeerConnected {
  NodeId peer;
};

// Part of a message arrived from `peer`.
struct PeerActive {
  NodeId peer;
};

// The host of `peer` refused a connection, so the process is not running.
struct PeerRefused {
  NodeId peer;
};

struct DrainRequested {
  bool is_draining = true;
};

using MembershipInput =
    std::variant<LinkRatesMeasured, ZonesAssigned, CpuShareMeasured, MemoryBudgetChanged,
                 PeerConnected, PeerActive, PeerRefused, DrainRequested>;

// The member list, each member's reachability and the choice of scheduler, all from heartbeats
// between every pair of members. A peer becomes reachable only after its member list has been
// merged, so a node with an emptied disk never mistakes a part of the cluster for the whole. Not
// thread-safe.
class Membership {
 public:
  Membership(CoreContext& context, MembershipSettings settings);

  void HandleTick();
  void HandleMessage(const NodeId& sender, const wire::MembershipMessage& message);
  void HandleInput(MembershipInput input);

  // Reports that any message arrived from `peer`.
  void NoteActivity(const NodeId& peer);

  // Updates this node's entry in the view at once, and the scheduler's at the next tick.
  void SetWorkerLoad(const WorkerLoad& load);

  // Drops `node` from the view and ignores it from then on. Idempotent. Removals are not stored
  // here, so the caller repeats them after a restart.
  void RemoveMember(const NodeId& node);

  // The reference stays valid, and the view is updated in place.
  const ClusterView& GetView() const { return view_; }

  // Returns the latest report of the member `node`, which can be this node.
  const wire::NodeReport& GetReport(const NodeId& node) const {
    return node == view_.self ? report_ : peers_.at(node).report;
  }

  // Returns every member, including this node. The hash changes whenever the list does.
  std::vector<wire::Member> ListMembers() const;
  uint64_t GetMemberListHash() const { return member_list_hash_; }

 private:
  struct Peer {
    FailureDetector::PeerActivity activity;
    FailureDetector::PeerActivity heartbeats;  // Without the traffic that stands in for them.
    Instant next_heartbeat_time;
    // From the latest heartbeat.
    wire::NodeReport report;
    uint64_t member_list_hash = 0;
    bool hears_this_node = false;
    bool has_merged_member_list = false;
    int64_t sent_us = 0;
    Instant heartbeat_arrival_time;
    std::deque<Duration> round_trip_times;
  };

  void MergeMember(const wire::Member& member);
  void StoreMember(const wire::Member& member);
  void RecordRoundTrip(const NodeId& node, Peer& peer, const wire::MembershipMessage& message);
  bool IsAudible(const Peer& peer) const { return failure_detector_.IsAudible(peer.activity); }
  void UpdateReachability(const NodeId& node, const Peer& peer);
  void UpdateConnectivity();
  void UpdateOwnView();
  void SelectScheduler();
  void SendHeartbeat(const NodeId& node, Peer& peer);

  CoreContext& context_;
  FailureDetector failure_detector_{context_.now};
  ClusterView view_;
  std::map<NodeId, wire::Member> members_;
  uint64_t member_list_hash_ = 0;
  std::map<NodeId, Peer> peers_;
  std::set<NodeId> removed_nodes_;
  wire::NodeReport report_;
  std::optional<Instant> connectivity_change_time_;
  bool has_unreported_load_ = false;
  // A thread that is descheduled reads no memory, so the CPU share scales this rate too.
  const double unshared_memory_bytes_per_second_;
  ComputeRateEstimate compute_rate_;
};

}  // namespace seqsplit
