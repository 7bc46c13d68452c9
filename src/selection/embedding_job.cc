#include "selection/embedding_job.h"

#include <utility>

namespace seqsplit {

EmbeddingJob::EmbeddingJob(std::span<const std::string> texts, int embedding_size)
    : texts_(texts.begin(), texts.end()),
      embedding_size_(embedding_size),
      embeddings_(texts.size()) {}

bool EmbeddingJob::AddEmbedding(size_t index, std::string_view bytes) {
  std::shared_ptr<const PassageEmbedding> embedding = ParseEmbedding(bytes, embedding_size_);
  if (embedding == nullptr || index >= texts_.size()) return false;
  const std::scoped_lock lock(mutex_);
  embeddings_[index] = std::move(embedding);
  return true;
}

bool EmbeddingJob::LacksEmbedding(size_t index) const {
  const std::scoped_lock lock(mutex_);
  return embeddings_[index] == nullptr;
}

PassageEmbeddings EmbeddingJob::CompleteEmbeddings(ThreadPool& pool, const SentenceEncoder& encoder,
                                                   const std::function<bool()>& wait_for_cpus) {
  EmbedAndSerializePassages(
      pool, encoder, texts_, std::bind_front(&EmbeddingJob::AddEmbedding, this),
      [&](int index) { return LacksEmbedding(index) && wait_for_cpus() && LacksEmbedding(index); });
  const std::scoped_lock lock(mutex_);
  return embeddings_;
}

PassageEmbeddings EmbedPassages(ThreadPool& pool, const SentenceEncoder& encoder,
                                std::span<const std::string> texts,
                                const EmbeddingDistributor& distribute_job,
                                const std::function<bool()>& wait_for_cpus) {
  const auto job = std::make_shared<EmbeddingJob>(texts, encoder.GetHiddenSize());
  const std::shared_ptr<void> guard = distribute_job ? distribute_job(job) : nullptr;
  return job->CompleteEmbeddings(pool, encoder, wait_for_cpus);
}

}  // namespace seqsplit
