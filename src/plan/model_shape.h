#pragma once

#include <string>

namespace seqsplit {

// The dimensions that determine a model's cost.
struct ModelShape {
  std::string model_hash;  // Hexadecimal.
  int layer_count = 0;
  int hidden_size = 0;
  int feed_forward_size = 0;
  int query_head_count = 0;
  int kv_head_count = 0;
  int head_size = 0;
  int vocabulary_size = 0;
  int max_position_count = 0;
  int weight_bit_count = 8;
};

}  // namespace seqsplit
