#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <vector>

#include "base/error.h"
#include "cluster/store_command.h"

namespace seqsplit {

// A node's records and catalog in one SQLite database and its KeyFile. Not thread-safe; calls block
// on the disk.
class RecordStore {
 public:
  // Opens or creates `data_directory`/records.db and records.db-keys, readable only by their owner.
  // Fails if another process has it open (kConflict) or a later release wrote it (kUnsupported). A
  // corrupt or unwritable database is left untouched and is no error: it is reported in
  // StoreSnapshot::failure, and the node stores nothing.
  static Result<std::unique_ptr<RecordStore>> Open(const std::filesystem::path& data_directory);

  // Returns a store that writes no file, for a node that only lends compute.
  static std::unique_ptr<RecordStore> OpenInMemory();

  ~RecordStore();

  // True if Open or LoadSnapshot failed for a cause that can end, such as a full disk. No file is
  // then held open.
  bool HasTransientOpenFailure() const;

  // Returns a backup that writes no file.
  Result<std::unique_ptr<RecordStore>> CopyToMemory();

  // Returns everything except the headers and tokens. After a failure, every command fails.
  StoreSnapshot LoadSnapshot();

  // Runs `commands` as one synced transaction and returns one event for each, in order. If the
  // transaction fails, every write fails with its error and the reads are still answered.
  std::vector<StoreEvent> ExecuteBatch(std::span<const StoreCommand> commands);

  // Reads the whole database. Fails with kDataCorrupt if its structure is damaged.
  Status CheckIntegrity();

  // Reads every record, and returns the response IDs of those with a row that fails its checksum.
  Result<std::vector<std::string>> ListDamagedRecords();

  // Makes a write fail as on a full disk if it would grow the database past `byte_count`.
  Status SetSizeLimit(int64_t byte_count);

 private:
  struct State;
  explicit RecordStore(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace seqsplit
