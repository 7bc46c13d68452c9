#include "model/model_config.h"

#include <cmath>
#include <numbers>
#include <string_view>

namespace seqsplit {

Status ValidateModelShape(const ModelShape& shape) {
  struct Dimension {
    std::string_view name;
    int value;
    int limit;
    int multiple = 1;
  };
  // The limits keep every size within its integer type, int32 dot products included.
  std::vector<Dimension> dimensions = {{"layer count", shape.layer_count, kMaxModelLayerCount},
                                       {"hidden size", shape.hidden_size, 1 << 16, 64},

                                       {"query head count", shape.query_head_count, 512},
                                       {"KV head count", shape.kv_head_count, 512},
                                       {"head size", shape.head_size, 128, 64},
                                       {"vocabulary size", shape.vocabulary_size, 1 << 21},
                                       {"position count", shape.max_position_count, 1 << 24}};
  for (const LayerShape& layer : shape.layer_pattern) {
    dimensions.insert(dimensions.end(),
                      {{"feed-forward size", layer.feed_forward_size, 1 << 16, 64},
                       {"expert count", layer.expert_count, 512},
                       {"active expert count", layer.active_expert_count, layer.expert_count}});
  }
  for (const Dimension& dimension : dimensions) {
    if (dimension.value < 1 || dimension.value > dimension.limit) {
      return MakeError(ErrorCode::kUnsupported, "{} {} is not supported: it must be 1 to {}",
                       dimension.name, dimension.value, dimension.limit);
    }
    if (dimension.value % dimension.multiple != 0) {
      return MakeError(ErrorCode::kUnsupported,
                       "{} {} is not supported: it must be a multiple of {}", dimension.name,
                       dimension.value, dimension.multiple);
    }
  }
  if (shape.query_head_count % shape.kv_head_count != 0) {
    return MakeError(ErrorCode::kUnsupported,
                     "query head count {} is not a multiple of KV head count {}",
                     shape.query_head_count, shape.kv_head_count);
  }
  return {};
}

Status ValidateModelConstants(const ModelConfig& config) {
  for (const double frequency : config.rope_frequencies) {
    if (frequency >= 0 && frequency <= std::numbers::pi) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "the RoPE settings give {} radians per position; expected at most pi",
                     frequency);
  }
  if (!(config.rope_magnitude > 0 && config.rope_magnitude <= 16)) {
    return MakeError(
        ErrorCode::kInvalidArgument,
        "the RoPE settings give an attention factor of {}; expected above 0 and at most 16",
        config.rope_magnitude);
  }
  if (std::isfinite(config.logit_multiplier)) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the logit scale has no finite reciprocal");
}

float ComputeDefaultAttentionMultiplier(int head_size) {
  return static_cast<float>(1 / std::sqrt(static_cast<double>(head_size)));
}

}  // namespace seqsplit
