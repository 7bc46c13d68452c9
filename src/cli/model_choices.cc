#include "cli/model_choices.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "cluster/planner/cost_model.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/selection_floor.h"
#include "model/model.h"

namespace seqsplit {
namespace {

constexpr double kMaxRecommendedMissShare = 0.15;
constexpr int kSimulatedRequestCount = 300;

// Each model with a shipped table, and the preset that gives its shape without a download.
constexpr std::array kModelPresets = {
    std::pair{"ibm-granite/granite-3.3-8b-instruct", "random:granite-3.3-8b"},
    std::pair{"ibm-granite/granite-3.3-2b-instruct", "random:granite-3.3-2b"},
    std::pair{"ibm-granite/granite-4.0-350m", "random:granite-4.0-350m"}};

double ComputeMeanScore(const SelectionStep& step) {
  double score_sum = 0;
  int question_count = 0;
  for (const TaskScore& task : step.tasks) {
    score_sum += task.score * task.question_count;
    question_count += task.question_count;
  }
  return score_sum / question_count;
}

void AppendChoice(const ClusterView& view, Traffic traffic, const PlannerSettings& settings,
                  std::vector<ModelChoice>& choices) {
  const CalibrationTable& table = settings.calibration;
  ModelChoice choice{.model_name = table.model_name,
                     .selection_floor = settings.selection_floor,
                     .score = table.whole_document_score,
                     .whole_document_score = table.whole_document_score};
  if (settings.selection_floor) {
    traffic = ApplySelectionFloor(settings, traffic);
    if (traffic.selection_step.empty()) return;
    choice.selection_step =
        *std::ranges::find(table.selection_steps, traffic.selection_step, &SelectionStep::name);
    choice.score = ComputeMeanScore(*choice.selection_step);
  }
  traffic.simulated_request_count = kSimulatedRequestCount;
  const Planner planner(settings);
  const Result<Proposal> idle = ProposeIdlePlan(planner, view, traffic);
  if (!idle) return;
  choice.memory_bytes = static_cast<int64_t>(CountDecodeWeightBytes(settings.model)) +
                        idle->placement.tasks.back().memory_bytes;
  choice.idle_first_token_time = idle->predicted_first_token_time;
  choice.on_time_share = SimulateTraffic(planner, view, traffic).on_time_share;
  choices.push_back(std::move(choice));
}

std::string DescribeWorstTask(const ModelChoice& choice) {
  if (!choice.selection_step || choice.selection_step->tasks.empty()) return "";
  const TaskScore worst = std::ranges::min(choice.selection_step->tasks, {}, ComputeKeptScore);
  return fmt::format("{} keeps {:.0f}%", worst.task, 100 * ComputeKeptScore(worst));
}

}  // namespace

std::vector<ModelChoice> ListModelChoices(const ClusterView& view, const Traffic& traffic,
                                          int64_t memory_limit_bytes,
                                          const std::string& model_name) {
  std::vector<ModelChoice> choices;
  const std::vector<CalibrationTable> tables = ListBuiltInCalibrationTables();
  for (const auto& [name, preset] : kModelPresets) {
    if (!model_name.empty() && model_name != name) continue;
    const auto table = std::ranges::find(tables, std::string(name), &CalibrationTable::model_name);
    if (table == tables.end() || table->question_count == 0) continue;
    PlannerSettings settings{ReadModelShape(preset, {}).value(), *table};
    settings.operations_per_transferred_byte = kMeasuredOperationsPerTransferredByte;
    settings.model.model_hash = table->model_hash;
    if (traffic.prompt_token_count < settings.model.max_position_count) {
      AppendChoice(view, traffic, settings, choices);
    }
    settings.selection_floor = SuggestSelectionFloor(*table);
    if (settings.selection_floor) AppendChoice(view, traffic, settings, choices);
  }
  // Passages serve only questions about clauses, so they never rank above the whole contract.
  std::ranges::stable_sort(choices, std::greater(), [](const ModelChoice& choice) {
    return std::min(choice.score, choice.whole_document_score);
  });
  const auto recommended = std::ranges::find_if(choices, [&](const ModelChoice& choice) {
    // Requests that are refused add no load, so the others may miss that much less often.
    const double served_share = choice.selection_step ? 1 - traffic.whole_document_share : 1;
    return choice.memory_bytes <= memory_limit_bytes &&
           choice.on_time_share >= served_share * (1 - served_share * kMaxRecommendedMissShare);
  });
  if (recommended != choices.end()) recommended->is_recommended = true;
  return choices;
}

void PrintModelChoices(std::span<const ModelChoice> choices, const Traffic& traffic) {
  fmt::print("    {:35}  Reads  Memory  First token  On time  Correct  Floor  Worst task\n",
             "Model");
  for (int number = 1; const ModelChoice& choice : choices) {
    const auto& step = choice.selection_step;
    fmt::print("{}{:<2} {:35}  {:4.0f}%  {:3.1f} GB  {:9.1f} s  {:6.0f}%  {:6.0f}%  {:5}  {}\n",
               choice.is_recommended ? '*' : ' ', number++, choice.model_name,
               step ? 100 * step->share : 100, static_cast<double>(choice.memory_bytes) / 1e9,
               ConvertToSeconds(choice.idle_first_token_time), 100 * choice.on_time_share,
               100 * choice.score, step ? fmt::format("{:.2f}", *choice.selection_floor) : "",
               DescribeWorstTask(choice));
  }
  fmt::print(
      "\nTimes are predicted for {}-token contracts; on time means within {:g} s at {:g} requests "
      "an hour,\nof which {:.0f}% are about the whole contract. The other columns are of a "
      "question "
      "about a clause.\nFloor is the share of the whole contract's score that passages keep.\n",
      traffic.prompt_token_count, ConvertToSeconds(traffic.deadline), traffic.requests_per_hour,
      100 * traffic.whole_document_share);
  const auto best = std::ranges::find(choices, true, &ModelChoice::is_recommended);
  if (best != choices.end()) {
    const std::optional<double> floor = best->selection_floor;
    fmt::print("Recommended (*): --model {}{}\n", best->model_name,
               floor ? fmt::format(" --selection-floor {:.2f}", *floor) : "");
  } else if (!choices.empty()) {
    const auto fastest = std::ranges::min_element(choices, {}, &ModelChoice::idle_first_token_time);
    fmt::print("No choice meets the deadline. The fastest needs --deadline-ms {}.\n",
               SuggestDeadline(fastest->idle_first_token_time) / std::chrono::milliseconds(1));
  }
}

nlohmann::ordered_json FormatModelChoices(std::span<const ModelChoice> choices) {
  using Json = nlohmann::ordered_json;
  Json rows = Json::array();
  for (const ModelChoice& choice : choices) {
    const std::optional<double> floor = choice.selection_floor;
    rows.push_back({{"model", choice.model_name},
                    {"selection_floor", floor ? Json(*floor) : Json()},
                    {"memory_bytes", choice.memory_bytes},
                    {"idle_first_token_seconds", ConvertToSeconds(choice.idle_first_token_time)},
                    {"on_time_share", choice.on_time_share},
                    {"score", choice.score},
                    {"is_recommended", choice.is_recommended}});
  }
  return rows;
}

}  // namespace seqsplit
