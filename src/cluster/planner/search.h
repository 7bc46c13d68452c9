#pragma once

// The searches behind Planner::ProposePlan and Planner::PlaceResponse.

#include <optional>
#include <span>
#include <vector>

#include "cluster/planner.h"
#include "cluster/planner/cost_model.h"
#include "cluster/planner/node_capacity.h"

namespace seqsplit {

// Compression settings that a plan may use.
struct CompressionOption {
  CalibratedSettings settings;
  CostModel cost_model;  // Without 7-bit rows.

  bool HasSevenBitDocuments() const { return settings.compression.has_seven_bit_documents; }
};

// What the searches derive from PlannerSettings once.
struct PlannerModels {
  std::vector<CompressionOption> options;  // The first is lossless.
  DecodeModel decode_model;
};

// Returns the step that `request` names, or null if it names none that the selection floor permits.
const SelectionStep* FindSelectionStep(const PlannerSettings& settings, const NewRequest& request);

// Returns the lower of the step's scores that apply under `compression`, or 0 if the step is null
// or one is unmeasured.
double GetSelectionScore(const SelectionStep* step, const CompressionSettings& compression);

// A selection step's score holds only with as many bytes as its answers were scored with. Returns
// true if `option` has those and reaches the selection floor, or if `selection_step` is null.
bool IsScoredWithSelection(const PlannerSettings& settings, const CompressionOption& option,
                           const SelectionStep* selection_step);

// Returns the best plan among those predicted to take at most `time_limit`, or else the fastest.
// Returns nothing if the nodes lack the memory or the decode capacity for every plan.
std::optional<Proposal> SearchPlans(const PlannerSettings& settings, const PlannerModels& models,
                                    std::span<const NodeCapacity> nodes, const NewRequest& request,
                                    Duration time_limit);

// Returns the best placement, or nothing if the nodes lack the memory for it.
std::optional<Placement> SearchPlacements(const CostModel& cost_model,
                                          std::vector<NodeCapacity> nodes,
                                          const PlacementRequest& request,
                                          std::optional<int> required_owner);

// Returns the longest stage from the first missing position, or nothing if not even a block fits.
// `nodes` is not empty.
std::optional<Placement> SearchRebuildStage(const CostModel& cost_model,
                                            std::vector<NodeCapacity> nodes,
                                            const PlacementRequest& request);

}  // namespace seqsplit
