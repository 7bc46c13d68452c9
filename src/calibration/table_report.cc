#include "calibration/table_report.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kSliceTokenCount = 2000;

Json DescribeSliceBytes(const ModelShape& shape, const CompressionSettings& compression) {
  // A span is whole blocks, so a longer one is scaled to kSliceTokenCount.
  const int length = kBlockTokenCount * 64 + compression.prefix_token_count;
  const auto compute_size = [&](ContextKind kind, int begin, int token_count) {
    return ComputeSpanSize({shape, compression}, {kind, {begin, begin + token_count}});
  };
  const ChunkSize first = compute_size(ContextKind::kSummary, 0, length);
  const ChunkSize later = compute_size(ContextKind::kSummary, length, length);
  const ChunkSize halo = compute_size(ContextKind::kHalo, length, compression.halo_token_count);
  // In a third of the pairs the sender is the first slice, and in a third it sends its halo.
  const auto average = [&](int64_t ChunkSize::* kind) {
    return later.*kind * kSliceTokenCount / length + (first.*kind - later.*kind + halo.*kind) / 3;
  };
  return {{"retrieval", average(&ChunkSize::retrieval_bytes)},
          {"means", average(&ChunkSize::mean_bytes)},
          {"prefix", average(&ChunkSize::prefix_bytes)},
          {"halo", average(&ChunkSize::halo_bytes)}};
}

Json DescribeStep(const ModelShape& shape, const CalibratedSettings& step) {
  Json measurements = Json::array();
  for (const AccuracyMeasurement& point : step.measurements) {
    measurements.push_back(EncodeAccuracyMeasurement(point));
  }
  const int head_count = shape.GetTotalKvHeadCount();
  const auto summary_head_count =
      std::ranges::count(step.compression.heads, 0, &HeadCompression::row_bit_count);
  const SequenceLayout layout(shape, step.compression);
  const TokenRange block{layout.GetPrefixEnd(), layout.GetPrefixEnd() + kBlockTokenCount};
  const ChunkSize coarse_block = ComputeSpanSize(layout, {ContextKind::kCoarseSummary, block});
  return {
      {"name", step.name},
      {"retrieval_head_count", head_count - summary_head_count},
      {"slice_bytes", DescribeSliceBytes(shape, step.compression)},
      {"coarse_summary_bytes", coarse_block.GetTotalBytes() * kSliceTokenCount / kBlockTokenCount},
      {"measurements", std::move(measurements)}};
}

std::string FormatUsableSteps(const CalibrationTable& table) {
  std::map<std::pair<int, int>, std::vector<std::string>> names;  // By token and slice count.
  for (const CalibratedSettings& step : table.compression_steps) {
    for (const AccuracyMeasurement& point : step.measurements) {
      auto& point_names = names[{point.prompt_token_count, point.slice_count}];
      if (LookUpAccuracy(step, point.slice_count, point.prompt_token_count) >=
          kDefaultAccuracyFloor) {
        point_names.push_back(step.name);
      }
    }
  }
  std::string text = fmt::format(
      "\nSettings that reach the default accuracy floor of {} with their interval's lower end, on "
      "texts\n"
      "from at least {} documents, and lose at most {:g} points of at least {} lookups. Prompts "
      "outside\n"
      "these lengths, and plans with more slices, are lossless.\ntokens slices  settings\n",
      kDefaultAccuracyFloor, kMinSampleCount, 100 * kMaxLookupLoss, kMinLookupCount);
  for (auto& [size, point_names] : names) {
    if (point_names.empty()) point_names = {"only lossless"};
    text += fmt::format("{:>6} {:>6}  {}\n", size.first, size.second, fmt::join(point_names, ", "));
  }
  return text;
}

