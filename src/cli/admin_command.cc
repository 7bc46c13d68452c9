// The subcommands that change a running cluster: drain, remove and settings.

#include <fmt/format.h>

#include <set>
#include <thread>

#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/setting_options.h"
#include "cluster/client_call.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr std::chrono::milliseconds kPollInterval(200);
constexpr std::chrono::seconds kDrainTimeout(120);
constexpr std::chrono::seconds kRemovalProgressTimeout(90);

// Returns the node's entry in /v1/cluster.
Result<json> FindMember(const json& status, const std::string& node_id) {
  std::vector<std::string> node_ids;
  for (const json& node : status.value("nodes", json::array())) {
    if (node.value("id", "") == node_id) return node;
    node_ids.push_back(node.value("id", ""));
  }
  return MakeError(ErrorCode::kNotFound, "{} is not a member; the members are {}", node_id,
                   fmt::join(node_ids, ", "));
}

Status WaitUntilDrained(const ClusterEndpoints& endpoints, const std::string& node_id) {
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    SEQSPLIT_ASSIGN_OR_RETURN(const json status, ReadClusterStatus(endpoints));
    SEQSPLIT_ASSIGN_OR_RETURN(const json node, FindMember(status, node_id));
    if (!node.value("is_reachable", false) ||
        (node.value("is_draining", false) && node.value("generating_session_count", 0) == 0 &&
         node.value("prefill_backlog_ms", 0) == 0)) {
      fmt::print("{0} is drained. `seqsplit drain --undo {0}` returns it to service.\n", node_id);
      return {};
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return MakeError(ErrorCode::kUnavailable, "{} is draining, but still has work after {} s",
                   node_id, kDrainTimeout.count());
}

CommandAction DefineDrain(CLI::App& parser) {
  const auto* node = parser.add_option("node", "Node ID")->required();
  const auto* undo = parser.add_flag("--undo")->description("Let the node take work again");
  return BindToCluster(parser, [=](const ClusterEndpoints& endpoints) -> Status {
    const auto node_id = node->as<std::string>();
    SEQSPLIT_ASSIGN_OR_RETURN(const json status, ReadClusterStatus(endpoints));
    SEQSPLIT_RETURN_IF_ERROR(FindMember(status, node_id));
    SEQSPLIT_RETURN_IF_ERROR(ApplyChange(
        endpoints, {*undo ? "DELETE" : "POST",
                    fmt::format("/v1/admin/nodes/{}/drain", EscapePathSegment(node_id))}));
    if (!*undo) return WaitUntilDrained(endpoints, node_id);
    fmt::print("{} takes work again.\n", node_id);
    return {};
  });
}

// Repeats the request for as long as the node's handover makes progress.
Status RequestRemoval(const ClusterEndpoints& endpoints, const JsonRequest& request) {
  std::string last_message;
  auto progress_time = std::chrono::steady_clock::now();
  while (true) {
    const Result<json> reply = ApplyChange(endpoints, request);
    if (reply) return {};
    const std::string& message = reply.error().message;
    const size_t offset = message.find(kRemovalPendingMessage);
    const auto now = std::chrono::steady_clock::now();
    if (std::exchange(last_message, message) != message) progress_time = now;
    if (offset == std::string::npos || now >= progress_time + kRemovalProgressTimeout)
      return std::unexpected(reply.error());
    fmt::print(stderr, "{}\n", message.substr(offset, message.find(" Repeat", offset) - offset));
  }
}

// Returns what to tell the admin about the CA's key before `node_id` is removed, or nothing.
std::string DescribeAuthorityKeyLoss(const ClusterEndpoints& endpoints, const json& status,
                                     const std::string& node_id) {
  bool is_needed = false;
  bool has_node_replied = false;
  std::set<std::string> holder_ids;
  for (const json& node : status["nodes"]) {
    if (!node["is_reachable"]) continue;
    const Result<json> own_status =
        ReadClusterStatus({{node["url"]}, endpoints.api_key, endpoints.ca_file});
    if (!own_status) continue;
    is_needed |= own_status->value("needs_ca_key", false);
    has_node_replied |= node["id"] == node_id;
    if (own_status->value("has_ca_key", false)) holder_ids.insert(node["id"]);
  }
  const bool is_holder = holder_ids.contains(node_id);
  if (!is_needed || (!is_holder && (has_node_replied || !holder_ids.empty()))) return "";
  return fmt::format(
      "{}. That file can impersonate the nodes, and a member needs it to issue and renew "
      "certificates. Run `seqsplit create-ca --replace` on a remaining machine and install its new "
      "ca.crt. Or, if nobody else can have read the key, move ca.key and ca.crt to that machine's "
      "data directory.\n",
      is_holder ? node_id + " has ca.key"
                : fmt::format("No running node has ca.key, so {} may have it", node_id));
}

Status RemoveNode(ClusterEndpoints endpoints, const std::string& node_id, bool is_forced,
                  bool accepts_loss) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json status, ReadClusterStatus(endpoints));
  SEQSPLIT_RETURN_IF_ERROR(FindMember(status, node_id));
  // The node that handles the request generates the new secret, so it is never the removed one.
  endpoints.urls.clear();
  std::set<std::string> storage_machines;
  for (const json& node : status["nodes"]) {
    if (node["id"] == node_id) continue;
    if (node["is_reachable"]) endpoints.urls.push_back(node["url"]);
    if (node["is_reachable"] && node["stores_records"]) storage_machines.insert(node["machine_id"]);
  }
  if (storage_machines.size() < 2 && !is_forced) {
    return MakeError(ErrorCode::kConflict,
                     "without {}, reachable storage is on {} machine, and answers need two. Add a "
                     "machine first, or pass --force",
                     node_id, storage_machines.size());
  }
  const std::string authority_notice = DescribeAuthorityKeyLoss(endpoints, status, node_id);
  SEQSPLIT_RETURN_IF_ERROR(
      RequestRemoval(endpoints, {.method = "DELETE",
                                 .path = fmt::format("/v1/admin/nodes/{}?accept_loss={}",
                                                     EscapePathSegment(node_id), accepts_loss),
                                 .timeout = std::chrono::seconds(30)}));
  fmt::print(
      "{} is removed and can never rejoin. Its disk still holds records: erase its data "
      "directory.\n"
      "The cluster secret is replaced; `seqsplit join-command` prints the new join command.\n"
      "Run it also on a machine that has joined, but that `seqsplit status` does not list yet.\n{}",
      node_id, authority_notice);
  return {};
}

