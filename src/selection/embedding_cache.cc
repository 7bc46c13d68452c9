#include "selection/embedding_cache.h"

#include <algorithm>
#include <utility>

#include "base/crypto.h"

namespace seqsplit {
namespace {

// A contract of 32,000 tokens has about this many sentences. A longer document is embedded in
// batches, between which shorter ones go first.
constexpr size_t kMaxUndividedTextCount = 800;
constexpr size_t kBatchTextCount = 64;

}  // namespace

bool EmbeddingCache::FindEntries(std::span<const Key> keys,
                                 std::span<PassageEmbeddings::value_type> embeddings) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  for (size_t index = 0; index < keys.size(); ++index) {
    const auto found = entries_by_key_.find(keys[index]);
    if (found == entries_by_key_.end()) continue;
    entries_.splice(entries_.end(), entries_, found->second);
    entries_.back().last_use_time = now;
    embeddings[index] = entries_.back().embedding;
  }
  return std::ranges::count(embeddings, nullptr) == 0;
}

PassageEmbeddings EmbeddingCache::GetEmbeddings(const std::string& scope,
                                                std::span<const std::string> texts,
                                                const Embedder& embed_texts,
                                                const EmbeddingLimits& limits) {
  const auto call = std::make_shared<RunningCall>(RunningCall{scope, Clock::now()});
  {
    const std::lock_guard lock(mutex_);
    std::erase_if(running_calls_, [](const auto& other_call) { return other_call.expired(); });
    running_calls_.push_back(call);
  }
  std::vector<Key> keys;
  for (const std::string& text : texts) keys.emplace_back(scope, ComputeSha256(text));
  PassageEmbeddings embeddings(texts.size());
  if (FindEntries(keys, embeddings)) return embeddings;
  const size_t batch_size = texts.size() <= kMaxUndividedTextCount ? texts.size() : kBatchTextCount;
  for (size_t begin = 0; begin < texts.size(); begin += batch_size) {
    const size_t count = std::min(batch_size, texts.size() - begin);
    const auto count_missing = [&] { return std::ranges::count(embeddings, nullptr); };
    const std::shared_ptr<void> turn = WaitForEmbedder(count_missing(), limits.stop_token);
    if (!turn) break;
    if (begin == 0 && Clock::now() > limits.latest_start_time) {
      // The call can have waited for another one with the same document.
      FindEntries(keys, embeddings);
      if (std::cmp_greater(count_missing(), kBatchTextCount)) break;
    }
    EmbedBatch(*call, std::span(keys).subspan(begin, count), texts.subspan(begin, count),
               embed_texts, std::span(embeddings).subspan(begin, count));
  }
  return embeddings;
}

std::shared_ptr<void> EmbeddingCache::WaitForEmbedder(size_t remaining_text_count,
                                                      const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const auto waiter = waiting_text_counts_.insert(remaining_text_count);
  is_embedder_free_.wait(lock, stop_token,
                         [&] { return !is_embedding_ && waiting_text_counts_.begin() == waiter; });
  waiting_text_counts_.erase(waiter);
  if (stop_token.stop_requested()) {
    is_embedder_free_.notify_all();
    return nullptr;
  }
  is_embedding_ = true;
  return {this, [](EmbeddingCache* cache) {
            const std::lock_guard release_lock(cache->mutex_);
            cache->is_embedding_ = false;
            cache->is_embedder_free_.notify_all();
          }};
}

void EmbeddingCache::EmbedBatch(const RunningCall& call, std::span<const Key> keys,
                                std::span<const std::string> texts, const Embedder& embed_texts,
                                std::span<PassageEmbeddings::value_type> embeddings) {
  if (FindEntries(keys, embeddings)) return;
  std::vector<std::string> missing_texts;
  std::map<Key, size_t> missing_indices;
  for (size_t index = 0; index < texts.size(); ++index) {
    if (!embeddings[index] && missing_indices.emplace(keys[index], missing_texts.size()).second) {
      missing_texts.push_back(texts[index]);
    }
  }
  const PassageEmbeddings new_embeddings = embed_texts(missing_texts);

  const std::lock_guard lock(mutex_);
  for (size_t index = 0; index < texts.size(); ++index) {
    if (embeddings[index]) continue;
    embeddings[index] = new_embeddings[missing_indices.at(keys[index])];
    if (!embeddings[index] || call.is_erased || entries_by_key_.contains(keys[index])) continue;
    entries_by_key_[keys[index]] =
        entries_.insert(entries_.end(), {keys[index], embeddings[index], Clock::now()});
    byte_count_ += MeasureEmbedding(*embeddings[index]);
  }
  while (byte_count_ > max_byte_count_) EraseEntry(entries_.begin());
}

std::list<EmbeddingCache::Entry>::iterator EmbeddingCache::EraseEntry(
    std::list<Entry>::iterator entry) {
  byte_count_ -= MeasureEmbedding(*entry->embedding);
  entries_by_key_.erase(entry->key);
  return entries_.erase(entry);
}

void EmbeddingCache::EraseIf(
    const std::function<bool(const std::string&, Clock::time_point)>& predicate) {
  const std::lock_guard lock(mutex_);
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    entry =
        predicate(entry->key.first, entry->last_use_time) ? EraseEntry(entry) : std::next(entry);
  }
  for (const std::weak_ptr<RunningCall>& running_call : running_calls_) {
    const std::shared_ptr<RunningCall> call = running_call.lock();
    if (call && predicate(call->scope, call->start_time)) call->is_erased = true;
  }
}

void EmbeddingCache::EraseScope(const std::string& scope, Clock::time_point time) {
  EraseIf([&](const std::string& entry_scope, Clock::time_point last_use_time) {
    return entry_scope == scope && last_use_time <= time;
  });
}

void EmbeddingCache::EraseEntriesUnusedSince(Clock::time_point time) {
  EraseIf(
      [&](const std::string&, Clock::time_point last_use_time) { return last_use_time <= time; });
}

size_t EmbeddingCache::GetByteCount() const {
  const std::lock_guard lock(mutex_);
  return byte_count_;
}

}  // namespace seqsplit
