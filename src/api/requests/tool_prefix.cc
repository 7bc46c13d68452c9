#include "api/requests/tool_prefix.h"

#include <utility>

#include "api/library/shared_prefix.h"

namespace seqsplit {
namespace {

constexpr size_t kMinPrefixTokenCount = 512;
constexpr std::time_t kRefusalLifetimeSeconds = 3600;

// Stores a refusal for `key`, and returns whether it had another within its lifetime.
bool StoreRefusal(ConversationTimes& refusal_times, const std::string& key) {
  const std::time_t now = std::time(nullptr);
  const std::optional<std::time_t> previous_time = refusal_times.FindTime(key);
  refusal_times.StoreTime(key, now);
  return previous_time && now - *previous_time < kRefusalLifetimeSeconds;
}

}  // namespace

ToolPrefix::ToolPrefix(const GenerationRequest& request) {
  if (request.chat_options.tools_json.empty() || !request.metadata.is_stored) return;
  for (const ChatMessage& message : request.messages) {
    if (message.role != "system") break;
    messages_.push_back(message);
  }
  messages_.push_back({.role = "user"});
  options_ = request.chat_options;
  options_.continues_last_message = false;
}

Awaitable<void> ToolPrefix::CacheAfterRefusal(const RequestContext& context,
                                              ApiError& error) const {
  if (messages_.empty() || (error.code != "busy" && error.code != "deadline_unreachable"))
    co_return;
  ApiServices& services = context.services;
  std::string tools_key;
  std::string prefix_key;
  const auto encode_prefix = [&] {
    tools_key = ComputeConversationKeys(context.principal.id, {}, options_).prompt_key;
    prefix_key = ComputeConversationKeys(context.principal.id, messages_, options_).prompt_key;
    return services.tokenizer.EncodeChatPrefix(messages_, options_);
  };
  Result<std::vector<TokenId>> tokens = co_await context.RunOnWorker(encode_prefix);
  if (!tokens || tokens->size() < kMinPrefixTokenCount ||
      std::ssize(*tokens) >= services.settings.context_token_limit) {
    co_return;
  }
  const bool has_same_tools = StoreRefusal(services.tool_refusal_times, tools_key);
  const bool has_same_prefix = StoreRefusal(services.tool_refusal_times, prefix_key);
  if (has_same_tools && !has_same_prefix) {
    error.message += fmt::format(
        " (the {} tokens of the system message and the tool definitions are not cached, because "
        "the system message changes between requests; move what changes, such as the time, to the "
        "user's message)",
        tokens->size());
    co_return;
  }
  error.message += fmt::format(
      " (the {} tokens of the tool definitions are being cached for a retry)", tokens->size());
  std::vector<std::string> tags = BuildContextTags(context, *tokens);
  services.cluster.StartCall(PrefillCall{.prompt_tokens = *std::move(tokens),
                                         .principal = context.principal.GetRecordOwner(),
                                         .cache_scope = context.principal.GetCacheScope(),
                                         .context_tags = std::move(tags)},
                             [](const ClientEvent&) {});
}

}  // namespace seqsplit
