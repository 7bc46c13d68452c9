#include "api/people/directory_service.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "api/answers/pending_call.h"
#include "cluster/directory_key.h"

namespace seqsplit {
namespace {

// While the directory does not reply, each attempt occupies a thread until its timeout.
constexpr std::chrono::seconds kMaxQueueTime(15);

std::unexpected<ApiError> MakeUnavailableError(const std::string& cause) {
  // The cause names servers and accounts, so a client without a key does not get it.
  spdlog::warn("a sign-in failed: {}", cause);
  return MakeApiError(503, "directory_unavailable",
                      "The office's directory cannot be reached, so your password was not checked. "
                      "Try again later, or ask your administrator to run `seqsplit doctor`.");
}

ApiStatus StartAttempt(AttemptLimiter& limiter, const std::string& key) {
  const auto delay = std::chrono::ceil<std::chrono::seconds>(
      limiter.StartAttempt(key, AttemptLimiter::Clock::now()));
  if (delay.count() == 0) return {};
  ApiError error(429, "too_many_attempts",
                 fmt::format("Too many sign-ins have failed. Try again in {} s.", delay.count()));
  error.retry_after = delay;
  return std::unexpected(error);
}

}  // namespace

template <typename Value>
Awaitable<Value> DirectoryService::RunJob(std::string queue_name, std::function<Value()> function) {
  std::packaged_task<Value()> task(std::move(function));
  co_await workers_.RunJob(std::move(queue_name), Clock::now(), std::ref(task));
  co_return task.get_future().get();
}

Awaitable<ApiResult<DirectoryConfiguration>> DirectoryService::ReadConfiguration(
    bool requires_lease) {
  const ClientCall call = ReadRegistryCall{kDirectoryConfigurationKey, requires_lease};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               co_await CallCluster<RegistryRead>(cluster_, call));
  if (registry.entries.empty() || registry.entries.front().second.empty()) {
    co_return MakeApiError(404, "directory_not_configured",
                           "The cluster has no directory. `seqsplit directory set` selects one.");
  }
  co_return ParseDirectoryConfiguration(
      nlohmann::json::parse(registry.entries.front().second, nullptr, /*allow_exceptions=*/false));
}

Result<DirectoryClient> DirectoryService::Connect(const DirectoryConfiguration& configuration) {
  std::vector<std::string> messages;
  const size_t first_index = url_index_;
  for (size_t offset = 0; offset < configuration.urls.size(); ++offset) {
    const size_t index = (first_index + offset) % configuration.urls.size();
    Result<DirectoryClient> client = DirectoryClient::Connect(
        configuration, configuration.urls[index], stop_source_.get_token());
    if (client) {
      url_index_ = index;
      return client;
    }
    messages.push_back(client.error().message);
  }
  return MakeError(ErrorCode::kUnavailable, "{}", fmt::join(messages, " "));
}

ApiResult<DirectoryAccount> DirectoryService::VerifyPassword(
    const DirectoryConfiguration& configuration, SignInAttempt& attempt) {
  Result<DirectoryClient> client = Connect(configuration);
  if (!client) return MakeUnavailableError(client.error().message);
  const auto found = client->FindAccountByUsername(attempt.username);
  if (!found) return MakeUnavailableError(found.error().message);
  const std::optional<DirectoryAccount>& account = *found;
  if (account) attempt.account_name = account->display_name;
  // An account has many spellings. An unknown name is limited too, so that it gets the same
  // replies.
  const std::string limiter_key =
      account ? account->id : HashApiKey(boost::to_lower_copy(attempt.username));
  SEQSPLIT_RETURN_IF_ERROR(StartAttempt(account_limiter_, limiter_key));
  if (account) {
    const Result<bool> is_correct = client->VerifyPassword(*account, attempt.password);
    if (is_correct.value_or(true)) account_limiter_.RefundAttempt(limiter_key);
    if (!is_correct) return MakeUnavailableError(is_correct.error().message);
    if (*is_correct && account->MaySignIn()) return *account;
    if (*is_correct && account->access == AccountAccess::kNoGroup) {
      return MakeApiError(403, "not_in_group",
                          "Your account is in no group that may sign in. Ask your administrator.");
    }
  }
  return MakeApiError(401, "invalid_credentials",
                      "The name or password is wrong, or the account is disabled or has expired.");
}

Awaitable<ApiResult<DirectoryAccount>> DirectoryService::VerifyAttempt(
    const DirectoryConfiguration& configuration, SignInAttempt& attempt) {
  const auto verify = [&, start_time = Clock::now()]() -> ApiResult<DirectoryAccount> {
    if (Clock::now() - start_time > kMaxQueueTime)
      return MakeUnavailableError("earlier sign-ins still wait for the directory");
    SEQSPLIT_RETURN_IF_ERROR(StartAttempt(address_limiter_, attempt.client_address));
    ApiResult<DirectoryAccount> account = VerifyPassword(configuration, attempt);
    if (account || account.error().status != 401)
      address_limiter_.RefundAttempt(attempt.client_address);
    return account;
  };
  return RunJob<ApiResult<DirectoryAccount>>(attempt.client_address, verify);
}

Awaitable<Result<std::optional<DirectoryAccount>>> DirectoryService::FindAccount(
    const DirectoryConfiguration& configuration, const std::string& username) {
  using Found = Result<std::optional<DirectoryAccount>>;
  return RunJob<Found>("", [&]() -> Found {
    SEQSPLIT_ASSIGN_OR_RETURN(DirectoryClient client, Connect(configuration));
    return client.FindAccountByUsername(username);
  });
}

Result<AccountChanges> DirectoryService::CompareAccounts(
    const DirectoryConfiguration& configuration, const RegistryEntries& key_entries) {
  SEQSPLIT_ASSIGN_OR_RETURN(DirectoryClient client, Connect(configuration));
  SEQSPLIT_RETURN_IF_ERROR(client.CheckVisibility());
  std::vector<AccountState> states;
  for (Principal& key : ListAccountKeys(MakeRegistryReader(key_entries))) {
    SEQSPLIT_ASSIGN_OR_RETURN(auto account, client.FindAccountById(key.directory.account_id));
    states.push_back({std::move(key), std::move(account)});
  }
  // The service account can have lost a permission during the searches.
  SEQSPLIT_RETURN_IF_ERROR(client.CheckVisibility());
  return SelectAccountChanges(states);
}

Awaitable<ApiResult<AccountChanges>> DirectoryService::ReadAccountChanges(
    const DirectoryConfiguration& configuration) {
  const std::vector<std::string> prefixes = {std::string(kApiKeyRegistryPrefix),
                                             FormatCurrentKeyRegistryKey("")};
  RegistryEntries key_entries;
  for (const std::string& prefix : prefixes) {
    const ClientCall call = ReadRegistryCall{prefix};
    SEQSPLIT_ASSIGN_OR_CO_RETURN(RegistryRead registry,
                                 co_await CallCluster<RegistryRead>(cluster_, call));
    std::ranges::move(registry.entries, std::back_inserter(key_entries));
  }
  const std::function compare = [&] { return CompareAccounts(configuration, key_entries); };
  Result<AccountChanges> changes = co_await RunJob("", compare);
  if (!changes) co_return MakeApiError(503, "directory_unavailable", changes.error().message);
  co_return *std::move(changes);
}

void DirectoryService::StopThreads() {
  stop_source_.request_stop();
  workers_.StopThreads();
  sign_in_queue_.StopThreads();
}

}  // namespace seqsplit
