#include "search/index_shard.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "search/passage_splitter.h"
#include "search/search_terms.h"

namespace seqsplit {
namespace {

// A table with detail=none stores no frequencies. So a passage that repeats a term also has that
// term with this suffix, which is a part of a token for the tokenizer "ascii" only.
constexpr std::string_view kRepetitionSuffix = "\u00b7";
constexpr int64_t kConnectionBytes = 128 << 10;
constexpr int64_t kPageBytes = 4096 + 288;  // With SQLite's header for a cached page.

std::string FormatRow(std::vector<std::string> terms) {
  std::ranges::sort(terms);
  std::string row;
  for (auto term = terms.begin(); term != terms.end();) {
    const auto next = std::find_if(term, terms.end(), [&](auto& other) { return other != *term; });
    row.append(*term).append(" ");
    if (next - term > 1) row.append(*term).append(kRepetitionSuffix).append(" ");
    term = next;
  }
  return row;
}

}  // namespace

Result<AnalyzedFile> AnalyzeFile(std::string_view name, std::string_view text) {
  AnalyzedFile file;
  for (const auto [begin, end] : SplitIntoPassages(text)) {
    std::string passage(text.substr(begin, end - begin));
    if (file.passages.empty()) passage.append(" ").append(name);
    SEQSPLIT_ASSIGN_OR_RETURN(std::vector<std::string> terms, ListSearchTerms(passage));
    file.passages.push_back({static_cast<uint32_t>(begin), static_cast<uint32_t>(end),
                             static_cast<uint32_t>(terms.size())});
    file.rows.push_back(FormatRow(std::move(terms)));
  }
  file.passages.shrink_to_fit();
  return file;
}

Result<std::shared_ptr<IndexShard>> IndexShard::Create(std::atomic<int64_t>& total_byte_count) {
  SEQSPLIT_ASSIGN_OR_RETURN(Database database, Database::Open(":memory:"));
  SEQSPLIT_RETURN_IF_ERROR(database.Execute("PRAGMA temp_store = MEMORY"));
  SEQSPLIT_RETURN_IF_ERROR(
      database.Execute("CREATE VIRTUAL TABLE passages USING fts5(terms, content='', detail=none, "
                       "columnsize=0, tokenize=ascii)"));
  return std::make_shared<IndexShard>(std::move(database), total_byte_count);
}

Status IndexShard::InsertRows(std::span<const std::string> rows) {
  SEQSPLIT_RETURN_IF_ERROR(database_.Execute("BEGIN"));
  int64_t row_index = row_count_;
  for (const std::string_view row : rows) {
    SEQSPLIT_RETURN_IF_ERROR(
        database_.Execute("INSERT INTO passages (rowid, terms) VALUES (?, ?)", {row_index++, row}));
  }
  return database_.Execute("COMMIT");
}

Result<uint32_t> IndexShard::AddRows(std::span<const std::string> rows) {
  const std::scoped_lock lock(mutex_);
  if (const Status status = InsertRows(rows); !status) {
    std::ignore = database_.Execute("ROLLBACK");
    return std::unexpected(status.error());
  }
  const uint32_t first_row = row_count_.fetch_add(static_cast<uint32_t>(rows.size()));
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t page_count, database_.QueryInteger("PRAGMA page_count"));
  const int64_t byte_count =
      kConnectionBytes + page_count * kPageBytes + row_count_ * int64_t{sizeof(IndexedPassage)};
  total_byte_count_ += byte_count - std::exchange(byte_count_, byte_count);
  return first_row;
}

Result<TermRows> IndexShard::FindRows(const std::string& term) {
  const std::scoped_lock lock(mutex_);
  const auto read_rows = [&](std::string_view suffix, std::vector<uint32_t>& rows) {
    const std::string expression = fmt::format("\"{}{}\"", term, suffix);
    return database_.Execute("SELECT rowid FROM passages(?) ORDER BY rowid", {expression},
                             [&](const DatabaseRow& row) {
                               rows.push_back(static_cast<uint32_t>(row.GetInteger(0)));
                               return Status();
                             });
  };
  TermRows found;
  SEQSPLIT_RETURN_IF_ERROR(read_rows("", found.rows));
  if (!found.rows.empty())
    SEQSPLIT_RETURN_IF_ERROR(read_rows(kRepetitionSuffix, found.repeating_rows));
  return found;
}

}  // namespace seqsplit
