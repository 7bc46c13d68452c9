#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <thread>

#include "cluster/client_call.h"
#include "node/model_check.h"
#include "node/model_copier.h"
#include "node/state_file.h"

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

  // The references must outlive the updater. The destructor waits for a download in progress.
  ModelUpdater(PeerClient& client, const NodeSettings& settings, StateFile& state_file,
               LocatedModel loaded, bool is_confirmed, Callbacks callbacks);

  // Reports the registry's latest ModelChange. `memory_limits` has the reachable nodes.
  void RequestChange(const wire::ModelChange& change, const MemoryLimits& memory_limits);

  // Returns the call that replaces the latest ModelChange in the registry, if this node is its
  // source and has failed to load it.
  std::optional<ChangeRegistryCall> BuildWithdrawal() const;

  // Returns the identity of the loaded model, whether it is confirmed, and a failed change.
  wire::ModelOffer DescribeModel() const;

  // Returns {"model", "state": "preparing", "completed" or "failed", "error"} for the latest
  // ModelChange, or null if there is none.
  nlohmann::json DescribeChange() const;

 private:
  void RunUpdates(const std::stop_token& stop);
  Status ConfirmModel(const std::stop_token& stop);
  // Returns why this node could not follow the change, or an empty string.
  std::string FindFailure(const std::string& change_id) const;
  void WaitForTurn(const wire::ModelChange& change, const MemoryLimits& peers,
                   const std::stop_token& stop);
  Result<LocatedModel> PrepareChange(const wire::ModelChange& change,
                                     const MemoryLimits& memory_limits,
                                     const std::stop_token& stop);

  PeerClient& client_;
  const NodeSettings& settings_;
  StateFile& state_file_;
  const Callbacks callbacks_;
  mutable std::mutex mutex_;
  std::condition_variable_any has_change_;
  LocatedModel loaded_;
  bool is_confirmed_;
  wire::ModelChange change_;
  MemoryLimits memory_limits_;  // When change_ arrived.

  std::stop_source change_stop_;  // Ends the work on a superseded change.
  std::jthread thread_;
};

// Records `model` as the one that the node loads from now on.
void SaveModelChoice(StateFile& state_file, const NodeSettings& settings,
                     const LocatedModel& model);

// Logs and records that this node cannot follow a change, so that it does not try it again.
void SaveModelFailure(StateFile& state_file, const std::string& change_id, const Error& error);

}  // namespace seqsplit
