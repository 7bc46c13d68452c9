#include "selection/selector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>
#include <future>
#include <mutex>
#include <thread>
#include <utility>

#include "base/bytes.h"
#include "base/shared_snapshot.h"
#include "selection/analyzed_prompt.h"
#include "selection/digest/digest_ranking.h"
#include "selection/document_sentences.h"
#include "selection/embedding_cache.h"
#include "selection/encoder_gate.h"
#include "selection/expansion_cache.h"
#include "selection/prompt_layout.h"
#include "selection/routing/record_lists.h"
#include "selection/sentence_ranker.h"
#include "selection/turn_questions.h"

namespace seqsplit {
namespace {

constexpr std::string_view kGapMarker = " [...]\n";
// journal/telling-the-model-of-excerpts.md compares other wordings.
constexpr std::string_view kExcerptNote =
    "\n\n(These are only excerpts. If something is not in them, say \"not in these excerpts\", "
    "never that the document lacks it.)";
// journal/digests.md compares other wordings.
constexpr std::string_view kDigestNote =
    "\n\n(These excerpts have the key terms, whose exact figures and periods matter. Do not "
    "comment on what they omit, unless the request names something that they do not show: then say "
    "\"not in these excerpts\", never that the document lacks it.)";
// A longer prompt is embedded only once it is known to need that, which then adds a small share.
constexpr size_t kMaxEagerEmbeddingTokenCount = 32768;
constexpr size_t kMaxExpandedTurnCount = 4;  // Earlier turns use only cached expansions.

bool NeedsEveryRecord(const DecodedPrompt& prompt, std::span<const UserTurn> turns) {
  for (const UserTurn& turn : turns) {
    for (const DocumentRange& document : turn.documents) {
      if (MayNeedEveryRecord(prompt.GetText(document.range), turns.back().request)) return true;
    }
  }
  return false;
}

bool IsDigestAllowed(const TurnQuestion& question, const RoutingOptions& routing) {
  return routing.allows_digests && question.scope != RequestScope::kPassages &&
         question.whole_document_kind && NeedsDigest(*question.whole_document_kind);
}

Selectability DecideSelectability(std::span<const UserTurn> turns,
                                  std::span<const TurnQuestion> questions,
                                  const RoutingOptions& routing, bool needs_every_record) {
  const TurnQuestion& question = questions.back();
  if (question.queries.empty()) return Selectability::kNoQuestion;
  const bool allows_digest = IsDigestAllowed(question, routing);
  if (question.scope == RequestScope::kWholeDocument && !allows_digest) {
    return question.whole_document_kind == RequestKind::kEveryWord
               ? Selectability::kNeedsEveryWord
               : Selectability::kWholeDocumentRequest;
  }
  if (std::ranges::any_of(questions, &TurnQuestion::has_unbounded_pasted_text))
    return Selectability::kPastedText;
  if (routing.forces_passages) return Selectability::kSelectable;
  if (!routing.classify_requests) return Selectability::kNoProbe;
  if (question.scope == RequestScope::kUncertain && !allows_digest)
    return Selectability::kUncertainScope;
  const UserTurn& turn = turns.back();
  if (needs_every_record) return Selectability::kRecordList;
  return turn.has_uncertain_question || MayInstructWholeDocumentTask(turn.system_text, routing)
             ? Selectability::kUncertainQuestion
             : Selectability::kSelectable;
}

// Starts to classify `request`. Returns a classifier that waits for that, and so finds it cached.
RequestClassifier PrefetchClass(const RequestClassifier& classify_requests,
                                const std::string& request) {
  const std::shared_future<void> prefetch =
      std::async(std::launch::async, [=] { classify_requests({&request, 1}); });
  return [=](std::span<const std::string> texts) {
    prefetch.wait();
    return classify_requests(texts);
  };
}

struct ExpansionModel {
  std::shared_ptr<RequestExpander> expander;
  ModelTaskDispatcher dispatch_task;

  const std::string& GetModelId() const { return expander->GetModel()->config.shape.model_hash; }

  ModelTaskResult RunTask(const ModelTask& task) const {
    if (task.model_id != GetModelId() || task.texts.size() != 1) return std::nullopt;
    Result<ClauseHeadings> headings = expander->ExpandRequest(task.texts.front());
    if (headings) return *std::move(headings);
    spdlog::warn("a request was not expanded: {}", headings.error().message);
    return std::nullopt;
  }
};

struct Expansion {
  ClauseHeadings headings;
  RankingIdentity ranking;  // Of a search with `headings`.
};

}  // namespace

struct Selector::State {
  State(std::unique_ptr<ThreadPool> thread_pool,
        std::shared_ptr<const SentenceEncoder> sentence_encoder,
        std::vector<ModelFile> encoder_files, const SelectorOptions& options)
      : pool(std::move(thread_pool)),
        encoder(std::move(sentence_encoder)),
        cache(options.cache_byte_count),
        files(std::move(encoder_files)),
        selects_for_every_request(options.selects_for_every_request),
        distribute_job(options.distribute_job) {}

