#include "store/legacy_tables.h"

namespace seqsplit {
namespace {

constexpr int kTransactionRecordCount = 256;

struct LegacyTables {
  explicit LegacyTables(Database& database)
      : summaries(database, "summaries"),
        headers(database, "headers"),
        tokens(database, "tokens") {}

  RowTable summaries;
  RowTable headers;
  RowTable tokens;
};

// A corrupt header or token row is left out, so that only reads of its record fail.
Status MoveRecord(std::string_view summary_value, LegacyTables& source, StoreTables& destination) {
  wire::RecordSummary summary;
  SEQSPLIT_RETURN_IF_ERROR(ParseRowValue(summary_value, summary));
  const std::string response_id = summary.metadata().response_id();
  SEQSPLIT_ASSIGN_OR_RETURN(auto header_rows, source.headers.ReadIntactRows(response_id));
  SEQSPLIT_ASSIGN_OR_RETURN(auto token_rows, source.tokens.ReadIntactRows(response_id));
  std::optional<std::string> header;
  if (header_rows.contains(0)) header = std::move(header_rows[0]);
  for (RowTable* table : {&source.summaries, &source.headers, &source.tokens}) {
    SEQSPLIT_RETURN_IF_ERROR(table->Erase(response_id));
  }
  return destination.ImportRecord(std::move(summary), header, std::move(token_rows));
}

}  // namespace

Result<bool> MigrateLegacyTables(Database& database, StoreTables& tables) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      const int64_t table_count,
      database.QueryInteger("SELECT count(*) FROM sqlite_schema WHERE name = 'summaries'"));
  if (table_count == 0) return false;
  LegacyTables source(database);
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t record_count,
                            database.QueryInteger("SELECT count(*) FROM summaries NOT INDEXED"));
  for (int64_t moved_count = 0; moved_count < record_count;
       moved_count += kTransactionRecordCount) {
    SEQSPLIT_RETURN_IF_ERROR(database.Execute("BEGIN"));
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<std::string> values,
                              source.summaries.ReadValues(kTransactionRecordCount));
    for (const std::string& value : values)
      SEQSPLIT_RETURN_IF_ERROR(MoveRecord(value, source, tables));
    SEQSPLIT_RETURN_IF_ERROR(database.Execute("COMMIT"));
    tables.FinishTransaction(/*is_committed=*/true);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t remaining_count,
                            database.QueryInteger("SELECT count(*) FROM summaries NOT INDEXED"));
  if (remaining_count > 0) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "the store is corrupt: the index of table summaries lacks {} rows",
                     remaining_count);
  }
  SEQSPLIT_RETURN_IF_ERROR(database.Execute("BEGIN"));
  for (RowTable* table : {&source.summaries, &source.headers, &source.tokens}) {
    SEQSPLIT_RETURN_IF_ERROR(table->Drop());
  }
  SEQSPLIT_RETURN_IF_ERROR(database.Execute("COMMIT"));
  return true;
}

}  // namespace seqsplit
