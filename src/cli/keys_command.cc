// The subcommands keys and people.

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "cli/cluster_client.h"
#include "cli/command.h"
#include "http_client/http_client.h"

namespace seqsplit {
namespace {

using nlohmann::json;

void PrintUnconfirmedProgramKeys(const json& person) {
  for (const json& key : person.value("unconfirmed_program_keys", json::array())) {
    fmt::print("{0:<22}{1:<9}{2:?} of {3:?} (disabled until `keys confirm {0}`)\n",
               key.value("id", ""), "program", key.value("name", ""), person.value("name", ""));
  }
}

Status PrintList(const ClusterEndpoints& endpoints, const std::string& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json list, RequestJson(endpoints, {.path = path}));
  fmt::print("{:<22}{:<9}NAME\n", "ID", "ROLE");
  for (const json& item : list.value("data", json::array())) {
    const bool is_revoked = item.contains("key_id") && item["key_id"].is_null();
    const json group = item.value("group", json());
    const int deadline_ms = item.value("whole_document_deadline_ms", 0);
    const std::string username = item.value("directory_username", "");
    fmt::print("{:<22}{:<9}{:?}{}{}{}{}\n", item.value("id", ""),
               is_revoked ? "revoked" : item.value("role", ""), item.value("name", ""),
               username.empty() ? "" : fmt::format(" with the account {:?}", username),
               group.is_string() ? fmt::format(" in group {:?}", group.get<std::string>()) : "",
               deadline_ms > 0 ? fmt::format(" with {} ms for whole documents", deadline_ms) : "",
               item.value("is_disabled", false) ? " (disabled until `keys confirm`)" : "");
    PrintUnconfirmedProgramKeys(item);
  }
  return {};
}

Status IssueKey(const ClusterEndpoints& endpoints, const std::string& path, const json& body) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json key, ApplyChange(endpoints, {"POST", path, body}));
  fmt::print(stderr, "Created {}. The cluster keeps only the key's hash.\n", key.value("id", ""));
  fmt::print("{}\n", key.value("api_key", ""));
  return {};
}

// The old key stops working even if the reply is lost, so the new one is printed first.
Status RotateOwnKey(const ClusterEndpoints& endpoints, const std::string& path, json body) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json next_key,
                            RequestJson(endpoints, {"POST", "/v1/admin/next_key", json::object()}));
  const std::string api_key = next_key.value("api_key", "");
  body["api_key"] = api_key;
  fmt::print("{}\n", api_key);
  if (std::fflush(stdout) != 0) {
    return MakeError(ErrorCode::kInvalidArgument, "cannot write the new key, so the old one stays");
  }
  const Result<json> key = ApplyChange(endpoints, {"POST", path, body});
  if (!key) {
    return MakeError(key.error().code,
                     "{}\nKeep both keys. If the old one stops working, use the printed one.",
                     key.error().message);
  }
  fmt::print(stderr, "Created {}. The cluster keeps only the key's hash.\n", key->value("id", ""));
  return {};
}

// With expected_rotation_count, an abandoned request cannot undo a later rotation or revocation.
Status RotateKey(const ClusterEndpoints& endpoints, const std::string& id, json body) {
  const auto format_path = [](const std::string& key_id) {
    return fmt::format("/v1/admin/keys/{}/rotate", EscapePathSegment(key_id));
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const json caller, RequestJson(endpoints, {.path = "/v1/me"}));
  SEQSPLIT_ASSIGN_OR_RETURN(const json people,
                            RequestJson(endpoints, {.path = "/v1/admin/people"}));
  for (const json& person : people.value("data", json::array())) {
    if (std::ranges::count(person.value("key_ids", std::vector<std::string>()), id) == 0) continue;
    body["expected_rotation_count"] = person.value("rotation_count", 0);
    const std::string person_id = person.value("id", "");
    if (person.contains("directory_username")) {
      fmt::print(
          stderr,
          "The key replaces a directory account. `seqsplit people link {} {:?}` reverts that.\n",
          person_id, person.value("directory_username", ""));
    }
    if (person_id == caller.value("person_id", ""))
      return RotateOwnKey(endpoints, format_path(person_id), body);
  }
  SEQSPLIT_RETURN_IF_ERROR(IssueKey(endpoints, format_path(id), body));
  fmt::print(stderr, "{}\n",
             body.contains("hand_over_records")
                 ? "The key opens the person's earlier records. They are told so when they sign in."
                 : "The key opens none of the person's earlier records, which stay stored. For a "
                   "key that does, repeat this with --hand-over-records.");
  return {};
}

