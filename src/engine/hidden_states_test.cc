#include "engine/hidden_states.h"

#include <gtest/gtest.h>

#include <numeric>

namespace seqsplit {
namespace {

TEST(HiddenStateReaderTest, StateDependsOnNeitherBatchNorPrefixLength) {
  const auto model = LoadModel("random:tiny").value();
  Runtime runtime(*model, 2);
  std::vector<TokenId> tokens(200);
  std::iota(tokens.begin(), tokens.end(), 0);
  const auto compute_last_row = [&](int prefix_length, int layer_count, size_t other_count) {
    const auto reader =
        HiddenStateReader::Create(runtime, std::span(tokens).first(prefix_length), layer_count);
    std::vector<std::vector<TokenId>> batch(other_count, {7, 8, 9});
    batch.emplace_back(tokens.begin() + prefix_length, tokens.end());
    return reader.value().ComputeStates(batch).value().at(other_count).last_row;
  };
  for (const int layer_count : {1, runtime.shape.layer_count}) {
    EXPECT_EQ(compute_last_row(1, layer_count, 0), compute_last_row(100, layer_count, 3));
    EXPECT_EQ(compute_last_row(1, layer_count, 0), compute_last_row(128, layer_count, 1));
  }
  EXPECT_NE(compute_last_row(1, 1, 0), compute_last_row(1, 2, 0));
}

}  // namespace
}  // namespace seqsplit
