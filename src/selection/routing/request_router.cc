#include "selection/routing/request_router.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <future>
#include <map>
#include <mutex>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/shared_snapshot.h"
#include "plan/routing_heads.h"
#include "selection/routing/probe_features.h"
#include "selection/routing/request_translation.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxCacheEntryCount = 4096;
constexpr int64_t kMaxCacheBytes = kMaxCacheEntryCount * 320;
// What the runtime keeps between batches, so that a short one takes few page faults.
constexpr int64_t kIdleMemoryBytes = int64_t{16} << 20;
// A false negative can drop the user's words, and a false positive costs only time.
constexpr double kPastedTextThreshold = -1;
constexpr double kEveryWordThreshold = 0;
constexpr size_t kRequestEndByteCount = 300;
constexpr size_t kMaxDigestRequestByteCount = 4000;  // A longer one would take half of a digest.

using Logits = std::vector<double>;  // One for each head. Empty if the text could not be processed.

std::optional<RequestKind> ConvertWholeDocumentLogits(const Logits& logits) {
  static_assert(std::to_underlying(RequestKind::kSummary) + kWholeDocumentHeadCount - 1 ==
                std::to_underlying(RequestKind::kEveryWord));
  if (logits.size() == kRequestHeadCount) return std::nullopt;
  if (logits[kEveryWordHead] > kEveryWordThreshold) return RequestKind::kEveryWord;
  const auto kind_logits = std::span(logits).subspan(kRequestHeadCount);
  return static_cast<RequestKind>(std::to_underlying(RequestKind::kSummary) +
                                  (std::ranges::max_element(kind_logits) - kind_logits.begin()));
}

RequestClass ConvertRequestLogits(const Logits& logits, double threshold) {
  if (logits.empty()) return {};
  RequestClass result{.scope = logits[kPassagesHead] > threshold ? RequestScope::kPassages
                               : logits[kPassagesHead] > 0       ? RequestScope::kUncertain
                                                                 : RequestScope::kWholeDocument};
  // A continuation can inherit kPassages, so that needs the same confidence.
  result.is_continuation =
      logits[kContinuationHead] > (result.scope == RequestScope::kPassages ? 0 : threshold);
  result.refers_to_pasted_text = logits[kPastedTextHead] > kPastedTextThreshold;
  result.whole_document_kind = ConvertWholeDocumentLogits(logits);
  double max_logit = 0;
  for (const auto& [head_index, kind] : {std::pair(kScenarioHead, RequestKind::kScenario),
                                         {kDraftingHead, RequestKind::kDrafting},
                                         {kLetterHead, RequestKind::kLetter}}) {
    if (logits[head_index] <= max_logit) continue;
    max_logit = logits[head_index];
    result.kind = kind;
  }
  return result;
}

LineRole ConvertLineLogits(const Logits& logits, double threshold) {
  if (logits.empty()) return LineRole::kUncertain;
  if (logits[kRequestHead] > 0) return LineRole::kRequest;
  if (logits[kDocumentHead] < -threshold) return LineRole::kUserStatement;
  return logits[kDocumentHead] > threshold ? LineRole::kDocument : LineRole::kUncertain;
}

// No two fits have the same bias. A node of release 0.3 has fewer heads of the same fit.
std::string IdentifyProbe(const Model& model, const LinearProbe& probe) {
  return fmt::format("{} {} {} {}", model.config.shape.model_hash, kProbeFeatureVersion,
                     probe.heads.front().bias, probe.heads.size());
}

Logits ParseLogits(std::string_view bytes, size_t head_count) {
  Logits logits(head_count);
  if (bytes.size() != std::span(logits).size_bytes()) return {};
  bytes.copy(reinterpret_cast<char*>(logits.data()), bytes.size());
  return logits;
}

}  // namespace

struct RequestRouter::State {
  using CacheKey = std::pair<std::string, std::string>;  // The scope, and a hash of probe and text.
  struct CacheEntry {
    Logits logits;
    Clock::time_point last_use_time;
  };

