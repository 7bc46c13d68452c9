#include "simulator/fake_model.h"

#include <xxhash.h>

#include <algorithm>

#include "plan/chunk_layout.h"

namespace seqsplit::simulator {
namespace {

constexpr int kLayerCount = 4;
constexpr int kEndOfSequencePeriod = 200;

uint64_t HashValues(std::initializer_list<uint64_t> values) {
  return XXH3_64bits(values.begin(), values.size() * sizeof(uint64_t));
}

PlannerSettings BuildFakeModel() {
  PlannerSettings settings{.model = {.model_hash = "fa4e",
                                     .layer_count = kLayerCount,
                                     .hidden_size = 512,
                                     .feed_forward_size = 2048,
                                     .query_head_count = 4,
                                     .kv_head_count = 2,
                                     .head_size = 32,
                                     .vocabulary_size = 1000,
                                     .max_position_count = 32768}};
  CalibrationTable& table = settings.calibration;
  table.model_hash = settings.model.model_hash;
  table.head_scores = {8, 7, 1, 6, 2, 3, 5, 4};
  settings.accuracy_floor = 0.95;
  for (const auto& [share, accuracy] : {std::pair{0.15, 0.92}, {0.35, 0.9535}, {0.6, 0.98}}) {
    CalibratedSettings& step = table.compression_steps.emplace_back();
    step.compression = BuildCompressionSettings(
        table.head_scores,
        {.retrieval_head_share = share, .prefix_token_count = 64, .halo_token_count = 128});
    for (const int token_count : {500, 8000}) {
      for (int slice_count = 2; slice_count <= 8; ++slice_count) {
        const double agreement = accuracy - 0.001 * slice_count;
        step.measurements.push_back({.slice_count = slice_count,
                                     .prompt_token_count = token_count,
                                     .accuracy = agreement,
                                     .accuracy_lower_bound = agreement,
                                     .sample_count = kMinSampleCount,
                                     .lookup_count = kMinLookupCount});
      }
    }
  }
  return settings;
}

using BlockStates = std::array<uint64_t, kLayerCount + 1>;

// Returns the states of the block after `earlier_blocks`, which holds `tokens`.
BlockStates ComputeReferenceBlock(const Plan& plan, const std::vector<BlockStates>& earlier_blocks,
                                  std::span<const TokenId> tokens) {
  const int position = static_cast<int>(earlier_blocks.size()) * kBlockTokenCount;
  int slice_begin = 0;
  for (const TokenRange& slice : plan.slices) {
    if (slice.begin <= position) slice_begin = slice.begin;
  }
  BlockStates states = {EmbedBlock(tokens, position)};
  for (int layer = 0; layer < kLayerCount; ++layer) {
    uint64_t sum = 0;
    for (int earlier = 0; earlier < position; earlier += kBlockTokenCount) {
      const uint64_t state = earlier_blocks[earlier / kBlockTokenCount][layer];
      if (earlier >= slice_begin) {
        sum += EncodeRow(plan, ContextKind::kRows, earlier, layer, state);
        continue;
      }
      sum += EncodeRow(plan, ContextKind::kSummary, earlier, layer, state);
      if (earlier >= slice_begin - plan.compression.halo_token_count) {
        sum += EncodeRow(plan, ContextKind::kHalo, earlier, layer, state);
      }
    }
    states[layer + 1] = ApplyLayer(states[layer], sum);
  }
  return states;
}

}  // namespace

const PlannerSettings& GetFakeModel() {
  static const PlannerSettings kSettings = BuildFakeModel();
  return kSettings;
}

uint64_t EmbedBlock(std::span<const TokenId> tokens, int position) {
  return XXH3_64bits_withSeed(tokens.data(), tokens.size_bytes(), position);
}

uint64_t ApplyLayer(uint64_t state, uint64_t context_sum) {
  return HashValues({state, context_sum});
}

int64_t ComputeBlockSize(const Plan& plan, ContextKind kind, int position, int layer) {
  return ComputeChunkSize(GetFakeModel().model, plan.compression,
                          {kind, {position, position + kBlockTokenCount}}, layer)
      .GetTotalBytes();
}

uint64_t EncodeRow(const Plan& plan, ContextKind kind, int position, int layer, uint64_t state) {
  // Rows at cache precision do not depend on the compression settings; the others do, by size.
  const uint64_t size =
      kind == ContextKind::kRows ? 1 : ComputeBlockSize(plan, kind, position, layer);
  return size == 0 ? 0 : HashValues({state, static_cast<uint64_t>(kind), size});
}

wire::Token SampleToken(const wire::ResponseHeader& header, int index, uint64_t final_state) {
  const wire::SamplingSettings& sampling = header.sampling();
  const uint64_t draw = HashValues({final_state, sampling.seed()});
  wire::Token token;
  token.set_index(index);
  token.set_token_id(static_cast<int>(draw % GetFakeModel().model.vocabulary_size));
  token.set_logits_hash(final_state);
  if (token.token_id() % kEndOfSequencePeriod == 0) {
    token.set_finish_reason(wire::FINISH_REASON_STOP);
  } else if (index + 1 >= sampling.max_tokens()) {
    token.set_finish_reason(wire::FINISH_REASON_LENGTH);
  }
  return token;
}

std::vector<wire::Token> GenerateReference(const wire::ResponseHeader& header) {
  const Plan plan = DecodePlan(header.plan());
  std::vector<TokenId> sequence(header.prompt_tokens().begin(), header.prompt_tokens().end());
  std::vector<BlockStates> blocks;
  std::vector<wire::Token> tokens;
  while (tokens.empty() || tokens.back().finish_reason() == wire::FINISH_REASON_NONE) {
    const auto rest = std::span(sequence).subspan(blocks.size() * kBlockTokenCount);
    const BlockStates states = ComputeReferenceBlock(
        plan, blocks, rest.first(std::min<size_t>(rest.size(), kBlockTokenCount)));
    if (rest.size() > kBlockTokenCount) {
      blocks.push_back(states);
    } else {
      tokens.push_back(SampleToken(header, static_cast<int>(tokens.size()), states.back()));
      sequence.push_back(tokens.back().token_id());
    }
  }
  return tokens;
}

}  // namespace seqsplit::simulator
