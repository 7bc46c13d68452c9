#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/cluster_client.h"
#include "cli/command.h"
#include "model/model.h"
#include "plan/weight_agreement.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kPollInterval(200);
// A node does not answer while it converts and loads weights.
constexpr std::chrono::minutes kSilenceTimeout(10);
constexpr std::chrono::seconds kFirstSilenceReportDelay(5);
constexpr std::chrono::minutes kSilenceReportInterval(1);
constexpr std::chrono::seconds kPerplexityTimeout(30);

// Returns the field `status_key` of one node's status, once its state for `model` is "completed".
Result<json> WaitUntilCompleted(const ClusterEndpoints& node, const std::string& node_name,
                                const char* status_key, const std::string& model) {
  auto last_reply_time = std::chrono::steady_clock::now();
  auto next_report_time = last_reply_time + kFirstSilenceReportDelay;
  while (std::chrono::steady_clock::now() - last_reply_time < kSilenceTimeout) {
    std::this_thread::sleep_for(kPollInterval);
    const Result<json> status = ReadClusterStatus(node);
    const auto now = std::chrono::steady_clock::now();
    if (!status) {
      if (now < next_report_time) continue;
      next_report_time = now + kSilenceReportInterval;
      fmt::print(stderr,
                 "Waiting up to {} minutes for {}, which has not answered for {} s: it is loading "
                 "a model, or is off. Ctrl-C ends this wait, but not the change. ({})\n",
                 kSilenceTimeout.count(), node_name,
                 (now - last_reply_time) / std::chrono::seconds(1), status.error().message);
      continue;
    }
    last_reply_time = now;
    next_report_time = now + kFirstSilenceReportDelay;
    json change = status->value(status_key, json());
    if (change["model"] != model) {
      return MakeError(ErrorCode::kConflict, "another change or a restart of {} has ended this one",
                       node.urls.front());
    }
    if (change["state"] == "completed") return change;
    if (change["state"] == "failed") {
      return MakeError(ErrorCode::kInvalidArgument, "{} keeps its model: {}",
                       status->value("self", ""), change.value("error", ""));
    }
  }
  return MakeError(ErrorCode::kUnavailable,
                   "{} has not answered for {} minutes. If it crashed, it returns to its previous "
                   "model when it starts",
                   node_name, kSilenceTimeout.count());
}

Result<json> RunOnSource(const ClusterEndpoints& source, json body, bool is_dry_run) {
  body["dry_run"] = is_dry_run;
  SEQSPLIT_RETURN_IF_ERROR(RequestJson(source, {"POST", "/v1/admin/model", body}));
  return WaitUntilCompleted(source, source.urls.front(),
                            is_dry_run ? "model_dry_run" : "model_change", body["model"]);
}

void PrintLimits(std::string_view label, const json& limits) {
  fmt::print("{}: a context of {} tokens", label, limits.value("max_model_len", 0));
  if (limits.contains("first_token_ms")) {
    fmt::print("; when idle, the first token of {} tokens is predicted after {:.1f} s",
               limits.value("prompt_token_count", 0), limits.value("first_token_ms", 0.0) / 1000);
  }
  fmt::print(".\n");
  if (limits.contains("weight_agreement")) {
    fmt::print("{}\n", DescribeWeightAgreement(limits["weight_agreement"]));
  }
  std::fflush(stdout);
}

