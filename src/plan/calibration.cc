#include "plan/calibration.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "plan/sequence_layout.h"

namespace seqsplit {
namespace {

// Returns accuracy_lower_bound of the measurement at `prompt_token_count` with the fewest slices
// from `slice_count` up. More slices compress more positions, so it also bounds plans with fewer.
std::optional<double> LookUpInRow(std::span<const AccuracyMeasurement> measurements,
                                  int slice_count, int prompt_token_count) {
  const AccuracyMeasurement* nearest = nullptr;
  for (const AccuracyMeasurement& measurement : measurements) {
    if (measurement.prompt_token_count == prompt_token_count &&
        measurement.slice_count >= slice_count &&
        (nearest == nullptr || measurement.slice_count < nearest->slice_count)) {
      nearest = &measurement;
    }
  }
  if (nearest == nullptr || nearest->sample_count < kMinSampleCount ||
      nearest->lookup_count < kMinLookupCount ||
      nearest->lookup_loss_upper_bound > kMaxLookupLoss) {
    return std::nullopt;
  }
  return nearest->accuracy_lower_bound;
}

}  // namespace

CompressionSettings BuildCompressionSettings(std::span<const double> head_scores,
                                             const CompressionParameters& parameters) {
  std::vector<size_t> ranking(head_scores.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::stable_sort(ranking, std::greater{}, [&](size_t head) { return head_scores[head]; });
  const double share = std::clamp(parameters.retrieval_head_share, 0.0, 1.0);
  ranking.resize(std::lround(share * static_cast<double>(head_scores.size())));

  CompressionSettings settings{.prefix_token_count = parameters.prefix_token_count,
                               .halo_token_count = parameters.halo_token_count,
                               .window_bit_count = parameters.window_bit_count};
  settings.heads.assign(
      head_scores.size(),
      {.row_bit_count = 0, .segment_token_count = parameters.segment_token_count});
  for (const size_t head : ranking) settings.heads[head].row_bit_count = parameters.row_bit_count;
  return settings;
}

CalibrationTable BorrowCalibrationTable(CalibrationTable source, const ModelShape& shape) {
  const auto resample = [head_count = shape.GetTotalKvHeadCount()](auto& values) {
    const auto source_values = values;
    values.resize(source_values.empty() ? 0 : head_count);
    for (size_t head = 0; head < values.size(); ++head) {
      values[head] = source_values[head * source_values.size() / values.size()];
    }
  };
  source.model_hash = shape.model_hash;
  source.numerics_version = kNumericsVersion;
  source.routing_probe = std::make_shared<const RoutingProbe>(BuildTimingRoutingProbe(shape));
  // A step for nodes without the draft model would compete with the others once it has no ranking.
  std::erase_if(source.selection_steps, [ranking = GetDefaultRanking(source)](const auto& step) {
    return !IsScoredWithRanking(step, ranking);
  });
  for (SelectionStep& step : source.selection_steps) {
    step.ranking.reset();
    step.max_prompt_token_count = std::numeric_limits<int>::max();
  }
  resample(source.head_scores);
  for (CalibratedSettings& step : source.compression_steps) {
    resample(step.compression.heads);
    resample(step.compression.coarse_heads);
    step.compression = ExtendHaloToWindow(step.compression, shape);
  }
  return source;
}

bool IsLossless(const CompressionSettings& compression) {
  return !compression.has_seven_bit_documents &&
         std::ranges::all_of(compression.heads, [](const HeadCompression& head) {
           return head.row_bit_count == kCacheBitCount;
         });
}

bool IsExact(const CompressionSettings& compression, int slice_count) {
  return slice_count <= 1 ? !compression.has_seven_bit_documents : IsLossless(compression);
}

CalibratedSettings BuildSevenBitStep(const CalibratedSettings& step) {
  CalibratedSettings seven_bit_step{step.name + "-7bit", step.compression};
  seven_bit_step.compression.has_seven_bit_documents = true;
  return seven_bit_step;
}

std::optional<double> LookUpAccuracy(const CalibratedSettings& settings, int slice_count,
                                     int prompt_token_count) {
  if (IsExact(settings.compression, slice_count)) return 1.0;
  std::optional<int> shorter_length;
  std::optional<int> longer_length;
  for (const AccuracyMeasurement& measurement : settings.measurements) {
    const int length = measurement.prompt_token_count;
    if (length <= prompt_token_count) shorter_length = std::max(shorter_length.value_or(0), length);
    if (length >= prompt_token_count) {
      longer_length = std::min(longer_length.value_or(length), length);
    }
  }
  if (!shorter_length || !longer_length) return std::nullopt;
  const auto shorter_accuracy = LookUpInRow(settings.measurements, slice_count, *shorter_length);
  const auto longer_accuracy = LookUpInRow(settings.measurements, slice_count, *longer_length);
  if (!shorter_accuracy || !longer_accuracy) return std::nullopt;
  return std::min(*shorter_accuracy, *longer_accuracy);
}

int CountKeptTokens(const SelectionStep& step, int prompt_token_count, int document_count) {
  constexpr double kMaxFullShareTokenCount = 12'000;
  constexpr double kLongDocumentShareFactor = 0.75;
  constexpr double kMaxKeptTokenCount = 2'400;
  const double full_share_token_count =
      std::min<double>(prompt_token_count, document_count * kMaxFullShareTokenCount);
  return std::lround(
      std::max({step.share * step.prompt_token_count, step.share * full_share_token_count,
                std::min(kLongDocumentShareFactor * step.share * prompt_token_count,
                         document_count * kMaxKeptTokenCount)}));
}

int GetMainScoreTokenLimit(const SelectionStep& step) {
  return static_cast<int>(std::clamp<int64_t>(int64_t{4} * step.prompt_token_count / 3,
                                              step.max_prompt_token_count,
                                              std::numeric_limits<int>::max()));
}

int GetDocumentTokenLimit(const SelectionStep& step) {
  return std::max(GetMainScoreTokenLimit(step), step.max_long_prompt_token_count);
}

int GetCurrentRankingVersion(const SelectionStep& step) {
  return step.is_digest ? kDigestVersion : kRankingVersion;
}

bool IsScoredWithRanking(const SelectionStep& step, const RankingIdentity& ranking) {
  const auto is_match = [](const std::string& left_hash, const std::string& right_hash) {
    return left_hash.empty() || right_hash.empty() || left_hash == right_hash;
  };
  if (!step.ranking) return true;
  if (!is_match(step.ranking->encoder_hash, ranking.encoder_hash)) return false;
  // No digest depends on the draft model.
  if (step.is_digest) return step.ranking->version == kDigestVersion;
  return step.ranking->version == ranking.version &&
         step.ranking->uses_draft_model == ranking.uses_draft_model &&
         is_match(step.ranking->draft_model_hash, ranking.draft_model_hash);
}

RankingIdentity GetDefaultRanking(const CalibrationTable& table) {
  return {.uses_draft_model = !table.draft_model_name.empty()};
}

double ComputeKeptScore(const TaskScore& task) {
  return task.score < task.whole_document_score ? task.score / task.whole_document_score : 1;
}

}  // namespace seqsplit
