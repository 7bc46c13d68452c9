#include "api/people/authentication.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/people/credentials.h"
#include "api/people/people.h"
#include "base/unix_time.h"
#include "cluster/directory_key.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr const char* kEndedCredentialMessage =
    "The session or key has expired or was revoked. Sign in again.";
constexpr const char* kUnknownKeyMessage = "The API key is unknown or was revoked.";
constexpr auto kRegistrationRetryInterval = std::chrono::milliseconds(50);
constexpr auto kRevocationCheckInterval = std::chrono::milliseconds(250);
constexpr auto kLateCheckDelay = std::chrono::milliseconds(100);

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

Result<Credential> FindCredential(const RegistryRead& slots, const std::string& secret_hash) {
  for (const auto& [registry_key, value] : slots.entries) {
    const std::optional<Credential> credential = ParseCredential(registry_key, value);
    if (!credential || credential->secret_hash != secret_hash ||
        credential->IsExpired(GetUnixTimeMs()))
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
  // Without a directory, nothing would end the credentials of a disabled account.
  const ClientCall directory_call = ReadRegistryCall{kDirectoryConfigurationKey};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead directory,
                               co_await CallCluster<RegistryRead>(cluster, directory_call));
  if (directory.entries.empty() || directory.entries.front().second.empty()) {
    co_return MakeError(ErrorCode::kUnauthenticated,
                        "This session or key is of a directory account, and works again once an "
                        "administrator has run `seqsplit directory set`.");
  }
  co_return ApplyCredential(*std::move(key), credential);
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

RevocationMonitor::RevocationMonitor(ClusterService& cluster, const Principal& principal)
    : cluster_(cluster),
      expiry_unix_ms_(principal.credential.expiry_unix_ms),
      next_check_time_(PendingCall::Clock::now() + kRevocationCheckInterval) {
  entries_.push_back({principal.registry_key, {ErrorCode::kUnauthenticated, kUnknownKeyMessage}});
  if (const UsedCredential& credential = principal.credential; !credential.registry_key.empty()) {
    entries_.push_back({credential.registry_key,
                        {ErrorCode::kUnauthenticated, kEndedCredentialMessage},
                        credential.secret_hash});
  }
  std::set<std::string> matter_ids = principal.file_matter_ids;
  if (!principal.context_matter_id.empty()) matter_ids.insert(principal.context_matter_id);
  for (const std::string& matter_id : matter_ids) {
    entries_.push_back({FormatMemberKey(principal.id, matter_id),
                        {ErrorCode::kNotFound, "You are no longer a member of the matter."}});
  }
}

ApiStatus RevocationMonitor::MonitoredEntry::FinishRead(const std::optional<ClientEvent>& event) {
  if (!event) return {};
  pending_read.reset();
  const auto* registry = std::get_if<RegistryRead>(&*event);
  if (registry != nullptr && (registry->entries.empty() || registry->entries[0].second.empty() ||
                              !registry->entries[0].second.contains(required_text)))
    return std::unexpected(error);
  return {};
}

Awaitable<ApiStatus> RevocationMonitor::CheckKey() {
  if (expiry_unix_ms_ != 0 && GetUnixTimeMs() >= expiry_unix_ms_)
    co_return MakeError(ErrorCode::kUnauthenticated, kEndedCredentialMessage);
  const auto now = PendingCall::Clock::now();
  for (MonitoredEntry& entry : entries_) {
    if (!entry.pending_read) continue;
    const ApiStatus status = entry.FinishRead(entry.pending_read->PollEvent());
    if (!status) co_return status;
  }
  if (now < next_check_time_) co_return ApiStatus();
  const bool is_late = now >= next_check_time_ + kLateCheckDelay;
  next_check_time_ = now + kRevocationCheckInterval;
  const auto strand = co_await boost::asio::this_coro::executor;
  for (MonitoredEntry& entry : entries_) {
    if (entry.pending_read) continue;
    entry.pending_read = std::make_unique<PendingCall>(
        strand, cluster_,
        ReadRegistryCall{.key_prefix = entry.registry_key, .requires_lease = false});
  }
  if (!is_late) co_return ApiStatus();
  for (MonitoredEntry& entry : entries_) {
    const std::optional<ClientEvent> event =
        co_await entry.pending_read->WaitForEvent(now + kLateCheckDelay);
    const ApiStatus status = entry.FinishRead(event);
    if (!status) co_return status;
  }
  co_return ApiStatus();
}

Awaitable<void> RevocationMonitor::WaitForRevocation() {
  const auto strand = co_await boost::asio::this_coro::executor;
  boost::asio::steady_timer timer(strand);
  while (true) {
    timer.expires_at(next_check_time_);
    co_await timer.async_wait(boost::asio::use_awaitable);
    const ApiStatus status = co_await CheckKey();
    if (!status) co_return;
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
