#include "node/models/perplexity_check.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "calibration/perplexity.h"

namespace seqsplit {
namespace {

// False for NaN too.
bool IsPlausiblePerplexity(double perplexity) { return perplexity <= kMaxPlausiblePerplexity; }

std::string DescribePerplexity(double perplexity) {
  std::string text =
      fmt::format("The model's perplexity on the sample contract is {:.3g}", perplexity);
  if (IsPlausiblePerplexity(perplexity)) return text + ".";
  return fmt::format(
      "{}, which is implausible: a working model has under {}. Its files are damaged or use a "
      "feature that seqsplit computes wrongly. Do not trust its answers, and choose another with "
      "`seqsplit set-model`.",
      text, kMaxPlausiblePerplexity);
}

}  // namespace

PerplexityCheck::PerplexityCheck(const Model& model, int thread_count) {
  if (model.files.empty()) return;
  task_.emplace([this, &model, thread_count](IdleTask& task) -> Status {
    Runtime runtime(model, thread_count);
    task.AttachRuntime(runtime);
    SEQSPLIT_ASSIGN_OR_RETURN(perplexity_, MeasureSamplePerplexity(runtime));
    spdlog::log(IsPlausiblePerplexity(perplexity_) ? spdlog::level::info : spdlog::level::warn,
                "{}", DescribePerplexity(perplexity_));
    return {};
  });
}

void PerplexityCheck::SetResources(const SpareResources& resources) {
  if (task_) task_->SetResources(resources);
}

bool PerplexityCheck::IsPlausible() const {
  return task_ && DescribeCheck()["state"] == "plausible";
}

nlohmann::json PerplexityCheck::DescribeCheck() const {
  if (!task_) return nullptr;
  const std::optional<Status> result = task_->GetResult();
  if (!result) return {{"state", "preparing"}};
  if (!*result) {
    return {
        {"state", "failed"},
        {"summary", "The model's perplexity could not be measured: " + result->error().message}};
  }
  return {{"state", IsPlausiblePerplexity(perplexity_) ? "plausible" : "implausible"},
          {"perplexity", perplexity_},
          {"summary", DescribePerplexity(perplexity_)}};
}

}  // namespace seqsplit
