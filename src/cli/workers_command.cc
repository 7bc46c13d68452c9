// The subcommand that manages worker nodes.

#include <fmt/chrono.h>

#include <ctime>
#include <memory>

#include "cli/cluster_client.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr const char* kEnrolmentsPath = "/v1/admin/workers/enrolments";

struct WorkersOptions {
  std::string argument;
  int day_count = 90;
  bool is_group = false;

  int GetLifetimeSeconds() const { return day_count * 86'400; }
};

std::string FormatExpiry(const json& enrolment) {
  const auto time = enrolment.value<std::time_t>("expires_at", 0);
  return fmt::format("{} {:%F %R} UTC", time > std::time(nullptr) ? "expires" : "EXPIRED",
                     fmt::gmtime(time));
}

Status CreateEnrolment(const ClusterEndpoints& endpoints, const WorkersOptions& options) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json status, ReadClusterStatus(endpoints));
  const json body = {{"name", options.argument}, {"lifetime_s", options.GetLifetimeSeconds()}};
  SEQSPLIT_ASSIGN_OR_RETURN(const json enrolment,
                            ApplyChange(endpoints, {"POST", kEnrolmentsPath, body}));
  fmt::print(stderr, "Enrolment {} {}. Run this on each of its machines, and keep it secret:\n",
             enrolment.value("id", ""), FormatExpiry(enrolment));
  fmt::print("seqsplit join {} {} --lend-only\n", status.value("peer_address", ""),
             enrolment.value("token", ""));
  return {};
}

Status PrintWorkerSettings(const ClusterEndpoints& endpoints) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json status, ReadClusterStatus(endpoints));
  SEQSPLIT_ASSIGN_OR_RETURN(const json settings,
                            RequestJson(endpoints, {.path = "/v1/admin/workers"}));
  if (settings.at("enrolments").empty())
    fmt::print("There is no enrolment. `seqsplit workers enrol NAME` creates one.\n");
  for (const json& enrolment : settings.at("enrolments")) {
    fmt::print("{}  {}  {:?}\n", enrolment.value("id", ""), FormatExpiry(enrolment),
               enrolment.value("name", ""));
    for (const json& worker : status.at("workers")) {
      if (worker["enrolment_id"] == enrolment["id"] && worker["is_reachable"])
        fmt::print("    {}\n", worker.value("id", ""));
    }
  }
  for (const auto& [worker, cause] : settings.at("exclusions").items())
    fmt::print("Excluded: {}: {}\n", worker, cause.get<std::string>());
  for (const json& person : settings.at("restricted_people"))
    fmt::print("Restricted to storage nodes: {}\n", person.get<std::string>());
  for (const json& group : settings.at("restricted_groups"))
    fmt::print("Restricted to storage nodes: group {:?}\n", group.get<std::string>());
  return {};
}

Status RunSubcommand(const ClusterEndpoints& endpoints, const std::string& name,
                     const WorkersOptions& options) {
  if (name == "list") return PrintWorkerSettings(endpoints);
  if (name == "enrol") return CreateEnrolment(endpoints, options);
  const std::string segment = "/" + EscapePathSegment(options.argument);
  if (name == "renew") {
    const json body = {{"lifetime_s", options.GetLifetimeSeconds()}};
    SEQSPLIT_ASSIGN_OR_RETURN(const json enrolment,
                              ApplyChange(endpoints, {"POST", kEnrolmentsPath + segment, body}));
    fmt::print("{} {}.\n", options.argument, FormatExpiry(enrolment));
  } else if (name == "revoke") {
    SEQSPLIT_RETURN_IF_ERROR(ApplyChange(endpoints, {"DELETE", kEnrolmentsPath + segment}));
    fmt::print("{} is revoked, and its workers are disconnected.\n", options.argument);
  } else if (name == "readmit") {
    SEQSPLIT_RETURN_IF_ERROR(
        ApplyChange(endpoints, {"DELETE", "/v1/admin/workers/exclusions" + segment}));
    fmt::print("{} takes work again.\n", options.argument);
  } else {
    const json body = {{options.is_group ? "group" : "person", options.argument},
                       {"is_restricted", name == "restrict"}};
    SEQSPLIT_RETURN_IF_ERROR(
        ApplyChange(endpoints, {"POST", "/v1/admin/workers/restrictions", body}));
    fmt::print("New requests of {} {}.\n", options.argument,
               name == "restrict" ? "run only on storage nodes" : "are no longer restricted");
  }
  return {};
}

CommandAction DefineWorkers(CLI::App& parser) {
  parser.require_subcommand(1)->fallthrough();
  const auto options = std::make_shared<WorkersOptions>();
  const auto add_command = [&](const char* name, const char* description, const char* argument,
                               const char* argument_description) {
    CLI::App* command = parser.add_subcommand(name, description);
    command->add_option(argument, options->argument, argument_description)->required();
    return command;
  };
  parser.add_subcommand("list", "List enrolments, their workers, exclusions and restrictions");
  const char* id_description = "An ID from `workers list`";
  for (CLI::App* command :
       {add_command("enrol", "Create an enrolment and print its join command", "name",
                    "Whose machines it is for"),
        add_command("renew", "Set a new expiry for an enrolment", "id", id_description)}) {
    command->add_option("--days", options->day_count, "Days from now until it expires")
        ->check(CLI::Range(1, 3650))
        ->capture_default_str();
  }
  add_command("revoke", "End an enrolment for good", "id", id_description);
  add_command("readmit", "Use a worker again that failed an audit", "id", id_description);
  const char* scope_description = "An ID from `people list`, or a group's name";
  for (CLI::App* command :
       {add_command("restrict", "Keep a person's or a group's requests off all workers", "id",
                    scope_description),
        add_command("unrestrict", "Undo `workers restrict`", "id", scope_description)}) {
    command->add_flag("--group", options->is_group, "The argument is a group");
  }
  return BindToCluster(parser, [options, &parser](const ClusterEndpoints& endpoints) {
    return RunSubcommand(endpoints, parser.get_subcommands().front()->get_name(), *options);
  });
}

const CommandRegistration kWorkersCommand({"workers",
                                           "Enrol and manage machines that only lend compute",
                                           DefineWorkers});

}  // namespace
}  // namespace seqsplit
