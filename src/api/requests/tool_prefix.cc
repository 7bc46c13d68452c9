#include "api/requests/tool_prefix.h"

#include <utility>

#include "api/library/shared_prefix.h"

namespace seqsplit {
namespace {

constexpr size_t kMinPrefixTokenCount = 512;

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
  const ApiServices& services = context.services;
  const auto encode_prefix = [&] {
    return services.tokenizer.EncodeChatPrefix(messages_, options_);
  };
  Result<std::vector<TokenId>> tokens = co_await context.RunOnWorker(encode_prefix);
  if (!tokens || tokens->size() < kMinPrefixTokenCount ||
      std::ssize(*tokens) >= services.settings.context_token_limit) {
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
