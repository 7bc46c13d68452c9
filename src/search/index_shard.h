#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "store/database.h"
#include "tokenizer/chat.h"

namespace seqsplit {

struct FileInfo;

struct IndexedPassage {
  uint32_t begin = 0;  // These two are offsets in its file's text.
  uint32_t end = 0;
  uint32_t term_count = 0;
};

// A file's passages, as IndexShard::AddRows takes them. Both members have one element for each.
struct AnalyzedFile {
  std::vector<IndexedPassage> passages;
  std::vector<std::string> rows;
};

// The terms of `name` count as those of the first passage. Thread-safe.
Result<AnalyzedFile> AnalyzeFile(std::string_view name, std::string_view text);

// Both lists are in ascending order.
struct TermRows {
  std::vector<uint32_t> rows;
  std::vector<uint32_t> repeating_rows;  // Those with the term more than once.
};

// An FTS5 table in memory, with one row for each passage of some files of one matter. It has no
// text and no positions. Rows are only added. Thread-safe.
class IndexShard {
 public:
  // `total_byte_count` includes the shard's memory while that exists, and must outlive it.
  explicit IndexShard(std::atomic<int64_t>& total_byte_count)
      : total_byte_count_(total_byte_count) {}
  ~IndexShard() { total_byte_count_ -= byte_count_; }

  // Returns the index of the first new row.
  Result<uint32_t> AddRows(std::span<const std::string> rows);

  // `term` is a result of ListQueryTerms.
  Result<TermRows> FindRows(const std::string& term);

  uint32_t GetRowCount() const { return row_count_; }

 private:
  Status MoveRowsToDatabase();

  std::mutex mutex_;
  // The rows stay strings while they take less memory than an empty database.
  std::vector<std::string> plain_rows_;
  std::optional<Database> database_;
  std::atomic<int64_t>& total_byte_count_;
  int64_t byte_count_ = 0;
  std::atomic<uint32_t> row_count_ = 0;
};

// Where a file's passages are indexed.
struct IndexedFile {
  std::shared_ptr<IndexShard> shard;
  uint32_t first_row = 0;
  std::vector<IndexedPassage> passages;
  std::shared_ptr<const FileInfo> file;  // The terms of its label are in the first row.
};

}  // namespace seqsplit
