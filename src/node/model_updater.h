#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <thread>

#include "node/model_copier.h"
#include "node/state_file.h"

namespace seqsplit {

// Keeps a running node on the cluster's model, on a thread of its own. It first confirms the loaded
// model against the peers' and then follows each ModelChange. Thread-safe.
class ModelUpdater {
 public:
  // They run on the updater's thread.
  struct Callbacks {
    // Fails with kConflict if the cluster runs another model than the loaded one.
    std::function<void(Status)> on_confirmation;
    // The state file names a new model, which the node must restart to load.
    std::function<void()> on_new_model;
    // The registry must take this entry in place of a change that this node could not load.
    std::function<void(const wire::ModelChange&)> on_withdrawal;
  };

  // The references must outlive the updater. The destructor waits for a download in progress.
  ModelUpdater(PeerClient& client, const NodeSettings& settings, StateFile& state_file,
               LocatedModel loaded, bool is_confirmed, Callbacks callbacks);

  // Reports the registry's latest ModelChange.
  void RequestChange(const wire::ModelChange& change);

  // Returns the identity of the loaded model and whether it is confirmed.
  wire::ModelOffer DescribeModel() const;

  // Returns {"model", "state": "preparing", "completed" or "failed", "error"} for the latest
  // ModelChange, or null if there is none.
  nlohmann::json DescribeChange() const;

 private:
  void RunUpdates(const std::stop_token& stop);
  Status ConfirmModel(const std::stop_token& stop);
  void WithdrawChange(const wire::ModelChange& change, const Error& error) const;
  Result<LocatedModel> PrepareChange(const wire::ModelChange& change, const std::stop_token& stop);

  PeerClient& client_;
  const NodeSettings& settings_;
  StateFile& state_file_;
  const Callbacks callbacks_;
  mutable std::mutex mutex_;
  std::condition_variable_any has_change_;
  LocatedModel loaded_;
  bool is_confirmed_;
  wire::ModelChange change_;

  std::stop_source change_stop_;  // Ends the work on a superseded change.
  std::jthread thread_;
};

// Records `model` as the one that the node loads from now on.
void SaveModelChoice(StateFile& state_file, const NodeSettings& settings,
                     const LocatedModel& model);

}  // namespace seqsplit
