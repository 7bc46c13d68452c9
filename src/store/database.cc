#include "store/database.h"

#include <endian.h>
#include <sqlite3.h>

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "base/crypto.h"
#include "base/file.h"
#include "base/posix_file.h"
#include "store/log_frames.h"

namespace seqsplit {
namespace {

constexpr int64_t kApplicationIdOffset = 68;  // In the database header.
// The header's "suggested cache size", in which every value is valid.
constexpr int64_t kLogFrameCountOffset = 48;
constexpr int kCheckpointFrameCount = 1000;   // SQLite's default.
constexpr int64_t kWriteByteCount = 1 << 16;  // SQLite's unix VFS writes under 128 KiB at once.

// `operation` selects the database file or its log. Returns null if the database is in memory.
sqlite3_file* FindOpenFile(sqlite3* connection, int operation) {
  sqlite3_file* file = nullptr;
  sqlite3_file_control(connection, "main", operation, static_cast<void*>(&file));
  return file == nullptr || file->pMethods == nullptr ? nullptr : file;
}

// Overwrites the bytes [begin, end) and syncs them. Returns false on a failure.
bool WriteZeros(sqlite3_file* file, int64_t begin, int64_t end) {
  if (begin >= end) return true;
  const std::string zeros(kWriteByteCount, '\0');
  for (int64_t offset = begin; offset < end; offset += kWriteByteCount) {
    const int byte_count = static_cast<int>(std::min(kWriteByteCount, end - offset));
    if (file->pMethods->xWrite(file, zeros.data(), byte_count, offset) != SQLITE_OK) return false;
  }
  return file->pMethods->xSync(file, SQLITE_SYNC_NORMAL) == SQLITE_OK;
}

}  // namespace

int64_t DatabaseRow::GetInteger(int column) const {
  return sqlite3_column_int64(statement_, column);
}

std::string_view DatabaseRow::GetBytes(int column) const {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement_, column));
  return {bytes, static_cast<size_t>(sqlite3_column_bytes(statement_, column))};
}

void Database::Closer::operator()(sqlite3* connection) const { sqlite3_close_v2(connection); }
void Database::Closer::operator()(sqlite3_stmt* statement) const { sqlite3_finalize(statement); }

Result<Database> Database::Open(const std::string& path) {
  return OpenConnection(path, SQLITE_OPEN_READWRITE, /*vfs_name=*/nullptr);
}

