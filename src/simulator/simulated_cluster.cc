#include "simulator/simulated_cluster.h"

#include "cluster/catalog/offline_changes.h"
#include "cluster/node_report.h"
#include "simulator/fake_model.h"

namespace seqsplit::simulator {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kStartUnixMs = 1'800'000'000'000;
constexpr Duration kRejoinDelay = 500ms;  // The shell drains the node first.

}  // namespace

SimulatedCluster::SimulatedCluster(Environment& environment)
    : SimulatedCluster(environment, DrawClusterProfile(environment)) {}

SimulatedCluster::SimulatedCluster(Environment& environment, ClusterProfile profile)
    : environment_(environment),
      profile_(std::move(profile)),
      nodes_(profile_.nodes.size()),
      network_(environment, CountNodes(), static_cast<int>(profile_.workers.size()),
               GetChunkScale(profile_.model_hash),
               [this](int index, CoreInput input) { PostInput(index, std::move(input)); }) {
  for (int index = 0; index < CountNodes(); ++index) {
    nodes_[index].hardware = profile_.nodes[index].hardware;
    nodes_[index].ordinary_link = profile_.nodes[index].link;
    nodes_[index].disk = std::make_unique<FakeDisk>(environment_, index);
    network_.SetLink(index, nodes_[index].ordinary_link);
    network_.SetTopology(index, nodes_[index].hardware.topology);
  }
  network_.SetTransferHandler([this](int index, double byte_count) {
    if (index < CountNodes() && nodes_[index].executor)
      nodes_[index].executor->ChargeTransfer(byte_count);
  });
  const SimulatedNode& founder = nodes_[profile_.founder_index];
  founder.disk->SaveState(BuildFounderState(GetNodeId(profile_.founder_index),
                                            founder.hardware.machine_id, /*random_id=*/1));
  for (int index = 0; index < CountNodes() - 1; ++index) Start(index);
  for (const auto& [hardware, link] : profile_.workers) {
    const int index = CountNodes() + static_cast<int>(workers_.size());
    network_.SetLink(index, link);
    network_.SetTopology(index, hardware.topology);
    CoreSettings settings = BuildSettings(index, {.hardware = hardware, .ordinary_link = link}, 0);
    workers_.emplace_back(environment_, network_, index, hardware, std::move(settings));
    if (profile_.starts_workers) workers_.back().Start();
  }
}

CoreSettings SimulatedCluster::BuildSettings(int index, const SimulatedNode& node,
                                             uint64_t random_seed) {
  CoreSettings settings{.planner = GetFakeModel(profile_.model_hash), .random_seed = random_seed};
  settings.planner.operations_per_transferred_byte = profile_.costs.operations_per_transferred_byte;
  settings.balancing = profile_.balancing;
  settings.timing = profile_.timing;
  settings.min_saving_benefit = profile_.min_saving_benefit;
  settings.keeps_spares = profile_.keeps_spares;
  MembershipSettings& membership = settings.membership;
  membership.node_id = GetNodeId(index);
  membership.machine_id = node.hardware.machine_id;
  membership.incarnation = node.incarnation;
  membership.stores_records = index < CountNodes();
  membership.model_hash = profile_.model_hash;
  membership.known_members = node.stored_members;
  const NodeTopology& topology = node.hardware.topology;
  membership.zones = EncodeZones(topology.source == ZoneSource::kConfigured
                                     ? topology
                                     : NodeTopology{.source = topology.source});
  membership.thread_count = node.hardware.thread_count;
  membership.memory_budget_bytes = node.hardware.memory_budget_bytes;
  membership.memory_bytes_per_second = node.hardware.memory_bytes_per_second;
  membership.operations_per_second = node.hardware.operations_per_second;
  membership.send_bits_per_second = node.ordinary_link.bits_per_second;
  membership.receive_bits_per_second = node.ordinary_link.bits_per_second;
  return settings;
}

