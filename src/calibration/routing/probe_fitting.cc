#include "calibration/routing/probe_fitting.h"

#include <algorithm>

#include "calibration/routing/logistic_regression.h"
#include "calibration/routing/routing_examples.h"
#include "plan/routing_heads.h"
#include "selection/routing/probe_features.h"
#include "selection/routing/request_router.h"

namespace seqsplit {
namespace {

// journal/request-routing.md has the reasons for these values.
struct FittingSettings {
  ProbeInput input;
  size_t head_count;
  double weight_decay;
  // A false positive drops text that the answer needs, and a false negative costs only time. So the
  // first rate sets the threshold, and the probe is used only if it then reaches the second.
  double max_false_positive_rate;
  double min_true_positive_rate;
};
constexpr FittingSettings kRequestSettings{
    ProbeInput::kRequest, kRequestHeadCount + kWholeDocumentHeadCount, 0.03, 0.0125, 0.6};
constexpr FittingSettings kLineSettings{ProbeInput::kLine, kLineHeadCount, 0.03, 0.003, 0.75};

using FeatureRows = std::vector<std::vector<float>>;

// A `held_out_fold_index` of kProbeFoldCount uses every example.
ProbeHead FitHead(std::span<const RoutingExample> examples, const FeatureRows& features,
                  size_t head_index, int held_out_fold_index, double weight_decay) {
  std::vector<LabelledFeatures> training_set;
  for (size_t index = 0; index < examples.size(); ++index) {
    const RoutingExample& example = examples[index];
    if (example.fold_index != held_out_fold_index && example.labels.contains(head_index))
      training_set.push_back({features[index], example.labels.at(head_index)});
  }
  return FitLogisticRegression(training_set, weight_decay);
}

// Sets the threshold and the rates from the logits of the examples that each head has not seen.
void CrossValidateProbe(std::span<const RoutingExample> examples, const FeatureRows& features,
                        std::span<const ProbeHead> fold_heads, double max_false_positive_rate,
                        LinearProbe& probe) {
  std::vector<double> positive_logits;
  std::vector<double> negative_logits;
  for (size_t index = 0; index < examples.size(); ++index) {
    if (!examples[index].labels.contains(0)) continue;
    (examples[index].labels.at(0) ? positive_logits : negative_logits)
        .push_back(fold_heads[examples[index].fold_index].ComputeLogit(features[index]));
  }
  std::ranges::sort(negative_logits, std::greater());
  const auto error_count =
      static_cast<size_t>(max_false_positive_rate * static_cast<double>(negative_logits.size()));
  probe.threshold = std::max(negative_logits[error_count], 0.0);
  const auto compute_positive_rate = [&](const std::vector<double>& logits) {
    const auto is_positive = [&](double logit) { return logit > probe.threshold; };
    return static_cast<double>(std::ranges::count_if(logits, is_positive)) /
           static_cast<double>(logits.size());
  };
  probe.true_positive_rate = compute_positive_rate(positive_logits);
  probe.false_positive_rate = compute_positive_rate(negative_logits);
}

// Leaves `probe` without heads if it fails its check.
Status FitLinearProbe(Runtime& runtime, const FittingSettings& settings,
                      std::span<const RoutingExample> examples, LinearProbe& probe) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ProbeFeatureReader reader,
                            ProbeFeatureReader::Create(runtime, settings.input, probe.layer_count));
  std::vector<std::vector<TokenId>> sequences;
  for (const RoutingExample& example : examples) {
    SEQSPLIT_ASSIGN_OR_RETURN(sequences.emplace_back(), reader.EncodeInput(example.text));
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const FeatureRows features, reader.ComputeFeatures(sequences));

  std::vector<ProbeHead> fold_heads(kProbeFoldCount);
  runtime.pool.ParallelFor(kProbeFoldCount, [&](int fold_index) {
    fold_heads[fold_index] = FitHead(examples, features, 0, fold_index, settings.weight_decay);
  });
  CrossValidateProbe(examples, features, fold_heads, settings.max_false_positive_rate, probe);
  if (probe.true_positive_rate < settings.min_true_positive_rate) return {};
  SEQSPLIT_RETURN_IF_ERROR(runtime.wait_until_runnable());
  probe.heads.resize(settings.head_count);
  runtime.pool.ParallelFor(static_cast<int>(settings.head_count), [&](int head_index) {
    probe.heads[head_index] =
        FitHead(examples, features, head_index, kProbeFoldCount, settings.weight_decay);
  });
  return {};
}

}  // namespace

int64_t EstimateProbeFittingBytes(const ModelShape& shape) {
  return RequestRouter::EstimateMemoryBytes(shape) +
         std::ssize(ListRequestExamples()) * CountRequestFeatures(shape) * int64_t{sizeof(float)};
}

Result<RoutingProbe> FitRoutingProbe(Runtime& runtime) {
  RoutingProbe probe = BuildEmptyRoutingProbe(runtime.shape);
  // The line probe takes a fifth of the time, so an unsuitable model fails sooner.
  Status status = FitLinearProbe(runtime, kLineSettings, ListLineExamples(), probe.line_probe);
  if (status && !probe.line_probe.heads.empty())
    status = FitLinearProbe(runtime, kRequestSettings, ListRequestExamples(), probe.request_probe);
  // These errors are of the model's chat template, tokenizer or context limit.
  constexpr std::array kModelErrorCodes = {ErrorCode::kUnsupported, ErrorCode::kInvalidArgument,
                                           ErrorCode::kLimitExceeded};
  if (!status && std::ranges::count(kModelErrorCodes, status.error().code) == 0)
    return std::unexpected(status.error());
  if (probe.request_probe.heads.empty()) probe.line_probe.heads.clear();
  return probe;
}

std::string DescribeRoutingProbe(const RoutingProbe& probe, const ModelShape& shape) {
  return fmt::format(
      "On held-out examples, the routing probe recognises {:.1f}% of the lines of documents, and "
      "selects {:.1f}% of the requests about passages and {:.1f}% of those about a whole "
      "document.{}",
      100 * probe.line_probe.true_positive_rate, 100 * probe.request_probe.true_positive_rate,
      100 * probe.request_probe.false_positive_rate,
      probe.IsUsable(shape)
          ? ""
          : R"( It is not used, so only requests with "scope": "passages" are selected.)");
}

}  // namespace seqsplit
