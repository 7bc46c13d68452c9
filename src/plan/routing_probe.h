#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <vector>

#include "plan/model_shape.h"

namespace seqsplit {

class JsonFields;

inline int CountRequestFeatures(const ModelShape& shape) { return 2 * shape.hidden_size; }
inline int CountLineFeatures(const ModelShape& shape) { return shape.hidden_size; }

// A logistic regression.
struct ProbeHead {
  std::vector<int16_t> weights;  // One for each feature, in units of `weight_scale`.
  double weight_scale = 0;
  double bias = 0;

  // `features` has the size of `weights`.
  double ComputeLogit(std::span<const float> features) const;
  bool operator==(const ProbeHead&) const = default;
};

// Regressions on the model's state after `layer_count` layers.
struct LinearProbe {
  int layer_count = 0;
  std::vector<ProbeHead> heads;
  // The first head permits text to be dropped, so its logit must exceed this instead of 0.
  double threshold = 0;
  // The shares of held-out examples of the first head's two classes that exceed `threshold`.
  double true_positive_rate = 0;
  double false_positive_rate = 0;

  bool operator==(const LinearProbe&) const = default;
};

// Decides from the model's own state what a request needs, and where it is in plain text.
struct RoutingProbe {
  LinearProbe request_probe;
  LinearProbe line_probe;

  // False if it failed its held-out check, and so has no heads, or if it does not fit `shape`.
  bool IsUsable(const ModelShape& shape) const;
  bool operator==(const RoutingProbe&) const = default;
};

// Returns a probe without heads, with the layer counts for `shape`.
RoutingProbe BuildEmptyRoutingProbe(const ModelShape& shape);

// Returns a probe that takes the time of a fitted one, for a model with random weights. It finds
// only lines of a document, and is uncertain about every request.
RoutingProbe BuildTimingRoutingProbe(const ModelShape& shape);

nlohmann::ordered_json EncodeProbeHead(const ProbeHead& head);
// Records any error in `fields`.
ProbeHead DecodeProbeHead(const JsonFields& fields);

nlohmann::ordered_json EncodeRoutingProbe(const RoutingProbe& probe);
// Records any error in `fields`. Returns null for another kProbeFeatureVersion.
std::shared_ptr<const RoutingProbe> DecodeRoutingProbe(const JsonFields& fields);

}  // namespace seqsplit
