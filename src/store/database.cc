#include "store/database.h"

#include <sqlite3.h>

namespace seqsplit {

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
  Database database;
  database.path_ = path;
  sqlite3* connection = nullptr;
  const int code = sqlite3_open_v2(path.c_str(), &connection,
                                   SQLITE_OPEN_READWRITE | SQLITE_OPEN_NOMUTEX, nullptr);
  database.connection_.reset(connection);
  if (code != SQLITE_OK) return database.DescribeLastError();
  return database;
}

Status Database::Execute(std::string_view sql, std::initializer_list<Parameter> parameters,
                         const RowHandler& handle_row) {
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

bool Database::IsInTransaction() const { return sqlite3_get_autocommit(connection_.get()) == 0; }

std::unexpected<Error> Database::DescribeLastError() const {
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
