#include "api/people/authentication.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/people/credentials.h"
#include "api/people/people.h"
#include "base/unix_time.h"

namespace seqsplit {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr const char* kEndedCredentialMessage =
    "The session or key has expired or was revoked. Sign in again.";
constexpr const char* kUnknownKeyMessage = "The API key is unknown or was revoked.";
constexpr auto kRegistrationRetryInterval = std::chrono::milliseconds(50);
constexpr auto kRevocationCheckInterval = std::chrono::milliseconds(250);
constexpr auto kLateCheckDelay = std::chrono::milliseconds(100);

// No key has the call's prefix, so it returns only the result of `check_access`.
ReadRegistryCall BuildCheckCall(AccessCheck check_access,
                                std::vector<std::string> context_tags = {}) {
  return {.key_prefix = "/",
          .requires_lease = false,
          .check_access = std::move(check_access),
          .context_tags = std::move(context_tags)};
}

ApiResult<Principal> FindPrincipal(const RegistryRead& registry) {
  if (!registry.entries.empty()) {
    const auto& [registry_key, value] = registry.entries.front();
    if (auto principal = ParseApiKeyEntry(registry_key, value)) return *principal;
  }
  return MakeError(ErrorCode::kUnauthenticated, kUnknownKeyMessage);
}

ApiResult<Principal> CheckKeyIsEnabled(const Principal& principal) {
  if (!principal.is_disabled) return principal;
  return MakeApiError(
      401, "key_not_confirmed",
      fmt::format("This API key was restored from a backup or a copy. It works again "
                  "once an administrator has run `seqsplit keys confirm {}`.",
                  principal.key_id));
}

Awaitable<ApiResult<RegistryRead>> ReadKeyEntry(ClusterService& cluster,
                                                std::string_view api_key_hash,
                                                bool requires_confirmation) {
  return CallCluster<RegistryRead>(
      cluster, ReadRegistryCall{.key_prefix = GetApiKeyRegistryKey(api_key_hash),
                                .requires_confirmation = requires_confirmation});
}

// Returns whether the registry has the key's entry or its deletion marker afterwards.
Awaitable<bool> TryRegisterKey(ClusterService& cluster, const std::string& api_key_hash) {
  const ApiResult<RegistryRead> registry =
      co_await ReadKeyEntry(cluster, api_key_hash, /*requires_confirmation=*/false);
  if (!registry) co_return false;
  if (!registry->entries.empty()) co_return true;
  const ClientCall call =
      BuildApiKeyEntry(api_key_hash, {.name = kInitialAdminName, .role = Role::kAdmin});
  const ApiResult<ChangeApplied> change = co_await CallCluster<ChangeApplied>(cluster, call);
  co_return change || change.error().status < 500;
}

// A failure leaves the key disabled on other nodes until its next use on this one.
Awaitable<void> ConfirmInitialKey(ClusterService& cluster, const Principal& key) {
  const auto build_change = [key_id = key.key_id](const RegistryReader& read_registry) {
    Result<RegistryChange> change = BuildKeyConfirmation(read_registry, {key_id});
    if (change) change->is_ordered = true;
    return change;
  };
  const ClientCall call = ChangeRegistryCall{key.registry_key, build_change};
  std::ignore = co_await CallCluster<ChangeApplied>(cluster, call);
}

Awaitable<ApiResult<Principal>> ReadCurrentKey(ClusterService& cluster,
                                               std::string_view api_key_hash,
                                               bool requires_confirmation) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               co_await ReadKeyEntry(cluster, api_key_hash, requires_confirmation));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(Principal principal, FindPrincipal(registry));
  if (principal.rotation_count > 0) {
    const ClientCall call = ReadRegistryCall{GetCurrentKeyRegistryKey(principal)};
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead current_key,
                                 co_await CallCluster<RegistryRead>(cluster, call));
    if (IsKeySuperseded(principal, current_key.entries)) co_return FindPrincipal({});
  }
  co_return principal;
}

// A session from a clock that was ahead would otherwise last longer by that clock's error. The
// tolerance covers a clock that is set to the local time of any zone.
bool IsFromFutureClock(const Credential& credential, int64_t unix_ms) {
  constexpr int64_t kToleranceMs = std::chrono::hours(24) / std::chrono::milliseconds(1);
  return credential.kind == CredentialKind::kSession &&
         credential.created_unix_ms > unix_ms + kToleranceMs;
}

Result<Credential> FindCredential(const RegistryRead& slots, const std::string& secret_hash) {
  for (const auto& [registry_key, value] : slots.entries) {
    const std::optional<Credential> credential = ParseCredential(registry_key, value);
    const int64_t unix_ms = GetUnixTimeMs();
    if (!credential || credential->secret_hash != secret_hash || credential->IsExpired(unix_ms) ||
        IsFromFutureClock(*credential, unix_ms))
      continue;
    SEQSPLIT_RETURN_IF_ERROR(credential->CheckIsActive());
    return *credential;
  }
  return MakeError(ErrorCode::kUnauthenticated, kEndedCredentialMessage);
}

