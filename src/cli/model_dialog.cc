#include "cli/model_dialog.h"

#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdio>
#include <iostream>

#include "base/resource_limits.h"
#include "cli/machine_options.h"
#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

constexpr int kDefaultMachineCount = 6;

int AskForNumber(std::string_view question, int minimum, int maximum, int default_value) {
  while (true) {
    fmt::print("{} [{}] ", question, default_value);
    std::fflush(stdout);
    std::string line;
    if (!std::getline(std::cin, line) || line.empty()) return default_value;
    int value = 0;
    const char* end = line.data() + line.size();
    if (std::from_chars(line.data(), end, value).ptr == end && value >= minimum &&
        value <= maximum) {
      return value;
    }
    fmt::print("Enter a number from {} to {}.\n", minimum, maximum);
  }
}

}  // namespace

std::optional<ModelChoice> AskForModelChoice(const std::string& model_name, int thread_count,
                                             Duration deadline) {
  const bool is_measured = std::ranges::any_of(ListBuiltInCalibrationTables(), [&](auto& table) {
    return table.question_count > 0 && (model_name.empty() || table.model_name == model_name);
  });
  if (!is_measured) return std::nullopt;
  const bool is_interactive = isatty(STDIN_FILENO) != 0;
  const int machine_count = is_interactive
                                ? AskForNumber("How many machines like this one will run it?", 2,
                                               kMaxSizedMachineCount, kDefaultMachineCount)
                                : kDefaultMachineCount;
  const Traffic traffic{.deadline = deadline};
  const std::vector<ModelChoice> choices =
      ListModelChoices(RepeatMachines(DescribeMachines({}, thread_count), machine_count), traffic,
                       ReadMemoryLimitBytes(), model_name);
  fmt::print("Choices for {} machines like this one, on a mix of wired and Wi-Fi links:\n\n",
             machine_count);
  PrintModelChoices(choices, traffic);
  fmt::print("\n");
  if (!is_interactive || choices.empty()) return std::nullopt;
  const int choice_count = static_cast<int>(choices.size());
  const int recommended_number =
      static_cast<int>(std::ranges::find(choices, true, &ModelChoice::is_recommended) -
                       choices.begin()) +
      1;
  return choices[AskForNumber("Which model and floor?", 1, choice_count,
                              std::min(recommended_number, choice_count)) -
                 1];
}

void PrintDeadlineProposals(const ModelShape& shape, int thread_count, Duration deadline,
                            double selection_floor) {
  PlannerSettings settings{
      shape, FindBuiltInCalibrationTable(shape.model_hash).value_or(CalibrationTable())};
  settings.operations_per_transferred_byte = kMeasuredOperationsPerTransferredByte;
  settings.selection_floor = selection_floor;
  const Planner planner(settings);
  Traffic traffic = ApplySelectionFloor(settings, LimitToContext({.deadline = deadline}, shape));
  // A digest takes longer than passages.
  if (!traffic.digest_step.empty()) traffic = ExtractWholeDocumentRequests(traffic);
  const ClusterView machines = DescribeMachines({}, thread_count);
  for (const int machine_count : {2, 3, kDefaultMachineCount}) {
    const Result<Proposal> idle =
        ProposeIdlePlan(planner, RepeatMachines(machines, machine_count), traffic);
    if (!idle || idle->predicted_first_token_time <= deadline) continue;
    fmt::print(
        "{} machines like this one read {} tokens in about {:.1f} s. For them, run `seqsplit "
        "settings deadline_ms={}`.\n",
        machine_count, traffic.prompt_token_count,
        ConvertToSeconds(idle->predicted_first_token_time),
        SuggestDeadline(idle->predicted_first_token_time) / std::chrono::milliseconds(1));
  }
}

}  // namespace seqsplit
