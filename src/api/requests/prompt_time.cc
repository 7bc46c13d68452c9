#include "api/requests/prompt_time.h"

#include "base/time_zone.h"

namespace seqsplit {
namespace {

// A conversation that is not found in this time gets today's date, which costs at most its cache.
constexpr auto kRecordListTimeout = std::chrono::seconds(1);

// Searches the principal's records, for a turn that another node has served.
Awaitable<std::optional<std::time_t>> FindRecordedTime(const RequestContext& context,
                                                       std::string prompt_key) {
  const auto strand = co_await boost::asio::this_coro::executor;
  const ListRecordsCall call{
      .principal = context.principal.GetRecordOwner(), .limit = 1, .prompt_key = prompt_key};
  PendingCall pending(strand, context.services.cluster, call);
  const std::optional<ClientEvent> event =
      co_await pending.WaitForEvent(PendingCall::Clock::now() + kRecordListTimeout);
  const auto* listed = event ? std::get_if<RecordsListed>(&*event) : nullptr;
  if (listed == nullptr) co_return std::nullopt;
  for (const RecordListEntry& entry : listed->records) {
    auto listed_metadata = nlohmann::json::parse(entry.listed_metadata);
    nlohmann::json& time = listed_metadata["prompt_time"];
    if (time["prompt_key"] == prompt_key) co_return time["local_time_s"].get<std::time_t>();
  }
  co_return std::nullopt;
}

}  // namespace

Awaitable<ApiResult<std::optional<PromptTime>>> SelectPromptTime(
    const RequestContext& context, std::span<const ChatMessage> messages, ChatOptions& options) {
  ApiServices& services = context.services;
  if (!services.tokenizer.IsUsedByChatTemplate("strftime_now")) co_return std::nullopt;
  const ConversationKeys keys = co_await context.RunOnWorker([&] {
    return ComputeConversationKeys(context.principal.GetPrivateScope(), messages, options);
  });
  std::optional<std::time_t>& time = options.unix_time_s;
  if (!time && !keys.previous_prompt_key.empty()) {
    time = services.conversation_times.FindTime(keys.previous_prompt_key);
    if (!time) time = co_await FindRecordedTime(context, keys.previous_prompt_key);
  }
  if (!time) {
    const std::time_t now = std::time(nullptr);
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::chrono::seconds offset,
                                 GetUtcOffset(services.cluster.GetSettings()->time_zone, now));
    time = services.conversation_times.SelectStartTime(keys, now + offset.count());
  }
  if (!keys.opening_key.empty()) services.conversation_times.StoreTime(keys.opening_key, *time);
  co_return PromptTime{keys.prompt_key, *time};
}

}  // namespace seqsplit
