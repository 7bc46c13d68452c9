#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <variant>

#include "base/error.h"

struct sqlite3;
struct sqlite3_stmt;

namespace seqsplit {

// One result row. Valid only during the RowHandler call that receives it.
class DatabaseRow {
 public:
  explicit DatabaseRow(sqlite3_stmt* statement) : statement_(statement) {}

  int64_t GetInteger(int column) const;
  std::string_view GetBytes(int column) const;

 private:
  sqlite3_stmt* statement_;
};

// A SQLite connection with a cache of prepared statements. Errors are kConflict (locked by another
// connection), kDataCorrupt or kIoFailure. Not thread-safe.
class Database {
 public:
  using Parameter = std::variant<int64_t, std::string_view>;
  using RowHandler = std::function<Status(const DatabaseRow&)>;

  static Result<Database> Open(const std::string& path);
  // Reads a database and its log, which no other connection may write. It takes no lock, and
  // modifies neither file. If there is no log, it creates an empty one.
  static Result<Database> OpenReadOnly(const std::string& path);

  // Runs one statement. `handle_row` must not run the same statement.
  Status Execute(std::string_view sql, std::initializer_list<Parameter> parameters = {},
                 const RowHandler& handle_row = nullptr);

  // Returns the first column of the last row of `sql`.
  Result<int64_t> QueryInteger(std::string_view sql);

  // Checkpoints the write-ahead log, overwrites it on the disk and truncates it.
  Status EraseLog();

  // SQLite replays any valid log beside a database, also one that was written for another file. So
  // the file's header has a random log ID, which each transaction repeats in the log.
  //
  // Overwrites the log if it has another ID. The connection must then be closed, and it writes
  // nothing more. Requires the exclusive locking mode.
  Result<bool> DiscardForeignLog();
  // Changes the ID once for this connection, unless the disk is full. Call it before each
  // transaction, which must not begin after a failure.
  Status ReplaceLogId();
  // Commits the transaction, with the ID if it has written.
  Status CommitWithLogId();

  // SQLite ignores a missing log, and all frames from the first damaged one. So CommitWithLogId
  // syncs the log's frame count directly into the file's header. Each such transaction has that
  // page in the log, so a checkpoint resets the count before the log is reused.
  //
  // Fails with kDataCorrupt if the log has fewer valid frames. The connection must then be closed,
  // and it writes nothing more. Call it after DiscardForeignLog and before any checkpoint.
  Status CheckLogIsComplete();

  // Replaces all contents with those of `source`.
  Status CopyFrom(Database& source);

  bool IsInTransaction() const;

 private:
  struct Closer {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  Database() = default;
  static Result<Database> OpenConnection(const std::string& path, int flags, const char* vfs_name);
  // Returns false if the database is in memory.
  Result<bool> OverwriteLog();
  // Reads the database file, not the log. Returns 0 if it is empty or in memory.
  Result<uint32_t> ReadHeaderField(int64_t offset) const;
  void WriteLogFrameCount(uint32_t frame_count);
  std::unexpected<Error> DescribeLastError() const;

  std::string path_;
  int32_t log_id_ = 0;  // The file's application_id. 0 in memory, and before schema 4.
  bool is_log_id_replaced_ = false;
  bool is_log_id_checkpointed_ = false;
  std::unique_ptr<sqlite3, Closer> connection_;
  std::map<std::string, std::unique_ptr<sqlite3_stmt, Closer>, std::less<>> statements_;
};

}  // namespace seqsplit
