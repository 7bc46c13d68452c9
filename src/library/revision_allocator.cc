#include "library/revision_allocator.h"

#include <algorithm>
#include <cstring>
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
constexpr int64_t kCreationLockLifetimeMs = 3000;
constexpr size_t kMaxLockCount = 256;
constexpr std::chrono::milliseconds kLockPollInterval(20);
constexpr std::chrono::milliseconds kStatusInterval(500);

std::string ComputeDigest(const std::string& text) {
  return EncodeHex(ComputeSha256(text)).substr(0, 16);
}

}  // namespace

struct RevisionAllocator::Lock {
  int64_t revision = 0;
  int64_t expiry_cluster_time_ms = 0;
  std::string file_id;  // These two are set by RunCreation.
  std::string variant;
  std::string node_id;
  uint64_t process_id = 0;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Lock, revision, expiry_cluster_time_ms, file_id,
                                              variant, node_id, process_id)
};

struct RevisionAllocator::OwnerEntry {
  static OwnerEntry ParseValue(const std::string& value) {
    return value.empty() ? OwnerEntry() : json::parse(value).get<OwnerEntry>();
  }

  bool IsLocked(const std::string& lock_key, int64_t cluster_time_ms) const {
    const auto lock = locks.find(lock_key);
    return lock != locks.end() && cluster_time_ms < lock->second.expiry_cluster_time_ms;
  }

  // True until the lock that was taken with `lock_revision` is released or taken over.
  bool HasLock(const std::string& lock_key, int64_t lock_revision) const {
    const auto lock = locks.find(lock_key);
    return lock != locks.end() && lock->second.revision == lock_revision;
  }

  // Drops the oldest lock if there are too many, unless it is held.
  void LimitLockCount(int64_t cluster_time_ms) {
    if (locks.size() <= kMaxLockCount) return;
    const auto oldest =
        std::ranges::min_element(locks, {}, [](const auto& item) { return item.second.revision; });
    if (!IsLocked(oldest->first, cluster_time_ms)) locks.erase(oldest);
  }

  void RaiseRevision(int64_t min_revision) { revision = std::max(revision + 1, min_revision); }

  int64_t revision = 0;
  std::map<std::string, Lock> locks;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(OwnerEntry, revision, locks)
};

RevisionAllocator::RevisionAllocator(ClusterClient& client, std::string node_id)
    : client_(client), node_id_(std::move(node_id)), process_id_(GenerateRandomNumber() | 1) {}

Result<RevisionAllocator::OwnerEntry> RevisionAllocator::ChangeEntry(
    const std::string& owner_id, std::function<Status(OwnerEntry&)> change) {
  auto build_change = [key = kRevisionKeyPrefix + owner_id, change = std::move(change)](
                          const RegistryReader& read_registry) -> Result<RegistryChange> {
    OwnerEntry entry = OwnerEntry::ParseValue(ReadExactValue(read_registry, key));
    SEQSPLIT_RETURN_IF_ERROR(change(entry));
    return RegistryChange{.writes = {{key, json(entry).dump()}}};
  };
  SEQSPLIT_ASSIGN_OR_RETURN(const ChangeApplied applied,
                            client_.RunOrderedChange(nullptr, std::move(build_change)));
  return OwnerEntry::ParseValue(applied.writes.at(0).value.value_or(""));
}

Result<int64_t> RevisionAllocator::AllocateRevision(const std::string& owner_id,
                                                    int64_t min_revision) {
  SEQSPLIT_ASSIGN_OR_RETURN(const OwnerEntry changed,
                            ChangeEntry(owner_id, [min_revision](OwnerEntry& entry) {
                              entry.RaiseRevision(min_revision);
                              return Status();
                            }));
  return changed.revision;
}

