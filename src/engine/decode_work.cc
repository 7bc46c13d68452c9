#include "engine/decode_work.h"

#include <algorithm>

#include "kernels/kv_block.h"

namespace seqsplit {

std::vector<PackedShape> ListUsedMatrices(const Model& model, int index) {
  const LayerWeights& layer = model.weights.layers[index];
  // The layer's part of per_layer_projection has the shape of per_layer_gate.
  std::vector<PackedShape> shapes = {layer.qkv.shape,
                                     layer.attention_output.shape,
                                     layer.router.shape,
                                     layer.per_layer_gate.shape,
                                     layer.per_layer_gate.shape,
                                     layer.per_layer_output.shape};
  std::vector experts(model.config.shape.GetLayer(index).active_expert_count,
                      layer.experts.front());
  experts.push_back(layer.shared_expert);
  for (const auto& [gate, up, down] : experts)
    shapes.insert(shapes.end(), {gate.shape, up.shape, down.shape});
  return shapes;
}

DecodeWork CountDecodeWork(const Model& model, double context_token_count) {
  const ModelShape& shape = model.config.shape;
  DecodeWork work;
  const auto add_matrix = [&](const PackedShape& matrix) {
    work.byte_count += matrix.GetByteCount();
    work.operation_count += 2.0 * matrix.output_count * matrix.input_count;
  };
  add_matrix(model.weights.output_head.shape);
  for (int layer = 0; layer < shape.GetTotalLayerCount(); ++layer) {
    std::ranges::for_each(ListUsedMatrices(model, layer), add_matrix);
    const double window =
        shape.GetLayer(layer).has_window ? shape.window_token_count : shape.max_position_count;
    const double row_count = std::min(context_token_count, window);
    work.byte_count += row_count / kKvBlockRowCount * shape.GetKvHeadCount(layer) *
                       KvBlock::GetByteCount(shape.GetHeadSize(layer));
    work.operation_count += 4 * row_count * shape.GetQuerySize(layer);
  }
  return work;
}

}  // namespace seqsplit
