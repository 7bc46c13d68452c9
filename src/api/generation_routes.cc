// The routes that generate an answer or resume one.

#include <limits>

#include "api/answer_delivery.h"
#include "api/chat_format.h"
#include "api/file_parts.h"
#include "api/generation_request.h"
#include "api/responses_format.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxIdempotencyKeyBytes = 255;
constexpr int kMaxEventIndex = std::numeric_limits<int>::max() / 2;

RouteResult GenerateAnswer(RequestContext& context, GenerationRequest request,
                           AnswerFormat& format) {
  const ApiServices& services = context.services;
  const std::string idempotency_key = context.GetRequest().GetHeader("idempotency-key");
  if (idempotency_key.size() > kMaxIdempotencyKeyBytes || !IsValidUtf8(idempotency_key)) {
    co_return MakeApiError(
        400, "invalid_value",
        fmt::format("Idempotency-Key must be at most {} bytes of UTF-8.", kMaxIdempotencyKeyBytes));
  }
  const bool is_streamed = request.is_streamed;
  request.metadata.model_name = services.settings.model_name;
  request.metadata.vocabulary_id = services.vocabularies.GetCurrentId();
  SEQSPLIT_ASSIGN_OR_CO_RETURN(GenerateCall call,
                               BuildGenerateCall(std::move(request), services.tokenizer,
                                                 services.settings.context_token_limit));
  call.header.set_principal(context.principal.id);
  call.header.set_cache_scope(context.principal.GetCacheScope());
  call.header.set_idempotency_key(idempotency_key);
  call.elapsed =
      std::chrono::floor<Duration>(std::chrono::steady_clock::now() - context.last_byte_time);
  co_return co_await DeliverAnswer(context, std::move(call), format, is_streamed);
}

RouteResult ResumeAnswer(RequestContext& context, AnswerFormat& format) {
  return DeliverAnswer(context, ResumeCall{context.id, context.principal.id}, format,
                       /*is_streamed=*/true);
}

RouteResult ReadAnswer(const RequestContext& context, const AnswerFormat& format) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await context.ReadRecord());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, record));
  co_return BuildJsonResponse(format.FormatBody(answer));
}

// Returns the number of the last event that the client has, or -1. A token's event has the number
// `first_token_number` plus its index. An EventSource that reconnects repeats its URL and adds
// Last-Event-ID, so the header takes precedence over the query.
ApiResult<int> ParseResumePosition(const RequestContext& context, int first_token_number) {
  const std::string event_id = context.GetRequest().GetHeader("last-event-id");
  if (event_id.empty()) {
    const std::string text = context.GetRequest().GetQueryValue("starting_after");
    return text.empty() ? -1 : ParseInteger("starting_after", text, -1, kMaxEventIndex);
  }
  const std::string prefix = context.id + ":";
  if (!event_id.starts_with(prefix)) {
    return MakeApiError(400, "invalid_value",
                        "Last-Event-ID must be RESPONSE_ID:INDEX, with the ID in the path.");
  }
  SEQSPLIT_ASSIGN_OR_RETURN(
      const int index,
      ParseInteger("Last-Event-ID", event_id.substr(prefix.size()), 0, kMaxEventIndex));
  return first_token_number + index;
}

// Returns the messages of an earlier response's prompt, followed by its answer.
Awaitable<ApiResult<std::vector<ChatMessage>>> ReadConversation(const RequestContext& context,
                                                                std::string response_id) {
  ApiResult<RecordRead> record =
      co_await context.RunCall<RecordRead, ReadRecordCall>(response_id, context.principal.id);
  if (!record) {
    record.error().parameter = "previous_response_id";
    co_return std::unexpected(record.error());
  }
  if (record->state == RecordState::kInProgress) {
    co_return MakeApiError(400, "previous_response_in_progress",
                           "The previous response is unfinished. Resume it or cancel it first.",
                           "previous_response_id");
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, *record));
  std::vector<ChatMessage> messages = answer.RestorePromptMessages();
  messages.push_back({.role = "assistant", .content = answer.GetText()});
  co_return messages;
}

RouteResult CreateChatCompletion(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, co_await ParseBodyAndConvertFiles(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(GenerationRequest request, ParseChatRequest(body));
  ChatFormat format;
  co_return co_await GenerateAnswer(context, std::move(request), format);
}

RouteResult RetrieveChatCompletion(RequestContext& context) {
  const ChatFormat format;
  co_return co_await ReadAnswer(context, format);
}

RouteResult ResumeStream(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const int starting_after, ParseResumePosition(context, 0));
  ChatFormat format(starting_after);
  co_return co_await ResumeAnswer(context, format);
}

RouteResult CreateResponse(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const json body, co_await ParseBodyAndConvertFiles(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(GenerationRequest request, ParseResponsesRequest(body));
  if (const auto& previous_id = request.metadata.previous_response_id) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<ChatMessage> history,
                                 co_await ReadConversation(context, *previous_id));
    request.messages.insert(request.messages.begin(), history.begin(), history.end());
  }
  ResponsesFormat format;
  co_return co_await GenerateAnswer(context, std::move(request), format);
}

RouteResult RetrieveResponse(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(
      const int starting_after,
      ParseResumePosition(context, ResponsesFormat::kFirstTokenSequenceNumber));
  ResponsesFormat format(starting_after);
  if (context.GetRequest().GetQueryValue("stream") == "true") {
    co_return co_await ResumeAnswer(context, format);
  }
  co_return co_await ReadAnswer(context, format);
}

}  // namespace

std::vector<Route> BuildGenerationRoutes() {
  return {{"POST", "/v1/chat/completions", Access::kUser, CreateChatCompletion},
          {"GET", "/v1/chat/completions/{id}", Access::kUser, RetrieveChatCompletion},
          {"GET", "/v1/streams/{id}", Access::kUser, ResumeStream},
          {"POST", "/v1/responses", Access::kUser, CreateResponse},
          {"GET", "/v1/responses/{id}", Access::kUser, RetrieveResponse}};
}

}  // namespace seqsplit