// Only the first read needs the confirmation, because later calls see the same changes.
Awaitable<ApiResult<Principal>> AuthenticateCredential(ClusterService& cluster,
                                                       const CredentialToken& token,
                                                       bool requires_confirmation) {
  const ClientCall slot_call = ReadRegistryCall{.key_prefix = GetCredentialPrefix(token.person_id),
                                                .requires_confirmation = requires_confirmation};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead slots,
                               co_await CallCluster<RegistryRead>(cluster, slot_call));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Credential credential,
                               FindCredential(slots, HashApiKey(token.secret)));
  const std::string key_hash = credential.account_registry_key.substr(kApiKeyRegistryPrefix.size());
  ApiResult<Principal> key =
      co_await ReadCurrentKey(cluster, key_hash, /*requires_confirmation=*/false);
  if (!key && key.error().status == 401) key.error().message = kEndedCredentialMessage;
  if (key) key = CheckKeyIsEnabled(*key);
  if (!key) co_return key;
  const Principal principal = ApplyCredential(*std::move(key), credential);
  const ClientCall check_call = BuildCheckCall([principal](const RegistryReader& read_registry) {
    return CheckPrincipal(read_registry, principal);
  });
  const ApiResult<RegistryRead> checked = co_await CallCluster<RegistryRead>(cluster, check_call);
  if (!checked) co_return std::unexpected(checked.error());
  co_return principal;
}

}  // namespace

Awaitable<ApiResult<Principal>> AuthenticateRequest(ClusterService& cluster,
                                                    std::string authorization,
                                                    std::string_view initial_api_key_hash,
                                                    bool requires_confirmation) {
  if (!boost::istarts_with(authorization, kBearerPrefix)) {
    co_return MakeError(ErrorCode::kUnauthenticated,
                        "The request has no API key. Send the header 'Authorization: Bearer KEY'.");
  }
  const std::string bearer_key = boost::trim_copy(authorization.substr(kBearerPrefix.size()));
  const std::optional<CredentialToken> token = ParseCredentialToken(bearer_key);
  if (token) co_return co_await AuthenticateCredential(cluster, *token, requires_confirmation);
  const std::string hash = HashApiKey(bearer_key);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(Principal principal,
                               co_await ReadCurrentKey(cluster, hash, requires_confirmation));
  if (principal.is_disabled && principal.role == Role::kAdmin && hash == initial_api_key_hash) {
    co_await ConfirmInitialKey(cluster, principal);
    principal.is_disabled = false;
  }
  co_return CheckKeyIsEnabled(principal);
}

RevocationMonitor::RevocationMonitor(ClusterService& cluster, const RequestAccess& access,
                                     std::vector<std::string> context_tags)
    : cluster_(cluster),
      check_call_(BuildCheckCall(access.BuildAccessCheck(), std::move(context_tags))),
      next_check_time_(PendingCall::Clock::now() + kRevocationCheckInterval) {}

Status RevocationMonitor::FinishCheck(const std::optional<ClientEvent>& event) {
  if (!event) return {};
  pending_check_.reset();
  const auto* failure = std::get_if<CallFailed>(&*event);
  if (failure == nullptr || ApiError(failure->error).status >= 500) return {};
  return std::unexpected(failure->error);
}

Awaitable<Status> RevocationMonitor::CheckKey() {
  const auto now = PendingCall::Clock::now();
  if (pending_check_) {
    const Status status = FinishCheck(pending_check_->PollEvent());
    if (!status) co_return status;
  }
  if (now < next_check_time_) co_return Status();
  const bool is_late = now >= next_check_time_ + kLateCheckDelay;
  next_check_time_ = now + kRevocationCheckInterval;
  const auto strand = co_await boost::asio::this_coro::executor;
  if (!pending_check_)
    pending_check_ = std::make_unique<PendingCall>(strand, cluster_, check_call_);
  if (!is_late) co_return Status();
  co_return FinishCheck(co_await pending_check_->WaitForEvent(now + kLateCheckDelay));
}

Awaitable<Error> RevocationMonitor::WaitForRevocation() {
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  while (true) {
    timer.expires_at(next_check_time_);
    co_await timer.async_wait(boost::asio::use_awaitable);
    Status status = co_await CheckKey();
    if (status && pending_check_)
      status = FinishCheck(co_await pending_check_->WaitForEvent(next_check_time_));
    if (!status) co_return status.error();
  }
}

Awaitable<void> RegisterInitialKey(ClusterService& cluster, std::string api_key_hash) {
  if (api_key_hash.empty()) co_return;
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  while (true) {
    const bool is_registered = co_await TryRegisterKey(cluster, api_key_hash);
    if (is_registered) co_return;
    timer.expires_after(kRegistrationRetryInterval);
    co_await timer.async_wait(boost::asio::use_awaitable);
  }
}

}  // namespace seqsplit
