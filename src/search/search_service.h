#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <semaphore>
#include <string>
#include <vector>

#include "library/library_reader.h"

namespace seqsplit {

class LibraryIndex;
class Selector;

struct SearchQuery {
  std::vector<std::string> matter_ids;  // The caller has checked the access to each.
  std::vector<std::string> texts;       // Alternative wordings, at least one.
  size_t max_hit_count = 10;
  // With up to this many files, each one's best passage is a hit too, beyond `max_hit_count`.
  size_t max_covered_file_count = 0;
  double min_score = 0;
  std::function<bool(const FileInfo&)> includes_file;  // Optional.
  // How long the search waits for files that are not indexed yet, or that keep being replaced.
  std::chrono::milliseconds index_timeout = std::chrono::seconds(5);
};

struct SearchHit {
  std::shared_ptr<const FileInfo> file;
  size_t begin = 0;  // `text` is the bytes [begin, end) of the file's text.
  size_t end = 0;
  double score = 0;  // From 0 to 1.
  int page_number = 0;
  std::string text;
  std::string leading_space;  // The white space before `text`.
};

struct SearchResult {
  std::vector<SearchHit> hits;  // The best first.
  std::vector<std::shared_ptr<const FileInfo>> searched_files;
  // Those without text, and then the `unindexed_file_count` that are not indexed yet.
  std::vector<std::shared_ptr<const FileInfo>> unsearched_files;
  size_t unindexed_file_count = 0;
  bool has_unreachable_files = false;
  bool has_changed_files = false;  // A hit's file was erased during each attempt.

  bool IsComplete() const {
    return unindexed_file_count == 0 && !has_unreachable_files && !has_changed_files;
  }
};

// Finds passages in the files of matters. A complete result depends only on the query, the searched
// files and the encoder. Thread-safe. See docs/internals/search.md.
class SearchService {
 public:
  SearchService(std::shared_ptr<LibraryReader> library, int64_t max_index_bytes);
  ~SearchService();

  // Blocks. If `selector` is null, passages are ranked by their terms alone.
  Result<SearchResult> SearchMatters(const SearchQuery& query, Selector* selector);

  // These three are as in LibraryIndex.
  void SetIndexingPaused(bool is_paused);
  int64_t GetIndexBytes() const;
  bool IsIndexFull() const;

 private:
  using FileList = std::vector<std::shared_ptr<const FileInfo>>;

  // Returns the query's files that have text, and adds the others to `result`.
  Result<FileList> SelectFiles(const SearchQuery& query, SearchResult& result);
  // Returns false as soon as one of `files` is deleted or has lost its text.
  Result<bool> WaitForIndex(FileList& files, std::chrono::steady_clock::time_point deadline);
  Status ListHits(FileList files, const SearchQuery& query, bool uses_encoder,
                  SearchResult& result);
  // Sets the text and the page of each hit, and removes those whose file cannot be read. Returns
  // false if one of those is deleted.
  bool ReadPassages(SearchResult& result);

  std::shared_ptr<LibraryReader> library_;
  std::unique_ptr<LibraryIndex> index_;
  // Bounds the memory of scores and texts.
  std::counting_semaphore<> search_slots_{3};
};

}  // namespace seqsplit
