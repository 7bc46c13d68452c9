#pragma once

#include <string>
#include <vector>

namespace seqsplit {

// What can differ between the layers of one model.
struct LayerShape {
  int feed_forward_size = 0;  // Of each expert.
  // A router selects `active_expert_count` feed-forward networks for each row. A dense layer has
  // one network and no router.
  int expert_count = 1;
  int active_expert_count = 1;
  bool has_rope = true;

  bool HasRouter() const { return expert_count > 1; }
  bool operator==(const LayerShape&) const = default;
};

// The dimensions that determine a model's cost.
struct ModelShape {
  std::string model_hash;  // Hexadecimal.
  int layer_count = 0;
  int hidden_size = 0;
  std::vector<LayerShape> layer_pattern{LayerShape{}};  // Not empty. It repeats over the layers.
  int query_head_count = 0;
  int kv_head_count = 0;
  int head_size = 0;
  int vocabulary_size = 0;
  int max_position_count = 0;
  int weight_bit_count = 8;

  const LayerShape& GetLayer(int layer) const {
    return layer_pattern[layer % layer_pattern.size()];
  }
  // Returns a KV head's index among those of all layers, as in CompressionSettings::heads.
  int GetHeadIndex(int layer, int kv_head) const { return layer * kv_head_count + kv_head; }
  int GetTotalKvHeadCount() const { return layer_count * kv_head_count; }
};

}  // namespace seqsplit
