#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <string>

#include "selection/embedding_limits.h"
#include "selection/text_embedding.h"

namespace seqsplit {

// Embeddings of sentences, by scope and hash of the text, with least-recently-used eviction. So a
// document that was cut short or edited shares most of its entries. Holds no text. Thread-safe.
class EmbeddingCache {
 public:
  using Clock = std::chrono::steady_clock;
  using Embedder = std::function<PassageEmbeddings(std::span<const std::string> texts)>;

  explicit EmbeddingCache(size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // Returns the embedding of each text, and passes the distinct missing texts to `embed_texts`. One
  // call at a time embeds, so a question waits for a running embedding of its document instead of
  // repeating it. The shortest waiting call is next. One that lacks nothing does not wait. An
  // element is null if `limits` end the call first, or `embed_texts` returns null for it.
  PassageEmbeddings GetEmbeddings(const std::string& scope, std::span<const std::string> texts,
                                  const Embedder& embed_texts, const EmbeddingLimits& limits = {});

  // As EraseEntriesUnusedSince, for one scope.
  void EraseScope(const std::string& scope, Clock::time_point time = Clock::time_point::max());

  // Erases the entries that were last used at `time` or earlier. Running calls of GetEmbeddings
  // that had started by then store nothing.
  void EraseEntriesUnusedSince(Clock::time_point time);

  size_t GetByteCount() const;

 private:
  using Key = std::pair<std::string, std::string>;  // The scope and the text's hash.
  struct Entry {
    Key key;
    std::shared_ptr<const PassageEmbedding> embedding;
    Clock::time_point last_use_time;
  };
  struct RunningCall {
    std::string scope;
    Clock::time_point start_time;
    bool is_erased = false;
  };

  // Sets the null elements of `embeddings` whose key is cached. Returns whether none is left.
  bool FindEntries(std::span<const Key> keys, std::span<PassageEmbeddings::value_type> embeddings);
  // The caller may call the Embedder until it destroys the result, which is null after a stop
  // request.
  std::shared_ptr<void> WaitForEmbedder(size_t remaining_text_count,
                                        const std::stop_token& stop_token);
  void EmbedBatch(const RunningCall& call, std::span<const Key> keys,
                  std::span<const std::string> texts, const Embedder& embed_texts,
                  std::span<PassageEmbeddings::value_type> embeddings);
  void EraseIf(const std::function<bool(const std::string& scope, Clock::time_point)>& predicate);
  // The caller holds mutex_.
  std::list<Entry>::iterator EraseEntry(std::list<Entry>::iterator entry);

  const size_t max_byte_count_;
  mutable std::mutex mutex_;  // Guards the members below.
  std::list<Entry> entries_;  // Least recently used first.
  std::map<Key, std::list<Entry>::iterator> entries_by_key_;
  std::vector<std::weak_ptr<RunningCall>> running_calls_;
  size_t byte_count_ = 0;
  std::multiset<size_t> waiting_text_counts_;
  std::condition_variable_any is_embedder_free_;
  bool is_embedding_ = false;
};

}  // namespace seqsplit