Result<RevisionAllocator::Lock> RevisionAllocator::AcquireLock(const std::string& owner_id,
                                                               const std::string& lock_key,
                                                               int64_t min_revision,
                                                               const Lock& request) {
  const std::string key = kRevisionKeyPrefix + owner_id;
  auto next_status_time = std::chrono::steady_clock::now() + kStatusInterval;
  for (const auto deadline = std::chrono::steady_clock::now() + kChangeWaitTimeout;
       std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kLockPollInterval)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                              client_.RunCall<RegistryRead>(ReadRegistryCall{key}));
    const int64_t time_ms = read.cluster_time_ms;
    const OwnerEntry known = OwnerEntry::ParseValue(FindExactValue(read.entries, key));
    int64_t abandoned_revision = 0;
    if (known.IsLocked(lock_key, time_ms)) {
      if (std::chrono::steady_clock::now() < next_status_time) continue;
      next_status_time += kStatusInterval;
      const Lock& held = known.locks.at(lock_key);
      SEQSPLIT_ASSIGN_OR_RETURN(const bool is_abandoned, IsNodeMissing(held.node_id));
      if (!is_abandoned) continue;
      abandoned_revision = held.revision;
    }
    const Result<OwnerEntry> changed = ChangeEntry(
        owner_id, [=, node_id = node_id_, process_id = process_id_](OwnerEntry& entry) -> Status {
          if (entry.IsLocked(lock_key, time_ms) &&
              entry.locks[lock_key].revision != abandoned_revision)
            return MakeError(ErrorCode::kBusy, "It is locked.");
          entry.RaiseRevision(min_revision);
          Lock& lock = entry.locks[lock_key];
          if (lock.variant != request.variant) lock = request;
          lock.revision = entry.revision;
          lock.node_id = node_id;
          lock.process_id = process_id;
          lock.expiry_cluster_time_ms =
              time_ms + (request.file_id.empty() ? kLockLifetimeMs : kCreationLockLifetimeMs);
          entry.LimitLockCount(time_ms);
          return {};
        });
    if (changed) return changed->locks.at(lock_key);
    if (changed.error().code != ErrorCode::kBusy) return std::unexpected(changed.error());
  }
  return MakeWaitTimeoutError();
}

Result<bool> RevisionAllocator::IsNodeMissing(const std::string& node_id) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      const StatusRead status,
      client_.RunCall<StatusRead>(ReadStatusCall{.includes_requests = false}));
  // Behind one broken link, a node still works through the others.
  const json nodes = json::parse(status.json).at("nodes");
  return std::ranges::all_of(nodes, [&](const json& node) {
    if (!node.value("is_reachable", false) || !node.value("stores_records", false)) return true;
    const json& peers = node.at("unreachable_peers");
    return std::ranges::count(peers, json(node_id)) > 0;
  });
}

Status RevisionAllocator::RunExclusively(const LibraryUser& user, const std::string& owner_id,
                                         const std::string& lock_name, int64_t min_revision,
                                         const ExclusiveChange& change) {
  return RunWithLock(owner_id, lock_name, min_revision, {}, [&](const Lock& lock) {
    LibraryUser holder = user;
    holder.check_access = [check_access = user.check_access, key = kRevisionKeyPrefix + owner_id,
                           lock_key = ComputeDigest(lock_name), revision = lock.revision](
                              const RegistryReader& read_registry) -> Status {
      if (check_access) SEQSPLIT_RETURN_IF_ERROR(check_access(read_registry));
      if (OwnerEntry::ParseValue(ReadExactValue(read_registry, key)).HasLock(lock_key, revision))
        return {};
      return MakeError(ErrorCode::kUnavailable, "A concurrent change has taken this one's lock.");
    };
    return change(holder, lock.revision);
  });
}

Status RevisionAllocator::RunCreation(
    const std::string& owner_id, const std::string& lock_name, const std::string& variant,
    const std::string& file_id, const std::function<Status(int64_t, const std::string&)>& change) {
  return RunWithLock(owner_id, lock_name, 0,
                     {.file_id = file_id, .variant = ComputeDigest(variant)},
                     [&](const Lock& lock) { return change(lock.revision, lock.file_id); });
}

