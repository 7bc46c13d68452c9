#include "search/index_shard.h"

#include <algorithm>
#include <cstring>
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
constexpr int64_t kMatterBytes = 1024;      // The entries of a shard in LibraryIndex.
constexpr int64_t kPageBytes = 4096 + 288;  // With SQLite's header for a cached page.

std::string FormatRow(TextTerms text_terms) {
  std::vector<std::string>& terms = text_terms.terms;
  std::ranges::sort(terms);
  std::string row = " ";
  for (const std::string& term : text_terms.function_word_terms) row.append(term).append(" ");
  for (auto term = terms.begin(); term != terms.end();) {
    const auto next = std::find_if(term, terms.end(), [&](auto& other) { return other != *term; });
    row.append(*term).append(" ");
    if (next - term > 1) row.append(*term).append(kRepetitionSuffix).append(" ");
    term = next;
  }
  return row;
}

int64_t CountRowBytes(std::span<const std::string> rows) {
  int64_t byte_count = 0;
  for (const std::string& row : rows)
    byte_count += std::ssize(row) + 2 * int64_t{sizeof(std::string)};
  return byte_count;
}

Status InsertRows(Database& database, int64_t row_index, std::span<const std::string> rows) {
  SEQSPLIT_RETURN_IF_ERROR(database.Execute("BEGIN"));
  for (const std::string_view row : rows) {
    SEQSPLIT_RETURN_IF_ERROR(
        database.Execute("INSERT INTO passages (rowid, terms) VALUES (?, ?)", {row_index++, row}));
  }
  return database.Execute("COMMIT");
}

}  // namespace

Result<AnalyzedFile> AnalyzeFile(std::string_view name, std::string_view text) {
  AnalyzedFile file;
  for (const auto [begin, end] : SplitIntoPassages(text)) {
    std::string passage(text.substr(begin, end - begin));
    const bool is_first = file.passages.empty();
    if (is_first) passage.append(" ").append(name);
    SEQSPLIT_ASSIGN_OR_RETURN(TextTerms terms, ExtractTerms(passage));
    if (is_first) {
      SEQSPLIT_ASSIGN_OR_RETURN(const TextTerms name_terms, ExtractTerms(SplitCompoundName(name)));
      for (const std::string& term : name_terms.terms) {
        if (std::ranges::count(terms.terms, term) == 0) terms.terms.push_back(term);
      }
    }
    file.passages.push_back({static_cast<uint32_t>(begin), static_cast<uint32_t>(end),
                             static_cast<uint32_t>(terms.terms.size())});
    SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<std::string> joined_terms,
                              ListDehyphenatedTerms(passage));
    terms.terms.insert(terms.terms.end(), joined_terms.begin(), joined_terms.end());
    file.rows.push_back(FormatRow(std::move(terms)));
  }
  file.passages.shrink_to_fit();
  return file;
}

Status IndexShard::MoveRowsToDatabase() {
  SEQSPLIT_ASSIGN_OR_RETURN(Database database, Database::Open(":memory:"));
  SEQSPLIT_RETURN_IF_ERROR(database.Execute("PRAGMA temp_store = MEMORY"));
  SEQSPLIT_RETURN_IF_ERROR(
      database.Execute("CREATE VIRTUAL TABLE passages USING fts5(terms, content='', detail=none, "
                       "columnsize=0, tokenize=ascii)"));
  SEQSPLIT_RETURN_IF_ERROR(InsertRows(database, 0, plain_rows_));
  database_.emplace(std::move(database));
  plain_rows_ = std::vector<std::string>();
  return {};
}

Result<uint32_t> IndexShard::AddRows(std::span<const std::string> rows) {
  const std::scoped_lock lock(mutex_);
  int64_t byte_count = CountRowBytes(plain_rows_) + CountRowBytes(rows);
  if (!database_ && byte_count > kConnectionBytes) SEQSPLIT_RETURN_IF_ERROR(MoveRowsToDatabase());
  if (!database_) {
    plain_rows_.insert(plain_rows_.end(), rows.begin(), rows.end());
  } else if (const Status status = InsertRows(*database_, row_count_, rows); !status) {
    std::ignore = database_->Execute("ROLLBACK");
    return std::unexpected(status.error());
  }
  const uint32_t first_row = row_count_.fetch_add(static_cast<uint32_t>(rows.size()));
  if (database_) {
    SEQSPLIT_ASSIGN_OR_RETURN(const int64_t page_count,
                              database_->QueryInteger("PRAGMA page_count"));
    byte_count = kConnectionBytes + page_count * kPageBytes;
  }
  byte_count += kMatterBytes + row_count_ * int64_t{sizeof(IndexedPassage)};
  total_byte_count_ += byte_count - std::exchange(byte_count_, byte_count);
  return first_row;
}

Result<TermRows> IndexShard::FindRows(const std::string& term) {
  const std::scoped_lock lock(mutex_);
  const auto read_rows = [&](std::string_view suffix, std::vector<uint32_t>& rows) {
    if (!database_) {
      const std::string token = fmt::format(" {}{} ", term, suffix);
      for (uint32_t index = 0; index < plain_rows_.size(); ++index) {
        const std::string& row = plain_rows_[index];
        if (memmem(row.data(), row.size(), token.data(), token.size()) != nullptr)
          rows.push_back(index);
      }
      return Status();
    }
    const std::string expression = fmt::format("\"{}{}\"", term, suffix);
    return database_->Execute("SELECT rowid FROM passages(?) ORDER BY rowid", {expression},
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
