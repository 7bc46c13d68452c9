#include "search/search_service.h"

#include <algorithm>
#include <cmath>
#include <future>
#include <map>

#include "search/library_index.h"
#include "search/search_terms.h"
#include "search/term_ranking.h"
#include "selection/selector.h"

namespace seqsplit {
namespace {

// The encoder takes about 14 ms of one core for each; see journal/library-search.md.
constexpr size_t kMinCandidateCount = 32;
// Up to this many passages in all, those without a term of the query are candidates too.
constexpr size_t kMaxExhaustivePassageCount = 160;
// Of a file that needs a hit of its own.
constexpr size_t kMinFileCandidateCount = 4;
// The weights of a logistic score, fitted on half of the contracts in that journal entry.
constexpr double kTermWeight = 11.5;
constexpr double kCosineWeight = 54;
constexpr double kScoreBias = -46.2;
constexpr std::chrono::milliseconds kIndexPollInterval(20);
constexpr size_t kMaxReadThreadCount = 8;
constexpr size_t kMaxConcurrentTextBytes = size_t{4} << 20;

bool IsSameBlob(const std::shared_ptr<const FileInfo>& left,
                const std::shared_ptr<const FileInfo>& right) {
  return left->id == right->id && left->blob_id == right->blob_id;
}

void AddUnmatchedPassages(std::span<const std::shared_ptr<const IndexedFile>> files,
                          std::vector<TermMatch>& matches) {
  std::set<std::pair<size_t, size_t>> matched;
  for (const TermMatch& match : matches) matched.emplace(match.file_index, match.passage_index);
  for (size_t file_index = 0; file_index < files.size(); ++file_index) {
    for (size_t index = 0; index < files[file_index]->passages.size(); ++index) {
      if (!matched.contains({file_index, index})) matches.push_back({file_index, index});
    }
  }
}

// Keeps the first `count` of `items`, and the first `count_per_file` of each file.
template <typename Item>
void KeepBestItems(std::vector<Item>& items, size_t count, size_t count_per_file,
                   auto Item::* file) {
  std::map<std::remove_reference_t<decltype(items[0].*file)>, size_t> counts_by_file;
  std::vector<Item> kept_items;
  for (Item& item : items) {
    if (++counts_by_file[item.*file] <= count_per_file || kept_items.size() < count)
      kept_items.push_back(std::move(item));
  }
  items = std::move(kept_items);
}

Result<std::vector<TermMatch>> ListCandidates(
    std::span<const std::shared_ptr<const IndexedFile>> files, const SearchQuery& query,
    bool uses_encoder) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto terms, ListQueryTerms(query.texts));
  const size_t count = std::max(query.max_hit_count, uses_encoder ? kMinCandidateCount : 0);
  size_t passage_count = 0;
  for (const auto& file : files) passage_count += file->passages.size();
  const bool is_exhaustive = uses_encoder && passage_count <= kMaxExhaustivePassageCount;
  if (!is_exhaustive && files.size() > query.max_covered_file_count)
    return RankByTerms(files, terms, count);
  SEQSPLIT_ASSIGN_OR_RETURN(auto matches, RankByTerms(files, terms, passage_count));
  if (is_exhaustive) {
    AddUnmatchedPassages(files, matches);
  } else {
    KeepBestItems(matches, count, uses_encoder ? kMinFileCandidateCount : 1,
                  &TermMatch::file_index);
  }
  return matches;
}

