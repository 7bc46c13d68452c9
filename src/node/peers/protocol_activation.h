#pragma once

#include <chrono>
#include <nlohmann/json_fwd.hpp>

#include "cluster/cluster_service.h"
#include "cluster/node_core.h"
#include "net/transport.h"

namespace seqsplit {

// Returns the value of kProtocolVersionKey, or 0.
uint32_t ReadActivatedProtocolVersion(const NodeCore& core);

// Fails with kUnsupported if the cluster has activated a version that this program lacks.
Status CheckActivatedProtocolVersion(const NodeCore& core);

// Activates the greatest version of the peer protocol that all storage nodes offer, once they are
// all reachable. Used on the event loop's thread. The references must outlive this object.
class ProtocolActivation {
 public:
  ProtocolActivation(const NodeCore& core, const Transport& transport, ClusterService& service)
      : core_(core), transport_(transport), service_(service) {}

  void UpdateRegistry();

  // Returns the `protocol` object of `GET /v1/cluster`.
  nlohmann::json DescribeVersions() const;

 private:
  // Returns this node's offer too.
  std::map<NodeId, ProtocolOffer> ListOffers() const;
  // Returns 0 unless every storage node is reachable.
  uint32_t FindCommonVersion() const;

  const NodeCore& core_;
  const Transport& transport_;
  ClusterService& service_;
  uint32_t common_version_ = 0;
  std::chrono::steady_clock::time_point agreement_start_time_;
  uint32_t logged_version_ = 0;
  bool is_writing_ = false;
};

}  // namespace seqsplit