  State(std::shared_ptr<const Model> routed_model, int pool_thread_count,
        ModelTaskDispatcher dispatcher)
      : model(std::move(routed_model)),
        thread_count(pool_thread_count),
        dispatch_task(std::move(dispatcher)) {}

  // These three run on `model_thread`.
  Runtime& GetRuntime();
  const Result<ProbeFeatureReader>& GetReader(ProbeInput input, int layer_count);
  Result<std::vector<std::string>> ComputeLogits(const ModelTask& task, const LinearProbe& probe);

  ModelTaskResult RunTask(const ModelTask& task, const LinearProbe& probe);
  std::vector<Logits> GetLogits(ModelTaskKind kind, const LinearProbe& probe,
                                const std::string& cache_scope,
                                std::span<const std::string_view> texts);
  RequestClass ClassifyLongRequest(const RoutingProbe& probe, const std::string& cache_scope,
                                   const std::string& request);
  std::string TranslateRequest(std::string_view request);

  template <typename Function>
  auto RunOnModelThread(Function function) {
    return boost::asio::post(model_thread, std::packaged_task(std::move(function))).get();
  }

  const std::shared_ptr<const Model> model;
  const int thread_count;
  const ModelTaskDispatcher dispatch_task;
  SharedSnapshot<RoutingProbe> latest_probe;
  std::atomic<bool> has_readers = false;
  std::atomic<bool> is_stopping = false;
  std::mutex translation_mutex;  // The memory estimate covers one translation.
  std::mutex cache_mutex;
  std::map<CacheKey, CacheEntry> cache;
  std::optional<Runtime> runtime;
  // By input, the layer count and its reader.
  std::map<ProbeInput, std::pair<int, Result<ProbeFeatureReader>>> readers;
  // A pass leaves thread-local buffers on the thread that drives it, so only one thread does.
  boost::asio::thread_pool model_thread{1};
};

Runtime& RequestRouter::State::GetRuntime() {
  if (!runtime) {
    runtime.emplace(*model, thread_count);
    runtime->memory.Reserve(runtime->pool, kIdleMemoryBytes);
    runtime->wait_until_runnable = [this]() -> Status {
      if (is_stopping) return MakeError(ErrorCode::kCancelled, "the node is stopping");
      return {};
    };
  }
  return *runtime;
}

const Result<ProbeFeatureReader>& RequestRouter::State::GetReader(ProbeInput input,
                                                                  int layer_count) {
  if (!readers.contains(input) || readers.at(input).first != layer_count) {
    readers.erase(input);
    readers.try_emplace(input, layer_count,
                        ProbeFeatureReader::Create(GetRuntime(), input, layer_count));
  }
  return readers.at(input).second;
}

// Returns the bytes of each text's Logits.
Result<std::vector<std::string>> RequestRouter::State::ComputeLogits(const ModelTask& task,
                                                                     const LinearProbe& probe) {
  const Result<ProbeFeatureReader>& reader =
      GetReader(task.kind == ModelTaskKind::kLineProbe ? ProbeInput::kLine : ProbeInput::kRequest,
                probe.layer_count);
  if (!reader) return std::unexpected(reader.error());
  std::vector<std::vector<TokenId>> sequences;
  std::vector<size_t> text_indices;
  for (size_t index = 0; index < task.texts.size(); ++index) {
    Result<std::vector<TokenId>> tokens = reader->EncodeInput(task.texts[index]);
    if (!tokens) continue;
    sequences.push_back(*std::move(tokens));
    text_indices.push_back(index);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const auto features, reader->ComputeFeatures(sequences));
  std::vector<std::string> outputs(task.texts.size());
  for (size_t index = 0; index < features.size(); ++index) {
    for (const ProbeHead& head : probe.heads) {
      const double logit = head.ComputeLogit(features[index]);
      outputs[text_indices[index]] += ViewAsBytes(std::span(&logit, 1));
    }
  }
  return outputs;
}

