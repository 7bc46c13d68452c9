#include "search/context_prefetcher.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "base/crypto.h"
#include "base/time_zone.h"
#include "cluster/node_draw.h"
#include "cluster/planner/cost_model.h"
#include "library/file_label.h"
#include "search/context_selection.h"
#include "selection/prompt_layout.h"

namespace seqsplit {
namespace {

using namespace std::chrono_literals;

// A shorter document is read within the default deadline.
constexpr size_t kMinTokenCount = 1024;
constexpr auto kIdleInterval = 1s;
constexpr auto kBusyInterval = 50ms;
// The interval doubles with each prefill of one key, whatever made that necessary.
constexpr auto kFirstRetryInterval = 2s;
constexpr auto kMaxRetryInterval = 6h;
constexpr int64_t kSecondsPerDay = 86'400;
constexpr size_t kPromptVersionBytes = 8;

}  // namespace

ContextPrefetcher::ContextPrefetcher(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      change_listener_(dependencies_.library.WatchChanges([this] { has_library_changed_ = true; })),
      thread_(std::bind_front(&ContextPrefetcher::RunUpdates, this)) {}

void ContextPrefetcher::SetNodeState(NodeState state) {
  state_.ReplaceValue(std::make_shared<const NodeState>(std::move(state)));
}

void ContextPrefetcher::RunUpdates(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  while (!stop_token.stop_requested()) {
    const Result<bool> has_work = UpdateContexts(stop_token);
    if (!has_work) spdlog::debug("stored contexts are not updated: {}", has_work.error().message);
    stop_condition.wait_for(lock, stop_token,
                            has_work.value_or(false) ? kBusyInterval : kIdleInterval,
                            [] { return false; });
  }
}

Result<bool> ContextPrefetcher::UpdateContexts(const std::stop_token& stop_token) {
  const std::shared_ptr<const NodeState> state = state_.GetValue();
  if (std::ranges::count(state->storage_nodes, dependencies_.node_id) == 0) return false;
  ClusterClient& client = dependencies_.client;
  SEQSPLIT_ASSIGN_OR_RETURN(const StoredContextsListed listed,
                            client.RunCall<StoredContextsListed>(SelectStoredContextsCall{}));
  if (listed.is_writing) return true;
  if (dependencies_.limit_bytes == 0 && listed.contexts.empty()) return false;
  if (has_library_changed_.exchange(false) || !share_.is_complete ||
      share_.storage_nodes != state->storage_nodes) {
    share_ = {};
    SEQSPLIT_ASSIGN_OR_RETURN(share_, ListDocuments(*state));
  }
  const auto& [storage_nodes, documents, is_complete] = share_;
  SEQSPLIT_ASSIGN_OR_RETURN(const ChatOptions options, UpdatePromptVersion(*state));

  const double max_bytes_per_token =
      CostModel(dependencies_.model.config.shape, {}).GetRowBytesPerToken();
  std::vector<ContextCandidate> candidates;
  for (const Document& document : documents) {
    const FileInfo& file = *document.file;
    // The prompt has the file's label.
    const std::string label = GetFileLabel(file);
    const std::string version =
        file.rename_count == 0 && label == file.name
            ? file.id
            : fmt::format("{}.{:.16}", file.id, EncodeHex(ComputeSha256(label)));
    ContextCandidate& candidate = candidates.emplace_back(ContextCandidate{
        fmt::format("{}{}/{}/{}", kStoredContextKeyPrefix, file.owner_id, version, prompt_version_),
        static_cast<int64_t>(max_bytes_per_token * static_cast<double>(file.token_count))});
    if (const auto stored = listed.contexts.find(candidate.key);
        stored != listed.contexts.end() && stored->second.is_complete) {
      candidate.byte_count = stored->second.byte_count;
      candidate.is_stored = true;
    }
    const auto attempt = attempts_.find(candidate.key);
    candidate.can_be_computed =
        is_complete && state->is_idle &&
        (attempt == attempts_.end() || Clock::now() >= attempt->second.retry_time);
  }
  ContextSelection selection = SelectContexts(candidates, ComputeLimitBytes(listed));
  // While nodes start, a file can be missing from the lists although it has not been deleted.
  for (const auto& [key, stored] : listed.contexts) {
    if (!is_complete && key.ends_with(prompt_version_)) selection.kept_keys.insert(key);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const StoredContextsListed kept,
                            client.RunCall<StoredContextsListed>(
                                SelectStoredContextsCall{std::move(selection.kept_keys)}));
  document_count_ = documents.size();
  stored_count_ = std::ranges::count_if(kept.contexts,
                                        [](const auto& entry) { return entry.second.is_complete; });
  if (!selection.next_index) return false;

  const std::string& key = candidates[*selection.next_index].key;
  const Status status =
      PrefillDocument(*documents[*selection.next_index].file, key, options, stop_token);
  Attempt& attempt = attempts_[key];
  attempt.retry_interval = std::clamp<Clock::duration>(2 * attempt.retry_interval,
                                                       kFirstRetryInterval, kMaxRetryInterval);
  attempt.retry_time = Clock::now() + attempt.retry_interval;
  SEQSPLIT_RETURN_IF_ERROR(status);
  return true;
}

Result<ContextPrefetcher::Share> ContextPrefetcher::ListDocuments(const NodeState& state) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto matters, dependencies_.library.ListAllMatters());
  const size_t max_token_count = dependencies_.model.config.shape.max_position_count;
  std::vector<Document> documents;
  bool is_complete = true;
  for (const Matter& matter : matters) {
    SEQSPLIT_ASSIGN_OR_RETURN(const ReachableFiles reachable,
                              dependencies_.library.ListReachableFiles(matter.id));
    is_complete = is_complete && reachable.is_complete;
    for (const auto& [id, file] : reachable.table->files) {
      if (file->token_count >= kMinTokenCount && file->token_count < max_token_count &&
          DrawNode(
              state.storage_nodes, id, [](const NodeId&) { return 1.0; }) ==
              dependencies_.node_id) {
        documents.push_back({file, matter.last_active_unix_ms / 1000 / kSecondsPerDay});
      }
    }
  }
  // A finer time of activity would make matters displace each other all day.
  std::ranges::stable_sort(documents, std::greater(), [](const Document& document) {
    return std::pair(document.matter_activity_day, document.file->created_unix_ms);
  });
  return Share{state.storage_nodes, std::move(documents), is_complete};
}