Status RevisionAllocator::CheckCreationIsOpen(const std::string& owner_id,
                                              const std::string& lock_name,
                                              const std::string& file_id) {
  return client_.QueryRegistry([&](const RegistryReader& read_registry) -> Status {
    OwnerEntry entry =
        OwnerEntry::ParseValue(ReadExactValue(read_registry, kRevisionKeyPrefix + owner_id));
    if (entry.locks[ComputeDigest(lock_name)].file_id == file_id) return {};
    return MakeError(ErrorCode::kNotFound, "A concurrent upload has stored the file {}.", file_id);
  });
}

Result<bool> RevisionAllocator::WaitForLockRelease(const std::string& owner_id,
                                                   const std::string& lock_name) {
  const std::string key = kRevisionKeyPrefix + owner_id;
  const std::string lock_key = ComputeDigest(lock_name);
  // A read of this node's registry can lack the latest lock, and an ordered change cannot.
  SEQSPLIT_ASSIGN_OR_RETURN(const OwnerEntry initial, ChangeEntry(owner_id, [](OwnerEntry& entry) {
                              entry.RaiseRevision(0);
                              return Status();
                            }));
  if (!initial.locks.contains(lock_key)) return true;
  const Lock& held = initial.locks.at(lock_key);
  auto next_status_time = std::chrono::steady_clock::now() + kStatusInterval;
  for (const auto deadline = std::chrono::steady_clock::now() + kChangeWaitTimeout;
       std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(kLockPollInterval)) {
    SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                              client_.RunCall<RegistryRead>(ReadRegistryCall{key}));
    const OwnerEntry known = OwnerEntry::ParseValue(FindExactValue(read.entries, key));
    if (!known.HasLock(lock_key, held.revision)) return true;
    if (!known.IsLocked(lock_key, read.cluster_time_ms)) return false;
    if (std::chrono::steady_clock::now() < next_status_time) continue;
    next_status_time += kStatusInterval;
    SEQSPLIT_ASSIGN_OR_RETURN(const bool is_abandoned, IsNodeMissing(held.node_id));
    if (is_abandoned) return false;
  }
  return MakeWaitTimeoutError();
}

Status RevisionAllocator::ReleaseLocksOfEarlierProcesses() {
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryRead read,
                            client_.RunCall<RegistryRead>(ReadRegistryCall{kRevisionKeyPrefix}));
  const auto is_abandoned = [node_id = node_id_, process_id = process_id_,
                             time_ms = read.cluster_time_ms](const auto& item) {
    const Lock& lock = item.second;
    return lock.node_id == node_id && lock.process_id != 0 && lock.process_id != process_id &&
           time_ms < lock.expiry_cluster_time_ms;
  };
  const auto release_locks = [is_abandoned](OwnerEntry& entry) {
    for (auto& item : entry.locks) {
      if (is_abandoned(item)) item.second.expiry_cluster_time_ms = 0;
    }
    return Status();
  };
  for (const auto& [key, value] : read.entries) {
    if (std::ranges::any_of(OwnerEntry::ParseValue(value).locks, is_abandoned))
      SEQSPLIT_RETURN_IF_ERROR(
          ChangeEntry(key.substr(std::strlen(kRevisionKeyPrefix)), release_locks));
  }
  return {};
}

Status RevisionAllocator::RunWithLock(const std::string& owner_id, const std::string& lock_name,
                                      int64_t min_revision, const Lock& request,
                                      const std::function<Status(const Lock&)>& change) {
  const std::string lock_key = ComputeDigest(lock_name);
  SEQSPLIT_ASSIGN_OR_RETURN(const Lock held,
                            AcquireLock(owner_id, lock_key, min_revision, request));
  const Status status = change(held);
  const Result<OwnerEntry> release = ChangeEntry(owner_id, [=](OwnerEntry& entry) -> Status {
    if (!entry.HasLock(lock_key, held.revision))
      return MakeError(ErrorCode::kConflict, "The lock has expired.");
    entry.locks[lock_key].expiry_cluster_time_ms = 0;
    if (status || held.file_id.empty()) entry.locks.erase(lock_key);
    return {};
  });
  SEQSPLIT_RETURN_IF_ERROR(status);
  if (release) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "The change is stored, but a concurrent one can have replaced it. Repeat it.");
}

}  // namespace seqsplit
