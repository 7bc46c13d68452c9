#pragma once

#include <mutex>
#include <set>

#include "library/blob_records.h"
#include "library/file_log.h"

namespace seqsplit {

// For the result of a later step of a change: a kUnavailable then says that it can take effect.
Status MarkUnconfirmed(Status status);

// Adds and deletes files, so that each is either listed by every node or erased, also after a
// failure or a crash. Thread-safe.
class FileWriter {
 public:
  FileWriter(ClusterClient& client, std::string node_id)
      : client_(client), node_id_(std::move(node_id)) {}

  // Logs the write, runs `write_records`, whose last record is a manifest of `file`, and announces
  // the change. The first step checks the key and the role of `user`.
  Status WriteFile(const LibraryUser& user, const FileInfo& file,
                   const std::function<Status()>& write_records);

  // Erases the blobs of `files` for `user`, in one ordered change with the contents of `change`.
  // `copy_keys` has the DeleteCall::copy_key of each blob that can have moved, by its ID.
  Status DeleteFiles(const LibraryUser& user, const std::string& owner_id,
                     const std::vector<FileInfo>& files,
                     const std::map<std::string, std::string>& copy_keys, RegistryChange change);

  // The same with markers that name `successor_blob_id`. While EraseObsoleteFiles would keep the
  // blobs, it writes deferred markers, which only hide them.
  Status ReplaceFiles(const LibraryUser& user, const std::vector<FileInfo>& files,
                      const std::string& successor_blob_id, const RegistryChange& change);

  // Erases the obsolete files of `table`, except replaced ones during a backup and those whose
  // successor is not confirmed.
  Status EraseObsoleteFiles(const FileTable& table);

  // Makes every node list `file` as failed.
  Status MarkFileDamaged(const FileInfo& file);

  // Also clears the marks of damaged files, whose parts a merge can have added.
  Status AnnounceMerge();

  // True if any node has logged a write of the blob, so that it can still be erased as unfinished.
  Result<bool> IsWriteLogged(const std::string& blob_id);

  // Returns the `id`, `owner_id` and `blob_id` of each logged write of a new blob of `file_id` for
  // one of `owner_ids`, unless the blob is deleted.
  Result<std::vector<FileInfo>> ListLoggedWrites(const std::set<std::string>& owner_ids,
                                                 const std::string& file_id);

  // Ends the logged writes of this node that no longer run, and those of removed nodes. It
  // announces a blob that has a manifest, and erases any other. Returns the other nodes' writes.
  Result<std::vector<FileLogLine>> FinishInterruptedWrites();

 private:
  using ChangeBuilder = std::function<RegistryChange(const RegistryReader&)>;

  // Orders the result of `build_change`, and returns once every node that answers has it.
  Status CommitRemoval(const LibraryUser& user, const std::string& owner_id,
                       ChangeBuilder build_change);
  Status FinishWrite(const std::string& write_log_key, const FileLogLine& line);
  Status FinishInterruptedWrite(const std::string& write_log_key, FileLogLine line);
  bool IsRunning(const std::string& change_id);

  ClusterClient& client_;
  const std::string node_id_;
  std::mutex mutex_;
  std::set<std::string> running_change_ids_;
};

}  // namespace seqsplit