// The node measures the perplexity only while it is idle, so the wait for it is limited.
void PrintPerplexity(const ClusterEndpoints& node) {
  const auto deadline = std::chrono::steady_clock::now() + kPerplexityTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const Result<json> status = ReadClusterStatus(node);
    const json check = status ? status->value("model_perplexity", json()) : json::object();
    if (check.is_null()) return;
    if (check.contains("summary")) {
      fmt::print(check["state"] == "plausible" ? stdout : stderr, "{}\n",
                 check.value("summary", ""));
      return;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  fmt::print("`seqsplit doctor` reports the model's perplexity once a node has been idle.\n");
}

// Returns once every node runs `model`, or the cluster has confirmed the change without the
// unreachable ones, which then answer with no other model. `status` precedes the change, so that a
// node which restarts for it does not count as unreachable.
Status WaitForAllNodes(const ClusterEndpoints& source, const std::string& model, json status) {
  status.erase("is_model_change_confirmed");
  std::set<std::string> changed_nodes;
  auto last_change_time = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() - last_change_time < kSilenceTimeout) {
    std::vector<std::string> absent_nodes;
    const size_t previous_changed_count = changed_nodes.size();
    for (const json& node : status.at("nodes")) {
      const std::string id = node.value("id", "");
      if (changed_nodes.contains(id)) continue;
      if (!node.value("is_reachable", false)) {
        absent_nodes.push_back(id);
        continue;
      }
      ClusterEndpoints endpoints = source;
      if (node["id"] != status["self"]) endpoints.urls = {node.value("url", "")};
      SEQSPLIT_RETURN_IF_ERROR(WaitUntilCompleted(endpoints, id, "model_change", model));
      fmt::print("{} runs {} now.\n", id, model);
      changed_nodes.insert(id);
      last_change_time = std::chrono::steady_clock::now();
    }
    // A node can have joined during the wait for another, so `status` has to follow the last wait.
    if (changed_nodes.size() == previous_changed_count &&
        (absent_nodes.empty() || status.value("is_model_change_confirmed", false))) {
      for (const std::string& id : absent_nodes)
        fmt::print("{} changes when it is reachable again.\n", id);
      return {};
    }
    std::this_thread::sleep_for(kPollInterval);
    status = ReadClusterStatus(source).value_or(status);
  }
  return MakeError(
      ErrorCode::kUnavailable,
      "the cluster has not confirmed the change within {} minutes; see `seqsplit doctor`",
      kSilenceTimeout.count());
}

Status ChangeModel(ClusterEndpoints endpoints, const json& body, bool is_dry_run) {
  const std::string name = body["model"];
  // The node that gets the request loads the model, so there is no failover to another machine.
  endpoints.urls.resize(1);
  fmt::print(stderr, "{} is fetching and checking {}.\n", endpoints.urls.front(), name);
  SEQSPLIT_ASSIGN_OR_RETURN(const json comparison, RunOnSource(endpoints, body, true));
  PrintLimits("Current model", comparison.at("current"));
  PrintLimits("New model", comparison.at("new"));
  if (is_dry_run) return {};

  SEQSPLIT_ASSIGN_OR_RETURN(const json status, ReadClusterStatus(endpoints));
  SEQSPLIT_RETURN_IF_ERROR(RunOnSource(endpoints, body, false));
  PrintPerplexity(endpoints);
  return WaitForAllNodes(endpoints, name, status);
}

CommandAction DefineSetModel(CLI::App& parser) {
  const auto* model =
      parser.add_option("model", "Hugging Face name, or a path on this machine")->required();
  const auto* bit_count =
      parser.add_option("--weight-bits", "Bits per weight of the linear layers")
          ->check(CLI::IsMember(kWeightBitCounts))
          ->default_str("8");
  const auto* is_dry_run =
      parser.add_flag("--dry-run")
          ->description("Only check the model, and print its limit and first-token time");
  return BindToCluster(parser, [=](const ClusterEndpoints& endpoints) {
    auto name = model->as<std::string>();
    if (std::filesystem::exists(name)) name = std::filesystem::absolute(name);
    return ChangeModel(endpoints, {{"model", name}, {"weight_bits", bit_count->as<int>()}},
                       is_dry_run->count() > 0);
  });
}

const CommandRegistration kSetModelCommand({"set-model", "Change the model on every node",
                                            DefineSetModel});

}  // namespace
}  // namespace seqsplit
