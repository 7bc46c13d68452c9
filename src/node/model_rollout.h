#pragma once

#include <chrono>
#include <optional>

#include "cluster/cluster_service.h"
#include "cluster/node_core.h"
#include "node/node_state.pb.h"

namespace seqsplit {

// True if the cluster has confirmed a model change that a node which runs `loaded` has missed.
bool IsModelReplaced(const wire::ModelIdentity& loaded, const RegistryReader& read_registry);

// Confirms the latest model change in the registry once every reachable node has followed it. Runs
// on the event loop.
class ModelRollout {
 public:
  // The references must outlive this object.
  ModelRollout(const NodeCore& core, ClusterService& service, std::string model_hash)
      : core_(core), service_(service), model_hash_(std::move(model_hash)) {}

  void UpdateRegistry();

  // False while the latest accepted change is not confirmed.
  bool IsConfirmed() const;

 private:
  const NodeCore& core_;
  ClusterService& service_;
  const std::string model_hash_;
  // Since this time, every reachable node has run this node's model.
  std::optional<std::chrono::steady_clock::time_point> agreement_start_time_;
  bool is_writing_ = false;
};

}  // namespace seqsplit
