#include "simulator/fault_injector.h"

#include <algorithm>

#include "cluster/catalog/offline_changes.h"
#include "cluster/catalog/storage_set.h"

namespace seqsplit::simulator {

using namespace std::chrono_literals;

FaultInjector::FaultInjector(Environment& environment, SimulatedCluster& cluster,
                             std::string_view fault_name)
    : environment_(environment),
      cluster_(cluster),
      mean_interval_(environment.DrawDuration(400ms, 2500ms)) {
  const std::initializer_list<FaultKind> kinds = {
      {"fault: crash", &FaultInjector::CrashNode},
      {"fault: crash of several nodes", &FaultInjector::CrashSeveralNodes},
      {"fault: stale nodes", &FaultInjector::SwapRunningNodes},
      {"fault: backup", &FaultInjector::RestoreBackup},
      {"fault: pause", &FaultInjector::PauseNode},
      {"fault: empty disk", &FaultInjector::EmptyDisk},
      {"fault: corrupt disk", &FaultInjector::CorruptDisk},
      {"fault: full disk", &FaultInjector::FillDisk},
      {"fault: slow disk", &FaultInjector::SlowDisk},
      {"fault: slow link", &FaultInjector::SlowLink},
      {"fault: delay spikes", &FaultInjector::DelayLink},
      {"fault: connection resets", &FaultInjector::ResetConnections},
      {"fault: partition", &FaultInjector::PartitionNetwork},
      {"fault: one-way partition", &FaultInjector::PartitionOneWay},
      {"fault: one link cut", &FaultInjector::CutOneLink},
      {"fault: clock jump", &FaultInjector::JumpClock},
      {"fault: join", &FaultInjector::JoinNode},
      {"fault: removal", &FaultInjector::RemoveNode},
      {"fault: drain", &FaultInjector::DrainNode},
      {"fault: busy CPU", &FaultInjector::TakeCpu},
      {"fault: task failure", &FaultInjector::FailTask}};
  if (!fault_name.empty()) {
    std::ranges::copy_if(kinds, std::back_inserter(enabled_kinds_),
                         [&](const FaultKind& kind) { return kind.name.contains(fault_name); });
    if (enabled_kinds_.empty())
      environment.ReportViolation("usage", "no fault has the name '{}'", fault_name);
  }
  const int enabled_percent = environment.DrawElement(std::array{15, 40, 100});
  while (enabled_kinds_.empty()) {
    std::ranges::copy_if(kinds, std::back_inserter(enabled_kinds_), [&](const FaultKind&) {
      return environment.DrawPercent(enabled_percent);
    });
  }
}

void FaultInjector::Run(Duration end_time) {
  end_time_ = end_time;
  environment_.Schedule(environment_.DrawDuration(0us, 2 * mean_interval_), [this] {
    if (environment_.GetTime() >= end_time_) return;
    if (const std::vector<int> nodes = cluster_.ListRunningNodes(); !nodes.empty()) {
      const FaultKind kind = environment_.DrawElement(enabled_kinds_);
      const int node = environment_.DrawElement(nodes);
      if ((this->*kind.inject)(node)) {
        environment_.Log("{} at n{}", kind.name, node);
        environment_.Count(kind.name);
      }
    }
    Run(end_time_);
  });
}

void FaultInjector::ScheduleUndo(Action undo) {
  const Duration limit = environment_.DrawElement(std::array<Duration, 3>{400ms, 3s, 8s});
  environment_.Schedule(
      std::min(environment_.DrawDuration(1ms, limit), end_time_ - environment_.GetTime()),
      std::move(undo));
}

void FaultInjector::ScheduleRestart(int node) {
  ScheduleUndo([this, node] {
    if (!cluster_.GetNode(node).process && node != removed_node_) cluster_.Start(node);
  });
}

bool FaultInjector::CrashNode(int node) {
  cluster_.Crash(node, environment_.DrawPercent(60));
  cluster_.GetNode(node).disk->GetSpanStore().DamageFiles(10);
  ScheduleRestart(node);
  return true;
}

bool FaultInjector::CrashSeveralNodes(int node) {
  const int percent = environment_.DrawElement(std::array{40, 100});
  for (const int other : cluster_.ListRunningNodes()) {
    if (other == node || environment_.DrawPercent(percent)) CrashNode(other);
  }
  return true;
}

// Some nodes miss changes, and then run while those that have the changes are off.
bool FaultInjector::SwapRunningNodes(int node) {
  const Duration delay = environment_.DrawDuration(4s, 8s);
  if (environment_.GetTime() + delay >= end_time_) return false;
  std::vector<int> stale_nodes;
  for (const int other : cluster_.ListRunningNodes()) {
    if (other != node && !environment_.DrawPercent(30)) continue;
    cluster_.Crash(other, environment_.DrawPercent(60));
    stale_nodes.push_back(other);
  }
  environment_.Schedule(delay, [this, stale_nodes]() mutable {
    for (const int other : cluster_.ListRunningNodes()) {
      if (environment_.DrawPercent(50) && EmptyDisk(other)) {
        stale_nodes.push_back(other);
      } else {
        CrashNode(other);
      }
    }
    for (const int stale : stale_nodes) {
      if (!cluster_.GetNode(stale).process && stale != removed_node_) cluster_.Start(stale);
    }
  });
  return true;
}

bool FaultInjector::PauseNode(int node) {
  if (!cluster_.GetNode(node).IsActive()) return false;
  cluster_.Pause(node);
  ScheduleUndo([this, node, incarnation = cluster_.GetNode(node).incarnation] {
    const SimulatedNode& paused = cluster_.GetNode(node);
    if (paused.process && paused.incarnation == incarnation) cluster_.Resume(node);
  });
  return true;
}

// Trusts what the stores report, so a store that reports its restoration too early loses a record.
bool FaultInjector::CanLoseDisk(int node) const {
  if (has_corrupt_disk_ || node == removed_node_) return false;
  bool is_removal_repaired = !removed_node_;
  for (int index = 0; index < cluster_.CountNodes(); ++index) {
    const SimulatedNode& other = cluster_.GetNode(index);
    if (index == removed_node_) continue;
    const wire::StoreState state = other.disk->LoadSnapshot().state;
    const bool is_restored = state.is_restored() && !state.voter().needs_catch_up() &&
                             state.disk_id() != rolled_back_disk_id_;
    if (index != node && !other.lost_disks.empty() && !is_restored) return false;
    is_removal_repaired |= state.is_restored() && state.retired_digest() != 0;
  }
  return is_removal_repaired;
}

bool FaultInjector::EmptyDisk(int node) {
  if (!CanLoseDisk(node)) return false;
  CrashNode(node);
  cluster_.ReplaceDisk(node);
  return true;
}

// True if every quorum has a peer that saw the store get further than `backup`.
bool FaultInjector::IsRollbackDetectable(int node, const wire::StoreState& backup) const {
  if (HasMajority(backup.voter().configuration().nodes(), {GetNodeId(node)})) return false;
  for (int index = 0; index < cluster_.CountNodes(); ++index) {
    const SimulatedNode& peer = cluster_.GetNode(index);
    if (index == node || index == removed_node_ || !peer.has_joined) continue;
    const auto positions = peer.disk->LoadSnapshot().state.voter().peer_positions();
    const auto known = positions.find(GetNodeId(node));
    if (known == positions.end() || known->second.disk_id() != backup.disk_id() ||
        known->second.version() <= backup.version())
      return false;
  }
  return true;
}

bool FaultInjector::RestoreBackup(int node) {
  if (!CanLoseDisk(node)) return false;
  const SimulatedNode& source = cluster_.GetNode(node);
  ScheduleUndo([this, node, backup = source.disk->CreateBackup(),
                members = source.core->GetMembership().ListMembers()]() mutable {
    if (!cluster_.GetNode(node).process || !CanLoseDisk(node)) return;
    wire::StoreState state = backup->LoadSnapshot().state;
    const bool is_announced = !IsRollbackDetectable(node, state) || environment_.DrawPercent(20);
    environment_.Log("n{} gets a backup of version {}, announced: {}", node, state.version(),
                     is_announced);
    environment_.Count(is_announced ? "disk: announced backup" : "disk: unannounced backup");
    rolled_back_disk_id_ = state.disk_id();
    if (is_announced) {
      MarkStoreAsCopy(state);
      backup->SaveState(state);
    }
    CrashNode(node);
    cluster_.RestoreDisk(node, std::move(backup), std::move(members));
  });
  return true;
}

bool FaultInjector::CorruptDisk(int node) {
  if (!CanLoseDisk(node)) return false;
  has_corrupt_disk_ = true;
  cluster_.GetNode(node).disk->Corrupt();
  ScheduleUndo([this, node] {
    has_corrupt_disk_ = false;
    if (cluster_.GetNode(node).process) cluster_.Crash(node, /*is_silent=*/false);
    cluster_.ReplaceDisk(node);
    cluster_.Start(node);
  });
  return true;
}

bool FaultInjector::FillDisk(int node) {
  cluster_.GetNode(node).disk->SetFull(true);
  ScheduleUndo([this, node] { cluster_.GetNode(node).disk->SetFull(false); });
  return true;
}

bool FaultInjector::SlowDisk(int node) {
  cluster_.GetNode(node).disk->SetSlow(true);
  ScheduleUndo([this, node] { cluster_.GetNode(node).disk->SetSlow(false); });
  return true;
}

bool FaultInjector::SlowLink(int node) {
  const auto set_rate = [this, node](double bits_per_second) {
    Network& network = cluster_.GetNetwork();
    network.SetLink(node, {bits_per_second, network.GetLink(node).max_jitter});
    // The measurement lags behind the change.
    environment_.Schedule(environment_.DrawDuration(200ms, 1500ms), [this, node] {
      const double rate = cluster_.GetNetwork().GetLink(node).bits_per_second;
      cluster_.PostInput(node, MembershipInput(LinkRatesMeasured{rate, rate}));
    });
  };
  set_rate(environment_.DrawInteger(500, 4000) * 1e3);
  ScheduleUndo([=, this] { set_rate(cluster_.GetNode(node).ordinary_link.bits_per_second); });
  return true;
}

bool FaultInjector::DelayLink(int node) {
  const auto set_jitter = [this, node](Duration max_jitter) {
    Network& network = cluster_.GetNetwork();
    network.SetLink(node, {network.GetLink(node).bits_per_second, max_jitter});
  };
  set_jitter(environment_.DrawDuration(100ms, 1200ms));
  ScheduleUndo([=, this] { set_jitter(cluster_.GetNode(node).ordinary_link.max_jitter); });
  return true;
}

bool FaultInjector::ResetConnections(int node) {
  for (const int peer : cluster_.ListRunningNodes()) {
    if (environment_.DrawPercent(60)) cluster_.GetNetwork().ResetConnection(node, peer);
  }
  return true;
}

void FaultInjector::BlockLinks(const std::vector<std::pair<int, int>>& directions) {
  for (const auto& [sender, receiver] : directions) cluster_.GetNetwork().Block(sender, receiver);
  ScheduleUndo([this, directions] {
    const bool has_timed_out = environment_.DrawPercent(50);
    for (const auto& [sender, receiver] : directions) {
      if (has_timed_out) cluster_.GetNetwork().ResetConnection(sender, receiver);
      cluster_.GetNetwork().Unblock(sender, receiver);
    }
  });
}

bool FaultInjector::PartitionNetwork(int node) {
  const uint64_t sides = environment_.DrawBits() | uint64_t{1} << node;
  std::vector<std::pair<int, int>> directions;
  for (int sender = 0; sender < cluster_.CountNodes(); ++sender) {
    for (int receiver = 0; receiver < cluster_.CountNodes(); ++receiver) {
      if ((sides >> sender & 1) != (sides >> receiver & 1))
        directions.emplace_back(sender, receiver);
    }
  }
  BlockLinks(directions);
  return !directions.empty();
}

bool FaultInjector::PartitionOneWay(int node) {
  const bool blocks_sending = environment_.DrawPercent(50);
  std::vector<std::pair<int, int>> directions;
  for (int peer = 0; peer < cluster_.CountNodes(); ++peer) {
    if (peer == node || environment_.DrawPercent(20)) continue;
    directions.push_back(blocks_sending ? std::pair(node, peer) : std::pair(peer, node));
  }
  BlockLinks(directions);
  return !directions.empty();
}

bool FaultInjector::CutOneLink(int node) {
  const int peer = environment_.DrawElement(cluster_.ListRunningNodes());
  if (peer != node) BlockLinks({{node, peer}, {peer, node}});
  return peer != node;
}

bool FaultInjector::JumpClock(int node) {
  const Duration limit = environment_.DrawElement(std::array<Duration, 2>{10s, 24h * 400});
  cluster_.GetNode(node).wall_clock_offset_ms = environment_.DrawDuration(-limit, limit) / 1ms;
  return true;
}

bool FaultInjector::JoinNode(int /*node*/) {
  const int last = cluster_.CountNodes() - 1;
  if (cluster_.GetNode(last).has_joined) return false;
  cluster_.Start(last);
  return true;
}

// The first two nodes stay, so that commits remain possible.
bool FaultInjector::RemoveNode(int node) {
  if (node < 2 || removed_node_ || !CanLoseDisk(node)) return false;
  removed_node_ = node;
  if (environment_.DrawPercent(50)) {
    StopRemovedNode(node);
    cluster_.ReplaceDisk(node);
  } else {
    environment_.Count("fault: removal of a running node");
    environment_.Schedule(end_time_ - environment_.GetTime(),
                          [this, node] { StopRemovedNode(node); });
  }
  WriteRemoval(node);
  return true;
}

void FaultInjector::StopRemovedNode(int node) {
  if (cluster_.GetNode(node).process) cluster_.Crash(node, environment_.DrawPercent(50));
}

// Only a restored store shows the cluster that every record has two copies.
bool FaultInjector::HasRestoredStore() const {
  for (int index = 0; index < cluster_.CountNodes(); ++index) {
    if (index != removed_node_ && cluster_.GetNode(index).disk->LoadSnapshot().state.is_restored())
      return true;
  }
  return false;
}

// The operator accepts a loss only if the cluster cannot rule it out; CanLoseDisk has. Any other
// refusal must end with the faults, or the final check fails.
void FaultInjector::WriteRemoval(int node, bool accepts_record_loss) {
  environment_.Schedule(environment_.DrawDuration(1ms, 500ms), [=, this] {
    if (!cluster_.GetNode(0).process) return WriteRemoval(node, accepts_record_loss);
    RegistryChange change{.writes = {{"removed/" + GetNodeId(node), "1"}},
                          .accepts_record_loss = accepts_record_loss};
    cluster_.StartCall(
        0, ChangeRegistryCall{.build_change = [change](const RegistryReader&) { return change; }},
        [=, this](const std::optional<ClientEvent>& event) {
          const CallFailed* failure = event ? std::get_if<CallFailed>(&*event) : nullptr;
          is_removal_confirmed_ = event && failure == nullptr;
          if (is_removal_confirmed_) return;
          const bool is_refused = failure != nullptr && failure->error.code == ErrorCode::kConflict;
          if (is_refused) environment_.Count("client: removal refused");
          WriteRemoval(node, accepts_record_loss || (is_refused && !HasRestoredStore()));
        });
  });
}

std::optional<std::string> FaultInjector::FindPendingRemoval() const {
  if (!removed_node_ || is_removal_confirmed_) return std::nullopt;
  return fmt::format("the removal of n{} is not confirmed", *removed_node_);
}

bool FaultInjector::DrainNode(int node) {
  cluster_.PostInput(node, MembershipInput(DrainRequested{true}));
  ScheduleUndo([this, node] {
    if (environment_.DrawPercent(50) || !cluster_.GetNode(node).process) {
      cluster_.PostInput(node, MembershipInput(DrainRequested{false}));
    } else {
      cluster_.Crash(node, /*is_silent=*/false);
      ScheduleRestart(node);
    }
  });
  return true;
}

bool FaultInjector::TakeCpu(int node) {
  const auto set_share = [this, node](double cpu_share) {
    if (!cluster_.GetNode(node).process) return;
    cluster_.GetNode(node).executor->SetCpuShare(cpu_share);
    cluster_.PostInput(node, MembershipInput(CpuShareMeasured{cpu_share}));
  };
  set_share(environment_.DrawInteger(10, 50) / 100.0);
  ScheduleUndo([=] { set_share(1); });
  return true;
}

bool FaultInjector::FailTask(int node) {
  FakeExecutor& executor = *cluster_.GetNode(node).executor;
  const bool has_task = executor.CountTasks() > 0;
  executor.FailRandomTask();
  return has_task;
}

}  // namespace seqsplit::simulator
