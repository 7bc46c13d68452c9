#include <chrono>
#include <future>
#include <memory>
#include <nlohmann/json.hpp>
#include <ranges>

#include "base/file.h"
#include "base/json_fields.h"
#include "base/resource_limits.h"
#include "cli/command.h"
#include "cli/machine_options.h"
#include "cli/model_choices.h"
#include "cli/model_options.h"
#include "cluster/planner/capacity.h"
#include "cluster/planner/node_capacity.h"
#include "cluster/selection_floor.h"
#include "cluster/zones/zone_setting.h"
#include "plan/weight_agreement.h"

namespace seqsplit {
namespace {

using Json = nlohmann::ordered_json;

struct CapacityOptions {
  ModelOptions model;
  std::string calibration_path;
  bool borrows_calibration = false;
  double accuracy_floor = PlannerSettings{}.accuracy_floor;
  std::string status_path;
  int machine_count = 0;
  MachineOptions machines;
  std::vector<std::string> zones;  // By machine. Two zones of one machine are joined by "+".
  std::optional<double> selection_floor = kDefaultSelectionFloor;
  int deadline_ms = 4000;
  Traffic traffic;
  bool skips_search = false;
  bool prints_json = false;
};

// Returns the machines of the status file, and takes from it each option that `parser` was not
// given.
Result<ClusterView> ApplyClusterStatus(const CLI::App& parser, CapacityOptions& options) {
  const std::string& path = options.status_path;
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  const auto json = nlohmann::json::parse(text, nullptr, false);
  const JsonFields status(json, path);
  const auto adopt_field = [&](const char* option_name, const char* key, auto& value) {
    if (parser.count(option_name) == 0) value = status.Get(key, value);
  };
  adopt_field("--deadline-ms", "deadline_ms", options.deadline_ms);
  adopt_field("--accuracy-floor", "accuracy_floor", options.accuracy_floor);
  if (parser.count("--selection-floor") == 0) {
    options.selection_floor = status.Contains("selection_floor")
                                  ? std::optional(status.Get<double>("selection_floor"))
                                  : std::nullopt;
  }
  if (parser.count("--model") == 0) {
    options.model.name = status.Get<std::string>("model");
    adopt_field("--weight-bits", "weight_bits", options.model.weight_bit_count);
    const auto calibration = status.Get<std::string>("calibration", "");
    if (options.calibration_path.empty() && !options.borrows_calibration) {
      options.borrows_calibration = calibration == "borrowed";
      nlohmann::json progress = status.GetJson("self_calibration");
      if (calibration == "uploaded" || progress["completed_round_count"] > 0) {
        status.Reject("calibration",
                      "is a measured or uploaded table; pass the output of `seqsplit settings "
                      "--table` as --calibration-file");
      }
    }
  }
  ClusterView view = ReadMachines(status);
  SEQSPLIT_RETURN_IF_ERROR(status.GetStatus());
  std::erase_if(view.nodes, [](const auto& entry) { return !entry.second.AcceptsTasks(); });
  if (view.nodes.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "{} lists no node that can compute", path);
  }
  return view;
}

Result<CalibrationTable> SelectCalibration(const CapacityOptions& options,
                                           const ModelShape& shape) {
  if (options.borrows_calibration) return BorrowBuiltInCalibrationTable(shape);
  if (options.calibration_path.empty()) {
    return FindBuiltInCalibrationTable(shape.model_hash).value_or(CalibrationTable{});
  }
  return ReadCalibrationTable(options.calibration_path, shape);
}

Json DescribeTasks(const ClusterView& view, const Placement& placement) {
  Json tasks = Json::array();
  for (const PlacedTask& task : placement.tasks) {
    const NodeView& node = view.nodes.at(task.node);
    tasks.push_back({{"machine", task.node},
                     {"link_mbit_per_second", node.receive_bits_per_second / 1e6},
                     {"prefill_tops", node.operations_per_second / 1e12},
                     {"token_count", task.range.GetLength()},
                     {"compute_seconds", ConvertToSeconds(task.predicted_compute_time)},
                     {"memory_bytes", task.memory_bytes}});
  }
  return tasks;
}

Result<Json> BuildReport(const CapacityOptions& options, const Planner& planner,
                         const ClusterView& machines) {
  Traffic traffic = ApplySelectionFloor(planner.GetSettings(), options.traffic);
  const int machine_count = options.machine_count;
  const ClusterView view = RepeatMachines(machines, machine_count);
  SEQSPLIT_ASSIGN_OR_RETURN(const Proposal idle, ProposeIdlePlan(planner, view, traffic));
  const NodeView& owner = view.nodes.at(idle.placement.tasks.back().node);
  const auto start_time = std::chrono::steady_clock::now();
  const TrafficOutcome outcome = SimulateTraffic(planner, view, traffic);
  const std::chrono::duration<double, std::milli> elapsed =
      std::chrono::steady_clock::now() - start_time;
  Json report = {
      {"machine_count", machine_count},
      {"idle_first_token_seconds", ConvertToSeconds(idle.predicted_first_token_time)},
      {"selection_seconds", ConvertToSeconds(PredictSelectionTime(planner, view, traffic))},
      {"read_token_count", traffic.prompt_token_count},
      {"slice_count", idle.plan.slices.size()},
      {"calibrated_accuracy",
       options.borrows_calibration ? Json() : Json(idle.calibrated_accuracy)},
      {"tokens_per_second",
       1 / ConvertToSeconds(planner.PredictDecodeStepTime(owner, 1, traffic.prompt_token_count))},
      {"tasks", DescribeTasks(view, idle.placement)},
      {"on_time_share", outcome.on_time_share},
      {"median_first_token_seconds", ConvertToSeconds(outcome.median_first_token_time)},
      {"p99_first_token_seconds", ConvertToSeconds(outcome.p99_first_token_time)},
      {"mean_planning_ms", elapsed.count() / outcome.planner_call_count}};
  if (!traffic.selection_step.empty()) {
    report["selected_on_time_share"] = outcome.selected_on_time_share;
    const Traffic whole_traffic = ExtractWholeDocumentRequests(traffic);
    if (const Result<Proposal> whole = ProposeIdlePlan(planner, view, whole_traffic)) {
      report["whole_document"] = {
          {"read_token_count", whole_traffic.prompt_token_count},
          {"idle_first_token_seconds", ConvertToSeconds(whole->predicted_first_token_time)}};
    }
  }
  if (const auto agreement = FindWeightAgreement(planner.GetSettings().model)) {
    report["weight_agreement"] = FormatWeightAgreement(*agreement);
  }
  if (options.skips_search) return report;
  const auto count_machines = [&] {
    const std::optional<int> count = CountRequiredMachines(planner, machines, traffic);
    return count ? Json(*count) : Json();
  };
  auto max_rate = std::async(std::launch::async, FindMaxRequestsPerHour, std::cref(planner),
                             std::cref(view), traffic);
  report["machine_count_for_traffic"] = count_machines();
  traffic.requests_per_hour = 0;
  report["machine_count_for_deadline"] = count_machines();
  report["max_requests_per_hour"] = max_rate.get();
  return report;
}

void PrintReport(const CapacityOptions& options, const Json& report) {
  const auto get_number = [&](const char* key) { return report.at(key).get<double>(); };
  fmt::print("{} on {} machines; prompts of {} tokens; deadline {:g} s\n\n", options.model.name,
             get_number("machine_count"), options.traffic.prompt_token_count,
             options.deadline_ms / 1e3);
  fmt::print("Machine     Link Mbit/s  Prefill TOP/s  Tokens  Compute s  Memory MB\n");
  for (const Json& task : report.at("tasks")) {
    fmt::print("{:<10}  {:11.0f}  {:13.2f}  {:6}  {:9.2f}  {:9.0f}\n",
               task.at("machine").get<std::string>(), task.at("link_mbit_per_second").get<double>(),
               task.at("prefill_tops").get<double>(), task.at("token_count").get<int>(),
               task.at("compute_seconds").get<double>(),
               task.at("memory_bytes").get<double>() / 1e6);
  }
  fmt::print("\nIdle: first token after {:.2f} s, then {:.0f} tokens/s; {} slices; {}\n",
             get_number("idle_first_token_seconds"), get_number("tokens_per_second"),
             get_number("slice_count"),
             options.borrows_calibration
                 ? "borrowed settings, which show speed and not accuracy"
                 : fmt::format("token agreement {:.1f}%", 100 * get_number("calibrated_accuracy")));
  if (get_number("selection_seconds") > 0)
    fmt::print("Selecting passages takes {:.2f} s of that time\n", get_number("selection_seconds"));
  if (report.contains("whole_document")) {
    const Json& whole = report["whole_document"];
    fmt::print(
        "The {:.0f}% of requests about a whole document read {} tokens, and start after {:.2f} s\n",
        100 * options.traffic.whole_document_share, whole.at("read_token_count").get<int>(),
        whole.at("idle_first_token_seconds").get<double>());
  }
  if (report.contains("weight_agreement")) {
    fmt::print("{}\n", DescribeWeightAgreement(report["weight_agreement"]));
  }
  fmt::print("At {:g} requests an hour: {:.1f}% on time", options.traffic.requests_per_hour,
             100 * get_number("on_time_share"));
  if (get_number("on_time_share") > 0) {
    fmt::print("; median {:.2f} s, p99 {:.2f} s", get_number("median_first_token_seconds"),
               get_number("p99_first_token_seconds"));
  }
  fmt::print("\nPlanning time: {:.2f} ms a request\n", get_number("mean_planning_ms"));
  if (options.skips_search) return;
  const auto format_count = [&](const char* key) {
    return report.at(key).is_null() ? fmt::format("{} are not enough", kMaxSizedMachineCount)
                                    : report.at(key).dump();
  };
  if (report.contains("selected_on_time_share"))
    fmt::print("The next three lines count only the requests that are not read whole.\n");
  fmt::print("Capacity: {:.0f} requests an hour with 99% on time\n",
             get_number("max_requests_per_hour"));
  fmt::print("Machines needed for the deadline when idle: {}\n",
             format_count("machine_count_for_deadline"));
  fmt::print("Machines needed for 99% on time at {:g} requests an hour: {}\n",
             options.traffic.requests_per_hour, format_count("machine_count_for_traffic"));
}

Status PredictCapacity(const CLI::App& parser, CapacityOptions options) {
  for (const std::string& zones : options.zones) {
    std::vector<std::string> values;
    for (const auto value : std::views::split(zones, '+'))
      values.emplace_back(value.begin(), value.end());
    SEQSPLIT_ASSIGN_OR_RETURN(options.machines.topologies.emplace_back(), ParseZoneSetting(values));
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const ClusterView machines,
                            options.status_path.empty()
                                ? DescribeMachines(options.machines, options.model.thread_count)
                                : ApplyClusterStatus(parser, options));
  SEQSPLIT_ASSIGN_OR_RETURN(const ModelShape shape,
                            ReadModelShape(options.model.name, options.model.GetLoadOptions()));
  if (options.traffic.prompt_token_count >= shape.max_position_count) {
    return MakeError(ErrorCode::kContextLengthExceeded,
                     "--prompt-tokens is {}, but the model has {} positions",
                     options.traffic.prompt_token_count, shape.max_position_count);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(CalibrationTable calibration, SelectCalibration(options, shape));
  if (calibration.compression_steps.empty()) {
    fmt::print(stderr,
               "The model is not calibrated, so only lossless plans are considered. See "
               "`seqsplit calibrate`, or pass --borrow-calibration for an estimate.\n");
  }
  const Planner planner({shape, std::move(calibration), options.accuracy_floor,
                         options.selection_floor, kMeasuredOperationsPerTransferredByte});
  options.traffic.deadline = std::chrono::milliseconds(options.deadline_ms);
  if (options.machine_count == 0) options.machine_count = static_cast<int>(machines.nodes.size());
  const std::vector<ModelChoice> choices = ListModelChoices(
      RepeatMachines(machines, options.machine_count), options.traffic, ReadMemoryLimitBytes());
  SEQSPLIT_ASSIGN_OR_RETURN(Json report, BuildReport(options, planner, machines));
  if (options.prints_json) {
    report["choices"] = FormatModelChoices(choices);
    fmt::print("{}\n", report.dump(2));
  } else {
    PrintReport(options, report);
    fmt::print("\nThe measured models on these machines:\n\n");
    PrintModelChoices(choices, options.traffic);
  }
  return {};
}

// CLI::Range accepts NaN.
std::string RejectNan(const std::string& text) {
  return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
}

void AddMachineOptions(CLI::App& parser, CapacityOptions& options) {
  CLI::Option* status =
      parser.add_option("--cluster-status", options.status_path,
                        "Machines, model and settings: a saved reply of GET /v1/cluster");
  const auto add_description = [&](const char* name, auto& value, const char* description) {
    return parser.add_option(name, value, description)
        ->delimiter(',')
        ->check(CLI::Range(0.001, 1e6))
        ->check(RejectNan)
        ->excludes(status);
  };
  add_description("--link-mbit", options.machines.link_megabits_per_second,
                  "Each machine's link, in Mbit/s")
      ->capture_default_str();
  add_description(
      "--peak-tops", options.machines.peak_teraoperations_per_second,
      "Each machine's int8 peak from `seqsplit bench`; default: --threads of this host");
  add_description("--memory-gb-per-second", options.machines.memory_gigabytes_per_second,
                  "Memory bandwidth; default: that of this host");
  add_description("--memory-budget-gb", options.machines.memory_budget_gigabytes,
                  "Memory for context on each machine; default: no limit");
  parser
      .add_option("--zones", options.zones,
                  "Each machine's --zone values, as in none,floor2=1000,floor2=1000+wifi:east=300")
      ->delimiter(',')
      ->excludes(status);
  parser.add_option("--machines", options.machine_count, "Repeat the machines up to this count")
      ->check(CLI::Range(1, kMaxSizedMachineCount));
}

CommandAction DefineCapacityCommand(CLI::App& parser) {
  auto options = std::make_shared<CapacityOptions>();
  options->model.AddOptions(parser);
  AddMachineOptions(parser, *options);
  const auto add_number = [&](const char* name, auto& value, double low, double high,
                              const char* description) {
    parser.add_option(name, value, description)
        ->check(CLI::Range(low, high))
        ->check(RejectNan)
        ->capture_default_str();
  };
  Traffic& traffic = options->traffic;
  add_number("--prompt-tokens", traffic.prompt_token_count, 1, 1e7, "Length of each prompt");
  add_number("--answer-tokens", traffic.answer_token_count, 1, 1e6, "Length of each answer");
  add_number("--requests-per-hour", traffic.requests_per_hour, 0.01, 1e8, "Mean arrival rate");
  add_number("--whole-document-share", traffic.whole_document_share, 0, 1,
             "Share of requests that passages cannot answer, such as summaries");
  add_number("--simulated-requests", traffic.simulated_request_count, 100, 1e7, "Arrivals a run");
  add_number("--deadline-ms", options->deadline_ms, 1, 1e8, "First-token deadline");
  add_number("--accuracy-floor", options->accuracy_floor, 0, 1, "Lowest calibrated accuracy");
  add_number("--selection-floor", options->selection_floor, 0, 1,
             "Lowest share of the whole contract's score that passages may keep; 1: none");
  parser.add_option("--calibration-file", options->calibration_path, "From `seqsplit calibrate`")
      ->excludes(parser.add_flag("--borrow-calibration", options->borrows_calibration,
                                 "Assume the default model's compression settings"));
  parser.add_flag("--no-search", options->skips_search,
                  "Omit the capacity and the machine counts, which take many simulations");
  parser.add_flag("--json", options->prints_json, "Print JSON");
  return [options, &parser] { return PredictCapacity(parser, *options); };
}

const CommandRegistration kCapacityCommand({
    .name = "capacity",
    .description = "Predict first-token time, requests an hour and the machines a deadline needs",
    .define = DefineCapacityCommand,
});

}  // namespace
}  // namespace seqsplit