void SimulatedCluster::Start(int index) {
  environment_.Log("n{} starts", index);
  SimulatedNode& node = nodes_[index];
  node.has_joined = true;
  RandomStream stream =
      environment_.CreateStream(RandomPurpose::kProcessStart, index, node.start_count++);
  node.incarnation = stream.DrawBits() | 1;
  node.monotonic_clock_offset = stream.DrawDuration(0s, 100h);
  node.active_time = environment_.GetTime();
  node.process = std::make_unique<Process>(environment_);
  node.executor = std::make_unique<FakeExecutor>(
      environment_, *node.process, index, node.hardware, profile_.model_hash,
      [this, index](ExecutorEvent event) { HandleInput(index, std::move(event)); });
  node.executor->SetCosts(profile_.costs);
  StoreSnapshot snapshot = node.disk->Attach(*node.process, [this, index](StoreEvent event) {
    // The summary of a key's vote is released too, but its store never had a copy.
    if (event.summary && event.summary->is_released() && event.summary->released_length() > 0)
      CheckRelease(index, *event.summary);
    HandleInput(index, std::move(event));
  });
  node.core = std::make_unique<NodeCore>(BuildSettings(index, node, stream.DrawBits()),
                                         std::move(snapshot), GetMonotonicTime(index));
  network_.StartNode(index);
  const auto handle_event = [this, index](SpanFileEvent event) {
    HandleInput(index, std::move(event));
  };
  handle_event(node.disk->GetSpanStore().Attach(*node.process, handle_event));
  node.process->Schedule(stream.DrawDuration(0us, kTickInterval),
                         [this, index] { RunTick(index); });
  activation_handler_(index);
}

void SimulatedCluster::Crash(int index, bool is_silent) {
  environment_.Log("n{} crashes{}", index, is_silent ? " silently" : "");
  SimulatedNode& node = nodes_[index];
  node.stored_members = node.core->GetMembership().ListMembers();
  node.process_counts[node.incarnation] = node.disk->GetWrittenCounts();
  node.core.reset();
  node.executor.reset();
  node.process.reset();
  network_.StopNode(index, is_silent);
  std::erase_if(calls_, [&](const auto& entry) {
    if (entry.second.node == index) entry.second.handler(std::nullopt);
    return entry.second.node == index;
  });
}

void SimulatedCluster::Pause(int index) {
  environment_.Log("n{} pauses", index);
  nodes_[index].process->Pause();
}

void SimulatedCluster::Resume(int index) {
  environment_.Log("n{} resumes", index);
  nodes_[index].active_time = environment_.GetTime();
  nodes_[index].process->Resume([&] { activation_handler_(index); });
}

void SimulatedCluster::ReplaceDisk(int index) {
  environment_.Log("n{} gets an empty disk", index);
  RestoreDisk(index, std::make_unique<FakeDisk>(environment_, index), {});
}

void SimulatedCluster::RestoreDisk(int index, std::unique_ptr<FakeDisk> backup,
                                   std::vector<wire::Member> members) {
  SimulatedNode& node = nodes_[index];
  node.lost_disks.push_back(
      {std::exchange(node.process_counts, {}), node.disk->GetWrittenCounts()});
  node.disk = std::move(backup);
  node.stored_members = std::move(members);
}

void SimulatedCluster::PostInput(int index, CoreInput input) {
  if (index >= CountNodes()) return workers_[index - CountNodes()].PostInput(std::move(input));
  Process* process = nodes_[index].process.get();
  if (process == nullptr) return;
  if (!process->IsPaused()) {
    HandleInput(index, std::move(input));
    return;
  }
  process->Run(
      [this, index, input = std::move(input)]() mutable { HandleInput(index, std::move(input)); });
}

CallId SimulatedCluster::StartCall(int index, ClientCall call, CallHandler handler) {
  const CallId call_id = ++last_call_id_;
  calls_[call_id] = {index, std::move(handler)};
  PostInput(index, CallStarted{call_id, std::move(call)});
  return call_id;
}

void SimulatedCluster::CloseCall(CallId call_id) {
  const auto call = calls_.extract(call_id);
  if (!call.empty()) PostInput(call.mapped().node, CallClosed{call_id});
}

std::vector<int> SimulatedCluster::ListRunningNodes() const {
  std::vector<int> indexes;
  for (int index = 0; index < CountNodes(); ++index) {
    if (nodes_[index].process) indexes.push_back(index);
  }
  return indexes;
}

int64_t SimulatedCluster::GetUnixMs(int index) const {
  return kStartUnixMs + environment_.GetTime() / 1ms + nodes_[index].wall_clock_offset_ms;
}

