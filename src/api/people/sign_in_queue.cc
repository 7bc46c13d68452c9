#include "api/people/sign_in_queue.h"

#include <set>

namespace seqsplit {
namespace {

constexpr size_t kMaxBatchSize = 32;

// Omits the requests that fail, unless there is only one.
Result<RegistryChange> BuildSignIns(const std::vector<SignInRequest>& requests,
                                    const RegistryReader& read_registry) {
  RegistryChange combined{.is_ordered = true};
  for (const auto& [configuration, account, session] : requests) {
    Result<RegistryChange> change = BuildSignIn(read_registry, configuration, account, session);
    if (!change && requests.size() == 1) return change;
    if (change) std::ranges::move(change->writes, std::back_inserter(combined.writes));
  }
  return combined;
}

std::optional<Principal> FindAccountKey(const ChangeApplied& applied, const Credential& session) {
  for (size_t index = 1; index < applied.writes.size(); ++index) {
    const auto& [registry_key, value] = applied.writes[index - 1];
    if (applied.writes[index].value.value_or("").contains(session.secret_hash))
      return ParseApiKeyEntry(registry_key, value.value_or(""));
  }
  return std::nullopt;
}

}  // namespace

Awaitable<Result<Principal>> SignInQueue::CommitSignIn(const SignInRequest& request) {
  const auto pending = std::make_shared<PendingSignIn>(request);
  {
    const std::scoped_lock lock(mutex_);
    queue_.push_back(pending);
  }
  const std::function<void()> commit = [&] {
    while (!pending->result) CommitBatch(TakeBatch());
  };
  co_await workers_.RunJob("", WorkerPool::Clock::now(), commit);
  co_return pending->result.value();
}

// The changes of a batch do not see each other, so it has each account at most once.
SignInQueue::Batch SignInQueue::TakeBatch() {
  const std::scoped_lock lock(mutex_);
  Batch batch;
  std::set<std::string> account_ids;
  std::erase_if(queue_, [&](const std::weak_ptr<PendingSignIn>& entry) {
    const std::shared_ptr<PendingSignIn> pending = entry.lock();
    if (!pending) return true;
    if (batch.size() == kMaxBatchSize || !account_ids.insert(pending->request.account.id).second)
      return false;
    batch.push_back(pending);
    return true;
  });
  return batch;
}

void SignInQueue::CommitBatch(const Batch& batch) {
  std::vector<SignInRequest> requests;
  requests.reserve(batch.size());
  for (const auto& pending : batch) requests.push_back(pending->request);
  const auto commit = [&](std::vector<SignInRequest> selected) {
    return client_.RunCall<ChangeApplied>(
        ChangeRegistryCall{.build_change = std::bind_front(BuildSignIns, std::move(selected))});
  };
  const Result<ChangeApplied> batch_result = commit(std::move(requests));
  for (const auto& pending : batch) {
    const Credential& session = pending->request.session;
    Result<ChangeApplied> applied = batch_result;
    // An omitted request runs alone, which gives its error.
    if (applied && !FindAccountKey(*applied, session)) applied = commit({pending->request});
    pending->result = applied ? Result<Principal>(FindAccountKey(*applied, session).value())
                              : std::unexpected(applied.error());
  }
}

void SignInQueue::StopThreads() {
  client_.StopCalls();
  workers_.StopThreads();
}

}  // namespace seqsplit
