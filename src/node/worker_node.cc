#include "node/worker_node.h"

#include <prometheus/registry.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <thread>

#include "base/signals.h"
#include "base/worker_id.h"
#include "cluster/worker_nodes/worker_node_core.h"
#include "engine/executor.h"
#include "node/bootstrap.h"
#include "node/core_io.h"
#include "node/core_settings.h"
#include "node/host/host_monitor.h"
#include "node/host/power_supply.h"
#include "node/input_queue.h"
#include "node/models/weight_monitor.h"
#include "node/peers/zone_surveyor.h"

namespace seqsplit {
namespace {

constexpr int kComputeNiceValue = 19;
// In this idle time the storage nodes learn of the drain, and the last tokens are sent.
constexpr Duration kMinDrainTime = std::chrono::milliseconds(300);
// During a change of model, the storage nodes restart one after another.
constexpr Duration kModelChangeDelay = std::chrono::seconds(2);

class WorkerNode {
 public:
  WorkerNode(const NodeSettings& settings, StateFile& state_file, CoreSettings core_settings)
      : settings_(settings),
        state_file_(state_file),
        core_(std::move(core_settings), ReadBootClock()),
        probe_view_(core_.GetView()) {}

  Result<NodeExit> Run(const NodeAssets& assets, const MemoryBudget& memory_budget) {
    SEQSPLIT_ASSIGN_OR_RETURN(network_,
                              PeerNetwork::Start(event_loop_, settings_, assets.private_key, {}));
    network_->SubscribeToMessages(
        [this](const NodeId& sender, wire::PeerMessage& message, const SharedBytes& attachment) {
          if (!message.has_envelope()) return;
          ApplyInput(MessageReceived{sender, std::move(*message.mutable_envelope()), attachment});
        });
    network_->SubscribeToEvents(std::bind_front(&WorkerNode::HandlePeerEvent, this));
    StartLowPriorityThreads(*assets.model, memory_budget);
    LinkProber prober(event_loop_.get_executor(), *network_, probe_view_, [this](auto measurement) {
      ApplyInput(MembershipInput(std::move(measurement)));
    });
    ZoneSurveyor surveyor(
        event_loop_.get_executor(), *network_, probe_view_, prober,
        [this](ZonesAssigned zones) { ApplyInput(MembershipInput(std::move(zones))); });
    asio::signal_set signals(event_loop_, SIGINT, SIGTERM);
    if (!IsSignalIgnored(SIGHUP)) signals.add(SIGHUP);
    SpawnCoroutine(event_loop_.get_executor(), HandleSignals(signals));
    SpawnCoroutine(event_loop_.get_executor(), RunTicks(assets.model->weights));
    event_loop_.run();
    return outcome_;
  }

 private:
  // The compute threads, and those that measure their CPU share, inherit the nice value. The event
  // loop keeps its own, for the heartbeats.
  void StartLowPriorityThreads(const Model& model, const MemoryBudget& memory_budget) {
    std::jthread([&] {
      setpriority(PRIO_PROCESS, gettid(), kComputeNiceValue);
      executor_.emplace(
          model, settings_.thread_count,
          [this](ExecutorEvent event) {
            executor_->RetainEvent();
            inputs_.PostInput(std::move(event));
          },
          memory_budget.engine_reserve_bytes);
      host_monitor_ =
          StartHostMonitor(settings_, metrics_,
                           {.memory_budget_bytes = memory_budget.session_bytes,
                            .is_idle = [this] { return is_idle_.load(); },
                            .on_cpu_share =
                                [this](double cpu_share) {
                                  is_on_battery_ = IsOnBattery();
                                  inputs_.PostInput(MembershipInput(CpuShareMeasured{cpu_share}));
                                }});
    }).join();
  }

  void ApplyInput(CoreInput input) {
    if (std::holds_alternative<ExecutorEvent>(input)) executor_->ReleaseEvent();
    Outbox outbox = core_.HandleInput(std::move(input), ReadBootClock());
    for (ExecutorCommand& command : outbox.executor_commands) executor_->Submit(std::move(command));
    for (OutgoingMessage& message : outbox.messages) SendCoreMessage(*network_, std::move(message));
    for (const uint64_t id : outbox.cancelled_transfers)
      network_->GetTransport().CancelTransfer(id);
    for (const LogEntry& entry : outbox.log_entries) WriteLogEntry(entry);
    for (const NodeId& source : core_.ListSources()) {
      if (sources_.insert(source).second)
        network_->GetTransport().AddSource(source, core_.GetMembers().at(source).peer_address());
    }
  }

  void HandlePeerEvent(const NodeId& peer, PeerEvent event) {
    if (event == PeerEvent::kConnected) ApplyInput(MembershipInput(PeerConnected{peer}));
    if (event == PeerEvent::kRefused) ApplyInput(MembershipInput(PeerRefused{peer}));
    if (event == PeerEvent::kReset) ApplyInput(ConnectionReset{peer});
    if (event == PeerEvent::kSourceUnreachable) core_.MarkSourceUnreachable(peer);
  }

  asio::awaitable<void> RunTicks(const ModelWeights& weights) {
    asio::steady_timer timer(event_loop_);
    while (true) {
      UpdateDrain(weights);
      ApplyInput(Tick{});
      UpdateConnections();
      is_idle_ = core_.IsIdle();
      co_await WaitOnTimer(timer, kTickInterval);
    }
  }

