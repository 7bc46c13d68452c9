#include "calibration/ladder.h"

namespace seqsplit {

std::vector<CompressionSettings> ListHeadCandidates(const ModelShape& shape) {
  std::vector<CompressionSettings> candidates;
  for (const HeadCompression head : std::initializer_list<HeadCompression>{{0, 16},
                                                                           {0, 4},
                                                                           {0, 8},
                                                                           {0, 32},
                                                                           {0, 64},
                                                                           {2, 32},
                                                                           {3, 32},
                                                                           {4, 32},
                                                                           {5, 32},
                                                                           {6, 32},
                                                                           {7, 32},
                                                                           {4, 16},
                                                                           {4, 64}}) {
    candidates.push_back({.heads = std::vector(shape.layer_count * shape.kv_head_count, head),
                          .prefix_token_count = 256,
                          .halo_token_count = 256});
  }
  return candidates;
}

CalibrationTable BuildLadder(const ModelShape& shape, std::span<const HeadErrors> errors) {
  CalibrationTable table{.model_hash = shape.model_hash, .head_scores = errors.front().answer};
  for (const int percent : {25, 35, 50, 65}) {
    table.ladder.push_back(
        {fmt::format("retrieval-{}", percent),
         BuildCompressionSettings(table.head_scores, {.retrieval_head_share = percent / 100.0})});
  }
  return table;
}

}  // namespace seqsplit