// The second stage. A hit's new score depends on no other hit.
void RerankHits(Selector& selector, const SearchQuery& query, std::vector<SearchHit>& hits) {
  std::vector<std::string> passages(hits.size());
  std::ranges::transform(hits, passages.begin(), &SearchHit::text);
  auto pending_queries =
      std::async(std::launch::async, [&] { return selector.EmbedQueryTexts(query.texts); });
  const PassageEmbeddings embeddings = selector.EmbedPassageTexts(passages);
  const std::vector<QueryEmbedding> queries = pending_queries.get();
  for (size_t index = 0; index < hits.size(); ++index) {
    float cosine = -1;
    for (const QueryEmbedding& embedding : queries)
      cosine =
          std::max(cosine, ComputeDotProduct(embedding.direction, embeddings[index]->direction));
    const double logit = kScoreBias + kTermWeight * hits[index].score + kCosineWeight * cosine;
    hits[index].score = 1 / (1 + std::exp(-logit));
  }
  std::ranges::stable_sort(hits, std::greater(), &SearchHit::score);
}

}  // namespace

SearchService::SearchService(std::shared_ptr<LibraryReader> library, int64_t max_index_bytes)
    : library_(std::move(library)),
      index_(std::make_unique<LibraryIndex>(*library_, max_index_bytes)) {}

SearchService::~SearchService() = default;

void SearchService::SetIndexingPaused(bool is_paused) { index_->SetPaused(is_paused); }

int64_t SearchService::GetIndexBytes() const { return index_->GetByteCount(); }

bool SearchService::IsIndexFull() const { return index_->IsFull(); }

// A file that is gone can have been replaced, so the search then starts again with the current
// ones. After kMinReadCount reads, that needs a changed list and ends at the deadline.
Result<SearchResult> SearchService::SearchMatters(const SearchQuery& query, Selector* selector) {
  constexpr int kMinReadCount = 4;
  const auto deadline = std::chrono::steady_clock::now() + query.index_timeout;
  for (int read_count = 0;;) {
    SearchResult result;
    SEQSPLIT_ASSIGN_OR_RETURN(FileList files, SelectFiles(query, result));
    SEQSPLIT_ASSIGN_OR_RETURN(const bool are_files_current, WaitForIndex(files, deadline));
    if (!are_files_current) continue;
    search_slots_.acquire();
    const std::shared_ptr<void> slot(nullptr, [this](void*) { search_slots_.release(); });
    SEQSPLIT_RETURN_IF_ERROR(ListHits(files, query, selector != nullptr, result));
    if (!ReadPassages(result)) {
      if (++read_count < kMinReadCount) continue;
      SearchResult current;
      SEQSPLIT_ASSIGN_OR_RETURN(const FileList current_files, SelectFiles(query, current));
      result.has_changed_files = !std::ranges::equal(files, current_files, IsSameBlob);
      if (result.has_changed_files && std::chrono::steady_clock::now() < deadline) continue;
    }
    if (selector != nullptr && !result.hits.empty()) RerankHits(*selector, query, result.hits);
    std::erase_if(result.hits, [&](const SearchHit& hit) { return hit.score < query.min_score; });
    const bool covers_each_file = result.searched_files.size() <= query.max_covered_file_count;
    KeepBestItems(result.hits, query.max_hit_count, covers_each_file ? 1 : 0, &SearchHit::file);
    return result;
  }
}

Result<SearchService::FileList> SearchService::SelectFiles(const SearchQuery& query,
                                                           SearchResult& result) {
  FileList files;
  for (const std::string& matter_id : query.matter_ids) {
    SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable,
                              library_->ListReachableFiles(matter_id));
    result.has_unreachable_files |= !reachable.is_complete;
    for (const auto& [id, file] : reachable.table->files) {
      if (!query.includes_file || query.includes_file(*file)) files.push_back(file);
    }
  }
  // A file of several matters counts for the first.
  std::ranges::stable_sort(files, {}, &FileInfo::id);
  files.erase(std::ranges::unique(files, {}, &FileInfo::id).begin(), files.end());
  const auto lacks_text = [](const auto& file) { return file->text_byte_count == 0; };
  std::ranges::copy_if(files, std::back_inserter(result.unsearched_files), lacks_text);
  std::erase_if(files, lacks_text);
  return files;
}