std::string FormatAnswerScores(const CalibrationTable& table) {
  std::string text;
  if (table.question_count > 0) {
    text =
        fmt::format("\nFrom whole documents, the model scores {:.1f}% on {} labelled questions.\n",
                    100 * table.whole_document_score, table.question_count);
  }
  for (const SelectionStep& step : table.selection_steps) {
    text += fmt::format(
        "\n{} reads {} of {} tokens with {}, and keeps {:.1f}% of the score.\n"
        "task                questions  whole document {:>9}    kept\n",
        step.name, CountKeptTokens(step, 0), step.prompt_token_count, step.compression_name,
        100 * step.score, step.is_digest ? "digest" : "passages");
    for (const TaskScore& task : step.tasks) {
      text += fmt::format("{:<19} {:>9} {:>14.1f}% {:>8.1f}% {:>6.1f}%\n", task.task,
                          task.question_count, 100 * task.whole_document_score, 100 * task.score,
                          100 * ComputeKeptScore(task));
    }
    if (step.ranking && step.ranking->version != GetCurrentRankingVersion(step)) {
      text += "It is not used, because it was scored with the ranking of another release.\n";
    } else if (step.is_digest) {
      text += fmt::format("It applies to at most {} tokens of documents.\n",
                          GetMainScoreTokenLimit(step));
    } else if (step.ranking) {
      text += fmt::format("It applies to at most {} tokens of documents, {} a draft model.\n",
                          GetMainScoreTokenLimit(step),
                          step.ranking->uses_draft_model ? "with" : "without");
    }
    if (step.seven_bit_score)
      text += fmt::format("With 7-bit passages it keeps {:.1f}%.\n", 100 * *step.seven_bit_score);
    for (const auto& [condition, score] : step.condition_scores)
      text += fmt::format("On {} requests it keeps {:.1f}%.\n", condition, 100 * score);
    if (step.max_long_prompt_token_count > 0) {
      text +=
          fmt::format("A long document has at most {} tokens.\n", step.max_long_prompt_token_count);
    }
  }
  return text;
}

}  // namespace

Json DescribeCalibrationTable(const ModelShape& shape, const CalibrationTable& table) {
  Json steps = Json::array();
  for (const CalibratedSettings& step : table.compression_steps)
    steps.push_back(DescribeStep(shape, step));
  steps.push_back(DescribeStep(shape, {.name = "lossless"}));
  int64_t value_count = 0;
  for (int layer = 0; layer < shape.layer_count; ++layer) value_count += 2 * shape.GetKvSize(layer);
  Json selection_steps = Json::array();
  Json digest_steps = Json::array();
  for (const SelectionStep& step : table.selection_steps)
    (step.is_digest ? digest_steps : selection_steps).push_back(EncodeSelectionStep(step));
  return {{"fp16_slice_bytes", 2 * value_count * kSliceTokenCount},
          {"steps", std::move(steps)},
          {"selection_steps", std::move(selection_steps)},
          {"digest_steps", std::move(digest_steps)}};
}

std::string FormatCalibrationReport(const ModelShape& shape, const CalibrationTable& table) {
  std::string text =
      "settings          tokens slices  texts  token agreement    95% interval       KL  lookups  "
      "points lost  at most\n";
  for (const CalibratedSettings& step : table.compression_steps) {
    for (const AccuracyMeasurement& point : step.measurements) {
      text += fmt::format(
          "{:<17} {:>6} {:>6} {:>6} {:>15.1f}%  {:>5.1f} to {:>5.1f} {:>8.4f} {:>8} {:>12.1f} "
          "{:>8.1f}\n",
          step.name, point.prompt_token_count, point.slice_count, point.sample_count,
          100 * point.accuracy, 100 * point.accuracy_lower_bound, 100 * point.accuracy_upper_bound,
          point.kl_divergence, point.lookup_count, 100 * point.lookup_loss,
          100 * point.lookup_loss_upper_bound);
    }
  }
  text += "\nMB that a 2,000-token slice sends, averaged over the receivers among six slices:\n";
  text += "settings          retrieval heads  retrieval  means prefix   halo  total  of fp16\n";
  const Json description = DescribeCalibrationTable(shape, table);
  for (const Json& step : description["steps"]) {
    text += fmt::format("{:<17} {:>15}    ", step["name"].get<std::string>(),
                        step["retrieval_head_count"].get<int>());
    double total_bytes = 0;
    for (const double byte_count : step["slice_bytes"]) {
      text += fmt::format("{:>7.2f}", byte_count / 1e6);
      total_bytes += byte_count;
    }
    text += fmt::format("{:>7.2f} {:>7.1f}%", total_bytes / 1e6,
                        100 * total_bytes / description["fp16_slice_bytes"].get<double>());
    if (const double coarse_bytes = step["coarse_summary_bytes"]; coarse_bytes > 0) {
      text += fmt::format(" to the last slice; {:.2f} of means to the others", coarse_bytes / 1e6);
    }
    text += '\n';
  }
  return text + FormatAnswerScores(table) + FormatUsableSteps(table);
}

}  // namespace seqsplit
