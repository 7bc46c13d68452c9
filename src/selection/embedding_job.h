#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "selection/text_embedding.h"

namespace seqsplit {

// The embedding of a document's sentences, to which other machines can contribute. Thread-safe.
class EmbeddingJob {
 public:
  EmbeddingJob(std::span<const std::string> texts, int embedding_size);

  const std::vector<std::string>& GetTexts() const { return texts_; }

  // Takes a result of EmbedAndSerializePassages for one text. Returns false if `index` is out of
  // range or `bytes` is malformed.
  bool AddEmbedding(size_t index, std::string_view bytes);

  // Embeds the texts from the first to the last, and skips those whose embedding has been added by
  // then. So it waits for no other machine. Each thread calls `wait_for_cpus` between layers,
  // and stops if that returns false. Unfinished embeddings are then null.
  PassageEmbeddings CompleteEmbeddings(
      ThreadPool& pool, const SentenceEncoder& encoder,
      const std::function<bool()>& wait_for_cpus = [] { return true; });

 private:
  bool LacksEmbedding(size_t index) const;

  const std::vector<std::string> texts_;
  const int embedding_size_;
  mutable std::mutex mutex_;
  PassageEmbeddings embeddings_;
};

// Asks other machines to contribute to a job, and returns at once. The result is held until the job
// is complete.
using EmbeddingDistributor =
    std::function<std::shared_ptr<void>(const std::shared_ptr<EmbeddingJob>& job)>;

PassageEmbeddings EmbedPassages(
    ThreadPool& pool, const SentenceEncoder& encoder, std::span<const std::string> texts,
    const EmbeddingDistributor& distribute_job = {},
    const std::function<bool()>& wait_for_cpus = [] { return true; });

}  // namespace seqsplit