Status SearchService::ListHits(FileList files, const SearchQuery& query, bool uses_encoder,
                               SearchResult& result) {
  FileList& searched_files = result.searched_files;
  std::vector<std::shared_ptr<const IndexedFile>> indexed_files;
  for (auto& file : files) {
    std::shared_ptr<const IndexedFile> indexed = index_->FindFile(*file);
    if (!indexed) {
      result.unsearched_files.push_back(file);
      continue;
    }
    indexed_files.push_back(std::move(indexed));
    searched_files.push_back(std::move(file));
  }
  result.unindexed_file_count = files.size() - searched_files.size();
  SEQSPLIT_ASSIGN_OR_RETURN(const auto matches, ListCandidates(indexed_files, query, uses_encoder));
  for (const TermMatch& match : matches) {
    const IndexedPassage& passage = indexed_files[match.file_index]->passages[match.passage_index];
    result.hits.push_back(
        {searched_files[match.file_index], passage.begin, passage.end, match.score});
  }
  return {};
}

Result<bool> SearchService::WaitForIndex(FileList& files,
                                         std::chrono::steady_clock::time_point deadline) {
  std::shared_ptr<void> priority;
  while (true) {
    std::set<std::string> matter_ids;
    for (const auto& file : files) {
      if (!matter_ids.contains(file->owner_id) && !index_->FindFile(*file))
        matter_ids.insert(file->owner_id);
    }
    if (matter_ids.empty() || index_->IsFull() || std::chrono::steady_clock::now() >= deadline)
      return true;
    if (priority.use_count() == 0) priority = index_->PrioritizeMatters(matter_ids);
    std::this_thread::sleep_for(kIndexPollInterval);
    for (const std::string& matter_id : matter_ids) {
      SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable,
                                library_->ListReachableFiles(matter_id));
      for (auto& file : files) {
        if (file->owner_id != matter_id) continue;
        const auto current = reachable.table->files.find(file->id);
        const bool is_listed = current != reachable.table->files.end();
        if (reachable.is_complete && (!is_listed || current->second->text_byte_count == 0))
          return false;
        if (is_listed) file = current->second;  // It can have been renamed.
      }
    }
  }
}

bool SearchService::ReadPassages(SearchResult& result) {
  FileList files;
  size_t max_text_bytes = 1;
  for (const SearchHit& hit : result.hits) {
    if (std::ranges::count(files, hit.file) == 0) files.push_back(hit.file);
    max_text_bytes = std::max(max_text_bytes, hit.file->text_byte_count);
  }
  std::atomic<size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  std::atomic<bool> are_files_current = true;
  const auto read_files = [&] {
    for (size_t index = next_index++; index < files.size(); index = next_index++) {
      const Result<FileText> text = library_->ReadText(*files[index]);
      if (!text && text.error().code != ErrorCode::kNotFound) has_failed = true;
      if (!text && text.error().code == ErrorCode::kNotFound) are_files_current = false;
      for (SearchHit& hit : result.hits) {
        if (hit.file != files[index] || !text || hit.end > text->text.size()) continue;
        hit.text = text->text.substr(hit.begin, hit.end - hit.begin);
        const std::string_view prefix = std::string_view(text->text).substr(0, hit.begin);
        hit.leading_space = prefix.substr(prefix.find_last_not_of(" \t\n\f") + 1);
        hit.page_number = 1 + static_cast<int>(std::ranges::count(prefix, '\f'));
      }
    }
  };
  std::vector<std::future<void>> threads;
  while (threads.size() + 1 <
         std::min({files.size(), kMaxReadThreadCount, kMaxConcurrentTextBytes / max_text_bytes}))
    threads.push_back(std::async(std::launch::async, read_files));
  read_files();
  for (std::future<void>& thread : threads) thread.get();
  result.has_unreachable_files |= has_failed;
  std::erase_if(result.hits, [](const SearchHit& hit) { return hit.text.empty(); });
  return are_files_current;
}

}  // namespace seqsplit