  PassageEmbeddings GetEmbeddings(const std::string& cache_scope,
                                  const DocumentSentences& documents,
                                  const EmbeddingLimits& limits) {
    const auto embed_texts = [&](std::span<const std::string> texts) {
      const std::scoped_lock lock(pool_mutex);
      return EmbedPassages(*pool, *encoder, texts, distribute_job,
                           gate.CreateWaiter(limits.stop_token));
    };
    return cache.GetEmbeddings(cache_scope, documents.texts, embed_texts, limits);
  }

  void EmbedTurns(const DecodedPrompt& prompt, std::span<const UserTurn> turns,
                  const std::string& cache_scope, const EmbeddingLimits& limits = {}) {
    if (const auto documents = SplitDocuments(prompt, turns))
      GetEmbeddings(cache_scope, *documents, limits);
  }

  // `model` can be null.
  RankingIdentity IdentifyRanking(const ExpansionModel* model) const {
    return {.encoder_hash = EncodeHex(ComputeEncoderHash(files)),
            .uses_draft_model = model != nullptr,
            .draft_model_hash = model != nullptr ? model->GetModelId() : ""};
  }

  // Unless `is_recent`, these two return only a cached result.
  Expansion ExpandRequest(const std::string& cache_scope, const std::string& request,
                          bool is_recent, const RoutingOptions& routing) {
    const std::shared_ptr<const ExpansionModel> model = expansion_model.GetValue();
    if (!model || !routing.expands_requests) return {.ranking = IdentifyRanking(nullptr)};
    const std::function expand_request = [&] {
      const ModelTask task{ModelTaskKind::kExpansion, model->GetModelId(), {request}};
      return model->dispatch_task(task, [&] { return model->RunTask(task); });
    };
    const std::optional<ClauseHeadings> headings = expansions.GetHeadings(
        cache_scope, model->GetModelId() + request, is_recent ? expand_request : nullptr);
    return {headings.value_or(ClauseHeadings()), IdentifyRanking(headings ? model.get() : nullptr)};
  }

  std::string TranslateRequest(const std::string& cache_scope, const std::string& request,
                               bool is_recent, const RoutingOptions& routing) {
    if (!routing.translate_request) return "";
    const std::function translate_request = [&] {
      return ClauseHeadings{routing.translate_request(request)};
    };
    const auto texts =
        translations.GetHeadings(cache_scope, request, is_recent ? translate_request : nullptr);
    return texts ? texts->front() : "";
  }

  // Sets the digest of `result`, which has its searches for passages. `ranker` indexes `documents`,
  // and `headings` is the last request's expansion or empty.
  Selectability SearchDigest(const DecodedPrompt& prompt, std::span<const UserTurn> turns,
                             std::span<const TurnQuestion> questions,
                             const DocumentSentences& documents, PassageEmbeddingSpan embeddings,
                             const SentenceRanker& ranker, const ClauseHeadings& headings,
                             AnalyzedPrompt& result) const;

  // Fills the sentences and searches of `result`.
  Selectability SearchTurns(const DecodedPrompt& prompt, std::span<const UserTurn> turns,
                            DocumentSentences documents, const std::string& cache_scope,
                            const RoutingOptions& routing, AnalyzedPrompt& result);