// In the exclusive mode, the log's index is in this process's memory instead of a file.
Result<Database> Database::OpenReadOnly(const std::string& path) {
  SEQSPLIT_ASSIGN_OR_RETURN(Database database,
                            OpenConnection(path, SQLITE_OPEN_READONLY, "unix-none"));
  sqlite3_db_config(database.connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  SEQSPLIT_RETURN_IF_ERROR(database.Execute("PRAGMA locking_mode = EXCLUSIVE"));
  return database;
}

Result<Database> Database::OpenConnection(const std::string& path, int flags,
                                          const char* vfs_name) {
  Database database;
  database.path_ = path;
  sqlite3* connection = nullptr;
  const int code =
      sqlite3_open_v2(path.c_str(), &connection, flags | SQLITE_OPEN_NOMUTEX, vfs_name);
  database.connection_.reset(connection);
  if (code != SQLITE_OK) return database.DescribeLastError();
  return database;
}

Status Database::Execute(std::string_view sql, std::initializer_list<Parameter> parameters,
                         const RowHandler& handle_row) {
  errno = 0;
  auto cached = statements_.find(sql);
  if (cached == statements_.end()) {
    sqlite3_stmt* prepared = nullptr;
    if (sqlite3_prepare_v2(connection_.get(), sql.data(), static_cast<int>(sql.size()), &prepared,
                           nullptr) != SQLITE_OK) {
      return DescribeLastError();
    }
    cached = statements_.emplace(sql, std::unique_ptr<sqlite3_stmt, Closer>(prepared)).first;
  }
  sqlite3_stmt* statement = cached->second.get();
  const std::unique_ptr<sqlite3_stmt, decltype(&sqlite3_reset)> reset(statement, sqlite3_reset);

  int parameter_number = 0;
  for (const Parameter& parameter : parameters) {
    ++parameter_number;
    const auto* bytes = std::get_if<std::string_view>(&parameter);
    // A null pointer would bind NULL instead of an empty blob.
    const int code =
        bytes != nullptr
            ? sqlite3_bind_blob64(statement, parameter_number, bytes->empty() ? "" : bytes->data(),
                                  bytes->size(), SQLITE_STATIC)
            : sqlite3_bind_int64(statement, parameter_number, std::get<int64_t>(parameter));
    if (code != SQLITE_OK) return DescribeLastError();
  }
  while (true) {
    errno = 0;
    const int code = sqlite3_step(statement);
    if (code == SQLITE_DONE) return {};
    if (code != SQLITE_ROW) return DescribeLastError();
    if (handle_row) SEQSPLIT_RETURN_IF_ERROR(handle_row(DatabaseRow(statement)));
  }
}

Result<int64_t> Database::QueryInteger(std::string_view sql) {
  int64_t value = 0;
  SEQSPLIT_RETURN_IF_ERROR(Execute(sql, {}, [&](const DatabaseRow& row) {
    value = row.GetInteger(0);
    return Status();
  }));
  return value;
}

Status Database::EraseLog() {
  bool is_incomplete = false;
  SEQSPLIT_RETURN_IF_ERROR(
      Execute("PRAGMA wal_checkpoint(RESTART)", {}, [&](const DatabaseRow& row) {
        is_incomplete = row.GetInteger(0) != 0;
        return Status();
      }));
  if (is_incomplete)
    return MakeError(ErrorCode::kIoFailure, "cannot checkpoint the write-ahead log of {}", path_);
  SEQSPLIT_ASSIGN_OR_RETURN(const bool has_log, OverwriteLog());
  return has_log ? Execute("PRAGMA wal_checkpoint(TRUNCATE)") : Status();
}

Result<bool> Database::OverwriteLog() {
  sqlite3_file* log = FindOpenFile(connection_.get(), SQLITE_FCNTL_JOURNAL_POINTER);
  if (log == nullptr) return false;
  // The header is first. With it intact, recovery after a power loss would replay the frames before
  // the first overwritten one over newer pages.
  sqlite3_int64 byte_count = 0;
  if (log->pMethods->xFileSize(log, &byte_count) != SQLITE_OK ||
      !WriteZeros(log, 0, std::min<int64_t>(byte_count, kLogHeaderByteCount)) ||
      !WriteZeros(log, kLogHeaderByteCount, byte_count)) {
    return MakeError(ErrorCode::kIoFailure, "cannot overwrite the write-ahead log of {}", path_);
  }
  return true;
}

Result<uint32_t> Database::ReadHeaderField(int64_t offset) const {
  sqlite3_file* file = FindOpenFile(connection_.get(), SQLITE_FCNTL_FILE_POINTER);
  if (file == nullptr) return 0;
  // A short read, as of a new file, gives zeros.
  uint32_t field = 0;
  const int code = file->pMethods->xRead(file, &field, sizeof(field), offset);
  if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ)
    return MakeError(ErrorCode::kIoFailure, "cannot read the header of {}", path_);
  return be32toh(field);
}

// The transaction is already durable, so a failure is ignored: it leaves a lower count. The count
// is synced after the log, because a power loss must never leave a greater one.
void Database::WriteLogFrameCount(uint32_t frame_count) {
  sqlite3_file* file = FindOpenFile(connection_.get(), SQLITE_FCNTL_FILE_POINTER);
  const uint32_t field = htobe32(frame_count);
  file->pMethods->xWrite(file, &field, sizeof(field), kLogFrameCountOffset);
  file->pMethods->xSync(file, SQLITE_SYNC_NORMAL | SQLITE_SYNC_DATAONLY);
}

Status Database::CheckLogIsComplete() {
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  SEQSPLIT_ASSIGN_OR_RETURN(const uint32_t expected_count, ReadHeaderField(kLogFrameCountOffset));
  const std::filesystem::path log_path = path_ + "-wal";
  std::string log;
  if (expected_count > 0 && PathExists(log_path)) {
    SEQSPLIT_ASSIGN_OR_RETURN(log, ReadFile(log_path));
  }
  if (const uint32_t frame_count = CountValidLogFrames(log); frame_count < expected_count) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "{} is missing or damaged: it has {} of the {} frames with the latest changes",
                     log_path.filename().string(), frame_count, expected_count);
  }
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr);
  return {};
}

