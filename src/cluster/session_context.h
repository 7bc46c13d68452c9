#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <cstdint>
#include <functional>
#include <utility>

#include "cluster/context_tags.h"
#include "cluster/outbox.h"
#include "cluster/planner.h"
#include "cluster/registry_reader.h"
#include "cluster/timing.h"
#include "cluster/view.h"

namespace seqsplit {

// A session is saved to disk if the seconds that one node needs to recompute it, times the seconds
// that its answer is expected to continue, reach this value for each byte to write.
inline constexpr double kMinSavingBenefit = 1e-6;

// What the gateway, scheduler and worker of one node share. NodeCore owns it and its referents.
struct SessionContext {
  CoreContext& core;
  const ClusterView& view;
  const Planner& planner;
  Duration default_deadline;
  // Starts at a random value, so that a restarted node does not repeat an ID.
  uint64_t last_id;
  Balancing balancing = Balancing::kAuto;
  Duration retention_period{0};  // Unless it is 0, no unused span is kept for longer.
  Timing timing;
  double min_saving_benefit = kMinSavingBenefit;
  bool keeps_spares = true;  // Only a simulation of the loss of every copy clears it.
  // True if this node's catalog has the deletion of the record or the purge of the principal.
  std::function<bool(const std::string& response_id, const std::string& principal)> is_deleted =
      [](const std::string&, const std::string&) { return false; };
  // True if this node's catalog has the deletion of the blob or of its owner.
  std::function<bool(const BlobTag& blob)> is_blob_deleted = [](const BlobTag&) { return false; };
  // Reads the registry that this node has last learned.
  RegistryReader read_registry = [](const std::string&) { return RegistryEntries(); };
  // False if an admin keeps the header's person or group off worker nodes.
  std::function<bool(const wire::ResponseHeader&)> may_use_workers =
      [](const wire::ResponseHeader&) { return true; };
  bool is_model_replaced = false;  // See CoreSettings.

  // True if no context with `prefix_keys`, as in SpanOwner, may stay cached after its job.
  bool HasDeletedBlob(const auto& prefix_keys) const {
    return std::ranges::any_of(prefix_keys, [this](const std::string& key) {
      const std::optional<BlobTag> blob = ParseBlobTag(key);
      return blob && is_blob_deleted(*blob);
    });
  }

  Instant GetTime() const { return core.now; }
  const ModelShape& GetModel() const { return planner.GetSettings().model; }
  const NodeView& GetSelf() const { return view.nodes.at(view.self); }
  uint64_t CreateId() { return ++last_id; }

  // Returns the time after `delay` on the schedule clock. It advances that, so that no two jobs
  // tie.
  Duration CreateDueTime(Duration delay) {
    core.NoteScheduleTime(core.GetScheduleTime() + Duration(1));
    return core.GetScheduleTime() + delay;
  }

  // Queues an empty message. The reference is valid until the next message is queued.
  wire::SessionMessage& AddMessage(const NodeId& destination, Lane lane = Lane::kControl) {
    core.outbox.messages.push_back({.destination = destination, .lane = lane});
    return *core.outbox.messages.back().envelope.mutable_session();
  }

  // Queues `message` for every reachable node but the worker nodes, this one included.
  void BroadcastMessage(const wire::SessionMessage& message) {
    for (const auto& [node, state] : view.nodes) {
      if (state.is_reachable && state.parent.empty()) AddMessage(node) = message;
    }
  }

  template <typename... Arguments>
  void AddLogEntry(LogEntry::Level level, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
    core.outbox.log_entries.push_back(
        {level, fmt::format(format, std::forward<Arguments>(arguments)...)});
  }
};

}  // namespace seqsplit