Instant SimulatedCluster::GetMonotonicTime(int index) const {
  return Instant(environment_.GetTime() + nodes_[index].monotonic_clock_offset);
}

void SimulatedCluster::RunTick(int index) {
  HandleInput(index, Tick{});
  const ClusterView& view = nodes_[index].GetView();
  const NodeView& self = view.nodes.at(view.self);
  if (self.memory_reserved_bytes > self.memory_budget_bytes) {
    environment_.ReportViolation("admission", "n{} reserved {} bytes of a budget of {}", index,
                                 self.memory_reserved_bytes, self.memory_budget_bytes);
  }
  if (nodes_[index].core->GetRejoinRequest())
    environment_.Schedule(kRejoinDelay, [this, index] { ApplyRejoinRequest(index); });
  nodes_[index].process->Schedule(kTickInterval, [this, index] { RunTick(index); });
}

void SimulatedCluster::ApplyRejoinRequest(int index) {
  const SimulatedNode& node = nodes_[index];
  if (!node.IsActive()) return;
  const std::optional<RejoinRequest> request = node.core->GetRejoinRequest();
  if (!request) return;
  environment_.Log("n{} rejoins: {}", index, request->reason);
  Crash(index, /*is_silent=*/false);
  if (request->sets_store_aside) {
    environment_.Count(request->is_store_corrupt ? "disk: corrupt store set aside"
                                                 : "disk: copied store set aside");
    RestoreDisk(index, std::make_unique<FakeDisk>(environment_, index), node.stored_members);
    node.disk->SaveState(BuildRejoiningState(request->identity));
  }
  Start(index);
}

void SimulatedCluster::HandleInput(int index, CoreInput input) {
  SimulatedNode& node = nodes_[index];
  if (auto* message = std::get_if<MessageReceived>(&input); message && message_filter_)
    message_filter_(*message);
  Outbox outbox =
      node.core->HandleInput(std::move(input), GetMonotonicTime(index), GetUnixMs(index));
  for (const LogEntry& entry : outbox.log_entries) {
    environment_.Log("n{}: {}", index, entry.text);
    if (!message_filter_ && entry.text.starts_with("a message from node")) {
      environment_.ReportViolation("validation", "{}", entry.text);
    }
  }
  for (OutgoingMessage& message : outbox.messages) {
    if (!message_filter_) catalog_checker_.CheckMessage(index, message);
    network_.Send(index, std::move(message));
  }
  for (const uint64_t id : outbox.cancelled_transfers) network_.CancelTransfer(index, id);
  for (auto& command : outbox.executor_commands) node.executor->Submit(std::move(command));
  for (StoreCommand& command : outbox.store_commands) node.disk->Submit(std::move(command));
  for (SpanFileCommand& command : outbox.span_file_commands)
    node.disk->GetSpanStore().Submit(std::move(command));
  for (const auto& [call_id, event] : outbox.client_events) DispatchClientEvent(call_id, event);
}

// A lost disk counts, because its loss can follow the decision to release.
void SimulatedCluster::CheckRelease(int index, const wire::RecordSummary& summary) {
  const std::string& response_id = summary.metadata().response_id();
  const auto has_tokens = [&](const FakeDisk::TokenCounts& counts) {
    return HasTokens(counts, response_id, summary.released_length() - 1);
  };
  std::set<std::string> machines;
  for (const SimulatedNode& node : nodes_) {
    if (has_tokens(node.disk->GetWrittenCounts()) ||
        std::ranges::any_of(node.lost_disks, has_tokens, &LostDisk::written_counts)) {
      machines.insert(node.hardware.machine_id);
    }
  }
  if (machines.size() >= 3) return;
  environment_.ReportViolation("release", "n{} released {}, which {} machines hold", index,
                               response_id, machines.size());
}

void SimulatedCluster::DispatchClientEvent(CallId call_id, const ClientEvent& event) {
  const auto call = calls_.find(call_id);
  if (call == calls_.end()) return;
  call->second.handler(event);
  if (!IsFinalEvent(event)) return;
  const int index = call->second.node;
  calls_.erase(call);
  nodes_[index].process->Schedule(
      100us, [this, index, call_id] { HandleInput(index, CallClosed{call_id}); });
}

}  // namespace seqsplit::simulator