Result<bool> Database::DiscardForeignLog() {
  if (FindOpenFile(connection_.get(), SQLITE_FCNTL_FILE_POINTER) == nullptr) return false;
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t logged_id, QueryInteger("PRAGMA application_id"));
  SEQSPLIT_ASSIGN_OR_RETURN(const uint32_t file_id, ReadHeaderField(kApplicationIdOffset));
  log_id_ = static_cast<int32_t>(file_id);
  if (log_id_ != logged_id) return OverwriteLog();
  sqlite3_db_config(connection_.get(), SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 0, nullptr);
  return false;
}

// Until the second checkpoint the log looks foreign, so it may have no other transaction.
Status Database::ReplaceLogId() {
  if (is_log_id_checkpointed_ ||
      FindOpenFile(connection_.get(), SQLITE_FCNTL_FILE_POINTER) == nullptr) {
    return {};
  }
  if (!is_log_id_replaced_) {
    const auto log_id = static_cast<int32_t>(GenerateRandomNumber() >> 33 | 1);
    if (!EraseLog() || !Execute(fmt::format("PRAGMA application_id = {}", log_id))) return {};
    log_id_ = log_id;
    is_log_id_replaced_ = true;
  }
  SEQSPLIT_RETURN_IF_ERROR(EraseLog());
  is_log_id_checkpointed_ = true;
  return {};
}

Status Database::CommitWithLogId() {
  if (log_id_ == 0 || sqlite3_txn_state(connection_.get(), "main") != SQLITE_TXN_WRITE)
    return Execute("COMMIT");
  SEQSPLIT_RETURN_IF_ERROR(Execute(fmt::format("PRAGMA application_id = {}", log_id_)));
  // The hook suspends the automatic checkpoint, which has to follow WriteLogFrameCount.
  int frame_count = 0;
  const auto save_frame_count = [](void* output, sqlite3*, const char*, int count) {
    *static_cast<int*>(output) = count;
    return SQLITE_OK;
  };
  sqlite3_wal_hook(connection_.get(), save_frame_count, &frame_count);
  Status status = Execute("COMMIT");
  sqlite3_wal_autocheckpoint(connection_.get(), kCheckpointFrameCount);
  if (frame_count > 0) WriteLogFrameCount(static_cast<uint32_t>(frame_count));
  if (frame_count >= kCheckpointFrameCount) sqlite3_wal_checkpoint(connection_.get(), "main");
  return status;
}

Status Database::CopyFrom(Database& source) {
  sqlite3_backup* backup =
      sqlite3_backup_init(connection_.get(), "main", source.connection_.get(), "main");
  if (backup == nullptr) return DescribeLastError();
  sqlite3_backup_step(backup, /*nPage=*/-1);
  if (sqlite3_backup_finish(backup) != SQLITE_OK) return DescribeLastError();
  return {};
}

bool Database::IsInTransaction() const { return sqlite3_get_autocommit(connection_.get()) == 0; }

std::unexpected<Error> Database::DescribeLastError() const {
  // SQLite's unix VFS reports a read that fails with one of these as SQLITE_CORRUPT.
  if (const int number = errno; number == EIO || number == ENXIO || number == ERANGE) {
    return MakeError(ErrorCode::kIoFailure, "cannot access {}: {}", path_,
                     std::generic_category().message(number));
  }
  switch (const char* cause = sqlite3_errmsg(connection_.get());
          sqlite3_errcode(connection_.get())) {
    case SQLITE_BUSY:
      return MakeError(ErrorCode::kConflict, "{} is in use by another process", path_);
    case SQLITE_CORRUPT:
    case SQLITE_NOTADB:
    case SQLITE_ERROR:  // The statements are fixed, so the schema is damaged.
      return MakeError(ErrorCode::kDataCorrupt, "{} is corrupt: {}", path_, cause);
    default:
      return MakeError(ErrorCode::kIoFailure, "cannot access {}: {}", path_, cause);
  }
}

}  // namespace seqsplit
