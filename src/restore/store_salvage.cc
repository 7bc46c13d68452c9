#include "restore/store_salvage.h"

#include <algorithm>

#include "base/file.h"
#include "base/posix_file.h"
#include "store/key_file.h"
#include "store/row_table.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

Status EraseSummariesWithoutKey(Database& database, const fs::path& key_path) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::optional<std::string> file_id,
                            RowTable(database, "state").Find("key_file_id"));
  KeyFile keys;
  SEQSPLIT_RETURN_IF_ERROR(keys.ReadSlots(key_path, file_id.value_or("")));
  RowTable summaries(database, "record_summaries");
  std::vector<std::string> response_ids;
  SEQSPLIT_RETURN_IF_ERROR(summaries.VisitAll([&](std::string_view value) -> Status {
    wire::SummaryRow row;
    SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(value, row));
    if ((row.has_key() && keys.IsMissing(row.key())) ||
        (row.has_summary_key() && keys.IsMissing(row.summary_key()))) {
      response_ids.push_back(row.summary().metadata().response_id());
    }
    return {};
  }));
  for (const std::string& id : response_ids) SEQSPLIT_RETURN_IF_ERROR(summaries.Erase(id));
  return {};
}

}  // namespace

Status SalvageStore(const fs::path& source_directory, const fs::path& destination_directory) {
  SEQSPLIT_ASSIGN_OR_RETURN(Database source, Database::Open(source_directory / "records.db"));
  SEQSPLIT_RETURN_IF_ERROR(TolerateCorruption(source));
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t version, source.QueryInteger("PRAGMA user_version"));
  std::vector<std::string> table_names;
  SEQSPLIT_RETURN_IF_ERROR(source.Execute(
      "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB '*[^a-z_]*'", {},
      [&](const DatabaseRow& row) {
        table_names.emplace_back(row.GetBytes(0));
        return Status();
      }));

  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(destination_directory));
  SEQSPLIT_RETURN_IF_ERROR(WriteFileAtomically(destination_directory / "records.db", ""));
  SEQSPLIT_ASSIGN_OR_RETURN(Database destination,
                            Database::Open(destination_directory / "records.db"));
  SEQSPLIT_RETURN_IF_ERROR(destination.Execute(fmt::format("PRAGMA user_version = {}", version)));
  SEQSPLIT_RETURN_IF_ERROR(destination.Execute("BEGIN"));
  for (const std::string& name : table_names) {
    RowTable table(destination, name);
    SEQSPLIT_RETURN_IF_ERROR(table.Create());
    SEQSPLIT_RETURN_IF_ERROR(RowTable(source, name).VisitIntactRows([&](const DatabaseRow& row) {
      return table.Put(row.GetBytes(0), row.GetInteger(1), row.GetBytes(3));
    }));
  }
  const fs::path key_path = destination_directory / "records.db-keys";
  if (PathExists(source_directory / key_path.filename()))
    SEQSPLIT_RETURN_IF_ERROR(RenamePath(source_directory / key_path.filename(), key_path));
  if (std::ranges::count(table_names, "record_summaries") > 0)
    SEQSPLIT_RETURN_IF_ERROR(EraseSummariesWithoutKey(destination, key_path));
  return destination.Execute("COMMIT");
}

}  // namespace seqsplit
