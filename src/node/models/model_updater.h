#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <thread>

#include "cluster/client_call.h"
#include "node/models/model_check.h"
#include "node/models/model_copier.h"
#include "node/storage/state_file.h"

namespace seqsplit {

// Keeps a running node on the cluster's model, on a thread of its own. It first confirms the loaded
// model against the peers' and then follows each ModelChange: the source first, and then the other
// nodes one at a time. Thread-safe.
class ModelUpdater {
 public:
  // They run on the updater's thread.
  struct Callbacks {
    // Fails with kConflict if the cluster runs another model than the loaded one.
    std::function<void(Status)> on_confirmation;
    // The state file has a ModelTrial, which the node must restart to load.
    std::function<void()> on_new_model;
  };

  // The references must outlive the updater.
  ModelUpdater(PeerClient& client, const NodeSettings& settings, StateFile& state_file,
               LocatedModel loaded, bool is_confirmed, Callbacks callbacks);

  // Reports the registry's latest ModelChange, and the latest one that a node has started with.
  // `memory_limits` has the reachable nodes.
  void RequestChange(const wire::ModelChange& change, const wire::ModelChange& accepted_change,
                     const MemoryLimits& memory_limits);

  // Returns the call that reports this node's outcome of the latest ModelChange, unless a node has
  // accepted it: the acceptance if this node has started with the model, or the withdrawal if it is
  // the source and has failed to load it. If a restore has left the registry without a ModelChange,
  // the call writes the one of the loaded model again.
  std::optional<ChangeRegistryCall> BuildOutcomeReport() const;

  // Returns the identity of the loaded model, whether it is confirmed, and a failed change.
  wire::ModelOffer DescribeModel() const;

  // Returns {"model", "state": "preparing", "completed" or "failed", "error"} for the latest
  // ModelChange, or null if there is none.
  nlohmann::json DescribeChange() const;

 private:
  struct Attempt {
    wire::ModelChange change;
    std::string accepted_model_hash;  // Empty if no node has accepted the change.
    bool is_first_attempt = false;
    MemoryLimits memory_limits;
  };

  void RunUpdates(const std::stop_token& stop);
  Status ConfirmModel(const std::stop_token& stop);
  // These need mutex_.
  bool IsAccepted() const;
  bool IsLoaded() const;
  bool IsFirstAttempt() const;  // This node is the source, and no node has accepted the change.
  // Returns why this node could not follow the change, or an empty string.
  std::string FindFailure() const;

  Status FollowChange(const Attempt& attempt, const std::stop_token& stop);
  void WaitForTurn(const wire::ModelChange& change, const MemoryLimits& peers,
                   const std::stop_token& stop);
  Result<LocatedModel> PrepareChange(const Attempt& attempt, const std::stop_token& stop);

  PeerClient& client_;
  const NodeSettings& settings_;
  StateFile& state_file_;
  const Callbacks callbacks_;
  mutable std::mutex mutex_;
  std::condition_variable_any has_change_;
  LocatedModel loaded_;
  bool is_confirmed_;
  wire::ModelChange change_;
  wire::ModelChange accepted_change_;
  std::optional<Attempt> pending_attempt_;

  std::stop_source change_stop_;  // Ends the work on a superseded change.
  std::jthread thread_;
};

// Records `model` in `state` as the one that the node loads from now on.
void SetModelChoice(wire::NodeState& state, const NodeSettings& settings,
                    const LocatedModel& model);

// The same for a choice that the node would make again after a restart.
void SaveModelChoice(StateFile& state_file, const NodeSettings& settings,
                     const LocatedModel& model);

// Logs and records that this node cannot follow a change, so that it does not try it again.
void SaveModelFailure(StateFile& state_file, wire::ModelTrial trial, const Error& error);

}  // namespace seqsplit
