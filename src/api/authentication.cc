#include "api/authentication.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>

#include "api/pending_call.h"

namespace seqsplit {
namespace {

constexpr std::string_view kBearerPrefix = "Bearer ";
constexpr auto kRegistrationRetryInterval = std::chrono::milliseconds(50);

Awaitable<ApiResult<RegistryRead>> ReadKeyEntry(ClusterService& cluster,
                                                std::string_view api_key_hash) {
  return CallCluster<RegistryRead>(cluster, ReadRegistryCall{GetApiKeyRegistryKey(api_key_hash)});
}

// Returns whether the registry has the key's entry or its deletion marker afterwards.
Awaitable<bool> TryRegisterKey(ClusterService& cluster, const std::string& api_key_hash) {
  const ApiResult<RegistryRead> registry = co_await ReadKeyEntry(cluster, api_key_hash);
  if (!registry) co_return false;
  if (!registry->entries.empty()) co_return true;
  const ClientCall call = BuildApiKeyEntry(api_key_hash, "Administrator", true);
  const ApiResult<ChangeApplied> change = co_await CallCluster<ChangeApplied>(cluster, call);
  co_return change || change.error().status < 500;
}

}  // namespace

Awaitable<ApiResult<Principal>> AuthenticateRequest(ClusterService& cluster,
                                                    std::string authorization) {
  if (!boost::istarts_with(authorization, kBearerPrefix)) {
    co_return MakeError(ErrorCode::kUnauthenticated,
                        "The request has no API key. Send the header 'Authorization: Bearer KEY'.");
  }
  const std::string hash = HashApiKey(boost::trim_copy(authorization.substr(kBearerPrefix.size())));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry, co_await ReadKeyEntry(cluster, hash));
  if (!registry.entries.empty()) {
    if (auto principal = ParseApiKeyEntry(registry.entries[0].second)) co_return *principal;
  }
  co_return MakeError(ErrorCode::kUnauthenticated, "The API key is unknown or was revoked.");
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
