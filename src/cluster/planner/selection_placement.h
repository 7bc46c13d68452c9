#pragma once

// Decides which nodes run the parts of a passage selection, and predicts its time. See
// journal/selection-latency.md.

#include <map>
#include <set>
#include <vector>

#include "cluster/view.h"
#include "plan/calibration.h"
#include "plan/model_shape.h"

namespace seqsplit {

// The cost of a routing probe or of an expansion.
struct ModelTaskCost {
  double operation_count = 0;
  double weight_byte_count = 0;

  double PredictSeconds(const NodeView& node) const;
};

ModelTaskCost EstimateRequestProbeCost(const ModelShape& shape, size_t request_byte_count);
ModelTaskCost EstimateLineProbeCost(const ModelShape& shape, size_t line_count);
ModelTaskCost EstimateExpansionCost();

// The remaining time of the model tasks that `view.self` has given to each node.
using BusySeconds = std::map<NodeId, double>;

struct ModelTaskPlacement {
  NodeId node;
  double finish_seconds = 0;  // Until `view.self` has the result.
};

// Prefers nodes that finish early, and that neither the embedding nor another request needs.
ModelTaskPlacement PlaceModelTask(const ClusterView& view, const ModelTaskCost& cost,
                                  const BusySeconds& busy_seconds,
                                  const std::set<NodeId>& excluded_peers = {});

struct EmbeddingShare {
  NodeId peer;
  size_t text_count = 0;
};

// Returns how many of `text_count` texts each peer embeds, so that all embeddings arrive when
// `view.self` has embedded the rest.
std::vector<EmbeddingShare> DivideEmbeddingWork(const ClusterView& view, size_t text_count,
                                                const BusySeconds& busy_seconds = {});

// Returns the time from a request's last byte to its plan request, for a question about an uncached
// file. It is the mean over the gateways.
Duration PredictSelectionTime(ClusterView view, const ModelShape& shape,
                              const CalibrationTable& calibration, int document_token_count);

}  // namespace seqsplit
