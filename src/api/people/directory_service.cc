#include "api/people/directory_service.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <nlohmann/json.hpp>

#include "api/answers/pending_call.h"
#include "api/people/bind_backoff.h"
#include "base/unix_time.h"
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

// A server that lacks or hides its accounts or groups fails, so that the next one is tried.
Result<std::optional<DirectoryAccount>> FindVisibleAccount(DirectoryClient& client,
                                                           const std::string& username) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto account, client.FindAccountByUsername(username));
  if (!account) SEQSPLIT_RETURN_IF_ERROR(client.CheckAccountVisibility());
  if (!account || account->access == AccountAccess::kDisabled ||
      account->access == AccountAccess::kAdmin)
    return account;
  GroupVisibility groups;
  client.CheckGroupVisibility(groups);
  account->are_admin_groups_readable = groups.are_admin_groups_readable;
  if (account->MaySignIn() || groups.problems.empty()) return account;
  return MakeError(ErrorCode::kUnavailable, "{}", *groups.problems.begin());
}

// An account whose check fails stays as it is, and stops the check of no other.
Result<AccountChanges> CompareAccounts(DirectoryClient& client, const RegistryEntries& entries,
                                       int64_t peer_unix_s) {
  const RegistryReader read_registry = MakeRegistryReader(entries);
  SEQSPLIT_RETURN_IF_ERROR(client.CheckAccountVisibility());
  GroupVisibility groups;
  client.CheckGroupVisibility(groups);
  std::vector<AccountState> states;
  std::set<std::string> problems;
  for (Principal& key : ListAccountKeys(read_registry)) {
    auto account = client.FindAccountById(key.directory.account_id);
    if (account) {
      states.push_back({std::move(key), *std::move(account)});
    } else {
      problems.insert(account.error().message);
    }
  }
  // The service account can have lost a permission during the searches.
  client.CheckGroupVisibility(groups);
  if (const Status status = client.CheckAccountVisibility(); !status) {
    problems.insert(status.error().message);
    std::erase_if(states, [](const AccountState& state) { return state.IsAbsent(); });
  }
  AccountChanges changes =
      SelectAccountChanges(read_registry, groups, std::move(states), peer_unix_s);
  changes.problems.merge(problems);
  return changes;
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

Status DirectoryService::RunOnReplicas(const DirectoryConfiguration& configuration,
                                       const Operation& operation) {
  std::vector<std::string> messages;
  bool is_rejected = false;
  bool is_bound = false;
  const size_t first_index = url_index_;
  for (size_t offset = 0; offset < configuration.urls.size(); ++offset) {
    const size_t index = (first_index + offset) % configuration.urls.size();
    Result<DirectoryClient> client = DirectoryClient::Connect(
        configuration, configuration.urls[index], stop_source_.get_token());
    const Status status = client ? operation(*client) : std::unexpected(client.error());
    if (status) {
      url_index_ = index;
      return {};
    }
    is_bound |= client.has_value();
    is_rejected |= status.error().code == ErrorCode::kUnauthenticated;
    messages.push_back(status.error().message);
  }
  return MakeError(is_rejected && !is_bound ? ErrorCode::kUnauthenticated : ErrorCode::kUnavailable,
                   "{}", fmt::join(messages, " "));
}

Status DirectoryService::RunOnStoredDirectory(const DirectoryConfiguration& configuration,
                                              const Operation& operation) {
  SEQSPLIT_ASSIGN_OR_RETURN(const BindBackoff backoff, ReadBindBackoff(client_));
  SEQSPLIT_RETURN_IF_ERROR(backoff.CheckIsOver(configuration, GetUnixTimeMs()));
  const Status status = RunOnReplicas(configuration, operation);
  const bool is_rejected = !status && status.error().code == ErrorCode::kUnauthenticated;
  if (is_rejected) {
    WriteBindBackoff(client_, configuration, {backoff.rejection_count + 1, GetUnixTimeMs()});
    return MakeError(ErrorCode::kUnavailable, "{}", status.error().message);
  }
  if (status && backoff.rejection_count > 0) WriteBindBackoff(client_, configuration, {});
  return status;
}

ApiResult<DirectoryAccount> DirectoryService::VerifyPassword(
    const DirectoryConfiguration& configuration, SignInAttempt& attempt) {
  std::optional<DirectoryAccount> account;
  ApiStatus limit_status;
  bool is_correct = false;
  const Status status = RunOnStoredDirectory(configuration, [&](DirectoryClient& client) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(account, FindVisibleAccount(client, attempt.username));
    if (account) attempt.account_name = account->display_name;
    // An account has many spellings. An unknown name is limited too, so that it gets the same
    // replies.
    const std::string limiter_key =
        account ? account->id : HashApiKey(boost::to_lower_copy(attempt.username));
    limit_status = StartAttempt(account_limiter_, limiter_key);
    if (!limit_status || !account) return {};
    const Result<bool> verdict = client.VerifyPassword(*account, attempt.password);
    if (verdict.value_or(true)) account_limiter_.RefundAttempt(limiter_key);
    SEQSPLIT_ASSIGN_OR_RETURN(is_correct, verdict);
    return {};
  });
  if (!status) return MakeUnavailableError(status.error().message);
  SEQSPLIT_RETURN_IF_ERROR(limit_status);
  if (is_correct && account->MaySignIn()) return *account;
  if (is_correct && account->access == AccountAccess::kNoGroup) {
    return MakeApiError(403, "not_in_group",
                        "Your account is in no group that may sign in. Ask your administrator.");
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

Awaitable<ApiResult<std::optional<DirectoryAccount>>> DirectoryService::FindAccount(
    const DirectoryConfiguration& configuration, const std::string& username) {
  using Found = ApiResult<std::optional<DirectoryAccount>>;
  return RunJob<Found>("", [&]() -> Found {
    std::optional<DirectoryAccount> account;
    const Status status =
        RunOnStoredDirectory(configuration, [&](DirectoryClient& client) -> Status {
          SEQSPLIT_ASSIGN_OR_RETURN(account, FindVisibleAccount(client, username));
          return {};
        });
    if (!status) return MakeApiError(503, "directory_unavailable", status.error().message);
    return account;
  });
}

Awaitable<ApiResult<AccountChanges>> DirectoryService::ReadAccountChanges(
    const DirectoryConfiguration& configuration, bool is_stored) {
  // In the order of their keys, which MakeRegistryReader needs.
  const std::vector<std::string> prefixes = {std::string(kApiKeyRegistryPrefix),
                                             std::string(kCredentialRegistryPrefix),
                                             FormatCurrentKeyRegistryKey("")};
  RegistryEntries entries;
  int64_t peer_unix_s = 0;
  for (const std::string& prefix : prefixes) {
    const ClientCall call = ReadRegistryCall{prefix};
    SEQSPLIT_ASSIGN_OR_CO_RETURN(RegistryRead registry,
                                 co_await CallCluster<RegistryRead>(cluster_, call));
    std::ranges::move(registry.entries, std::back_inserter(entries));
    peer_unix_s = registry.latest_peer_unix_s;
  }
  std::optional<AccountChanges> best_changes;  // Of the server with the fewest problems.
  const Operation compare = [&](DirectoryClient& client) -> Status {
    SEQSPLIT_ASSIGN_OR_RETURN(AccountChanges changes,
                              CompareAccounts(client, entries, peer_unix_s));
    if (!best_changes || changes.problems.size() < best_changes->problems.size())
      best_changes = std::move(changes);
    if (best_changes->problems.empty()) return {};
    return MakeError(ErrorCode::kUnavailable, "{}", *best_changes->problems.begin());
  };
  const std::function run = [&] {
    return is_stored ? RunOnStoredDirectory(configuration, compare)
                     : RunOnReplicas(configuration, compare);
  };
  const Status status = co_await RunJob("", run);
  if (!best_changes) co_return MakeApiError(503, "directory_unavailable", status.error().message);
  co_return *std::move(best_changes);
}

Awaitable<std::vector<std::string>> DirectoryService::ListServerProblems(
    const DirectoryConfiguration& configuration) {
  return RunJob<std::vector<std::string>>("", [&] {
    std::vector<std::string> problems;
    if (configuration.urls.size() == 1) return problems;
    for (const std::string& url : configuration.urls) {
      const Result<LdapConnection> connection =
          LdapConnection::Open(url, configuration.ca_certificates, stop_source_.get_token());
      if (!connection) problems.push_back(connection.error().message);
    }
    return problems;
  });
}

void DirectoryService::StopThreads() {
  stop_source_.request_stop();
  client_.StopCalls();
  workers_.StopThreads();
  sign_in_queue_.StopThreads();
}

}  // namespace seqsplit
