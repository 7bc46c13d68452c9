// The routes that process a prompt without generating an answer.

#include <fmt/format.h>

#include "api/answers/generate_calls.h"
#include "api/library/shared_prefix.h"
#include "api/people/authentication.h"
#include "api/requests/chat_options.h"
#include "api/requests/file_parts.h"
#include "api/requests/number_instruction.h"
#include "api/requests/prompt_time.h"
#include "api/routes/route.h"

namespace seqsplit {
namespace {

using nlohmann::json;

struct PromptRequest {
  std::optional<std::string> text;  // In place of `messages`.
  std::vector<ChatMessage> messages;
  ChatOptions options;
  bool is_streamed = false;
};

ApiResult<PromptRequest> ParseCommonFields(const RequestContext& context, RequestFields& fields,
                                           PromptRequest request) {
  fields.GetString("model");
  SEQSPLIT_ASSIGN_OR_RETURN(request.options,
                            ParseChatOptions(fields, context.body, context.services.tokenizer));
  GenerationRequest conversation;
  SEQSPLIT_ASSIGN_OR_RETURN(
      conversation.structure_request,
      ParseStructureRequest(fields, context.body, ApiDialect::kChat,
                            context.services.tokenizer.GetToolCallSyntax(), request.options));
  SEQSPLIT_RETURN_IF_ERROR(request.text ? fields.Finish()
                                        : ParseConversation(fields, "messages", conversation));
  request.messages = std::move(conversation.messages);
  request.options.continues_last_message = conversation.chat_options.continues_last_message;
  return request;
}

ApiResult<PromptRequest> ParseTokenizeFields(const RequestContext& context, RequestFields& fields) {
  std::optional<std::string> text = fields.GetString("text");
  if (text.has_value() == (fields.GetJson("messages") != nullptr)) {
    fields.RejectValue("text", "set if and only if 'messages' is not");
  }
  return ParseCommonFields(context, fields, {.text = std::move(text)});
}

ApiResult<PromptRequest> ParsePrefillFields(const RequestContext& context, RequestFields& fields) {
  return ParseCommonFields(context, fields,
                           {.is_streamed = fields.GetBool("stream").value_or(false)});
}

Awaitable<ApiResult<PromptRequest>> ParseRequest(RequestContext& context,
                                                 decltype(&ParsePrefillFields) parse_fields) {
  PromptRequest request;
  const auto parse_request = [&](const json& body) -> ApiStatus {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto compilation_permit, context.CheckSchemas(body));
    RequestFields fields(body);
    SEQSPLIT_ASSIGN_OR_RETURN(request, parse_fields(context, fields));
    return {};
  };
  const ApiStatus status = co_await ParseBodyAndConvertFiles(context, parse_request);
  if (!status) co_return std::unexpected(status.error());
  const auto time = co_await SelectPromptTime(context, request.messages, request.options);
  if (!time) co_return std::unexpected(time.error());
  co_return request;
}

json FormatPrefillEvent(const ClientEvent& event, size_t prompt_token_count) {
  if (const auto* advanced = std::get_if<PrefillAdvanced>(&event)) {
    return {{"progress", advanced->completed_share},
            {"predicted_ms", advanced->predicted_time / std::chrono::milliseconds(1)}};
  }
  if (const auto* failure = std::get_if<CallFailed>(&event)) {
    return {{"error", FormatErrorJson(ConvertCallFailure(*failure))}};
  }
  return {{"prompt_tokens", prompt_token_count},
          {"cached_tokens", std::get<PrefillCompleted>(event).cached_token_count}};
}

ApiResult<HttpResponse> BuildTokenizeResponse(const ApiServices& services,
                                              const PromptRequest& request) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      const std::vector<TokenId> tokens,
      request.text
          ? services.tokenizer.EncodeText(*request.text)
          : services.tokenizer.EncodeChat(request.messages,
                                          AddNumberInstruction(request.options, request.messages)));
  // A JSON tree would take 16 bytes for each token.
  HttpResponse response = BuildJsonResponse(nullptr);
  response.body = fmt::format(R"({{"count":{},"max_model_len":{},"tokens":[{}]}})", tokens.size(),
                              services.settings.context_token_limit, fmt::join(tokens, ","));
  return response;
}

ApiResult<PrefillCall> PreparePrefix(RequestContext& context, const PromptRequest& request) {
  const ApiServices& services = context.services;
  const ChatOptions options = AddNumberInstruction(request.options, request.messages);
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<TokenId> tokens,
                            services.tokenizer.EncodeChatPrefix(request.messages, options));
  const std::vector<PromptMessage> messages =
      LocateChatMessages(services.tokenizer, request.messages, options);
  EmbedDocuments(context, tokens, messages);
  SEQSPLIT_RETURN_IF_ERROR(
      CheckContextLength(tokens.size(), 1, services.settings.context_token_limit));
  EncodeSharedPrefix(context, request.messages, request.options);
  return PrefillCall{tokens,
                     context.principal.GetRecordOwner(),
                     context.principal.GetCacheScope(),
                     ListCertainDocumentRanges(services.tokenizer, tokens, messages),
                     BuildContextTags(context, tokens),
                     /*ends_with_caller=*/request.is_streamed};
}

RouteResult TokenizePrompt(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const PromptRequest request,
                               co_await ParseRequest(context, ParseTokenizeFields));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(HttpResponse response, co_await context.RunOnWorker([&] {
    return BuildTokenizeResponse(context.services, request);
  }));
  // The reply replaces the text, and lasts until the client has read it.
  const size_t text_byte_count =
      request.text ? request.text->size() : CountContentBytes(request.messages);
  const ApiStatus status = co_await context.ReserveDerivedBytes(
      response.body.size() - std::min(response.body.size(), text_byte_count));
  if (!status) co_return std::unexpected(status.error());
  co_return std::move(response);
}

RouteResult PrefillPrompt(RequestContext& context) {
  using Clock = PendingCall::Clock;
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const PromptRequest request,
                               co_await ParseRequest(context, ParsePrefillFields));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const PrefillCall call,
      co_await context.RunOnWorker([&] { return PreparePrefix(context, request); },
                                   CountContentBytes(request.messages)));
  context.ReleaseBody();
  const auto strand = co_await boost::asio::this_coro::executor;
  PendingCall pending(strand, context.services.cluster, call);
  RevocationMonitor revocation_monitor(context.services.cluster, *context.access,
                                       call.context_tags);
  context.has_own_monitor = true;
  Clock::time_point comment_time = Clock::now() + kKeepAliveInterval;
  while (true) {
    std::optional<ClientEvent> event =
        co_await pending.WaitForEvent(revocation_monitor.GetNextCheckTime());
    if (const Status status = co_await revocation_monitor.CheckKey(); !status)
      event = CallFailed{status.error()};
    if (!event && Clock::now() < comment_time) continue;
    comment_time = Clock::now() + kKeepAliveInterval;
    const bool is_final = event && IsFinalEvent(*event);
    json data;
    if (event) {
      const auto* failure = std::get_if<CallFailed>(&*event);
      if (failure != nullptr && context.exchange.GetSentStatus() == 0) {
        co_return std::unexpected(ConvertCallFailure(*failure));
      }
      data = FormatPrefillEvent(*event, call.prompt_tokens.size());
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
