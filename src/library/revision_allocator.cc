#include "library/revision_allocator.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/bytes.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr const char* kRevisionKeyPrefix = "library_log/revision/";  // An owner's ID follows.
constexpr int64_t kLockLifetimeMs = 15'000;
constexpr std::chrono::seconds kWaitTimeout(20);
constexpr std::chrono::milliseconds kLockPollInterval(20);

struct Lock {
  int64_t revision = 0;
  int64_t expiry_cluster_time_ms = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Lock, revision, expiry_cluster_time_ms)

std::unexpected<Error> MakeWaitTimeoutError() {
  return MakeError(ErrorCode::kUnavailable,
                   "Concurrent changes delayed this one for {} s. Repeat it.",
                   kWaitTimeout.count());
}

}  // namespace

struct RevisionAllocator::OwnerEntry {
  static OwnerEntry ParseValue(const std::string& value) {
    return value.empty() ? OwnerEntry() : json::parse(value).get<OwnerEntry>();
  }

  bool IsLocked(const std::string& lock_key, int64_t cluster_time_ms) const {
    const auto lock = locks.find(lock_key);
    return lock != locks.end() && cluster_time_ms < lock->second.expiry_cluster_time_ms;
  }

  void RaiseRevision(int64_t min_revision) { revision = std::max(revision + 1, min_revision); }

  int64_t revision = 0;
  std::map<std::string, Lock> locks;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(OwnerEntry, revision, locks)
};

Result<int64_t> RevisionAllocator::ChangeEntry(const std::string& owner_id,
                                               std::function<Status(OwnerEntry&)> change) {
  const std::unique_lock lock(proposal_mutex_, kWaitTimeout);
  if (!lock) return MakeWaitTimeoutError();
  auto build_change = [key = kRevisionKeyPrefix + owner_id, change = std::move(change)](
                          const RegistryReader& read_registry) -> Result<RegistryChange> {
    OwnerEntry entry = OwnerEntry::ParseValue(ReadExactValue(read_registry, key));
    SEQSPLIT_RETURN_IF_ERROR(change(entry));
    return RegistryChange{.writes = {{key, json(entry).dump()}}, .is_ordered = true};
  };
  SEQSPLIT_ASSIGN_OR_RETURN(
      const ChangeApplied applied,
      client_.RunCall<ChangeApplied>(ChangeRegistryCall{.build_change = std::move(build_change)}));
  return OwnerEntry::ParseValue(applied.writes.at(0).value.value_or("")).revision;
}

Result<int64_t> RevisionAllocator::AllocateRevision(const std::string& owner_id,
                                                    int64_t min_revision) {
  return ChangeEntry(owner_id, [min_revision](OwnerEntry& entry) {
    entry.RaiseRevision(min_revision);
    return Status();
  });
}

Result<int64_t> RevisionAllocator::AcquireLock(const std::string& owner_id,
                                               const std::string& lock_key, int64_t min_revision) {
  const std::string key = kRevisionKeyPrefix + owner_id;
  for (const auto deadline = std::chrono::steady_clock::now() + kWaitTimeout;
       std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kLockPollInterval)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                              client_.RunCall<RegistryRead>(ReadRegistryCall{key}));
    const int64_t time_ms = read.cluster_time_ms;
    if (OwnerEntry::ParseValue(FindExactValue(read.entries, key)).IsLocked(lock_key, time_ms))
      continue;
    Result<int64_t> revision = ChangeEntry(owner_id, [=](OwnerEntry& entry) -> Status {
      if (entry.IsLocked(lock_key, time_ms)) return MakeError(ErrorCode::kBusy, "It is locked.");
      entry.RaiseRevision(min_revision);
      entry.locks[lock_key] = {entry.revision, time_ms + kLockLifetimeMs};
      return {};
    });
    if (revision || revision.error().code != ErrorCode::kBusy) return revision;
  }
  return MakeWaitTimeoutError();
}

Status RevisionAllocator::RunExclusively(const std::string& owner_id, const std::string& lock_name,
                                         int64_t min_revision,
                                         const std::function<Status(int64_t)>& change) {
  const std::string lock_key = EncodeHex(ComputeSha256(lock_name)).substr(0, 16);
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t revision, AcquireLock(owner_id, lock_key, min_revision));
  const Status status = change(revision);
  const Result<int64_t> release = ChangeEntry(owner_id, [=](OwnerEntry& entry) -> Status {
    const auto lock = entry.locks.find(lock_key);
    if (lock == entry.locks.end() || lock->second.revision != revision)
      return MakeError(ErrorCode::kConflict, "The lock has expired.");
    entry.locks.erase(lock);
    return {};
  });
  SEQSPLIT_RETURN_IF_ERROR(status);
  if (release) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "The change is stored, but a concurrent one can have replaced it. Repeat it.");
}

}  // namespace seqsplit
