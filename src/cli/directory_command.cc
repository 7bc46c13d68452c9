// The subcommand directory.

#include <fmt/format.h>

#include "cli/cluster_client.h"
#include "cli/command.h"
#include "cli/credential_file.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr const char* kDirectoryPath = "/v1/admin/directory";

struct DirectoryOptions {
  json body = json::object();
  std::filesystem::path password_file;
  std::filesystem::path ca_file;
  bool accepts_loss = false;
};

Status SetDirectory(const ClusterEndpoints& endpoints, const DirectoryOptions& options) {
  JsonRequest request{"PUT", kDirectoryPath, options.body, std::chrono::seconds(90)};
  if (options.accepts_loss) request.path += "?accept_loss=true";
  if (!options.password_file.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string password,
                              ReadCredentialFile(options.password_file));
    if (password.empty() || !IsValidUtf8(password)) {
      return MakeError(ErrorCode::kInvalidArgument, "{} must contain the password in UTF-8",
                       options.password_file.string());
    }
    request.body["bind_password"] = password;
  }
  if (!options.ca_file.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(const std::string text, ReadCredentialFile(options.ca_file));
    if (!text.contains("-----BEGIN CERTIFICATE-----") || !IsValidUtf8(text)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "{0} has no PEM certificate; `openssl x509 -inform der -in {0}` converts a "
                       "binary one",
                       options.ca_file.string());
    }
    request.body["ca_certificates"] = text;
  }
  SEQSPLIT_RETURN_IF_ERROR(ApplyChange(endpoints, request));
  fmt::print("The directory is set. Members of its groups can now sign in on the web page.\n");
  if (options.body.value("urls", json::array()).size() < 2) return {};
  // One working server suffices for the change, so it has not tested the others.
  const Result<json> status = RequestJson(
      endpoints, {.path = fmt::format("{}/status", kDirectoryPath), .timeout = request.timeout});
  for (const std::string& message :
       status.value_or(json::object()).value("server_problems", std::vector<std::string>()))
    fmt::print(stderr, "seqsplit: a server cannot take over from the others: {}\n", message);
  return {};
}

template <typename Value>
CLI::Option* AddField(CLI::App& parser, json& body, const char* option_name, const char* key,
                      const char* description) {
  return parser.add_option_function<Value>(
      option_name, [&body, key](const Value& value) { body[key] = value; }, description);
}

void AddSetOptions(CLI::App& parser, DirectoryOptions& options) {
  using Text = std::string;
  using List = std::vector<std::string>;
  json& body = options.body;
  AddField<List>(parser, body, "--server", "urls",
                 "ldaps://HOST[:PORT], or ldap://HOST[:PORT] for StartTLS; repeat it for replicas")
      ->required();
  AddField<Text>(parser, body, "--base-dn", "base_dn", "The entry under which all accounts are")
      ->required();
  AddField<List>(parser, body, "--user-group", "user_groups",
                 "The DN of a group whose members may sign in; repeatable")
      ->required();
  AddField<List>(parser, body, "--admin-group", "admin_groups",
                 "The DN of a group whose members are admins; repeatable");
  CLI::Option* bind_dn = AddField<Text>(parser, body, "--bind-dn", "bind_dn",
                                        "A read-only service account; default: anonymous");
  bind_dn->needs(
      parser.add_option("--bind-password-file", options.password_file, "Has its password")
          ->needs(bind_dn));
  parser.add_option("--server-ca-file", options.ca_file,
                    "The PEM certificate of the servers' CA; default: each node's system CAs");
  AddField<Text>(parser, body, "--username-attribute", "username_attribute",
                 "Default: sAMAccountName in Active Directory, and otherwise uid");
  AddField<Text>(
      parser, body, "--id-attribute", "id_attribute",
      "An immutable ID. Default: objectGUID in Active Directory, and otherwise entryUUID");
  AddField<int>(parser, body, "--session-lifetime-s", "session_lifetime_s",
                "The time from a sign-in to its expiry; default: 43200");
  AddField<int>(parser, body, "--sync-interval-s", "sync_interval_s",
                "The time between two checks of every account; default: 60");
  parser.add_flag("--accept-loss", options.accepts_loss,
                  "End the sessions and keys of people whom this configuration does not admit");
}

CommandAction DefineDirectory(CLI::App& parser) {
  const auto options = std::make_shared<DirectoryOptions>();
  parser.require_subcommand(1)->fallthrough();
  CLI::App* set = parser.add_subcommand("set", "Test a whole configuration, and then store it");
  AddSetOptions(*set, *options);
  const CLI::App* show = parser.add_subcommand("show", "Print the configuration as JSON");
  parser.add_subcommand("remove", "Turn sign-in off, with its sessions and keys; records stay");
  return BindToCluster(parser, [=](const ClusterEndpoints& endpoints) -> Status {
    if (set->parsed()) return SetDirectory(endpoints, *options);
    if (show->parsed()) {
      SEQSPLIT_ASSIGN_OR_RETURN(const json reply, RequestJson(endpoints, {.path = kDirectoryPath}));
      fmt::print("{}\n", reply.dump(2));
      return {};
    }
    SEQSPLIT_RETURN_IF_ERROR(ApplyChange(endpoints, {"DELETE", kDirectoryPath}));
    fmt::print("The directory is removed. `seqsplit keys rotate` gives one of its people a key.\n");
    return {};
  });
}

const CommandRegistration kDirectoryCommand(
    {"directory", "Let people sign in with their LDAP or Active Directory account",
     DefineDirectory});

}  // namespace
}  // namespace seqsplit
