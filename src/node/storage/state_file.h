#pragma once

#include <condition_variable>
#include <cstdio>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

#include "base/error.h"
#include "node/node_state.pb.h"

namespace seqsplit {

// Creates `directory` and its parents, and makes it accessible only to its owner.
Status CreatePrivateDirectory(const std::filesystem::path& directory);

// Gives one process the use of a directory, for the lifetime of this object.
class DirectoryLock {
 public:
  // Calls CreatePrivateDirectory. Fails with kConflict if another process has the lock.
  static Result<DirectoryLock> Acquire(const std::filesystem::path& directory);

 private:
  std::shared_ptr<std::FILE> directory_;
};

// Returns the stored state, or an empty one if there is none or it is corrupt. Fails with
// kUnsupported if a later release wrote it.
Result<wire::NodeState> ReadNodeState(const std::filesystem::path& data_directory);

// What a node remembers apart from its records. It holds the data directory's lock. Thread-safe.
class StateFile {
 public:
  // Fails as Acquire and ReadNodeState do, or with kConflict if the state is another node's.
  static Result<std::unique_ptr<StateFile>> Open(const std::filesystem::path& data_directory,
                                                 const std::string& node_id);

  wire::NodeState GetState() const;

  // Waits for a write in progress, and writes what is unsaved.
  ~StateFile();

  // Applies `change` and syncs the file. If that fails, the state is unchanged. It blocks on the
  // disk, and calls `change` twice.
  Status CommitState(const std::function<void(wire::NodeState&)>& change);

  // For what must take effect at once and is learned again after a restart. Like GetState, it never
  // waits for the disk: another thread writes the file, and retries after a failure.
  void UpdateState(const std::function<void(wire::NodeState&)>& change);

  // Writes what is unsaved, and blocks on the disk. Returns false after a failure, which it logs.
  bool FlushState();

 private:
  void RunWriter(const std::stop_token& stop);

  std::filesystem::path path_;
  DirectoryLock lock_;
  std::mutex write_mutex_;         // Held during a write, and acquired before `mutex_`.
  bool has_write_failed_ = false;  // Guarded by `write_mutex_`.
  mutable std::mutex mutex_;
  std::condition_variable_any state_changed_;
  wire::NodeState state_;
  bool is_unsaved_ = false;
  std::jthread writer_;
};

}  // namespace seqsplit