  std::mutex pool_mutex;  // A second caller of the pool would run on one thread.
  std::unique_ptr<ThreadPool> pool;
  std::shared_ptr<const SentenceEncoder> encoder;
  EncoderGate gate;
  EmbeddingCache cache;
  SharedSnapshot<ExpansionModel> expansion_model;
  ExpansionCache expansions;
  ExpansionCache translations;  // Each has one element.
  std::vector<ModelFile> files;
  bool selects_for_every_request = false;
  EmbeddingDistributor distribute_job;
};

Selectability Selector::State::SearchDigest(
    const DecodedPrompt& prompt, std::span<const UserTurn> turns,
    std::span<const TurnQuestion> questions, const DocumentSentences& documents,
    PassageEmbeddingSpan embeddings, const SentenceRanker& ranker, const ClauseHeadings& headings,
    AnalyzedPrompt& result) const {
  const RequestKind kind = questions.back().whole_document_kind.value_or(RequestKind::kSummary);
  const bool is_search = kind == RequestKind::kExhaustiveQuestion;
  const size_t document_turn_index =
      std::ranges::find(documents.turn_end_indices, documents.sentences.size()) -
      documents.turn_end_indices.begin();
  // "Make it shorter" gets the digest of the request that it continues, which is cached.
  size_t index = turns.size() - 1;
  while (!is_search && index > document_turn_index && questions[index].is_continuation &&
         !questions[index - 1].queries.empty()) {
    --index;
  }
  const TurnSearch* passage_search =
      !result.searches.empty() && result.searches.back().end_position == turns.back().end_position
          ? &result.searches.back()
          : nullptr;
  const std::optional<RequestRanking> ranking =
      is_search && passage_search != nullptr ? passage_search->ranking
                                             : RankSentences(*encoder, ranker, documents.sentences,
                                                             questions[index].queries, headings);
  // The other kinds need no word of the request.
  if ((is_search || kind == RequestKind::kChecklistReview) &&
      (!ranking || ranking->uses_only_headings)) {
    return passage_search != nullptr ? Selectability::kUntranslatedRequest
                                     : Selectability::kUnfamiliarText;
  }
  const SentenceScores values =
      RankDigestSentences(*encoder, ranker, documents.sentences, embeddings,
                          {kind, turns[index].request, ranking ? &*ranking : nullptr});
  const UserTurn& document_turn = turns[document_turn_index];
  TurnSearch search{.passage_position = document_turn.passage_position,
                    .end_position = document_turn.end_position,
                    .kind = kind,
                    .ranking_identity = IdentifyRanking(nullptr)};
  if (turns.size() > 1 && documents.turn_end_indices[turns.size() - 2] > 0)
    search.conditions.push_back(RequestCondition::kFollowUp);
  result.digest_search = {
      .digest = Digest(prompt, documents, values, kind, static_cast<int>(result.gap_tokens.size())),
      .search = std::move(search),
      .suffix_token_count = prompt.GetTokenCount() - turns.back().end_position,
      .has_sources = passage_search != nullptr};
  return Selectability::kSelectable;
}

Selectability Selector::State::SearchTurns(const DecodedPrompt& prompt,
                                           std::span<const UserTurn> turns,
                                           DocumentSentences documents,
                                           const std::string& cache_scope,
                                           const RoutingOptions& routing, AnalyzedPrompt& result) {
  // These two need no model, so they run while the probe and the encoder do.
  const bool needs_every_record = routing.checks_record_lists && NeedsEveryRecord(prompt, turns);
  SentenceRanker last_ranker(documents.sentences);
  std::vector<TurnQuestion> questions = ReadTurnQuestions(*encoder, routing, turns);
  const auto is_searched = [&](const TurnQuestion& question) {
    return !question.queries.empty() &&
           (selects_for_every_request || question.scope != RequestScope::kWholeDocument);
  };
  Selectability selectability = DecideSelectability(turns, questions, routing, needs_every_record);
  const bool needs_digest =
      selectability == Selectability::kSelectable && IsDigestAllowed(questions.back(), routing);
  if (!needs_digest && std::ranges::none_of(questions, is_searched)) return selectability;

  const auto is_recent = [&](size_t index) {
    return index + kMaxExpandedTurnCount >= turns.size();
  };
  auto pending_expansions = std::async([&] {
    std::vector<Expansion> results(turns.size());
    for (size_t index = 0; index < turns.size(); ++index) {
      const bool is_digest_search =
          needs_digest && index + 1 == turns.size() &&
          questions[index].whole_document_kind == RequestKind::kExhaustiveQuestion;
      if (!is_searched(questions[index]) && !is_digest_search) continue;
      results[index] = ExpandRequest(cache_scope, GetMainQuery(questions[index].queries).text,
                                     is_recent(index), routing);
    }
    return results;
  });
  const PassageEmbeddings embeddings = GetEmbeddings(cache_scope, documents, routing.limits);
  if (std::ranges::count(embeddings, nullptr) > 0) return Selectability::kInterrupted;
  std::vector<Expansion> turn_expansions = pending_expansions.get();
  last_ranker.SetEmbeddings(embeddings);
  std::vector<TurnSearch> searches;
  // A turn's search sees no later document, so that later turns do not change its result.
  std::optional<SentenceRanker> earlier_ranker;
  for (size_t index = 0; index < turns.size(); ++index) {
    const size_t count = documents.turn_end_indices[index];
    if (count == 0 || !is_searched(questions[index])) continue;
    const auto sentences = std::span(documents.sentences).first(count);
    const bool has_later_document = count < documents.sentences.size();
    if (has_later_document && (searches.empty() || searches.back().GetSentenceCount() != count))
      earlier_ranker.emplace(sentences).SetEmbeddings(std::span(embeddings).first(count));
    const SentenceRanker& ranker = has_later_document ? *earlier_ranker : last_ranker;
    std::vector<RequestCondition> conditions;
    if (index > 0 && documents.turn_end_indices[index - 1] > 0)
      conditions.push_back(RequestCondition::kFollowUp);
    std::vector<Query>& queries = questions[index].queries;
    if (const std::string& request = GetMainQuery(queries).text;
        !ranker.IsEnglishQuery(*encoder, request)) {
      const std::string translation =
          TranslateRequest(cache_scope, request, is_recent(index), routing);
      // A rare English word, such as "subrogation", is its own translation.
      if (!translation.empty() && ListWords(translation) == ListWords(request) &&
          std::ranges::all_of(request, [](char byte) { return isascii(byte) != 0; })) {
        for (Query& query : queries) query.is_known_english = true;
      } else if (!translation.empty()) {
        conditions.push_back(RequestCondition::kTranslated);
        queries = {EmbedRequest(*encoder, translation)};
        turn_expansions[index] =
            ExpandRequest(cache_scope, queries.front().text, is_recent(index), routing);
      }
    }
    auto ranking =
        RankSentences(*encoder, ranker, sentences, queries, turn_expansions[index].headings);
    if (!ranking) return Selectability::kUnfamiliarText;
    searches.push_back({*std::move(ranking), turns[index].passage_position,
                        turns[index].end_position, questions[index].kind,
                        turn_expansions[index].ranking, std::move(conditions)});
  }

  result.searches = std::move(searches);
  if (needs_digest) {
    selectability = SearchDigest(prompt, turns, questions, documents, embeddings, last_ranker,
                                 turn_expansions.back().headings, result);
  } else if (selectability == Selectability::kSelectable &&
             result.searches.back().ranking.uses_only_headings) {
    // The draft model names a wrong clause for a fifth of such requests, and no score covers them.
    selectability = Selectability::kUntranslatedRequest;
  }
  result.sentences = std::move(documents.prompt_sentences);
  return selectability;
}

Selector::Selector(std::unique_ptr<State> state) : state_(std::move(state)) {}
Selector::~Selector() = default;

Result<std::shared_ptr<Selector>> Selector::Load(const SelectorOptions& options) {
  const auto add_name = [&](const Error& error) {
    return MakeError(error.code, "encoder {}: {}", options.encoder_name, error.message);
  };
  Result<EncoderCheckpoint> checkpoint = OpenEncoderCheckpoint(options.encoder_name, options.load);
  if (!checkpoint) return add_name(checkpoint.error());
  auto pool = std::make_unique<ThreadPool>(std::max(options.load.thread_count, 1));
  Result<SentenceEncoder> encoder = SentenceEncoder::Create(*pool, *checkpoint);
  if (!encoder) return add_name(encoder.error());
  auto state = std::make_unique<State>(std::move(pool),
                                       std::make_shared<const SentenceEncoder>(*std::move(encoder)),
                                       std::move(checkpoint->files), options);
  return std::shared_ptr<Selector>(new Selector(std::move(state)));
}

std::shared_ptr<Selector> Selector::ShareEncoder(const SelectorOptions& options) const {
  auto pool = std::make_unique<ThreadPool>(std::max(options.load.thread_count, 1));
  auto state = std::make_unique<State>(std::move(pool), state_->encoder, state_->files, options);
  return std::shared_ptr<Selector>(new Selector(std::move(state)));
}

void Selector::SetExpander(std::shared_ptr<RequestExpander> expander,
                           ModelTaskDispatcher dispatch_task) {
  state_->expansion_model.ReplaceValue(expander
                                           ? std::make_shared<const ExpansionModel>(ExpansionModel{
                                                 std::move(expander), std::move(dispatch_task)})
                                           : nullptr);
}

ModelTaskResult Selector::RunPeerTask(const ModelTask& task) {
  const std::shared_ptr<const ExpansionModel> model = state_->expansion_model.GetValue();
  return model ? model->RunTask(task) : std::nullopt;
}

PromptAnalysis Selector::AnalyzePrompt(const Tokenizer& tokenizer, std::span<const TokenId> prompt,
                                       std::span<const PromptMessage> messages,
                                       const std::string& cache_scope, RoutingOptions routing) {
  routing.forces_passages |= state_->selects_for_every_request;
  const DecodedPrompt decoded(tokenizer, prompt);
  // The line probe moves only a document's ends. So the layout without it has nearly all sentences
  // and usually the request, whose results are cached meanwhile.
  std::future<void> expansion;
  std::jthread embedding;  // Its destructor stops it, if the request needs no embeddings.
  if (routing.classify_lines) {
    std::vector<UserTurn> turns = ListUserTurns(decoded, messages);
    const std::string request = turns.empty() ? "" : RemoveQuestionLabels(turns.back().request);
    if (!request.empty())
      routing.classify_requests = PrefetchClass(routing.classify_requests, request);
    // A follow-up's class decides which text is expanded.
    if (!request.empty() && turns.size() == 1) {
      expansion = std::async(std::launch::async, [&, request] {
        state_->ExpandRequest(cache_scope, JoinSentences(ListQuestionSentences(request)),
                              /*is_recent=*/true, routing);
      });
    }
    if (prompt.size() <= kMaxEagerEmbeddingTokenCount) {
      embedding = std::jthread(
          std::packaged_task([&, turns = std::move(turns)](const std::stop_token& stop_token) {
            state_->EmbedTurns(decoded, turns, cache_scope,
                               {stop_token, routing.limits.latest_start_time});
          }));
    }
  }
  const std::vector<UserTurn> turns = ListUserTurns(decoded, messages, routing.classify_lines);
  auto documents = SplitDocuments(decoded, turns);
  AnalyzedPrompt result{.token_count = decoded.GetTokenCount(),
                        .gap_tokens = tokenizer.EncodeText(kGapMarker).value()};
  result.selectability = documents ? state_->SearchTurns(decoded, turns, *std::move(documents),
                                                         cache_scope, routing, result)
                                   : documents.error();
  result.note_tokens =
      tokenizer.EncodeText(result.digest_search ? kDigestNote : kExcerptNote).value();
  return PromptAnalysis(std::make_shared<const AnalyzedPrompt>(std::move(result)));
}

void Selector::EmbedDocuments(const Tokenizer& tokenizer, std::span<const TokenId> prompt_prefix,
                              std::span<const PromptMessage> messages,
                              const std::string& cache_scope) {
  const DecodedPrompt decoded(tokenizer, prompt_prefix);
  state_->EmbedTurns(decoded, ListUserTurns(decoded, messages), cache_scope);
}

void Selector::ContributeEmbeddings(std::span<const std::string> texts,
                                    const EmbeddingConsumer& consume_embedding) {
  const std::unique_lock lock(state_->pool_mutex, std::try_to_lock);
  if (!lock) return;
  EmbedAndSerializePassages(
      *state_->pool, *state_->encoder, texts, consume_embedding,
      [wait_for_cpus = state_->gate.CreateWaiter()](int) { return wait_for_cpus(); });
}

PassageEmbeddings Selector::EmbedPassageTexts(std::span<const std::string> texts) {
  const std::scoped_lock lock(state_->pool_mutex);
  return EmbedPassages(*state_->pool, *state_->encoder, texts, /*distribute_job=*/{},
                       state_->gate.CreateWaiter());
}

std::vector<QueryEmbedding> Selector::EmbedQueryTexts(std::span<const std::string> texts) {
  if (texts.size() == 1) {
    ThreadPool calling_thread(1);
    return EmbedQueries(calling_thread, *state_->encoder, texts);
  }
  const std::scoped_lock lock(state_->pool_mutex);
  return EmbedQueries(*state_->pool, *state_->encoder, texts);
}

const SentenceEncoder& Selector::GetEncoder() const { return *state_->encoder; }

RankingIdentity Selector::GetRankingIdentity() const {
  return state_->IdentifyRanking(state_->expansion_model.GetValue().get());
}

std::shared_ptr<void> Selector::PauseEncoder() { return state_->gate.AcquirePause(); }

void Selector::EraseScope(const std::string& cache_scope,
                          std::chrono::steady_clock::time_point time) {
  state_->cache.EraseScope(cache_scope, time);
  state_->expansions.EraseScope(cache_scope);
  state_->translations.EraseScope(cache_scope);
}

void Selector::EraseIdleEmbeddings(std::chrono::steady_clock::duration max_idle_time) {
  const auto time = EmbeddingCache::Clock::now() - max_idle_time;
  state_->cache.EraseEntriesUnusedSince(time);
  state_->expansions.EraseEntriesUnusedSince(time);
  state_->translations.EraseEntriesUnusedSince(time);
}

size_t Selector::GetCachedByteCount() const { return state_->cache.GetByteCount(); }

std::span<const ModelFile> Selector::GetEncoderFiles() const { return state_->files; }

}  // namespace seqsplit