  void UpdateConnections() {
    Transport& transport = network_->GetTransport();
    const NodeId& parent = core_.GetParent();
    const std::set<NodeId> sources = core_.ListSources();
    std::erase_if(sources_, [&](const NodeId& source) {
      if (!sources.contains(source)) transport.RemovePeer(source);
      return !sources.contains(source);
    });
    std::vector<NodeId> peers = transport.ListConnectedPeers();
    const bool has_new_parent = dialled_parent_ != parent;
    peers.push_back(std::exchange(dialled_parent_, parent));
    for (const NodeId& peer : peers) {
      if (peer != parent) transport.RemovePeer(peer);
    }
    // Each AddPeer ends the delay after a failed dial.
    if (const auto member = core_.GetMembers().find(parent);
        has_new_parent && member != core_.GetMembers().end())
      transport.AddPeer(parent, member->second.peer_address());
    if (core_.IsAttached()) transport.OpenDataChannels(parent);

    const ClusterView& view = core_.GetView();
    for (const auto& [node, state] : view.nodes) {
      if (node == view.self || node == parent) probe_view_.nodes[node] = state;
    }
    for (auto& [node, state] : probe_view_.nodes)
      state.is_reachable &= node == view.self || node == parent;
    probe_view_.nodes.at(view.self).parent = parent;
    SaveMembers();
  }

  // With them, the node starts while its seed is off.
  void SaveMembers() {
    std::map<NodeId, std::string> addresses;
    for (const auto& [node, status] : core_.GetMembers()) addresses[node] = status.peer_address();
    if (std::exchange(saved_addresses_, addresses) == addresses) return;
    state_file_.UpdateState([&](wire::NodeState& state) {
      state.clear_members();
      for (const auto& [node, address] : addresses) {
        wire::Member& member = *state.add_members();
        member.set_node_id(node);
        member.set_peer_address(address);
      }
    });
  }

  void UpdateDrain(const ModelWeights& weights) {
    const Instant now = ReadBootClock();
    if (!core_.HasOtherModelThanParent()) model_match_time_ = now;
    if (now - model_match_time_ > kModelChangeDelay && !exit_start_time_) {
      spdlog::info("restarting, because node {} runs another model", core_.GetParent());
      outcome_ = NodeExit::kRestartNeeded;
      exit_start_time_ = now;
    }
    const ClusterView& view = core_.GetView();
    if (!exit_start_time_ && weight_monitor_.ShouldReloadWeights(
                                 weights, executor_->GetMemoryStatus(), view.nodes.at(view.self))) {
      outcome_ = NodeExit::kRestartNeeded;
      exit_start_time_ = now;
    }
    const bool is_draining = exit_start_time_.has_value() || is_on_battery_;
    if (std::exchange(is_draining_, is_draining) != is_draining) {
      if (!exit_start_time_)
        spdlog::info(is_draining ? "lending pauses on battery power" : "lending resumes");
      ApplyInput(MembershipInput(DrainRequested{is_draining}));
    }
    if (!exit_start_time_ || !core_.IsIdle()) busy_time_ = now;
    if (exit_start_time_ &&
        (now - busy_time_ > kMinDrainTime || now - *exit_start_time_ > kMaxDrainTime)) {
      event_loop_.stop();
    }
  }

  asio::awaitable<void> HandleSignals(asio::signal_set& signals) {
    while (true) {
      const int signal_number = co_await signals.async_wait(asio::use_awaitable);
      spdlog::info("received SIG{}", sigabbrev_np(signal_number));
      outcome_ = NodeExit::kStopped;
      if (signal_number == SIGINT) event_loop_.stop();
      if (!exit_start_time_) exit_start_time_ = ReadBootClock();
    }
  }

  const NodeSettings& settings_;
  StateFile& state_file_;
  WorkerNodeCore core_;
  ClusterView probe_view_;  // Only this node and its parent are reachable in it.
  NodeId dialled_parent_;
  std::set<NodeId> sources_;  // The transport's.
  std::map<NodeId, std::string> saved_addresses_;
  std::atomic<bool> is_idle_ = true;
  std::atomic<bool> is_on_battery_ = IsOnBattery();
  bool is_draining_ = false;
  WeightMonitor weight_monitor_;
  Instant model_match_time_;
  Instant busy_time_;
  std::optional<Instant> exit_start_time_;
  NodeExit outcome_ = NodeExit::kStopped;
  asio::io_context event_loop_{1};
  std::unique_ptr<PeerNetwork> network_;
  InputQueue inputs_{event_loop_, [this](CoreInput input) { ApplyInput(std::move(input)); }};
  std::optional<Executor> executor_;
  prometheus::Registry metrics_;  // Nothing serves it.
  std::jthread host_monitor_;
};

}  // namespace

Result<NodeExit> RunWorkerNode(const NodeSettings& settings) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<StateFile> state_file,
                            StateFile::Open(settings.data_directory, settings.node_id));
  SEQSPLIT_ASSIGN_OR_RETURN(const NodeAssets assets, PrepareNodeAssets(settings, *state_file));
  const MemoryBudget memory_budget = ComputeMemoryBudget(settings, *assets.model);
  SEQSPLIT_ASSIGN_OR_RETURN(
      CoreSettings core_settings,
      BuildCoreSettings(settings, assets, state_file->GetState(), memory_budget));
  MembershipSettings& membership = core_settings.membership;
  membership.node_id = BuildWorkerId(settings.node_id, membership.key_fingerprint);
  spdlog::info("worker {} runs {}", membership.node_id, assets.located_model.identity.name());
  return WorkerNode(settings, *state_file, std::move(core_settings)).Run(assets, memory_budget);
}

}  // namespace seqsplit
