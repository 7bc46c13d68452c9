#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "cluster/node_core.h"
#include "engine/executor.h"
#include "model/model.h"
#include "node/call_table.h"
#include "node/input_queue.h"
#include "node/peers/peer_network.h"
#include "node/storage/span_store_threads.h"
#include "node/storage/state_file.h"
#include "node/storage/store_thread.h"
#include "selection/selection_service.h"

namespace seqsplit {

// Feeds a NodeCore from the network, the executor, the store and the HTTP API, and carries out its
// actions. It keeps the transport's peers and trust, and the state file, in step with the core.
// Used on the event loop's thread only, except for PostInput and GetCallTable.
class CoreDriver {
 public:
  // All of these must outlive the driver.
  struct Dependencies {
    boost::asio::io_context& event_loop;
    const NodeSettings& settings;
    const Model& model;
    PeerNetwork& network;
    StateFile& state_file;
    SelectionService& selection;
    // Returns a non-empty JSON object, whose fields are added to the core's status.
    std::function<std::string()> describe_shell;
  };

  CoreDriver(Dependencies dependencies, CoreSettings core_settings,
             std::unique_ptr<RecordStore> store, int64_t engine_reserve_bytes);

  void ApplyInput(CoreInput input);
  void PostInput(CoreInput input);
  void ApplyTick();

  // Lets the core hear its peers. Until then their messages are held, so this node joins nothing.
  void OpenToPeers();

  // Adopts the registry's removals and secrets, and the core's members and their keys.
  void SynchronizeMembers();

  // True if a cluster that was restored from this one has replaced it, so this node has to exit.
  bool HasSuccessor() const { return has_successor_; }

  // True if the core was ready at its latest tick, and the event loop has not stalled since.
  // Thread-safe.
  bool IsKnownToBeReady() const;

  const NodeCore& GetCore() const { return core_; }
  const ClusterView& GetView() const { return core_.GetMembership().GetView(); }
  Status GetMemoryStatus() const { return executor_.GetMemoryStatus(); }
  Executor& GetExecutor() { return executor_; }
  CallTable& GetCallTable() { return calls_; }

 private:
  void ApplyPeerInput(CoreInput input);
  void HandlePeerEvent(const NodeId& peer, PeerEvent event);
  void ReportPeerIdentities();
  void SendMessage(OutgoingMessage message);

  const Dependencies dependencies_;
  NodeCore core_;
  uint64_t member_list_hash_ = 0;
  uint64_t registry_revision_ = 0;
  PeerTrust trust_;                   // The transport's.
  std::set<NodeId> excluding_nodes_;  // As in PeerIdentities.
  std::set<NodeId> undialled_nodes_;  // As last reported in PeerIdentities.
  Instant last_commit_capable_time_;
  Instant last_lease_time_;  // Or that of the start.
  std::atomic<Instant> readiness_end_time_ = Instant::min();
  bool has_successor_ = false;
  bool is_open_to_peers_ = false;
  std::vector<CoreInput> held_inputs_;
  InputQueue inputs_{dependencies_.event_loop,
                     [this](CoreInput input) { ApplyInput(std::move(input)); }};
  CallTable calls_;
  StoreThread store_;
  SpanStoreThreads span_store_;
  Executor executor_;
};

}  // namespace seqsplit