CommandAction DefineRemove(CLI::App& parser) {
  const auto* node = parser.add_option("node", "Node ID")->required();
  const auto* force =
      parser.add_flag("--force")->description("Even if fewer than two storage machines remain");
  const auto* accept_loss =
      parser.add_flag("--accept-loss")
          ->description("At once, even if the node holds the last copy of a record");
  return BindToCluster(parser, [=](const ClusterEndpoints& endpoints) {
    return RemoveNode(endpoints, node->as<std::string>(), force->count() > 0,
                      accept_loss->count() > 0);
  });
}

Result<json> ParseAssignments(const std::vector<std::string>& assignments) {
  SettingTexts texts;
  for (const std::string& assignment : assignments) {
    const size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "\"{}\" is not KEY=VALUE", assignment);
    }
    const std::string key =
        CLI::detail::find_and_replace(assignment.substr(0, separator), "-", "_");
    texts[key == "calibration_file" ? "calibration" : key] = assignment.substr(separator + 1);
  }
  return ParseSettingTexts(texts);
}

CommandAction DefineSettings(CLI::App& parser) {
  const auto assignments = std::make_shared<std::vector<std::string>>();
  CLI::Option* assignments_option = parser.add_option(
      "assignments", *assignments,
      "Any of deadline_ms=N, accuracy_floor=F, selection_floor=F|none, "
      "retention_days=N, audit_retention_days=N, time_zone=NAME, allowed_origins=URL,...|none, "
      "calibration=built-in|measured|none|DIRECTORY|FILE");
  const auto* is_json = parser.add_flag("--json")->description("Print JSON");
  const auto* is_table = parser.add_flag("--table")
                             ->description("Print the calibration table in use")
                             ->excludes(assignments_option);
  return BindToCluster(parser, [=](const ClusterEndpoints& endpoints) -> Status {
    JsonRequest request{.path = *is_table ? "/v1/admin/calibration" : "/v1/admin/settings"};
    if (!assignments->empty()) {
      request.method = "POST";
      SEQSPLIT_ASSIGN_OR_RETURN(request.body, ParseAssignments(*assignments));
    }
    SEQSPLIT_ASSIGN_OR_RETURN(json values, ApplyChange(endpoints, request));
    values.erase("unreached_nodes");
    if (*is_json || *is_table) {
      fmt::print("{}\n", values.dump(2));
      return {};
    }
    for (const auto& [key, value] : values.items()) {
      if (value.is_null()) value = "none";
      fmt::print("{}={}\n", key, value.is_string() ? value.get<std::string>() : value.dump());
    }
    return {};
  });
}

const CommandRegistration kDrainCommand({"drain", "Move a node's work to the others", DefineDrain});
const CommandRegistration kRemoveCommand({"remove", "Remove a node so that it can never rejoin",
                                          DefineRemove});
const CommandRegistration kSettingsCommand({"settings", "Show or change the cluster's settings",
                                            DefineSettings});

}  // namespace
}  // namespace seqsplit
