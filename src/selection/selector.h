#pragma once

#include <chrono>
#include <memory>
#include <span>
#include <string>

#include "base/error.h"
#include "model/model.h"
#include "selection/embedding_job.h"
#include "selection/encoder_checkpoint.h"
#include "selection/model_task.h"
#include "selection/prompt_analysis.h"
#include "selection/prompt_layout.h"
#include "selection/routing/routing_options.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

class RequestExpander;

struct SelectorOptions {
  // A Hugging Face name, a directory in that layout, or kRandomEncoderName.
  std::string encoder_name = std::string(kDefaultEncoderName);
  // `thread_count` also applies to embedding. `weight_bit_count` is ignored.
  LoadOptions load;
  // A 12,000-token document takes about 6 MB.
  size_t cache_byte_count = size_t{128} << 20;
  // For measurements: true selects passages for whole-document requests too.
  bool selects_for_every_request = false;
  EmbeddingDistributor distribute_job;  // Optional.
};

// Finds the passages of a prompt's documents that its questions need. Holds the sentence encoder,
// its threads and a cache of embeddings. A result depends only on the encoder, the tokenizer and
// the prompt: not on the cache, the thread count or the machine.
//
// Thread-safe. Embedding an uncached 12,000-token document blocks for one to two core-seconds, so
// do not call AnalyzePrompt or EmbedDocuments on an I/O thread.
class Selector {
 public:
  // Downloads the encoder as LoadModel does, and fails as it does.
  static Result<std::shared_ptr<Selector>> Load(const SelectorOptions& options);
  ~Selector();

  // Returns a selector with this one's weights, and with the threads, the cache and the behaviour
  // of `options`.
  std::shared_ptr<Selector> ShareEncoder(const SelectorOptions& options) const;

  // Later calls also search for the headings that `expander` writes, unless it is null. The turns
  // before a prompt's last four get them only from the cache.
  void SetExpander(std::shared_ptr<RequestExpander> expander,
                   ModelTaskDispatcher dispatch_task = RunTaskLocally);

  // Runs another machine's expansion, and caches nothing. Fails if the expander's model differs.
  ModelTaskResult RunPeerTask(const ModelTask& task);

  // `prompt` is a whole prompt from `tokenizer`, with no ranges applied; see ListUserTurns for
  // `messages`. Calls share cached embeddings only if their `cache_scope` is equal.
  PromptAnalysis AnalyzePrompt(const Tokenizer& tokenizer, std::span<const TokenId> prompt,
                               std::span<const PromptMessage> messages,
                               const std::string& cache_scope, RoutingOptions routing = {});

  // Caches the embeddings of the documents in a result of Tokenizer::EncodeChatPrefix.
  void EmbedDocuments(const Tokenizer& tokenizer, std::span<const TokenId> prompt_prefix,
                      std::span<const PromptMessage> messages, const std::string& cache_scope);

  // Embeds `texts` for another machine's EmbeddingJob, and caches nothing. Does nothing if this
  // selector's threads are in use.
  void ContributeEmbeddings(std::span<const std::string> texts,
                            const EmbeddingConsumer& consume_embedding);

  // These two cache nothing. They wait for this selector's threads, except for a single query.
  PassageEmbeddings EmbedPassageTexts(std::span<const std::string> texts);
  std::vector<QueryEmbedding> EmbedQueryTexts(std::span<const std::string> texts);

  const SentenceEncoder& GetEncoder() const;

  // Returns the ranking of a request whose expansion, if there is an expander, succeeds.
  RankingIdentity GetRankingIdentity() const;

  // See EncoderGate::AcquirePause.
  std::shared_ptr<void> PauseEncoder();

  // Erases every embedding of `cache_scope`, including those that running calls are computing,
  // unless a call has used it after `time`.
  void EraseScope(const std::string& cache_scope, std::chrono::steady_clock::time_point time =
                                                      std::chrono::steady_clock::time_point::max());

  // Erases the embeddings that were last used `max_idle_time` ago or earlier. Zero erases all.
  void EraseIdleEmbeddings(std::chrono::steady_clock::duration max_idle_time);

  size_t GetCachedByteCount() const;

  // Empty for kRandomEncoderName. A directory with copies of them all loads as the same encoder.
  std::span<const ModelFile> GetEncoderFiles() const;

 private:
  struct State;

  explicit Selector(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace seqsplit