// Each of `selectors` is a key's ID, a person's ID or a name. Without any, every key but the
// program keys is confirmed: only their person knows whether they had revoked one.
Status ConfirmKeys(const ClusterEndpoints& endpoints, const std::vector<std::string>& selectors) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json list, RequestJson(endpoints, {.path = "/v1/admin/keys"}));
  json keys = list.value("data", json::array());
  for (const json& person : list.value("data", json::array())) {
    for (json key : person.value("unconfirmed_program_keys", json::array())) {
      key["is_disabled"] = true;
      if (std::ranges::count(selectors, key.value("id", "")) > 0) keys.push_back(std::move(key));
    }
  }
  const auto is_match = [](const json& key, const std::string& selector) {
    return key.value("id", "") == selector || key.value("person_id", "") == selector ||
           key.value("name", "") == selector;
  };
  for (const std::string& selector : selectors) {
    const auto match_count =
        std::ranges::count_if(keys, [&](const json& key) { return is_match(key, selector); });
    if (match_count == 1) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} keys have the ID or name {:?}, so none was confirmed; `seqsplit keys "
                     "list` shows the IDs",
                     match_count, selector);
  }
  json body = {{"ids", json::array()}};
  std::string output;
  for (const json& key : keys) {
    const bool is_selected =
        selectors.empty() ||
        std::ranges::any_of(selectors, std::bind_front(is_match, std::cref(key)));
    if (!is_selected || !key.value("is_disabled", false)) continue;
    body["ids"].push_back(key.value("id", ""));
    output += fmt::format("Confirmed {} of {:?}.\n", key.value("id", ""), key.value("name", ""));
  }
  SEQSPLIT_RETURN_IF_ERROR(ApplyChange(endpoints, {"POST", "/v1/admin/confirmed_keys", body}));
  fmt::print("{}", output.empty() ? "None of these keys is disabled.\n" : output);
  SEQSPLIT_ASSIGN_OR_RETURN(const json people, RequestJson(endpoints, {.path = "/v1/admin/keys"}));
  std::ranges::for_each(people.value("data", json::array()), PrintUnconfirmedProgramKeys);
  return {};
}

struct KeyOptions {
  std::string id;
  std::vector<std::string> selectors;
  json body = json::object();
};

