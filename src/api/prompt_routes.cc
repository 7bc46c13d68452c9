// The routes that process a prompt without generating an answer.

#include "api/generation_request.h"
#include "api/message_parser.h"
#include "api/route.h"

namespace seqsplit {
namespace {

using nlohmann::json;

ApiResult<std::vector<TokenId>> EncodeTokenizeRequest(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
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

ApiResult<std::vector<TokenId>> EncodePrefillRequest(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  fields.GetString("model");
  SEQSPLIT_ASSIGN_OR_RETURN(const auto messages,
                            ParseMessages(fields.GetJson("messages"), "messages"));
  SEQSPLIT_ASSIGN_OR_RETURN(const ChatOptions options, ParseChatOptions(fields));
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<TokenId> tokens,
                            context.services.tokenizer.EncodeChatPrefix(messages, options));
  SEQSPLIT_RETURN_IF_ERROR(
      CheckContextLength(tokens.size(), 1, context.services.settings.context_token_limit));
  return tokens;
}

RouteResult TokenizePrompt(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<TokenId> tokens, EncodeTokenizeRequest(context));
  co_return BuildJsonResponse({{"tokens", tokens},
                               {"count", tokens.size()},
                               {"max_model_len", context.services.settings.context_token_limit}});
}

RouteResult PrefillPrompt(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<TokenId> tokens, EncodePrefillRequest(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const PrefillCompleted completed,
      (co_await context.RunCall<PrefillCompleted, PrefillCall>(tokens, context.principal.id)));
  co_return BuildJsonResponse(
      {{"prompt_tokens", tokens.size()}, {"cached_tokens", completed.cached_token_count}});
}

}  // namespace

std::vector<Route> BuildPromptRoutes() {
  return {{"POST", "/v1/tokenize", Access::kUser, TokenizePrompt},
          {"POST", "/v1/prefill", Access::kUser, PrefillPrompt}};
}

}  // namespace seqsplit
