#include "simulator/fake_model.h"

#include <xxhash.h>

#include <algorithm>

#include "plan/chunk_layout.h"
#include "plan/token_ranges.h"

namespace seqsplit::simulator {
namespace {

constexpr int kEndOfSequencePeriod = 200;
constexpr int kMaxCalibratedTokenCount = 8000;

uint64_t HashValues(std::initializer_list<uint64_t> values) {
  return XXH3_64bits(values.begin(), values.size() * sizeof(uint64_t));
}

PlannerSettings BuildFakeModel(const ModelShape& shape) {
  PlannerSettings settings{.model = shape};
  CalibrationTable& table = settings.calibration;
  table.model_hash = settings.model.model_hash;
  constexpr std::array kHeadScores = {8, 7, 1, 6, 2, 3, 5, 4};
  for (int head = 0; head < shape.layer_count * shape.kv_head_count; ++head) {
    table.head_scores.push_back(kHeadScores[head % kHeadScores.size()]);
  }
  table.selection_steps = {{.name = std::string(kFakeSelectionStep),
                            .share = 0.25,
                            .compression_name = "lossless",
                            .score = 0.9}};
  settings.selection_floor = 0.85;
  settings.accuracy_floor = 0.95;
  for (const auto& [share, accuracy] : {std::pair{0.15, 0.92}, {0.35, 0.9535}, {0.6, 0.98}}) {
    CalibratedSettings& step = table.compression_steps.emplace_back();
    step.compression = BuildCompressionSettings(
        table.head_scores,
        {.retrieval_head_share = share, .prefix_token_count = 64, .halo_token_count = 128});
    for (const int token_count : {500, kMaxCalibratedTokenCount}) {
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
  // Only a call with document_ranges can use it.
  CalibratedSettings seven_bit_step = table.compression_steps.back();
  seven_bit_step.compression.has_seven_bit_documents = true;
  table.compression_steps.insert(table.compression_steps.begin(), std::move(seven_bit_step));
  return settings;
}

// Its one step has the sizes of Granite 3.3 8B's retrieval-70, or slightly larger ones.
PlannerSettings BuildCompressedModel(PlannerSettings settings) {
  CalibrationTable& table = settings.calibration;
  table.model_hash = settings.model.model_hash = kCompressedLargeModelHash;
  CalibratedSettings step = table.compression_steps.back();
  step.compression = BuildCompressionSettings(table.head_scores, {.retrieval_head_share = 0.7,
                                                                  .row_bit_count = 3,
                                                                  .segment_token_count = 32,
                                                                  .prefix_token_count = 64,
                                                                  .halo_token_count = 64});
  for (AccuracyMeasurement& measurement : step.measurements) {
    if (measurement.prompt_token_count == kMaxCalibratedTokenCount)
      measurement.prompt_token_count = settings.model.max_position_count;
  }
  table.compression_steps = {step};
  return settings;
}

// Its one step has about the sizes of Granite 3.3 8B's step with clusters.
PlannerSettings BuildCoarseModel(PlannerSettings settings, std::string_view model_hash) {
  CalibrationTable& table = settings.calibration;
  table.model_hash = settings.model.model_hash = model_hash;
  CalibratedSettings step = table.compression_steps.back();
  step.compression.heads.assign(table.head_scores.size(), {0, 2, 3});
  step.compression.coarse_heads.assign(table.head_scores.size(), {0, 8, 3});
  table.compression_steps = {step};
  return settings;
}

struct BlockRows {
  int position = 0;
  std::vector<std::array<uint64_t, kContextKindCount>> layers;  // Each is indexed by ContextKind.
};

// Returns the states, before each layer and after the last, of the block after `earlier_blocks`.
std::vector<uint64_t> ComputeReferenceBlock(const Plan& plan,
                                            const std::vector<BlockRows>& earlier_blocks,
                                            std::span<const TokenId> sequence, TokenRange block) {
  int slice_begin = 0;
  for (const TokenRange& slice : plan.slices) {
    if (slice.begin <= block.begin) slice_begin = slice.begin;
  }
  const bool sees_coarse_summary =
      plan.compression.HasCoarseSummary() && slice_begin != plan.slices.back().begin;
  const auto summary_kind =
      sees_coarse_summary ? ContextKind::kCoarseSummary : ContextKind::kSummary;
  std::vector states = {EmbedBlock(plan, sequence, block)};
  for (int layer = 0; layer < GetFakeModel(plan.model_hash).model.layer_count; ++layer) {
    uint64_t sum = 0;
    for (const auto& [earlier, layers] : earlier_blocks) {
      const auto& rows = layers[layer];
      if (earlier >= slice_begin) {
        sum += rows[std::to_underlying(ContextKind::kRows)];
        continue;
      }
      sum += rows[std::to_underlying(summary_kind)];
      if (earlier >= slice_begin - plan.compression.halo_token_count) {
        sum += rows[std::to_underlying(ContextKind::kHalo)];
      }
    }
    states.push_back(ApplyLayer(states.back(), sum));
  }
  return states;
}

BlockRows EncodeBlockRows(const Plan& plan, TokenRange block, const std::vector<uint64_t>& states) {
  std::vector<std::array<uint64_t, kContextKindCount>> rows(states.size() - 1);
  for (int layer = 0; layer < std::ssize(rows); ++layer) {
    for (int kind = 0; kind < kContextKindCount; ++kind) {
      rows[layer][kind] =
          EncodeRow(plan, static_cast<ContextKind>(kind), block, layer, states[layer]);
    }
  }
  return {block.begin, std::move(rows)};
}

}  // namespace

const PlannerSettings& GetFakeModel(std::string_view model_hash) {
  static const PlannerSettings kSmall =
      BuildFakeModel({.model_hash = std::string(kSmallModelHash),
                      .layer_count = 4,
                      .hidden_size = 512,
                      .layer_pattern = {{.feed_forward_size = 2048}},
                      .query_head_count = 4,
                      .kv_head_count = 2,
                      .head_size = 32,
                      .vocabulary_size = 1000,
                      .max_position_count = 32768});
  static const PlannerSettings kLarge =
      BuildFakeModel({.model_hash = std::string(kLargeModelHash),
                      .layer_count = 40,
                      .hidden_size = 4096,
                      .layer_pattern = {{.feed_forward_size = 12800}},
                      .query_head_count = 32,
                      .kv_head_count = 8,
                      .head_size = 128,
                      .vocabulary_size = 49159,
                      .max_position_count = 131072});
  static const PlannerSettings kCompressedLarge = BuildCompressedModel(kLarge);
  static const PlannerSettings kCoarseSmall = BuildCoarseModel(kSmall, kCoarseSmallModelHash);
  static const PlannerSettings kCoarseLarge =
      BuildCoarseModel(kCompressedLarge, kCoarseLargeModelHash);
  if (model_hash == kCoarseSmallModelHash) return kCoarseSmall;
  if (model_hash == kCoarseLargeModelHash) return kCoarseLarge;
  if (model_hash == kCompressedLargeModelHash) return kCompressedLarge;
  return model_hash == kLargeModelHash ? kLarge : kSmall;
}

int GetChunkScale(std::string_view model_hash) {
  return model_hash.starts_with(kLargeModelHash) ? 256 : 1;
}

uint64_t EmbedBlock(const Plan& plan, std::span<const TokenId> sequence, TokenRange block) {
  const auto tokens = sequence.subspan(block.begin, block.GetLength());
  uint64_t state = XXH3_64bits_withSeed(tokens.data(), tokens.size_bytes(), block.begin);
  for (const TokenRange range : ClipRanges(plan.seven_bit_ranges, block)) {
    state = XXH3_64bits_withSeed(&range, sizeof(range), state);
  }
  return state;
}

uint64_t ApplyLayer(uint64_t state, uint64_t context_sum) {
  return HashValues({state, context_sum});
}

int64_t ComputeBlockSize(const Plan& plan, ContextKind kind, TokenRange block, int layer) {
  const int64_t size = ComputeChunkSize({GetFakeModel(plan.model_hash).model, plan.compression},
                                        {kind, block}, layer)
                           .GetTotalBytes();
  return size == 0 ? 0 : std::max<int64_t>(size / GetChunkScale(plan.model_hash), sizeof(uint64_t));
}

uint64_t EncodeRow(const Plan& plan, ContextKind kind, TokenRange block, int layer,
                   uint64_t state) {
  // Rows at cache precision do not depend on the compression settings; the others do, by size.
  const uint64_t size = kind == ContextKind::kRows ? 1 : ComputeBlockSize(plan, kind, block, layer);
  return size == 0 ? 0 : HashValues({state, static_cast<uint64_t>(kind), size});
}

wire::Token SampleToken(const wire::ResponseHeader& header, int index, uint64_t final_state) {
  const wire::SamplingSettings& sampling = header.sampling();
  const uint64_t draw = HashValues({final_state, sampling.seed()});
  wire::Token token;
  token.set_index(index);
  const ModelShape& shape = GetFakeModel(header.plan().model_hash()).model;
  token.set_token_id(static_cast<int>(draw % shape.vocabulary_size));
  token.set_logits_hash(final_state);
  if (token.token_id() % kEndOfSequencePeriod == 0 && index >= sampling.min_tokens()) {
    token.set_finish_reason(wire::FINISH_REASON_STOP);
  } else if (index + 1 >= sampling.max_tokens()) {
    token.set_finish_reason(wire::FINISH_REASON_LENGTH);
  }
  return token;
}

std::vector<wire::Token> GenerateReference(const wire::ResponseHeader& header) {
  const Plan plan = DecodePlan(header.plan());
  std::vector<TokenId> sequence(header.prompt_tokens().begin(), header.prompt_tokens().end());
  std::vector<BlockRows> blocks;
  std::vector<wire::Token> tokens;
  int begin = 0;
  while (tokens.empty() || tokens.back().finish_reason() == wire::FINISH_REASON_NONE) {
    int end = GetBlockBegin(begin) + kBlockTokenCount;
    for (const TokenRange& slice : plan.slices) {
      if (slice.begin > begin) end = std::min(end, slice.begin);
    }
    const TokenRange block{begin, std::min<int>(end, std::ssize(sequence))};
    const std::vector<uint64_t> states = ComputeReferenceBlock(plan, blocks, sequence, block);
    if (block.end < std::ssize(sequence)) {
      blocks.push_back(EncodeBlockRows(plan, block, states));
      begin = block.end;
    } else {
      tokens.push_back(SampleToken(header, static_cast<int>(tokens.size()), states.back()));
      sequence.push_back(tokens.back().token_id());
    }
  }
  return tokens;
}

}  // namespace seqsplit::simulator
