#pragma once

#include "library/cluster_client.h"
#include "library/library_reader.h"

namespace seqsplit {

// Orders the changes of each owner's files and objects, through one registry entry with the owner's
// latest revision and locks. Every write of it is an ordered change. Thread-safe.
class RevisionAllocator {
 public:
  RevisionAllocator(ClusterClient& client, std::string node_id);

  // Returns a revision of at least `min_revision` that exceeds all earlier ones of the owner.
  Result<int64_t> AllocateRevision(const std::string& owner_id, int64_t min_revision);

  // Gets a new revision, and the user with an access check that also requires the lock.
  using ExclusiveChange = std::function<Status(const LibraryUser& holder, int64_t revision)>;

  // Calls `change` with the lock `lock_name`. The lock expires, and that of an unreachable node is
  // taken over, after which this fails with kUnavailable. A paused `change` continues meanwhile, so
  // it must commit either by an ordered change of `holder`, which then fails, or by a manifest with
  // `revision`, which that of every later holder outranks.
  Status RunExclusively(const LibraryUser& user, const std::string& owner_id,
                        const std::string& lock_name, int64_t min_revision,
                        const ExclusiveChange& change);

  // The same for a change that creates a file, and can complete after it has failed or lost its
  // lock. `change` gets `file_id`, or else that of an attempt with the same `lock_name` and
  // `variant` which has not succeeded. So all attempts write one file, and the lock is taken over
  // sooner.
  Status RunCreation(const std::string& owner_id, const std::string& lock_name,
                     const std::string& variant, const std::string& file_id,
                     const std::function<Status(int64_t, const std::string&)>& change);

  // Fails with kNotFound once an attempt of RunCreation with `file_id` has succeeded, after which
  // its file can be deleted, or once the lock has another ID.
  Status CheckCreationIsOpen(const std::string& owner_id, const std::string& lock_name,
                             const std::string& file_id);

  // Returns true once the change that holds `lock_name` at this call has ended, and false once its
  // lock can be taken over. It takes no lock, so its callers do not wait for each other.
  Result<bool> WaitForLockRelease(const std::string& owner_id, const std::string& lock_name);

  // Releases the locks that an earlier process of this node holds. The other nodes do not take them
  // over, because they reach this one.
  Status ReleaseLocksOfEarlierProcesses();

 private:
  struct Lock;
  struct OwnerEntry;

  // Applies `change` to the owner's entry, and returns the entry afterwards.
  Result<OwnerEntry> ChangeEntry(const std::string& owner_id,
                                 std::function<Status(OwnerEntry&)> change);
  // Only the `file_id` and `variant` of `request` count.
  Result<Lock> AcquireLock(const std::string& owner_id, const std::string& lock_key,
                           int64_t min_revision, const Lock& request);
  Result<bool> IsNodeMissing(const std::string& node_id);
  Status RunWithLock(const std::string& owner_id, const std::string& lock_name,
                     int64_t min_revision, const Lock& request,
                     const std::function<Status(const Lock&)>& change);

  ClusterClient& client_;
  const std::string node_id_;
  const uint64_t process_id_;
};

}  // namespace seqsplit