ModelTaskResult RequestRouter::State::RunTask(const ModelTask& task, const LinearProbe& probe) {
  auto outputs = RunOnModelThread([&] { return ComputeLogits(task, probe); });
  if (outputs) return *std::move(outputs);
  spdlog::warn("the routing probe has failed: {}", outputs.error().message);
  return std::nullopt;
}

std::vector<Logits> RequestRouter::State::GetLogits(ModelTaskKind kind, const LinearProbe& probe,
                                                    const std::string& cache_scope,
                                                    std::span<const std::string_view> texts) {
  ModelTask task{kind, IdentifyProbe(*model, probe)};
  std::vector<CacheKey> keys;
  std::vector<Logits> logits;
  for (const std::string_view text : texts) {
    keys.emplace_back(cache_scope, ComputeSha256(fmt::format("{} {} {}", std::to_underlying(kind),
                                                             task.model_id, text)));
    const std::scoped_lock lock(cache_mutex);
    const auto entry = cache.find(keys.back());
    logits.push_back(entry == cache.end() ? Logits() : entry->second.logits);
    if (logits.back().empty()) task.texts.emplace_back(text);
  }
  const ModelTaskResult outputs =
      task.texts.empty() ? std::nullopt : dispatch_task(task, [&] { return RunTask(task, probe); });
  if (outputs && outputs->size() == task.texts.size()) {
    auto output = outputs->begin();
    for (Logits& text_logits : logits) {
      if (text_logits.empty()) text_logits = ParseLogits(*output++, probe.heads.size());
    }
  }
  const std::scoped_lock lock(cache_mutex);
  for (size_t index = 0; index < keys.size(); ++index)
    cache[keys[index]] = {logits[index], Clock::now()};
  while (cache.size() > kMaxCacheEntryCount) {
    cache.erase(std::ranges::min_element(
        cache, {}, [](const auto& entry) { return entry.second.last_use_time; }));
  }
  return logits;
}

// The ends of a long checklist show its kind, but not that passages would suffice.
RequestClass RequestRouter::State::ClassifyLongRequest(const RoutingProbe& probe,
                                                       const std::string& cache_scope,
                                                       const std::string& request) {
  if (request.size() <= 2 * kRequestEndByteCount || request.size() > kMaxDigestRequestByteCount ||
      probe.request_probe.heads.size() == kRequestHeadCount)
    return {};
  const std::string ends = request.substr(0, kRequestEndByteCount) + " ... " +
                           request.substr(request.size() - kRequestEndByteCount);
  const std::vector<std::string_view> texts = {ends};
  const RequestClass result = ConvertRequestLogits(
      GetLogits(ModelTaskKind::kRequestProbe, probe.request_probe, cache_scope, texts).front(),
      probe.request_probe.threshold);
  return {.refers_to_pasted_text = result.refers_to_pasted_text,
          .whole_document_kind = result.whole_document_kind};
}

// Each token is a task of its own, so that other requests' probes run between them.
std::string RequestRouter::State::TranslateRequest(std::string_view request) {
  const std::scoped_lock lock(translation_mutex);
  std::optional<RequestTranslation> translation;
  RunOnModelThread([&] { translation.emplace(GetRuntime(), request); });
  Result<bool> is_complete = false;
  while (is_complete && !*is_complete)
    is_complete = RunOnModelThread([&] { return translation->GenerateToken(); });
  std::string text = is_complete ? translation->GetText() : "";
  RunOnModelThread([&] { translation.reset(); });
  return text;
}

RequestRouter::RequestRouter(std::shared_ptr<const Model> model, int thread_count,
                             ModelTaskDispatcher dispatch_task)
    : state_(std::make_unique<State>(std::move(model), thread_count, std::move(dispatch_task))) {}

RequestRouter::~RequestRouter() { state_->is_stopping = true; }

