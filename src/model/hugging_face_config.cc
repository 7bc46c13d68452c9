#include "model/hugging_face_config.h"

#include <numbers>

#include "kernels/rope.h"
#include "model/config_fields.h"
#include "model/yarn.h"

namespace seqsplit {
namespace {

void RejectUnsupportedOptions(const JsonFields& fields, const std::string& model_type) {
  if (const auto activation = fields.Get<std::string>("hidden_act", "silu");
      activation != "silu" && activation != "swish") {
    RejectFeature(fields, "hidden_act", "the activation " + activation);
  }
  if (fields.Get("mlp_bias", false)) RejectFeature(fields, "mlp_bias", "a feed-forward bias");
  if (!fields.Get("is_causal", true)) RejectFeature(fields, "is_causal", "bidirectional attention");
  if (fields.Contains("quantization_config")) {
    RejectFeature(fields, "quantization_config", "a quantized safetensors format");
  }
  for (const std::string& type : fields.Get<std::vector<std::string>>("layer_types", {})) {
    if (type != "attention" && type != "full_attention") {
      RejectFeature(fields, "layer_types", "the layer type " + type);
    }
  }
  const int first_window_layer = model_type == "qwen3_moe" || model_type == "smollm3"
                                     ? 0
                                     : fields.Get("max_window_layers", 28);
  if ((!fields.Contains("layer_types") || model_type == "qwen3_moe") &&
      fields.Get("use_sliding_window", false) &&
      first_window_layer < fields.Get<int>("num_hidden_layers")) {
    RejectFeature(fields, "use_sliding_window", "sliding-window attention");
  }
  if (model_type == "qwen3_moe" && !fields.Get("norm_topk_prob", false)) {
    RejectFeature(fields, "norm_topk_prob", "a router whose weights do not sum to 1");
  }
  if (model_type != "granitemoehybrid") return;
  // This family's defaults are Mamba layers, eight experts and no position embedding.
  if (!fields.Contains("layer_types")) RejectFeature(fields, "layer_types", "Mamba");
  if (fields.Get("num_local_experts", 8) != 0) {
    RejectFeature(fields, "num_local_experts", "a mixture of experts");
  }
  if (fields.Get<std::string>("position_embedding_type", "") != "rope") {
    RejectFeature(fields, "position_embedding_type", "attention without RoPE");
  }
}

// An absent key means a window of 4,096 positions, and null means none.
void RejectMistralWindow(const nlohmann::json& json, const JsonFields& fields) {
  const int position_count = fields.Get<int>("max_position_embeddings");
  if (fields.Get("sliding_window", json.contains("sliding_window") ? position_count : 4096) <
      position_count) {
    RejectFeature(fields, "sliding_window", "sliding-window attention");
  }
}

// Returns whether `layer` is the last of a period whose length `key` holds.
bool IsLastOfPeriod(const JsonFields& fields, const std::string& key, int default_length,
                    int layer) {
  const int length = fields.Get(key, default_length);
  if (length < 1) fields.Reject(key, "must be positive");
  return length >= 1 && (layer + 1) % length == 0;
}

bool HasSmolLm3Rope(const JsonFields& fields, int layer) {
  if (!fields.Contains("no_rope_layers"))
    return !IsLastOfPeriod(fields, "no_rope_layer_interval", 4, layer);
  // Despite the name, 1 means that the layer has RoPE.
  const auto flags = fields.Get<std::vector<int>>("no_rope_layers");
  if (layer < std::ssize(flags)) return flags[layer] != 0;
  fields.Reject("no_rope_layers", "must have one entry for each layer");
  return true;
}

LayerShape ParseLayerShape(const JsonFields& fields, const std::string& model_type, int layer) {
  if (model_type == "qwen3_moe" && IsLastOfPeriod(fields, "decoder_sparse_step", 1, layer) &&
      std::ranges::count(fields.Get<std::vector<int>>("mlp_only_layers", {}), layer) == 0) {
    return {.feed_forward_size = fields.Get<int>("moe_intermediate_size"),
            .expert_count = fields.Get("num_experts", fields.Get("num_local_experts", 128)),
            .active_expert_count = fields.Get<int>("num_experts_per_tok")};
  }
  LayerShape shape{.feed_forward_size =
                       fields.Get<int>(model_type == "granitemoehybrid" ? "shared_intermediate_size"
                                                                        : "intermediate_size")};
  if (model_type == "granitemoe") {
    shape.expert_count = fields.Get<int>("num_local_experts");
    shape.active_expert_count = fields.Get<int>("num_experts_per_tok");
  }
  if (model_type == "smollm3") shape.has_rope = HasSmolLm3Rope(fields, layer);
  return shape;
}

ModelShape ParseShape(const JsonFields& fields, const std::string& model_type) {
  ModelShape shape;
  shape.layer_count = fields.Get<int>("num_hidden_layers");
  shape.hidden_size = fields.Get<int>("hidden_size");
  shape.layer_pattern.resize(std::clamp(shape.layer_count, 1, kMaxModelLayerCount));
  for (int layer = 0; layer < std::ssize(shape.layer_pattern); ++layer) {
    shape.layer_pattern[layer] = ParseLayerShape(fields, model_type, layer);
  }
  shape.query_head_count = fields.Get<int>("num_attention_heads");
  shape.kv_head_count = fields.Get("num_key_value_heads", shape.query_head_count);
  shape.head_size = fields.Get(
      "head_dim",
      model_type == "qwen3" ? 128 : shape.hidden_size / std::max(shape.query_head_count, 1));
  shape.vocabulary_size = fields.Get<int>("vocab_size");
  shape.max_position_count = fields.Get<int>("max_position_embeddings");
  return shape;
}

// Divides the low frequencies by the factor, keeps the high ones and interpolates between them.
void ApplyLlama3Scaling(const JsonFields& rope, double original_position_count,
                        std::vector<double>& frequencies) {
  const double factor = GetPositive(rope, "factor");
  const double low_turn_count = GetPositive(rope, "low_freq_factor");
  const double high_turn_count = GetPositive(rope, "high_freq_factor");
  for (double& frequency : frequencies) {
    const double turn_count = original_position_count * frequency / (2 * std::numbers::pi);
    if (turn_count <= low_turn_count) {
      frequency /= factor;
    } else if (turn_count < high_turn_count) {
      const double weight = (turn_count - low_turn_count) / (high_turn_count - low_turn_count);
      frequency *= (1 - weight) / factor + weight;
    }
  }
}

void ParseYarn(const JsonFields& rope, double theta, float original_position_count,
               ModelConfig& config) {
  const double factor =
      GetPositive(rope, "factor",
                  static_cast<float>(config.shape.max_position_count) / original_position_count);
  ApplyYarnScaling({.theta = theta,
                    .factor = factor,
                    .original_position_count = original_position_count,
                    .fast_turn_count = GetPositive(rope, "beta_fast", 32),
                    .slow_turn_count = GetPositive(rope, "beta_slow", 1),
                    .rounds_ramp_ends = rope.Get("truncate", true)},
                   config.rope_frequencies);
  const double numerator_scale = rope.Get("mscale", 0.0);
  const double denominator_scale = rope.Get("mscale_all_dim", 0.0);
  const double magnitude = numerator_scale != 0 && denominator_scale != 0
                               ? ComputeYarnMagnitude(factor, numerator_scale) /
                                     ComputeYarnMagnitude(factor, denominator_scale)
                               : ComputeYarnMagnitude(factor);
  config.rope_magnitude = rope.Get("attention_factor", static_cast<float>(magnitude));
}

void ParseRope(const JsonFields& fields, float default_theta, ModelConfig& config) {
  const std::string key =
      fields.GetJson("rope_scaling").empty() ? "rope_parameters" : "rope_scaling";
  const bool has_parameters = fields.Contains(key);
  const JsonFields rope = has_parameters ? fields.GetObject(key) : fields;
  if (rope.Get("partial_rotary_factor", fields.Get("partial_rotary_factor", 1.0)) != 1) {
    RejectFeature(fields, "partial_rotary_factor", "RoPE on part of a head");
  }
  if (rope.Contains("full_attention")) RejectFeature(fields, key, "RoPE settings by layer type");
  const double theta = GetPositive(rope, "rope_theta", fields.Get("rope_theta", default_theta));
  std::vector<double>& frequencies = config.rope_frequencies;
  frequencies = ComputeRopeFrequencies(config.shape.head_size, theta);
  if (!has_parameters) return;

  const auto get_original_position_count = [&] {
    // As in `transformers`, a top-level value takes precedence.
    const std::string count_key = "original_max_position_embeddings";
    return GetPositive(fields.Contains(count_key) ? fields : rope, count_key,
                       config.shape.max_position_count);
  };
  const auto type = rope.Get("rope_type", rope.Get<std::string>("type", "default"));
  if (type == "llama3") {
    ApplyLlama3Scaling(rope, get_original_position_count(), frequencies);
  } else if (type == "yarn") {
    ParseYarn(rope, theta, get_original_position_count(), config);
  } else if (type == "linear") {
    for (double& frequency : frequencies) frequency /= GetPositive(rope, "factor");
  } else if (type != "default") {
    RejectFeature(fields, key, "the RoPE type " + type);
  }
}

}  // namespace

Result<ModelConfig> ParseHuggingFaceConfig(std::string_view json_text) {
  const auto json = nlohmann::json::parse(json_text, nullptr, false);
  const JsonFields fields(json, "config.json");
  const std::string model_type = GetFamily(fields, "model_type",
                                           {"granite", "granitemoe", "granitemoehybrid", "llama",
                                            "mistral", "qwen2", "qwen3", "qwen3_moe", "smollm3"});
  RejectUnsupportedOptions(fields, model_type);
  if (model_type == "mistral") RejectMistralWindow(json, fields);
  ModelConfig config{.shape = ParseShape(fields, model_type)};
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  SEQSPLIT_RETURN_IF_ERROR(ValidateModelShape(config.shape));

  config.norm_epsilon = GetPositive(fields, "rms_norm_eps", 1e-6F);
  ParseRope(fields, model_type == "smollm3" ? 2e6F : 1e4F, config);
  config.attention_multiplier = ComputeDefaultAttentionMultiplier(config.shape.head_size);
  if (model_type.starts_with("granite")) {
    config.embedding_multiplier = GetPositive(fields, "embedding_multiplier", 1);
    config.attention_multiplier = GetPositive(fields, "attention_multiplier", 1);
    config.residual_multiplier = GetPositive(fields, "residual_multiplier", 1);
    config.logit_multiplier = 1 / GetPositive(fields, "logits_scaling", 1);
  }
  config.has_output_bias =
      model_type != "qwen2" && model_type != "mistral" && fields.Get("attention_bias", false);
  config.has_qkv_bias = model_type == "qwen2" || config.has_output_bias;
  config.has_qk_norm = model_type.starts_with("qwen3");
  config.has_tied_embeddings = fields.Get("tie_word_embeddings", model_type == "smollm3");
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  SEQSPLIT_RETURN_IF_ERROR(ValidateModelConstants(config));
  return config;
}

}  // namespace seqsplit
