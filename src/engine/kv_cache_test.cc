// Compares attention over imported chunks with a direct statement of the attention rule.

#include "engine/kv_cache.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numeric>

#include "engine/attention_batch.h"
#include "engine/test_support.h"

namespace seqsplit {
namespace {

constexpr int kHeadSize = 64;
constexpr int kPositionCount = 1000;
constexpr int kPrefixTokenCount = 64;
constexpr int kHaloTokenCount = 128;
constexpr int kSegmentTokenCount = 4;
constexpr int kSummaryHead = 0;
constexpr int kRetrievalHead = 1;
constexpr double kMaxRelativeError = 0.15;

using Row = std::vector<float>;

// Deliberate deviations from the rule, which the comparison must detect.
struct RuleOffsets {
  int causal_end = 0;
  int prefix_end = 0;
  int halo_begin = 0;
  int segment_weight = 0;
};

std::vector<Row> BuildRandomRows(unsigned seed, float deviation) {
  std::mt19937 random(seed);
  std::normal_distribution<float> distribution(0, deviation);
  std::vector<Row> rows(kPositionCount, Row(kHeadSize));
  for (Row& row : rows) std::ranges::generate(row, [&] { return distribution(random); });
  return rows;
}

Row ComputeSegmentMean(const std::vector<Row>& rows, int position) {
  Row mean(kHeadSize);
  for (int offset = 0; offset < kSegmentTokenCount; ++offset) {
    const Row& row = rows[position - position % kSegmentTokenCount + offset];
    for (int index = 0; index < kHeadSize; ++index) mean[index] += row[index] / kSegmentTokenCount;
  }
  return mean;
}

class AttentionRuleTest : public testing::Test {
 protected:
  // Returns the engine's output for each position, computed slice by slice.
  std::vector<Row> ComputeEngineOutputs(int kv_head) {
    std::vector<Row> outputs;
    std::vector<std::pair<ContextSpan, SharedBytes>> chunks;
    for (const TokenRange& slice : plan_.slices) {
      KvCache cache(runtime_, plan_, slice.begin);
      for (const auto& [span, bytes] : chunks) {
        // Decoding the chunks so far, or a duplicate, must not change the result.
        EXPECT_TRUE(cache.ImportChunk(span, 0, bytes) && cache.DecodeContext(0));
        EXPECT_EQ(cache.IsContextDecoded(0), cache.HasContext(0));
        EXPECT_TRUE(cache.ImportChunk(span, 0, bytes));
      }
      cache.ExtendRows(0, slice.end);
      Row queries;
      for (int position = slice.begin; position < slice.end; ++position) {
        queries.insert(queries.end(), queries_[position].begin(), queries_[position].end());
        for (const int head : {kSummaryHead, kRetrievalHead}) {
          cache.GetBlocks(0, head, position)[0].WriteRow(position % kBlockTokenCount,
                                                         keys_[position], values_[position]);
        }
      }
      for (const ContextSpan& span : ListProducibleContext(plan_, slice)) {
        chunks.emplace_back(span, cache.EncodeChunk(span, 0));
      }
      EXPECT_TRUE(cache.HasContext(0) && cache.DecodeContext(0));
      std::vector<AttentionState> states;
      AttentionBatch attention(runtime_, 0, states);
      attention.AddQueries(cache, kv_head, slice.begin,
                           {queries.data(), slice.GetLength(), kHeadSize});
      EXPECT_TRUE(attention.Complete());
      for (auto row = queries.begin(); row != queries.end(); row += kHeadSize) {
        outputs.emplace_back(row, row + kHeadSize);
      }
    }
    return outputs;
  }

  // Visits every earlier position once, as itself or as its segment's mean.
  Row ComputeExpectedOutput(int kv_head, int query_position, const RuleOffsets& offsets) const {
    const int slice_begin = plan_.slices[FindSliceIndex(plan_, query_position)].begin;
    const int end = std::clamp(query_position + 1 + offsets.causal_end, 1, kPositionCount);
    Row output(kHeadSize);
    double weight_sum = 0;
    for (int position = 0; position < end; ++position) {
      const bool is_mean = kv_head == kSummaryHead &&
                           position >= kPrefixTokenCount + offsets.prefix_end &&
                           position < slice_begin - kHaloTokenCount + offsets.halo_begin;
      const Row& key = is_mean ? key_means_[position] : keys_[position];
      const Row& value = is_mean ? value_means_[position] : values_[position];
      const double logit =
          runtime_.model.config.attention_multiplier *
          std::inner_product(key.begin(), key.end(), queries_[query_position].begin(), 0.0);
      const double weight =
          std::exp(logit) * (is_mean ? 1.0 + 1.0 * offsets.segment_weight / kSegmentTokenCount : 1);
      weight_sum += weight;
      for (int index = 0; index < kHeadSize; ++index) output[index] += weight * value[index];
    }
    for (float& value : output) value /= weight_sum;
    return output;
  }

  double MeasureLargestError(int kv_head, const RuleOffsets& offsets) {
    const std::vector<Row> outputs = ComputeEngineOutputs(kv_head);
    double largest_error = 0;
    for (int position = 0; position < kPositionCount; ++position) {
      const Row expected = ComputeExpectedOutput(kv_head, position, offsets);
      double error = 0;
      double norm = 0;
      for (int index = 0; index < kHeadSize; ++index) {
        error += std::pow(outputs[position][index] - expected[index], 2);
        norm += std::pow(expected[index], 2);
      }
      largest_error = std::max(largest_error, std::sqrt(error / norm));
    }
    return largest_error;
  }

  void SetUp() override {
    for (int position = 0; position < kPositionCount; ++position) {
      key_means_.push_back(ComputeSegmentMean(keys_, position));
      value_means_.push_back(ComputeSegmentMean(values_, position));
    }
  }

  Runtime runtime_{GetTestModel("random:tiny,layers=1"), 2};
  // In the second slice the prefix overlaps the halo; the last one has three blocks of means.
  const Plan plan_ =
      BuildPlan({128, 448, 768, kPositionCount}, {.heads = {{0, kSegmentTokenCount}, {7, 16}},
                                                  .prefix_token_count = kPrefixTokenCount,
                                                  .halo_token_count = kHaloTokenCount});
  const std::vector<Row> queries_ = BuildRandomRows(1, 2);
  const std::vector<Row> keys_ = BuildRandomRows(2, 1);
  const std::vector<Row> values_ = BuildRandomRows(3, 1);
  std::vector<Row> key_means_;
  std::vector<Row> value_means_;
};

TEST_F(AttentionRuleTest, EngineFollowsTheRule) {
  EXPECT_LT(MeasureLargestError(kSummaryHead, {}), kMaxRelativeError);
  EXPECT_LT(MeasureLargestError(kRetrievalHead, {}), kMaxRelativeError);
}

TEST_F(AttentionRuleTest, ComparisonDetectsOffByOneMasksAndMissingCountBias) {
  for (const RuleOffsets& offsets : std::vector<RuleOffsets>{{.causal_end = 1},
                                                             {.causal_end = -1},
                                                             {.prefix_end = 1},
                                                             {.prefix_end = -1},
                                                             {.halo_begin = 1},
                                                             {.halo_begin = -1},
                                                             {.segment_weight = -3}}) {
    EXPECT_GT(MeasureLargestError(kSummaryHead, offsets), kMaxRelativeError);
  }
}

}  // namespace
}  // namespace seqsplit
