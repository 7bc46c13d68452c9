#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "simulator/catalog_checker.h"
#include "simulator/cluster_profile.h"
#include "simulator/fake_disk.h"
#include "simulator/fake_executor.h"
#include "simulator/network.h"
#include "simulator/simulated_worker.h"

namespace seqsplit::simulator {

// By incarnation, a disk's written counts at the end of each process that used it.
using ProcessTokenCounts = std::map<uint64_t, FakeDisk::TokenCounts>;

// A disk that was emptied or corrupted.
struct LostDisk {
  ProcessTokenCounts process_counts;
  FakeDisk::TokenCounts written_counts;
};

struct SimulatedNode {
  NodeView hardware;
  Network::LinkSettings ordinary_link;
  Duration monotonic_clock_offset{0};
  int64_t wall_clock_offset_ms = 0;
  bool has_joined = false;
  int start_count = 0;

  std::unique_ptr<FakeDisk> disk;
  std::vector<wire::Member> stored_members;
  ProcessTokenCounts process_counts;  // Of `disk`.
  std::vector<LostDisk> lost_disks;

  // Null while the node is off.
  std::unique_ptr<Process> process;
  std::unique_ptr<NodeCore> core;
  std::unique_ptr<FakeExecutor> executor;
  uint64_t incarnation = 0;
  Duration active_time{0};  // Of the latest start or resumption.

  bool IsActive() const { return process && !process->IsPaused(); }
  const ClusterView& GetView() const { return core->GetMembership().GetView(); }
};

// Real NodeCores with a simulated shell around each. The constructor starts every node but the
// last, which can join later.
class SimulatedCluster {
 public:
  // Gets each event of a call, and nothing if the node crashes. It runs while the node's state is
  // that of the event, so it must not call the cluster's non-const methods.
  using CallHandler = std::function<void(const std::optional<ClientEvent>&)>;

  // Draws the size and the hardware of a cluster with the small model.
  explicit SimulatedCluster(Environment& environment);
  SimulatedCluster(Environment& environment, ClusterProfile profile);

  void Start(int index);
  void Crash(int index, bool is_silent);
  void Pause(int index);
  void Resume(int index);
  // Requires that the node is off.
  void ReplaceDisk(int index);
  // The same, with a backup in place of an empty disk.
  void RestoreDisk(int index, std::unique_ptr<FakeDisk> backup, std::vector<wire::Member> members);

  // Does nothing if the node is off.
  void PostInput(int index, CoreInput input);

  // Requires that the node is not off.
  CallId StartCall(int index, ClientCall call, CallHandler handler);
  void CloseCall(CallId call_id);
  size_t CountOpenCalls() const { return calls_.size(); }

  // `handler` runs when a node starts or resumes, before the node has handled any message.
  void SetActivationHandler(std::function<void(int index)> handler) {
    activation_handler_ = std::move(handler);
  }

  // `filter` can change each message before its receiver handles it. Without one, a message that
  // fails ValidateEnvelope is a violation.
  void SetMessageFilter(std::function<void(MessageReceived&)> filter) {
    message_filter_ = std::move(filter);
  }

  // Returns the nodes that are not off.
  std::vector<int> ListRunningNodes() const;
  int CountNodes() const { return static_cast<int>(nodes_.size()); }
  SimulatedNode& GetNode(int index) { return nodes_[index]; }
  const SimulatedNode& GetNode(int index) const { return nodes_[index]; }
  // Their hosts in the network follow those of the nodes.
  std::deque<SimulatedWorker>& GetWorkers() { return workers_; }
  int64_t GetUnixMs(int index) const;
  Network& GetNetwork() { return network_; }
  const Network& GetNetwork() const { return network_; }

 private:
  struct OpenCall {
    int node = 0;
    CallHandler handler;
  };

  CoreSettings BuildSettings(int index, const SimulatedNode& node, uint64_t random_seed);
  Instant GetMonotonicTime(int index) const;
  void RunTick(int index);
  void ApplyRejoinRequest(int index);
  void HandleInput(int index, CoreInput input);
  void CheckRelease(int index, const wire::RecordSummary& summary);
  void DispatchClientEvent(CallId call_id, const ClientEvent& event);

  Environment& environment_;
  ClusterProfile profile_;
  std::deque<SimulatedNode> nodes_;
  Network network_;
  std::deque<SimulatedWorker> workers_;
  CatalogChecker catalog_checker_{environment_};
  std::map<CallId, OpenCall> calls_;
  CallId last_call_id_ = 0;
  std::function<void(int)> activation_handler_ = [](int) {};
  std::function<void(MessageReceived&)> message_filter_;
};

}  // namespace seqsplit::simulator
