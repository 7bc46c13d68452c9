// The routes that process a prompt without generating an answer.

#include "api/file_parts.h"
#include "api/generation_request.h"
#include "api/message_parser.h"
#include "api/route.h"

namespace seqsplit {
namespace {

using nlohmann::json;

ApiResult<std::vector<TokenId>> EncodeTokenizeRequest(const RequestContext& context,
                                                      const json& body) {
  RequestFields fields(body);
  fields.GetString("model");
  const std::optional<std::string> text = fields.GetString("text");
  const json* messages = fields.GetJson("messages");
  SEQSPLIT_ASSIGN_OR_RETURN(const ChatOptions options, ParseChatOptions(fields));
  if (text.has_value() == (messages != nullptr)) {
    fields.RejectValue("text", "set if and only if 'messages' is not");
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  if (text) return context.services.tokenizer.EncodeText(*text);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto parsed_messages, ParseMessages(messages, "messages"));
  return context.services.tokenizer.EncodeChat(parsed_messages, options);
}

struct PrefillRequest {
  std::vector<TokenId> tokens;
  bool is_streamed = false;
};

ApiResult<PrefillRequest> ParsePrefillRequest(const RequestContext& context, const json& body) {
  RequestFields fields(body);
  fields.GetString("model");
  const bool is_streamed = fields.GetBool("stream").value_or(false);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto messages,
                            ParseMessages(fields.GetJson("messages"), "messages"));
  SEQSPLIT_ASSIGN_OR_RETURN(const ChatOptions options, ParseChatOptions(fields));
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<TokenId> tokens,
                            context.services.tokenizer.EncodeChatPrefix(messages, options));
  SEQSPLIT_RETURN_IF_ERROR(
      CheckContextLength(tokens.size(), 1, context.services.settings.context_token_limit));
  return PrefillRequest{std::move(tokens), is_streamed};
}

json FormatPrefillEvent(const ClientEvent& event, size_t prompt_token_count) {
  if (const auto* advanced = std::get_if<PrefillAdvanced>(&event)) {
    return {{"progress", advanced->completed_share}};
  }
  if (const auto* failure = std::get_if<CallFailed>(&event)) {
    return {{"error", FormatErrorJson(ConvertCallFailure(*failure))}};
  }
  return {{"prompt_tokens", prompt_token_count},
          {"cached_tokens", std::get<PrefillCompleted>(event).cached_token_count}};
}

RouteResult TokenizePrompt(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, co_await ParseBodyAndConvertFiles(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<TokenId> tokens,
                               EncodeTokenizeRequest(context, body));
  co_return BuildJsonResponse({{"tokens", tokens},
                               {"count", tokens.size()},
                               {"max_model_len", context.services.settings.context_token_limit}});
}

RouteResult PrefillPrompt(RequestContext& context) {
  using Clock = PendingCall::Clock;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, co_await ParseBodyAndConvertFiles(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const PrefillRequest request, ParsePrefillRequest(context, body));
  const auto strand = co_await boost::asio::this_coro::executor;
  PendingCall pending(
      strand, context.services.cluster,
      PrefillCall{request.tokens, context.principal.id, context.principal.GetCacheScope()});
  while (true) {
    const std::optional<ClientEvent> event = co_await pending.WaitForEvent(
        request.is_streamed ? Clock::now() + kKeepAliveInterval : Clock::time_point::max());
    const bool is_final = event && IsFinalEvent(*event);
    json data;
    if (event) {
      const auto* failure = std::get_if<CallFailed>(&*event);
      if (failure != nullptr && context.exchange.GetSentStatus() == 0) {
        co_return std::unexpected(ConvertCallFailure(*failure));
      }
      data = FormatPrefillEvent(*event, request.tokens.size());
    }
    if (request.is_streamed) {
      std::string output = event ? FormatDataEvent(data) : std::string(kKeepAliveComment);
      co_await context.exchange.SendEvents(std::move(output));
    }
    if (is_final) co_return BuildJsonResponse(data);
  }
}

}  // namespace

std::vector<Route> BuildPromptRoutes() {
  return {{"POST", "/v1/tokenize", Access::kUser, TokenizePrompt},
          {"POST", "/v1/prefill", Access::kUser, PrefillPrompt}};
}

}  // namespace seqsplit
