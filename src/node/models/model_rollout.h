#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster_service.h"
#include "cluster/node_core.h"
#include "node/node_state.pb.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// The model hash omits the sampling defaults, and a model change can change only those.
uint64_t HashSamplingDefaults(const Tokenizer& tokenizer);

// Returns the IDs of the changes that nodes have accepted since the confirmed one.
std::vector<std::string> ListUnconfirmedChanges(const RegistryReader& read_registry);

// True if the cluster has confirmed a model change that a node which runs `loaded` has missed.
bool IsModelReplaced(const wire::ModelIdentity& loaded, uint64_t sampling_defaults_hash,
                     const RegistryReader& read_registry);

// Confirms the latest model change in the registry once every reachable node has followed it. Runs
// on the event loop.
class ModelRollout {
 public:
  // The references must outlive this object.
  ModelRollout(const NodeCore& core, ClusterService& service) : core_(core), service_(service) {}

  void UpdateRegistry(const wire::ModelIdentity& loaded);

  // False while the latest accepted change is not confirmed.
  bool IsConfirmed() const;

 private:
  const NodeCore& core_;
  ClusterService& service_;
  // Since this time, every reachable node has run this node's model.
  std::optional<std::chrono::steady_clock::time_point> agreement_start_time_;
  bool is_writing_ = false;
};

}  // namespace seqsplit
