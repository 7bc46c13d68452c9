// Sign-in with a directory account, and a person's own sessions and program keys.

#include <boost/algorithm/string/trim.hpp>

#include "api/people/directory_service.h"
#include "api/routes/admin_change.h"
#include "base/unix_time.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 200;
constexpr size_t kMaxPasswordBytes = 1024;

std::string ReadRequiredText(RequestFields& fields, std::string_view name, size_t max_byte_count) {
  std::string text = fields.GetString(name).value_or("");
  if (name != "password") boost::trim(text);
  if (text.empty() || text.size() > max_byte_count || text.contains('\0'))
    fields.RejectValue(name, fmt::format("a string of 1 to {} bytes, without NUL", max_byte_count));
  return text;
}

json FormatCredentialJson(const Credential& credential) {
  json item = {{"id", credential.GetId()}, {"created_at", credential.created_unix_ms / 1000}};
  if (credential.kind == CredentialKind::kSession) {
    item["client_address"] = credential.name;
    item["expires_at"] = credential.expiry_unix_ms / 1000;
  } else {
    item["name"] = credential.name;
    item["admin"] = credential.allows_admin;
    item["is_disabled"] = credential.state != CredentialState::kActive;
  }
  return item;
}

RouteResult GetSignInMethods(RequestContext& context) {
  const auto configuration =
      co_await context.services.directory->ReadConfiguration(/*requires_lease=*/false);
  co_return BuildJsonResponse({{"has_directory", configuration.has_value()}});
}

ApiResult<SignInAttempt> ParseSignInAttempt(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  SignInAttempt attempt{.client_address = context.client_address,
                        .username = ReadRequiredText(fields, "username", kMaxNameBytes),
                        .password = ReadRequiredText(fields, "password", kMaxPasswordBytes)};
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return attempt;
}

RouteResult SignIn(RequestContext& context) {
  DirectoryService& directory = *context.services.directory;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(SignInAttempt attempt, ParseSignInAttempt(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const DirectoryConfiguration configuration,
                               co_await directory.ReadConfiguration());
  const auto account = co_await directory.VerifyAttempt(configuration, attempt);
  context.principal.name = attempt.account_name;  // For the audit log.
  if (!account) co_return std::unexpected(account.error());
  const std::string secret = GenerateApiKey();
  const int64_t unix_ms = GetUnixTimeMs();
  const Credential session{
      .secret_hash = HashApiKey(secret),
      .name = context.client_address,
      .allows_admin = true,
      .created_unix_ms = unix_ms,
      .expiry_unix_ms = unix_ms + int64_t{1000} * configuration.session_lifetime_s};
  const SignInRequest request{configuration, *account, session};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Principal account_key,
                               co_await directory.GetSignInQueue().CommitSignIn(request));
  context.principal = ApplyCredential(account_key, session);
  json reply = FormatPrincipalJson(context.principal);
  reply.update(FormatCredentialJson(session));
  reply["api_key"] = FormatCredentialToken({context.principal.id, secret});
  co_return BuildJsonResponse(reply);
}

RouteResult GetCredentials(CredentialKind kind, RequestContext& context) {
  const ClientCall call = ReadRegistryCall{GetCredentialPrefix(context.principal.id)};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               co_await CallCluster<RegistryRead>(context.services.cluster, call));
  json items = json::array();
  for (const Credential& credential :
       ListCredentials(registry.entries, context.principal, kind, GetUnixTimeMs()))
    items.push_back(FormatCredentialJson(credential));
  // A merge can exceed kCredentialSlotCount.
  co_return BuildListResponse(context.GetRequest(), items,
                              std::max<int>(kCredentialSlotCount, std::ssize(items)));
}

ApiResult<AdminChange> ParseKeyCreation(const RequestContext& context) {
  // Otherwise a leaked key could create its own successor.
  if (context.principal.credential.expiry_unix_ms == 0) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "This route needs a session from POST /v1/sign_in, not a key.");
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::string secret = GenerateApiKey();
  const Credential key{.kind = CredentialKind::kProgramKey,
                       .secret_hash = HashApiKey(secret),
                       .name = ReadRequiredText(fields, "name", kMaxNameBytes),
                       .allows_admin = fields.GetBool("admin").value_or(false),
                       .created_unix_ms = GetUnixTimeMs()};
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  if (key.allows_admin && context.principal.role != Role::kAdmin)
    return MakeError(ErrorCode::kPermissionDenied, "Only an admin can set 'admin' to true.");
  json reply = FormatCredentialJson(key);
  reply["api_key"] = FormatCredentialToken({context.principal.id, secret});
  const auto build_change = [key, person = context.principal](
                                const RegistryReader& read_registry) -> Result<RegistryChange> {
    SEQSPLIT_ASSIGN_OR_RETURN(const WriteRegistryCall write,
                              BuildCredentialCreation(read_registry, person, key));
    return RegistryChange{.writes = {write}};
  };
  return AdminChange{build_change, [reply](const ChangeApplied&) { return reply; }};
}

ApiResult<AdminChange> ParseRevocation(CredentialKind kind, const RequestContext& context) {
  return AdminChange{
      [kind, person = context.principal, id = context.id](const RegistryReader& read_registry) {
        return BuildCredentialRevocation(read_registry, person, kind, id);
      },
      [id = context.id](const ChangeApplied&) { return json{{"id", id}, {"deleted", true}}; }};
}

}  // namespace

std::vector<Route> BuildSignInRoutes() {
  using enum CredentialKind;
  return {{"GET", "/v1/sign_in", Access::kPublic, GetSignInMethods},
          {"POST", "/v1/sign_in", Access::kPublic, SignIn, kMaxUncountedBodyBytes},
          {"GET", "/v1/me/sessions", Access::kUser, std::bind_front(GetCredentials, kSession)},
          {"GET", "/v1/me/keys", Access::kUser, std::bind_front(GetCredentials, kProgramKey)},
          BuildChangeRoute("POST", "/v1/me/keys", ParseKeyCreation, Access::kUser),
          BuildChangeRoute("DELETE", "/v1/me/sessions/{id}",
                           std::bind_front(ParseRevocation, kSession), Access::kUser),
          BuildChangeRoute("DELETE", "/v1/me/keys/{id}",
                           std::bind_front(ParseRevocation, kProgramKey), Access::kUser)};
}

}  // namespace seqsplit