CommandAction DefineKeys(CLI::App& parser) {
  const auto options = std::make_shared<KeyOptions>();
  const auto add_field = [&](CLI::App* command, const char* name, const char* description) {
    const std::string key = CLI::detail::trim_copy(name, "-");
    return command->add_option_function<std::string>(
        name, [options, key](const std::string& text) { options->body[key] = text; }, description);
  };
  parser.require_subcommand(1)->fallthrough();
  const CLI::App* list = parser.add_subcommand("list", "List the valid keys' IDs, roles and names");
  CLI::App* create = parser.add_subcommand("create", "Add a person and print their key, this once");
  add_field(create, "name", "The person who gets the key")->required();
  add_field(create, "--group", "The keys of a group share cached contexts, never records");
  create->add_flag_callback(
      "--admin", [options] { options->body["admin"] = true; },
      "Let the key administer the cluster");
  create
      ->add_flag_callback(
          "--metrics", [options] { options->body["role"] = "metrics"; },
          "Let the key read /metrics and nothing else")
      ->excludes("--admin");
  CLI::App* rotate = parser.add_subcommand("rotate", "Replace a person's key");
  rotate->add_option("id", options->id, "An ID from `keys list` or `people list`")->required();
  add_field(rotate, "--group", "The person's new group, or \"\" for none; default: unchanged");
  rotate->add_flag_callback(
      "--hand-over-records", [options] { options->body["hand_over_records"] = true; },
      "Let the new key open the person's earlier records. They are told so when they sign in");
  CLI::App* update = parser.add_subcommand("update", "Change a key's settings; it stays valid");
  update->add_option("id", options->id, "An ID from `keys list` or `people list`")->required();
  for (CLI::App* command : {create, update}) {
    command
        ->add_option_function<int>(
            "--whole-document-deadline-ms",
            [options](int deadline_ms) {
              options->body["whole_document_deadline_ms"] = deadline_ms;
            },
            "The deadline of the key's requests that set none and read a whole document; 0 is the "
            "cluster's")
        ->required(command == update);
  }
  CLI::App* revoke = parser.add_subcommand("revoke", "Revoke a key for good; its records stay");
  revoke->add_option("id", options->id, "The ID that `keys list` shows")->required();
  CLI::App* confirm =
      parser.add_subcommand("confirm", "Enable keys that a restore or a merge added")
          ->require_option(1);
  confirm->add_option("keys", options->selectors, "IDs or names from `keys list`");
  confirm->add_flag("--all")
      ->description("Every disabled key, except program keys")
      ->disable_flag_override();
  return BindToCluster(parser, [=](const ClusterEndpoints& endpoints) -> Status {
    if (list->parsed()) return PrintList(endpoints, "/v1/admin/keys");
    if (create->parsed()) return IssueKey(endpoints, "/v1/admin/keys", options->body);
    if (confirm->parsed()) return ConfirmKeys(endpoints, options->selectors);
    if (rotate->parsed()) return RotateKey(endpoints, options->id, options->body);
    const std::string path = "/v1/admin/keys/" + EscapePathSegment(options->id);
    if (update->parsed()) {
      SEQSPLIT_RETURN_IF_ERROR(ApplyChange(endpoints, {"POST", path, options->body}));
      fmt::print("{} is updated.\n", options->id);
      return {};
    }
    SEQSPLIT_RETURN_IF_ERROR(ApplyChange(endpoints, {"DELETE", path}));
    fmt::print("{} is revoked.\n", options->id);
    return {};
  });
}

Status LinkPerson(const ClusterEndpoints& endpoints, const std::string& id,
                  const std::string& username) {
  const JsonRequest request{"POST",
                            fmt::format("/v1/admin/people/{}/link", EscapePathSegment(id)),
                            {{"username", username}},
                            std::chrono::seconds(60)};
  SEQSPLIT_ASSIGN_OR_RETURN(const json person, ApplyChange(endpoints, request));
  fmt::print("{} is linked to the account of {:?}. Their earlier key no longer works.\n",
             person.value("person_id", ""), person.value("name", ""));
  return {};
}

CommandAction DefinePeople(CLI::App& parser) {
  parser.require_subcommand(1)->fallthrough();
  const CLI::App* list =
      parser.add_subcommand("list", "List everybody, with or without a valid key");
  CLI::App* purge =
      parser.add_subcommand("purge", "Delete a person's key and all their records for good");
  const auto* person =
      purge->add_option("id", "An ID from `keys list` or `people list`")->required();
  CLI::App* link = parser.add_subcommand(
      "link", "Replace a person's key by a directory account, which gets their records");
  const auto* linked_id =
      link->add_option("id", "An ID from `keys list` or `people list`")->required();
  const auto* username = link->add_option("username", "The account's sign-in name")->required();
  return BindToCluster(parser, [=](const ClusterEndpoints& endpoints) -> Status {
    if (list->parsed()) return PrintList(endpoints, "/v1/admin/people");
    if (link->parsed())
      return LinkPerson(endpoints, linked_id->as<std::string>(), username->as<std::string>());
    const auto id = person->as<std::string>();
    SEQSPLIT_RETURN_IF_ERROR(
        ApplyChange(endpoints, {"DELETE", "/v1/admin/people/" + EscapePathSegment(id)}));
    fmt::print("{} is purged.\n", id);
    return {};
  });
}

const CommandRegistration kKeysCommand({"keys",
                                        "List, create, update, rotate, revoke and confirm API keys",
                                        DefineKeys});
const CommandRegistration kPeopleCommand(
    {"people", "List people, link one to a directory account, or purge one", DefinePeople});

}  // namespace
}  // namespace seqsplit
