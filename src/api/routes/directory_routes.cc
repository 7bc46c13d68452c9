// The admin's routes that configure and check the directory, and link people to its accounts.

#include <fmt/format.h>

#include "api/people/bind_backoff.h"
#include "api/people/directory_service.h"
#include "api/people/directory_sync.h"
#include "api/routes/admin_change.h"
#include "base/unix_time.h"
#include "cluster/directory_key.h"

namespace seqsplit {
namespace {

using nlohmann::json;

json FormatWithoutPassword(const DirectoryConfiguration& configuration) {
  json reply = FormatDirectoryConfiguration(configuration);
  reply.erase("bind_password");
  return reply;
}

std::string DescribeAbsentAccounts(const std::vector<AccountState>& states, int account_count) {
  constexpr size_t kMaxNamedCount = 5;
  std::vector<std::string> names;
  for (const AccountState& state : std::span(states).first(std::min(states.size(), kMaxNamedCount)))
    names.push_back(fmt::format("{:?}", state.key.directory.username));
  return fmt::format("The accounts of {} of {} people are absent or in no group, including {}.",
                     states.size(), account_count, fmt::join(names, ", "));
}

AdminChange BuildConfigurationChange(const std::string& value, const json& reply) {
  return {[value](const RegistryReader&) {
            return RegistryChange{
                .writes = {{kDirectoryConfigurationKey, value}, {kBindBackoffKey, ""}}};
          },
          [reply](const ChangeApplied&) { return reply; }};
}

RouteResult GetConfiguration(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const DirectoryConfiguration configuration,
                               co_await context.services.directory->ReadConfiguration());
  co_return BuildJsonResponse(FormatWithoutPassword(configuration));
}

// Stores only a configuration that works, and that takes nobody's access unless that is accepted.
RouteResult SetConfiguration(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, context.ParseBody());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(DirectoryConfiguration configuration,
                               ParseDirectoryConfiguration(body));
  configuration.admin_person_id = context.principal.id;
  auto result =
      co_await context.services.directory->ReadAccountChanges(configuration, /*is_stored=*/false);
  if (result && !result->problems.empty())
    result = MakeApiError(503, "directory_unavailable", *result->problems.begin());
  if (!result) {
    if (result.error().code == "directory_unavailable") result.error().status = 400;
    result.error().message += " Nothing was changed.";
    co_return std::unexpected(result.error());
  }
  std::vector<AccountState> absent = result->withheld_revocations;
  std::ranges::copy_if(result->changes, std::back_inserter(absent), &AccountState::IsAbsent);
  if (!absent.empty() && context.GetRequest().GetQueryValue("accept_loss") != "true") {
    co_return MakeError(ErrorCode::kConflict,
                        "{} Nothing was changed. To end their sessions and keys, repeat this with "
                        "--accept-loss, or the query accept_loss=true.",
                        DescribeAbsentAccounts(absent, result->account_count));
  }
  for (AccountState& state : absent) state.needs_suspension = false;
  const AdminChange change = BuildConfigurationChange(
      FormatDirectoryConfiguration(configuration).dump(), FormatWithoutPassword(configuration));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(HttpResponse response, co_await ApplyOrderedChange(context, change));
  const ApiStatus status = co_await ApplyAccountChanges(context.services, absent);
  if (!status) co_return std::unexpected(status.error());
  co_return response;
}

// The registry never accepts a deleted key again, so the value becomes empty.
ApiResult<AdminChange> ParseConfigurationRemoval(const RequestContext& /*context*/) {
  return BuildConfigurationChange("", {{"deleted", true}});
}

RouteResult CheckDirectory(RequestContext& context) {
  DirectoryService& directory = *context.services.directory;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const DirectoryConfiguration configuration,
                               co_await directory.ReadConfiguration());
  const auto result = co_await directory.ReadAccountChanges(configuration);
  json problem;
  if (!result) {
    problem = result.error().message;
  } else if (!result->problems.empty()) {
    problem = *result->problems.begin();
  } else if (!result->withheld_revocations.empty()) {
    problem = DescribeAbsentAccounts(result->withheld_revocations, result->account_count) +
              " They keep their sessions and keys. If that change of the directory is intended, "
              "repeat `seqsplit directory set` with --accept-loss.";
  } else if (!result->suspended_accounts.empty()) {
    const Principal& key = result->suspended_accounts.front().key;
    problem = fmt::format(
        "The program keys of {} account(s) that are absent, expired or in no group are suspended, "
        "including those of {:?}. They work again if the directory shows the account, or a wrong "
        "clock is corrected. If the account has ended on purpose, run `seqsplit keys revoke {}`.",
        result->suspended_accounts.size(), key.directory.username, key.key_id);
  }
  std::vector<std::string> server_problems;
  if (result) server_problems = co_await directory.ListServerProblems(configuration);
  co_return BuildJsonResponse({{"problem", problem}, {"server_problems", server_problems}});
}

RouteResult LinkPerson(RequestContext& context) {
  DirectoryService& directory = *context.services.directory;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::string username = fields.GetLabel("username");
  if (username.empty()) fields.RejectValue("username", "the name with which the person signs in");
  if (const ApiStatus status = fields.Finish(); !status) co_return std::unexpected(status.error());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const DirectoryConfiguration configuration,
                               co_await directory.ReadConfiguration());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::optional<DirectoryAccount> found,
                               co_await directory.FindAccount(configuration, username));
  const DirectoryAccount account = found.value_or(DirectoryAccount());
  if (!account.MaySignIn()) {
    co_return MakeApiError(400, "invalid_value",
                           "Parameter 'username' must name exactly one account, which is enabled "
                           "and in a group that may sign in.",
                           "username");
  }
  const KeyRotation rotation{.key_id = context.id,
                             .api_key_hash = HashApiKey(GenerateApiKey()),
                             .caller = context.principal,
                             .unix_ms = GetUnixTimeMs()};
  const AdminChange change{[=](const RegistryReader& read_registry) {
                             return BuildAccountLink(read_registry, configuration, account,
                                                     rotation);
                           },
                           FormatChangedKey};
  co_return co_await ApplyOrderedChange(context, change);
}

}  // namespace

std::vector<Route> BuildDirectoryRoutes() {
  return {{"GET", "/v1/admin/directory", Access::kAdmin, GetConfiguration},
          {"PUT", "/v1/admin/directory", Access::kAdmin, SetConfiguration},
          BuildChangeRoute("DELETE", "/v1/admin/directory", ParseConfigurationRemoval),
          {"GET", "/v1/admin/directory/status", Access::kAdmin, CheckDirectory},
          {"POST", "/v1/admin/people/{id}/link", Access::kAdmin, LinkPerson}};
}

}  // namespace seqsplit
