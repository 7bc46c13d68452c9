#pragma once

#include <list>
#include <string_view>
#include <thread>

#include "library/file_tables.h"
#include "library/file_writer.h"
#include "library/matter_registry.h"
#include "library/removal_queue.h"
#include "library/revision_allocator.h"

namespace seqsplit {

inline constexpr size_t kMaxOwnerFileCount = 50'000;

// Returns `prefix` and 24 hexadecimal digits: the time in 11, and 13 random ones. A list in the
// order of these IDs can have a deleted item as its cursor.
std::string GenerateLibraryId(std::string_view prefix);
// Returns the Unix time in milliseconds of a result of GenerateLibraryId.
int64_t GetLibraryIdTime(const std::string& id);

// One node's access to the matters and files of its cluster. The rules of LibraryReader apply to
// every function. Those with a `user` need the role kEdit in a matter that they change.
class Library final : public LibraryReader {
 public:
  // `service` must exist until StopCalls has returned.
  Library(ClusterService& service, std::string node_id);
  ~Library() override { StopCalls(); }

  // Makes every running and later call fail with kUnavailable.
  void StopCalls();

  Result<Matter> CheckAccess(const LibraryUser& user, const std::string& matter_id,
                             MatterRole required_role) override;
  Result<std::vector<Matter>> ListMatters(const LibraryUser& user) override;
  Result<FileInfo> FindFile(const LibraryUser& user, const std::string& file_id) override;
  Result<std::vector<Matter>> ListAllMatters() override;
  Result<ReachableFiles> ListReachableFiles(const std::string& owner_id) override;
  Result<std::shared_ptr<const FileTable>> ListFiles(const std::string& owner_id) override;
  Result<FileText> ReadText(const FileInfo& file) override;
  Result<std::string> ReadBytes(const FileInfo& file) override;
  std::shared_ptr<void> WatchChanges(std::function<void()> listener) override;

  // Returns the uploads outside any matter that the key of `user` opens. Fails as ListFiles.
  Result<FileTable> ListOwnFiles(const LibraryUser& user);

  // Returns the stored file once it is committed, and every node lists it. `file` needs
  // `owner_id`, which is a matter's or that of `user`, and `name`. Without an `id` it gets a new
  // one. If the owner has that ID already, the stored file is returned unchanged. `revision` is a
  // minimum. `text` can be empty. Fails with kInvalidArgument for an internal purpose.
  // `check_id` runs once the write is logged, and must fail if the ID can be a deleted file's. A
  // later deletion covers the write, which then succeeds as if it had preceded that.
  Result<FileInfo> StoreFile(const LibraryUser& user, FileInfo file, std::string_view bytes,
                             const FileText& text, const std::function<Status()>& check_id = {});

  // The same for a copy of `source`. Fails with kNotFound if that has been deleted. A deletion that
  // it misses sees it in ListLoggedWrites, and later in its owner's table.
  Result<FileInfo> StoreCopy(const LibraryUser& user, const FileInfo& source, FileInfo copy,
                             std::string_view bytes, const FileText& text);

  // The same for a file with an internal purpose, which replaces those in its `replaced_blob_ids`.
  Result<FileInfo> StoreInternalFile(const LibraryUser& user, FileInfo file,
                                     std::string_view bytes);

  // Applies `change` to the current version of a file. It may set `name`, `rename_count`,
  // `attributes_json`, `sync_sources_json`, `text_encoding`, `request_digests` and `batch_id`.
  // Fails with kNotFound, or as `change` does. `change` can be called twice. Concurrent updates of
  // a file are applied one after the other.
  Result<FileInfo> UpdateFile(const LibraryUser& user, const std::string& owner_id,
                              const std::string& file_id,
                              const std::function<Status(FileInfo&)>& change);

  // As in FileTables. It includes the deletions up to this thread's latest ListFiles.
  std::optional<int64_t> FindDeletedFileTime(const std::string& owner_id,
                                             const std::string& file_id) const {
    return tables_.FindDeletedFileTime(owner_id, file_id);
  }

  // True if a write of `file` has not ended, so that it can still be erased as interrupted.
  Result<bool> IsBeingWritten(const FileInfo& file) { return writer_.IsWriteLogged(file.blob_id); }

  // As in FileWriter.
  Result<std::vector<FileInfo>> ListLoggedWrites(const std::set<std::string>& owner_ids,
                                                 const std::string& file_id) {
    return writer_.ListLoggedWrites(owner_ids, file_id);
  }

  // Erases the blob of `file`, which can be a result of ListLoggedWrites, with the records that its
  // writer still adds.
  Status DeleteBlob(const LibraryUser& user, const FileInfo& file);

  // In a restored cluster, makes merges leave out the earlier clusters' copies of `file_id` in the
  // matters that `user` edits.
  Status RecordDeletionOfCopies(const LibraryUser& user, const std::string& file_id);

