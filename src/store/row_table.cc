#include "store/row_table.h"

#include <xxhash.h>

namespace seqsplit {
namespace {

constexpr int64_t kMaxRowId = int64_t{1} << 40;
// A page has fewer rows than this, so a longer run of unreadable row IDs is skipped in larger
// steps.
constexpr int64_t kSingleStepCount = 1024;

}  // namespace

int64_t ComputeRowChecksum(std::string_view key, int64_t index, std::string_view value) {
  const uint64_t seed = XXH3_64bits_withSeed(key.data(), key.size(), index);
  return static_cast<int64_t>(XXH3_64bits_withSeed(value.data(), value.size(), seed));
}

bool HasValidChecksum(const DatabaseRow& row) {
  return row.GetInteger(2) ==
         ComputeRowChecksum(row.GetBytes(0), row.GetInteger(1), row.GetBytes(3));
}

// With writable_schema, SQLite reads a file that is shorter than its header states.
Status TolerateCorruption(Database& database) {
  for (const char* sql : {"PRAGMA writable_schema = ON", "PRAGMA cell_size_check = ON"})
    SEQSPLIT_RETURN_IF_ERROR(database.Execute(sql));
  return {};
}

Status ParseRowValue(std::string_view value, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(value.data(), static_cast<int>(value.size()))) return {};
  return MakeError(ErrorCode::kDataCorrupt, "the store is corrupt: a row is not a valid {}",
                   message.GetTypeName());
}

RowTable::RowTable(Database& database, std::string name)
    : database_(database), name_(std::move(name)) {}

Status RowTable::Create() {
  return database_.Execute(fmt::format(
      "CREATE TABLE IF NOT EXISTS {} (key BLOB NOT NULL, row_index INTEGER NOT NULL, checksum "
      "INTEGER NOT NULL, value BLOB NOT NULL, PRIMARY KEY (key, row_index))",
      name_));
}

Status RowTable::Drop() { return database_.Execute(fmt::format("DROP TABLE {}", name_)); }

Status RowTable::Put(std::string_view key, int64_t index, std::string_view value) {
  return database_.Execute(
      fmt::format("INSERT INTO {} VALUES (?, ?, ?, ?) ON CONFLICT DO UPDATE SET checksum = "
                  "excluded.checksum, value = excluded.value",
                  name_),
      {key, index, ComputeRowChecksum(key, index, value), value});
}

Status RowTable::Erase(std::string_view key) {
  return database_.Execute(fmt::format("DELETE FROM {} WHERE key = ?", name_), {key});
}

Status RowTable::EraseAll() { return database_.Execute(fmt::format("DELETE FROM {}", name_)); }

Result<std::optional<std::string>> RowTable::Find(std::string_view key) {
  std::optional<std::string> found;
  SEQSPLIT_RETURN_IF_ERROR(
      database_.Execute(fmt::format("SELECT * FROM {} WHERE key = ? AND row_index = 0", name_),
                        {key}, [&](const DatabaseRow& row) {
                          return VisitRow(row, [&](std::string_view value) {
                            found = value;
                            return Status();
                          });
                        }));
  return found;
}

Status RowTable::VisitRange(std::string_view key, int64_t begin, int64_t end,
                            const ValueHandler& visit) {
  int64_t row_count = 0;
  SEQSPLIT_RETURN_IF_ERROR(database_.Execute(
      fmt::format(
          "SELECT * FROM {} WHERE key = ? AND row_index >= ? AND row_index < ? ORDER BY row_index",
          name_),
      {key, begin, end}, [&](const DatabaseRow& row) {
        ++row_count;
        return VisitRow(row, visit);
      }));
  if (row_count == end - begin) return {};
  return MakeError(ErrorCode::kDataCorrupt,
                   "the store is corrupt: table {} has {} of {} rows of {}", name_, row_count,
                   end - begin, key);
}

Status RowTable::VisitAll(const ValueHandler& visit) {
  return database_.Execute(fmt::format("SELECT * FROM {}", name_), {},
                           [&](const DatabaseRow& row) { return VisitRow(row, visit); });
}

// A scan ends at a corrupt page, so it is restarted at later row IDs until one is readable.
Status RowTable::VisitIntactRows(const Database::RowHandler& visit) {
  const std::string query =
      fmt::format("SELECT *, rowid FROM {} NOT INDEXED WHERE rowid >= ?", name_);
  int64_t skipped_count = 0;
  for (int64_t row_id = 0; row_id < kMaxRowId;) {
    const Status status = database_.Execute(query, {row_id}, [&](const DatabaseRow& row) -> Status {
      if (!HasValidChecksum(row)) return {};
      if (row.GetInteger(4) >= row_id && row.GetInteger(4) < kMaxRowId) {
        row_id = row.GetInteger(4);
        skipped_count = 0;
      }
      return visit(row);
    });
    if (status || status.error().code != ErrorCode::kDataCorrupt) return status;
    const int64_t step = 1 + skipped_count / kSingleStepCount;
    row_id += step;
    skipped_count += step;
  }
  return {};
}

Result<std::map<int64_t, std::string>> RowTable::ReadIntactRows(std::string_view key) {
  std::map<int64_t, std::string> values;
  SEQSPLIT_RETURN_IF_ERROR(database_.Execute(fmt::format("SELECT * FROM {} WHERE key = ?", name_),
                                             {key}, [&](const DatabaseRow& row) {
                                               if (HasValidChecksum(row))
                                                 values[row.GetInteger(1)] = row.GetBytes(3);
                                               return Status();
                                             }));
  return values;
}

Result<std::vector<std::string>> RowTable::ReadValues(int count) {
  std::vector<std::string> values;
  SEQSPLIT_RETURN_IF_ERROR(
      database_.Execute(fmt::format("SELECT * FROM {} ORDER BY key LIMIT ?", name_), {count},
                        [&](const DatabaseRow& row) {
                          return VisitRow(row, [&](std::string_view value) {
                            values.emplace_back(value);
                            return Status();
                          });
                        }));
  return values;
}

Status RowTable::VisitRow(const DatabaseRow& row, const ValueHandler& visit) const {
  if (!HasValidChecksum(row)) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "the store is corrupt: a row of table {} fails its checksum", name_);
  }
  return visit(row.GetBytes(3));
}

}  // namespace seqsplit
