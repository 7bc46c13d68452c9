#include "model/hugging_face_config.h"

#include <numbers>

#include "kernels/rope.h"
#include "model/config_fields.h"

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
  if (!fields.Contains("layer_types") && fields.Get("use_sliding_window", false) &&
      fields.Get("max_window_layers", 28) < fields.Get<int>("num_hidden_layers")) {
    RejectFeature(fields, "use_sliding_window", "sliding-window attention");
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

ModelShape ParseShape(const JsonFields& fields, const std::string& model_type) {
  ModelShape shape;
  shape.layer_count = fields.Get<int>("num_hidden_layers");
  shape.hidden_size = fields.Get<int>("hidden_size");
  shape.feed_forward_size = fields.Get<int>(
      model_type == "granitemoehybrid" ? "shared_intermediate_size" : "intermediate_size");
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

std::vector<double> ParseRopeFrequencies(const JsonFields& fields, const ModelShape& shape) {
  const std::string key =
      fields.GetJson("rope_scaling").empty() ? "rope_parameters" : "rope_scaling";
  const bool has_parameters = fields.Contains(key);
  const JsonFields rope = has_parameters ? fields.GetObject(key) : fields;
  if (rope.Get("partial_rotary_factor", fields.Get("partial_rotary_factor", 1.0)) != 1) {
    RejectFeature(fields, "partial_rotary_factor", "RoPE on part of a head");
  }
  if (rope.Contains("full_attention")) RejectFeature(fields, key, "RoPE settings by layer type");
  std::vector<double> frequencies = ComputeRopeFrequencies(
      shape.head_size, GetPositive(rope, "rope_theta", fields.Get("rope_theta", 10000.0F)));
  if (!has_parameters) return frequencies;

  const auto type = rope.Get("rope_type", rope.Get<std::string>("type", "default"));
  if (type == "llama3") {
    // As in `transformers`, a top-level value takes precedence.
    const std::string count_key = "original_max_position_embeddings";
    ApplyLlama3Scaling(rope,
                       GetPositive(fields.Contains(count_key) ? fields : rope, count_key,
                                   shape.max_position_count),
                       frequencies);
  } else if (type == "linear") {
    for (double& frequency : frequencies) frequency /= GetPositive(rope, "factor");
  } else if (type != "default") {
    RejectFeature(fields, key, "the RoPE type " + type);
  }
  return frequencies;
}

}  // namespace

Result<ModelConfig> ParseHuggingFaceConfig(std::string_view json_text) {
  const auto json = nlohmann::json::parse(json_text, nullptr, false);
  const JsonFields fields(json, "config.json");
  const auto model_type = fields.Get<std::string>("model_type");
  const bool is_granite = model_type == "granite" || model_type == "granitemoehybrid";
  if (!is_granite && model_type != "llama" && model_type != "qwen2" && model_type != "qwen3") {
    fields.Reject("model_type",
                  fmt::format("{} is not supported; the supported types are granite, "
                              "granitemoehybrid, llama, qwen2 and qwen3",
                              model_type),
                  ErrorCode::kUnsupported);
  }
  RejectUnsupportedOptions(fields, model_type);
  ModelConfig config{.shape = ParseShape(fields, model_type)};
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  SEQSPLIT_RETURN_IF_ERROR(ValidateModelShape(config.shape));

  config.norm_epsilon = GetPositive(fields, "rms_norm_eps", 1e-6F);
  config.rope_frequencies = ParseRopeFrequencies(fields, config.shape);
  config.attention_multiplier = ComputeDefaultAttentionMultiplier(config.shape.head_size);
  if (is_granite) {
    config.embedding_multiplier = GetPositive(fields, "embedding_multiplier", 1);
    config.attention_multiplier = GetPositive(fields, "attention_multiplier", 1);
    config.residual_multiplier = GetPositive(fields, "residual_multiplier", 1);
    config.logit_multiplier = 1 / GetPositive(fields, "logits_scaling", 1);
  }
  config.has_output_bias = model_type != "qwen2" && fields.Get("attention_bias", false);
  config.has_qkv_bias = model_type == "qwen2" || config.has_output_bias;
  config.has_qk_norm = model_type == "qwen3";
  config.has_tied_embeddings = fields.Get("tie_word_embeddings", false);
  SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  SEQSPLIT_RETURN_IF_ERROR(ValidateModelConstants(config));
  return config;
}

}  // namespace seqsplit