  // Gets a file's last version. No update follows it before the deletion, which an error prevents.
  using DeletionHook = std::function<Status(const FileInfo&)>;

  // Erases one owner's copy, and the contexts that were cached from it. Fails with kNotFound.
  // `can_be_renamed` states that a file with other bytes can be its next version; see
  // moved_files.h.
  Status DeleteFile(const LibraryUser& user, const std::string& owner_id,
                    const std::string& file_id, const DeletionHook& before_deletion = {},
                    bool can_be_renamed = false);

  // Deletes the files of a matter that have a later copy elsewhere, so that their markers name it.
  // It must precede the matter's erasure, which can be the end of their move.
  Status DeleteMovedFiles(const LibraryUser& user, const std::string& matter_id);

  // Stores the result of BuildSubstitute for `source`; see moved_files.h.
  Status StoreSubstitute(const FileInfo& source, FileInfo substitute);

  // As DeleteFile, but a backup, restore or merge keeps `file_id` unless it has the owner's file
  // `successor_id`. Fails with kConflict if the owner lacks that.
  Status ReplaceFile(const LibraryUser& user, const std::string& owner_id,
                     const std::string& file_id, const std::string& successor_id,
                     const DeletionHook& before_deletion = {});

  // Replaces the blobs of `files`, which are of one file, in one ordered change. With
  // `requires_current_successor`, that fails with kConflict if the successor is deleted or replaced
  // by then. A merge needs no such check, because it repeats a past replacement.
  Status ReplaceBlobs(const LibraryUser& user, const std::vector<FileInfo>& files,
                      const std::string& successor_blob_id, bool requires_current_successor);

  // Deletes the objects of the internal `files` with all their versions; see object_deletions.h.
  Status DeleteObjects(const LibraryUser& user, const std::string& owner_id,
                       const std::vector<FileInfo>& files);

  // Returns the files in which a read has found a part to be lost.
  Result<std::vector<FileInfo>> ListDamagedFiles();

  // Restarts the matter's retention period. It must precede each write of a record in the matter.
  Status RecordActivity(const std::string& matter_id);

  // Makes every node list all files again.
  Status AnnounceMerge() { return writer_.AnnounceMerge(); }

  Result<LibraryTime> ReadTime();
  Result<int64_t> ReadRestoreVersion();  // 0 if no restore created this cluster.
  ClusterClient& GetClient() { return client_; }
  RevisionAllocator& GetRevisionAllocator() { return revisions_; }
  RemovalQueue& GetRemovalQueue() { return removals_; }

 private:
  Status PrepareWrite(const LibraryUser& user, const std::string& owner_id);
  Result<FileInfo> WriteBlob(const LibraryUser& user, FileInfo file, std::string_view bytes,
                             const FileText& text, const FileInfo* source = nullptr,
                             const std::function<Status()>& check_id = {});
  Status DeleteBlobs(const LibraryUser& user, const std::string& owner_id,
                     const std::string& file_id, bool covers_earlier_clusters,
                     bool can_be_renamed = false);
  // Applies FindNewestCopies to all matters, and to the uploads of `user`.
  Result<std::map<std::string, FileInfo>> FindCopies(const LibraryUser& user,
                                                     const std::vector<FileInfo>& files);
  // Returns the latest manifest of each blob of an ordinary file that is not obsolete in `table`,
  // the current one last. Concurrent or repeated uploads can give a file several blobs.
  Result<std::vector<FileInfo>> ListCurrentBlobs(const FileTable& table,
                                                 const std::string& owner_id,
                                                 const std::string& file_id);
  // Calls `delete_file` with `user`, or with the holder of the lock that `before_deletion` needs.
  Status RunDeletion(const LibraryUser& user, const std::string& owner_id,
                     const std::string& file_id, const DeletionHook& before_deletion,
                     const std::function<Status(const LibraryUser&)>& delete_file);
  Status ReplaceLockedFile(const LibraryUser& user, const std::string& owner_id,
                           const std::string& file_id, const std::string& successor_id);
  Status EraseSupersededManifests(const FileInfo& file);
  Status EraseObsoleteFiles(const std::string& owner_id);
  Result<std::string> ReadParts(const FileInfo& file, const std::vector<std::string>& part_ids);
  void RunMaintenance(const std::stop_token& stop_token);
  Status EraseExpiredMatters(const std::vector<MatterEntry>& matters);

  ClusterClient client_;
  FileTables tables_{client_};
  FileWriter writer_;
  RevisionAllocator revisions_;
  RemovalQueue removals_;
  std::mutex listener_mutex_;
  std::list<std::function<void()>> listeners_;
  std::jthread maintenance_thread_;
};

}  // namespace seqsplit