int64_t RequestRouter::EstimateMemoryBytes(const ModelShape& shape) {
  // A row's residual stream, queries, attention state and feed-forward activations.
  constexpr int64_t kRowBytesPerHiddenValue = 48;
  const RoutingProbe probe = BuildEmptyRoutingProbe(shape);
  return kMaxCacheBytes + kIdleMemoryBytes + RequestTranslation::EstimateCacheBytes(shape) +
         kRowBytesPerHiddenValue * shape.hidden_size * HiddenStateReader::kMaxBatchRowCount +
         ProbeFeatureReader::EstimateCacheBytes(shape, ProbeInput::kRequest,
                                                probe.request_probe.layer_count) +
         ProbeFeatureReader::EstimateCacheBytes(shape, ProbeInput::kLine,
                                                probe.line_probe.layer_count);
}

void RequestRouter::PrepareProbe(const std::shared_ptr<const RoutingProbe>& probe) {
  if (!probe || !probe->IsUsable(state_->model->config.shape) ||
      state_->latest_probe.ReplaceValue(probe))
    return;
  boost::asio::post(state_->model_thread, std::packaged_task([state = state_.get(), probe] {
                      state->GetReader(ProbeInput::kLine, probe->line_probe.layer_count);
                      state->GetReader(ProbeInput::kRequest, probe->request_probe.layer_count);
                      state->has_readers = true;
                    }));
}

RoutingOptions RequestRouter::BuildRoutingOptions(const std::shared_ptr<const RoutingProbe>& probe,
                                                  const std::string& cache_scope) {
  if (!probe || !probe->IsUsable(state_->model->config.shape)) return {};
  const auto classify_lines = [this, probe, cache_scope](std::span<const std::string_view> lines) {
    const auto logits =
        state_->GetLogits(ModelTaskKind::kLineProbe, probe->line_probe, cache_scope, lines);
    std::vector<LineRole> roles(lines.size());
    for (size_t index = 0; index < roles.size(); ++index)
      roles[index] = ConvertLineLogits(logits[index], probe->line_probe.threshold);
    return roles;
  };
  const auto classify_requests = [this, probe, cache_scope](std::span<const std::string> texts) {
    const auto logits =
        state_->GetLogits(ModelTaskKind::kRequestProbe, probe->request_probe, cache_scope,
                          std::vector<std::string_view>(texts.begin(), texts.end()));
    std::vector<RequestClass> classes(texts.size());
    for (size_t index = 0; index < classes.size(); ++index) {
      classes[index] = ConvertRequestLogits(logits[index], probe->request_probe.threshold);
      if (logits[index].empty())
        classes[index] = state_->ClassifyLongRequest(*probe, cache_scope, texts[index]);
    }
    return classes;
  };
  // A translation that has lost the topic, such as "What is a contract?", is not about passages.
  const auto translate_request = [this, classify_requests](std::string_view request) {
    const std::string text = state_->TranslateRequest(request);
    return !text.empty() && classify_requests({&text, 1}).front().scope == RequestScope::kPassages
               ? text
               : "";
  };
  return {.classify_lines = classify_lines,
          .classify_requests = classify_requests,
          .translate_request = translate_request,
          .checks_record_lists = true};
}

ModelTaskResult RequestRouter::RunPeerTask(const ModelTask& task) {
  if (!state_->has_readers) return std::nullopt;
  const std::shared_ptr<const RoutingProbe> probes = state_->latest_probe.GetValue();
  const LinearProbe& probe =
      task.kind == ModelTaskKind::kLineProbe ? probes->line_probe : probes->request_probe;
  if (task.model_id != IdentifyProbe(*state_->model, probe)) return std::nullopt;
  return state_->RunTask(task, probe);
}

void RequestRouter::EraseScope(const std::string& cache_scope) {
  const std::scoped_lock lock(state_->cache_mutex);
  std::erase_if(state_->cache, [&](const auto& entry) { return entry.first.first == cache_scope; });
}

void RequestRouter::EraseEntriesUnusedSince(Clock::time_point time) {
  const std::scoped_lock lock(state_->cache_mutex);
  std::erase_if(state_->cache,
                [&](const auto& entry) { return entry.second.last_use_time <= time; });
}

}  // namespace seqsplit
