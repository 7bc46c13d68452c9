#include "api/people/authentication.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/people/people.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr const char* kUnknownKeyMessage = "The API key is unknown or was revoked.";
constexpr auto kRegistrationRetryInterval = std::chrono::milliseconds(50);
constexpr auto kRevocationCheckInterval = std::chrono::milliseconds(250);
constexpr auto kLateCheckDelay = std::chrono::milliseconds(100);

std::string HashBearerKey(const std::string& authorization) {
  return HashApiKey(boost::trim_copy(authorization.substr(kBearerPrefix.size())));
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

}  // namespace

Awaitable<ApiResult<Principal>> AuthenticateRequest(ClusterService& cluster,
                                                    std::string authorization,
                                                    std::string_view initial_api_key_hash,
                                                    bool requires_confirmation) {
  if (!boost::istarts_with(authorization, kBearerPrefix)) {
    co_return MakeError(ErrorCode::kUnauthenticated,
                        "The request has no API key. Send the header 'Authorization: Bearer KEY'.");
  }
  const std::string hash = HashBearerKey(authorization);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               co_await ReadKeyEntry(cluster, hash, requires_confirmation));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(Principal principal, FindPrincipal(registry));
  if (principal.rotation_count > 0) {
    const ClientCall call = ReadRegistryCall{GetCurrentKeyRegistryKey(principal)};
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead current_key,
                                 co_await CallCluster<RegistryRead>(cluster, call));
    if (IsKeySuperseded(principal, current_key.entries)) co_return FindPrincipal({});
  }
  if (principal.is_disabled && principal.role == Role::kAdmin && hash == initial_api_key_hash) {
    co_await ConfirmInitialKey(cluster, principal);
    principal.is_disabled = false;
  }
  co_return CheckKeyIsEnabled(principal);
}

RevocationMonitor::RevocationMonitor(ClusterService& cluster, const Principal& principal)
    : cluster_(cluster), next_check_time_(PendingCall::Clock::now() + kRevocationCheckInterval) {
  entries_.push_back({principal.registry_key, {ErrorCode::kUnauthenticated, kUnknownKeyMessage}});
  if (principal.context_matter_id.empty()) return;
  entries_.push_back({FormatMemberKey(principal.id, principal.context_matter_id),
                      {ErrorCode::kNotFound, "You are no longer a member of the matter."}});
}

ApiStatus RevocationMonitor::MonitoredEntry::FinishRead(const std::optional<ClientEvent>& event) {
  if (!event) return {};
  pending_read.reset();
  const auto* registry = std::get_if<RegistryRead>(&*event);
  if (registry != nullptr && (registry->entries.empty() || registry->entries[0].second.empty()))
    return std::unexpected(error);
  return {};
}

Awaitable<ApiStatus> RevocationMonitor::CheckKey() {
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