Result<ChatOptions> ContextPrefetcher::UpdatePromptVersion(const NodeState& state) {
  const std::shared_ptr<const ClusterSettings> settings = dependencies_.service.GetSettings();
  const std::time_t now = std::time(nullptr);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto offset, GetUtcOffset(settings->time_zone, now));
  // A template that prints more than the date never gets a cache hit, so the day's start suffices.
  ChatOptions options{.unix_time_s = (now + offset.count()) / kSecondsPerDay * kSecondsPerDay};
  const ChatMessage message{"user", "?"};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<TokenId> tokens,
                            dependencies_.model.tokenizer.EncodeChat({&message, 1}, options));
  Sha256 hash;
  hash.Update(ViewAsBytes(std::span(tokens)));
  // A plan is reused only if the table and the floor still permit it.
  hash.Update(fmt::format("{} {} {}", dependencies_.model.config.shape.model_hash, kNumericsVersion,
                          settings->accuracy_floor));
  for (const CalibratedSettings& step : settings->calibration.compression_steps)
    hash.Update(ComputePlanId({.compression = step.compression}));
  if (state.worker_exclusion_hash != 0) hash.Update(std::to_string(state.worker_exclusion_hash));
  const std::string version = EncodeHex(hash.Finish().substr(0, kPromptVersionBytes));
  if (std::exchange(prompt_version_, version) != version) attempts_.clear();
  return options;
}

int64_t ContextPrefetcher::ComputeLimitBytes(const StoredContextsListed& listed) const {
  std::error_code
      ignored_error;  // The result is then the maximum, and the write reports the cause.
  uintmax_t half_bytes =
      std::filesystem::space(dependencies_.data_directory, ignored_error).available / 2;
  for (const auto& [key, stored] : listed.contexts) half_bytes += stored.byte_count / 2;
  return static_cast<int64_t>(std::min<uintmax_t>(dependencies_.limit_bytes, half_bytes));
}

Status ContextPrefetcher::PrefillDocument(const FileInfo& file, const std::string& key,
                                          const ChatOptions& options,
                                          const std::stop_token& stop_token) {
  const Tokenizer& tokenizer = dependencies_.model.tokenizer;
  SEQSPLIT_ASSIGN_OR_RETURN(const FileText text, dependencies_.library.ReadText(file));
  ChatMessage message{"user", FormatFilePart(GetFileLabel(file), text.text)};
  message.file_ranges = {{0, message.content.size()}};
  PrefillCall call{.principal = file.owner_id,
                   .cache_scope = GetMatterScope(file.owner_id),
                   .context_tags = ListContextTags(file)};
  call.context_tags.push_back(key);
  SEQSPLIT_ASSIGN_OR_RETURN(call.prompt_tokens, tokenizer.EncodeChatPrefix({&message, 1}, options));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto prompt, tokenizer.BuildChatPrompt({&message, 1}, options));
  const PromptMessage located =
      LocatePromptMessage(message.role, prompt.message_ranges.at(0), message.file_ranges, 0);
  call.document_ranges = ListCertainDocumentRanges(tokenizer, call.prompt_tokens, {&located, 1});

  const auto promise = std::make_shared<std::promise<Status>>();
  std::future<Status> outcome = promise->get_future();
  const CallId call_id =
      dependencies_.service.StartCall(std::move(call), [promise](const ClientEvent& event) {
        if (const auto* failure = std::get_if<CallFailed>(&event))
          promise->set_value(std::unexpected(failure->error));
        if (std::holds_alternative<PrefillCompleted>(event)) promise->set_value({});
      });
  while (outcome.wait_for(4 * kBusyInterval) != std::future_status::ready) {
    const auto reachable = dependencies_.library.ListReachableFiles(file.owner_id);
    const bool is_deleted = reachable && !reachable->table->files.contains(file.id);
    if (!is_deleted && !stop_token.stop_requested() && !state_.GetValue()->is_draining) continue;
    dependencies_.service.CloseCall(call_id);
    return MakeError(ErrorCode::kCancelled, "the file is deleted, or this node is draining");
  }
  return outcome.get();
}

}  // namespace seqsplit
