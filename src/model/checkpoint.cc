#include "model/checkpoint.h"

#include <fmt/format.h>

namespace seqsplit {
namespace {

std::string FormatExpertName(std::string_view format, int expert) {
  return fmt::format(fmt::runtime(format), expert);
}

LayerTensors ProvideLayer(const TensorNames& names, const TensorProvider& provide_tensor,
                          const ModelConfig& config, int layer) {
  const auto provide = [&](std::string_view name, const std::vector<int64_t>& shape,
                           std::string_view suffix = "weight") {
    return provide_tensor(fmt::format("{}.{}.{}.{}", names.layer_prefix, layer, name, suffix),
                          shape);
  };
  const int64_t hidden_size = config.shape.hidden_size;
  LayerTensors tensors{
      .attention_norm = provide(names.attention_norm, {hidden_size}),
      .query = provide(names.query, {config.GetQuerySize(), hidden_size}),
      .key = provide(names.key, {config.GetKvSize(), hidden_size}),
      .value = provide(names.value, {config.GetKvSize(), hidden_size}),
      .attention_output = provide(names.attention_output, {hidden_size, config.GetQuerySize()}),
      .feed_forward_norm = provide(names.feed_forward_norm, {hidden_size})};
  const LayerShape& layer_shape = config.shape.GetLayer(layer);
  const auto add_expert = [&](std::string_view gate, std::string_view up, std::string_view down) {
    const int64_t size = layer_shape.feed_forward_size;
    tensors.experts.push_back({provide(gate, {size, hidden_size}), provide(up, {size, hidden_size}),
                               provide(down, {hidden_size, size})});
  };
  if (layer_shape.HasRouter()) {
    tensors.router = provide(names.router, {layer_shape.expert_count, hidden_size});
    for (int expert = 0; expert < layer_shape.expert_count; ++expert) {
      add_expert(FormatExpertName(names.expert_gate, expert),
                 FormatExpertName(names.expert_up, expert),
                 FormatExpertName(names.expert_down, expert));
    }
  } else {
    add_expert(names.gate, names.up, names.down);
  }
  if (config.has_qkv_bias) {
    tensors.query_bias = provide(names.query, {config.GetQuerySize()}, "bias");
    tensors.key_bias = provide(names.key, {config.GetKvSize()}, "bias");
    tensors.value_bias = provide(names.value, {config.GetKvSize()}, "bias");
  }
  if (config.has_output_bias) {
    tensors.attention_output_bias = provide(names.attention_output, {hidden_size}, "bias");
  }
  if (config.has_qk_norm) {
    tensors.query_norm = provide(names.query_norm, {config.shape.head_size});
    tensors.key_norm = provide(names.key_norm, {config.shape.head_size});
  }
  return tensors;
}

}  // namespace

void AssignTensors(const TensorNames& names, const TensorProvider& provide_tensor,
                   Checkpoint& checkpoint) {
  const ModelConfig& config = checkpoint.config;
  const std::vector<int64_t> table_shape = {config.shape.vocabulary_size, config.shape.hidden_size};
  checkpoint.embedding = provide_tensor(fmt::format("{}.weight", names.embedding), table_shape);
  for (int layer = 0; layer < config.shape.layer_count; ++layer) {
    checkpoint.layers.push_back(ProvideLayer(names, provide_tensor, config, layer));
  }
  checkpoint.output_norm =
      provide_tensor(fmt::format("{}.weight", names.output_norm), {config.shape.hidden_size});
  checkpoint.output_head =
      config.has_tied_embeddings
          ? checkpoint.embedding
          : provide_tensor(fmt::format("{}.weight", names.output_head), table_shape);
}

Status BindTensors(const TensorNames& names, TensorMap tensors, Checkpoint& checkpoint) {
  Status status;
  const auto extract_tensor = [&](const std::string& name, const std::vector<int64_t>& shape) {
    const auto node = tensors.extract(name);
    if (node && node.mapped().shape == shape) return node.mapped();
    if (status && node) {
      status = MakeError(ErrorCode::kDataCorrupt,
                         "tensor {} has shape [{}], but the configuration implies [{}]", name,
                         fmt::join(node.mapped().shape, ", "), fmt::join(shape, ", "));
    } else if (status) {
      status = MakeError(ErrorCode::kDataCorrupt, "tensor {} is missing", name);
    }
    return Tensor{};
  };
  AssignTensors(names, extract_tensor, checkpoint);
  if (status && !tensors.empty()) {
    return MakeError(ErrorCode::kUnsupported, "tensor {} belongs to no supported architecture",
                     tensors.begin()->first);
  }
  return status;
}

void SplitStackedExperts(const std::string& layer_prefix, std::string_view stacked_name,
                         int expert_count, const std::vector<std::string_view>& part_names,
                         TensorMap& tensors) {
  const auto stacked = tensors.find(fmt::format("{}{}.weight", layer_prefix, stacked_name));
  if (stacked == tensors.end()) return;
  const std::vector<int64_t>& shape = stacked->second.shape;
  if (shape.size() != 3 || shape[0] != expert_count || shape[1] % std::ssize(part_names) != 0)
    return;
  const int64_t row_count = shape[1] / std::ssize(part_names);
  int64_t first_row = 0;
  for (int expert = 0; expert < expert_count; ++expert) {
    for (const std::string_view name : part_names) {
      tensors[layer_prefix + FormatExpertName(name, expert) + ".weight"] =
          stacked->second.SliceRows(first_row, row_count);
      first_row += row_count;
    }
  }
  tensors.erase(stacked);
}

Status AddWeightFile(const std::filesystem::path& path,
                     const std::function<Result<TensorMap>(std::string_view bytes)>& parse,
                     TensorMap& tensors, Checkpoint& checkpoint) {
  SEQSPLIT_ASSIGN_OR_RETURN(MappedFile file, MappedFile::Open(path));
  const std::string name = path.filename();
  if (file.GetBytes().starts_with("version https://git-lfs")) {
    return MakeError(ErrorCode::kDataCorrupt, "{} is a Git LFS pointer; run `git lfs pull`", name);
  }
  Result<TensorMap> added = parse(file.GetBytes());
  if (!added) return MakeError(added.error().code, "{}: {}", name, added.error().message);
  tensors.merge(*added);
  if (!added->empty()) {
    return MakeError(ErrorCode::kDataCorrupt, "{}: tensor {} is in another file too", name,
                     added->begin()->first);
  }
  checkpoint.weight_files.push_back(std::move(file));
  return {};
}

}  // namespace seqsplit
