#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "calibration/stage_runner.h"
#include "cluster/types.h"
#include "node/calibration_state.pb.h"

namespace seqsplit {

// A work unit, without the means to compute it.
struct UnitSummary {
  std::string key;
  std::string group;  // One node runs all units of a group, because they share a sample.
  double cost = 0;
};

// One node's copy of the results and claims of a measurement that several nodes share. Each node
// writes only its own WorkShare. Results are deterministic, so a lost or duplicate claim costs only
// time. It has no I/O. Thread-safe.
class SharedWorkLog {
 public:
  using Incarnations = std::map<NodeId, uint64_t>;

  // Shares of other documents are ignored.
  SharedWorkLog(NodeId self, uint64_t incarnation, const std::string& documents_hash);

  // `working_nodes` are those that can compute now. The others' claims do not count.
  void MergeShares(std::map<NodeId, wire::WorkShare> shares, Incarnations working_nodes);

  // Returns this node's share, if the latest MergeShares lacked any of it.
  std::optional<wire::WorkShare> FindUnsavedShare() const;

  // Claims the group of a unit that has no result, and returns that unit's index. Of two nodes that
  // claim one group, the one with the lower ID keeps it. Without a unit that is unclaimed and for
  // which can_run(index) holds, it releases this node's claim.
  //
  // `stalled_seconds` is how long this node has waited without a result from another. If that is
  // many times a unit's mean time, it ignores their claims, so that a slow node delays no stage.
  std::optional<size_t> ClaimUnit(std::span<const UnitSummary> units, double stalled_seconds,
                                  const std::function<bool(size_t index)>& can_run);
  void ReleaseClaim();

  void StoreResult(const UnitSummary& unit, const nlohmann::json& result, double seconds);

  // Returns nothing unless every unit has a result.
  std::optional<std::vector<nlohmann::json>> FindResults(std::span<const UnitSummary> units) const;

  // Returns the cost of the units that have a result, among all that were passed to ClaimUnit.
  double SumCompletedCost() const;
  // Returns the cost that the working nodes complete in a second, or 0 before the first result.
  double EstimateCostRate() const;

 private:
  struct Totals {
    int unit_count = 0;
    double cost = 0;
    double seconds = 0;
  };

  // These require `mutex_`.
  Totals SumSavedShares() const;
  bool IsClaimedByPeer(const std::string& group) const;

  const NodeId self_;
  mutable std::mutex mutex_;
  wire::WorkShare own_share_;
  std::map<NodeId, wire::WorkShare> saved_shares_;
  Incarnations working_nodes_;
  std::map<std::string, std::string> results_;
  std::map<std::string, double> unit_costs_;
};

}  // namespace seqsplit
