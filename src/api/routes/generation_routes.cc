// The routes that generate an answer or resume one.

#include <limits>

#include "api/answers/answer_delivery.h"
#include "api/answers/chat_format.h"
#include "api/answers/generate_calls.h"
#include "api/answers/responses_format.h"
#include "api/answers/turn_links.h"
#include "api/library/library_access.h"
#include "api/library/shared_prefix.h"
#include "api/requests/file_parts.h"
#include "api/requests/message_parser.h"
#include "api/requests/prompt_time.h"
#include "api/requests/record_key.h"
#include "api/requests/tool_prefix.h"
#include "api/search/file_search_tool.h"
#include "plan/weight_agreement.h"
#include "selection/selection_service.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxIdempotencyKeyBytes = 255;
constexpr int kMaxEventIndex = std::numeric_limits<int>::max() / 2;

// Unless `file_search` is null, it receives the request's tool of that type.
Awaitable<ApiResult<GenerationRequest>> ParseRequest(
    RequestContext& context, decltype(&ParseChatRequest) parse,
    std::optional<FileSearchTool>* file_search = nullptr) {
  GenerationRequest request;
  const auto parse_fields = [&](const json& body) -> ApiStatus {
    SEQSPLIT_ASSIGN_OR_RETURN(const auto compilation_permit, context.CheckSchemas(body));
    SEQSPLIT_ASSIGN_OR_RETURN(request, parse(body, context.body, context.services.tokenizer));
    return {};
  };
  const auto parse_request = [&](const json& body) -> ApiStatus {
    if (!context.GetRequest().GetHeader("idempotency-key").empty()) {
      // `body` has the text of each file in place of its bytes.
      SEQSPLIT_ASSIGN_OR_RETURN(json sent_body, context.ParseBody());
      context.request_identity = ComputeRequestIdentity(
          context.GetRequest().path, std::move(sent_body), context.body,
          context.services.tokenizer.IsUsedByChatTemplate("reasoning_effort"));
    }
    if (file_search == nullptr || !HasFileSearchTool(body)) return parse_fields(body);
    json other_fields = body;
    SEQSPLIT_ASSIGN_OR_RETURN(*file_search, ExtractFileSearchTool(other_fields, context.body));
    return parse_fields(other_fields);
  };
  const ApiStatus status = co_await ParseBodyAndConvertFiles(context, parse_request);
  if (!status) co_return std::unexpected(status.error());
  co_return std::move(request);
}

Awaitable<void> WarnIfThinkingIsUnavailable(RequestContext& context,
                                            const GenerationRequest& request) {
  if (!request.chat_options.enable_thinking) co_return;
  const bool has_switch = co_await context.RunOnWorker([&] {
    return context.services.tokenizer.HasThinkingSwitch(request.messages, request.chat_options);
  });
  if (!has_switch) {
    context.AddWarning("The model's chat template has no thinking switch for these messages.");
  }
}

bool IsValidIdempotencyKey(const std::string& key) {
  return key.size() <= kMaxIdempotencyKeyBytes && IsValidUtf8(key);
}

// No header has a line break, so a derived key differs from every client's own.
std::string GetChoiceKey(const std::string& idempotency_key, size_t choice_index) {
  if (idempotency_key.empty() || choice_index == 0) return idempotency_key;
  return fmt::format("{}\n{}", idempotency_key, choice_index);
}

// A log probability stays in memory until the reply has been sent. Most answers end long
// before their token limit, so a limit that allows too many is lowered instead of refused.
Awaitable<ApiStatus> ReserveLogprobs(RequestContext& context, std::span<GenerateCall> choices) {
  constexpr size_t kMaxSmallCount = 128 << 10;
  constexpr size_t kMaxChoiceCount = 350'000;  // The Responses API repeats them in four end events.
  const wire::SamplingSettings& first_sampling = choices.front().header.sampling();
  if (!first_sampling.logprobs()) co_return ApiStatus();
  const size_t count_per_token = 1 + first_sampling.top_logprob_count();
  const auto max_token_count = static_cast<int>(
      std::min(kMaxChoiceCount, kMaxRequestLogprobCount / choices.size()) / count_per_token);
  if (first_sampling.min_tokens() > max_token_count) {
    co_return MakeApiError(
        400, "invalid_value",
        fmt::format("With these log probabilities, 'min_tokens' must be at most {}.",
                    max_token_count),
        "min_tokens");
  }
  size_t total_count = 0;
  bool is_lowered = false;
  for (GenerateCall& call : choices) {
    wire::SamplingSettings& sampling = *call.header.mutable_sampling();
    is_lowered = is_lowered || sampling.max_tokens() > max_token_count;
    context.request_identity.requested_token_limits.insert(sampling.max_tokens());
    sampling.set_max_tokens(std::min(sampling.max_tokens(), max_token_count));
    total_count += sampling.max_tokens() * count_per_token;
  }
  if (is_lowered) {
    context.AddWarning(
        fmt::format("With these log probabilities, the token limit is {}.", max_token_count));
  }
  if (total_count <= kMaxSmallCount) co_return ApiStatus();
  SEQSPLIT_ASSIGN_OR_CO_RETURN(context.logprob_permit,
                               co_await context.services.logprob_quota.AcquirePermit(
                                   context.principal.id, total_count, context.flex_deadline));
  co_return ApiStatus();
}

ResponseAuthor DescribeAuthor(const RequestContext& context) {
  const Principal& person = context.principal;
  const UsedCredential& credential = person.credential;
  return {person.id,
          credential.registry_key,
          credential.secret_hash,
          credential.expiry_unix_ms,
          person.matter_id,
          context.access->ListMatterIds()};
}

RouteResult GenerateAnswer(RequestContext& context, GenerationRequest request,
                           AnswerFormat& format) {
  const ApiServices& services = context.services;
  if (!IsValidIdempotencyKey(context.GetRequest().GetHeader("idempotency-key"))) {
    co_return MakeApiError(
        400, "invalid_value",
        fmt::format("Idempotency-Key must be at most {} bytes of UTF-8.", kMaxIdempotencyKeyBytes));
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::string idempotency_key,
                               co_await SelectRecordKey(context));
  const bool is_streamed = request.is_streamed;
  if (!idempotency_key.empty() && !context.request_identity.has_seed) {
    request.sampling.set_seed(
        DeriveSeed(context.request_identity, context.principal.GetRecordOwner(), idempotency_key));
  }
  request.metadata.request_fingerprint = context.request_identity.fingerprint;
  request.metadata.normalized_fingerprint = context.request_identity.normalized_fingerprint;
  request.principal_id = context.principal.id;
  request.metadata.rotation_count = context.principal.rotation_count;
  request.metadata.first_readable_rotation = context.principal.GetRecordRotation();
  if (!context.principal.matter_id.empty()) request.metadata.author_id = context.principal.id;
  if (!request.metadata.earlier_turns)
    request.metadata.earlier_turns = LinkEarlierTurns(request.messages, /*previous=*/nullptr);
  if (request.metadata.is_background) request.metadata.author = DescribeAuthor(context);
  // Stores index the record by this key, and erase it with that blob; see
  // Replica::EraseConversation.
  if (context.review_step && context.review_step->file)
    request.metadata.earlier_turns = EarlierTurns{context.review_step->file->blob_id};
  if (context.review_step && request.metadata.user_metadata.contains("step_tag"))
    request.metadata.earlier_turns = EarlierTurns{request.metadata.user_metadata.at("step_tag")};
  request.metadata.model_name = services.settings.model_name;
  request.metadata.vocabulary_id = services.vocabularies.GetCurrentId();
  if (request.raw_prompts.empty()) {
    SEQSPLIT_ASSIGN_OR_CO_RETURN(
        request.metadata.prompt_time,
        co_await SelectPromptTime(context, request.messages, request.chat_options));
  }
  co_await WarnIfThinkingIsUnavailable(context, request);
  for (const std::string& warning : request.structure_request.warnings) context.AddWarning(warning);
  const ToolPrefix tool_prefix(request);
  std::string refusal_note;
  bool is_selection_interrupted = false;
  const auto list_variants = [&, limits = context.deadline->BuildEmbeddingLimits()](
                                 std::span<const TokenId> prompt, PassageOptions options) {
    options.limits = limits;
    PromptVariantList list = ListPromptVariants(context, prompt, options);
    is_selection_interrupted |= list.is_interrupted;
    refusal_note = !list.selection_obstacle.empty()
                       ? fmt::format(" (no passages were selected: {})", list.selection_obstacle)
                   : list.selects_digest ? " (a digest was selected)"
                                         : "";
    return list;
  };
  const size_t encoder_byte_count = EstimateEncoderBytes(context, request);
  // A request that is refused or abandoned has no record, whose deletion would erase its
  // embeddings.
  bool is_erasure_needed = !request.metadata.is_stored && encoder_byte_count > 0;
  const std::shared_ptr<void> embedding_eraser(nullptr, [&](void*) {
    if (is_erasure_needed)
      services.settings.selection->ScheduleErasure(context.principal.GetEmbeddingScope());
  });
  const auto build_calls = [&] {
    EncodeSharedPrefix(context, request.messages, request.chat_options);
    auto built_calls = BuildGenerateCalls(std::move(request), services.tokenizer,
                                          services.settings.context_token_limit, list_variants);
    if (is_selection_interrupted) built_calls = MakePreparationRefusal();
    return built_calls;
  };
  SEQSPLIT_ASSIGN_OR_CO_RETURN(std::vector<GenerateCall> choices,
                               co_await context.RunOnWorker(build_calls, encoder_byte_count));
  context.ReleaseBody();
  const ApiStatus logprob_status = co_await ReserveLogprobs(context, choices);
  if (!logprob_status) co_return std::unexpected(logprob_status.error());
  std::vector<ClientCall> calls;
  for (GenerateCall& call : choices) {
    if (auto agreement = FindWeightAgreement(services.settings.model_shape)) {
      *call.header.mutable_weight_agreement() = *std::move(agreement);
    }
    call.header.set_principal(context.principal.GetRecordOwner());
    const std::vector<std::string> tags =
        BuildContextTags(context, GetWholePromptTokens(call.header));
    call.header.mutable_context_tags()->Assign(tags.begin(), tags.end());
    call.header.set_cache_scope(context.principal.GetCacheScope());
    call.header.set_idempotency_key(GetChoiceKey(idempotency_key, calls.size()));
    call.previous_response_id = context.previous_response_id;
    call.is_review_step = context.review_step.has_value();
    // Keep-alive comments prevent a stream's timeouts.
    call.ends_with_caller = is_streamed || call.is_review_step;
    ApplyKeyDeadline(context, call);
    // A later choice starts after the first one's prefill, and its deadline counts from then.
    call.is_later_choice = !calls.empty();
    if (!call.is_later_choice) {
      call.elapsed =
          std::chrono::floor<Duration>(std::chrono::steady_clock::now() - context.last_byte_time);
    }
    calls.emplace_back(std::move(call));
  }
  if (!context.deadline->StopTimer()) co_return MakePreparationRefusal();
  ApiResult<HttpResponse> response =
      co_await DeliverAnswers(context, std::move(calls), format, is_streamed);
  if (!response && response.error().suggested_deadline.count() > 0)
    response.error().message += refusal_note;
  is_erasure_needed &= !response;
  if (!response) co_await tool_prefix.CacheAfterRefusal(context, response.error());
  co_return response;
}

RouteResult ResumeAnswer(RequestContext& context, AnswerFormat& format) {
  return DeliverAnswers(context, {ResumeCall{context.id, context.principal.GetRecordOwner()}},
                        format,
                        /*is_streamed=*/true);
}

RouteResult ReadAnswer(RequestContext& context, const AnswerFormat& format) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RecordRead record, co_await context.ReadRecordOutcome());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(context.logprob_permit, co_await context.ReserveLogprobRead(
                                                           *record.header, record.tokens.size()));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, record));
  co_return BuildJsonResponse(format.FormatBody(answer));
}

// An EventSource that reconnects repeats its URL and adds Last-Event-ID, so the header takes
// precedence over the query.
ApiResult<ResumePosition> ParseResumePosition(const RequestContext& context) {
  const std::string event_id = context.GetRequest().GetHeader("last-event-id");
  if (event_id.empty()) {
    const std::string text = context.GetRequest().GetQueryValue("starting_after");
    if (text.empty()) return ResumePosition{};
    SEQSPLIT_ASSIGN_OR_RETURN(const int number,
                              ParseInteger("starting_after", text, -1, kMaxEventIndex));
    return ResumePosition{number};
  }
  const std::string prefix = context.id + ":";
  if (!event_id.starts_with(prefix)) {
    return MakeApiError(400, "invalid_value",
                        "Last-Event-ID must be RESPONSE_ID:INDEX, with the ID in the path.");
  }
  SEQSPLIT_ASSIGN_OR_RETURN(
      const int index,
      ParseInteger("Last-Event-ID", event_id.substr(prefix.size()), 0, kMaxEventIndex));
  return ResumePosition{.number = index, .is_token_index = true};
}

// Replaces all messages of `request` but its instructions, and gives it the date of `answer`.
void ReplaceMessages(std::vector<ChatMessage> messages, const Answer& answer,
                     GenerationRequest& request) {
  request.messages.resize(request.has_instructions);
  std::ranges::move(messages, std::back_inserter(request.messages));
  if (const auto& time = answer.GetMetadata().prompt_time) {
    request.chat_options.unix_time_s = time->local_time_s;
  }
}

// For a repeated request whose previous response is gone: takes the earlier messages from the
// response of its Idempotency-Key. Fails with `not_found_error` if there is none.
Awaitable<ApiStatus> RestoreRepeatedConversation(const RequestContext& context,
                                                 GenerationRequest& request,
                                                 ApiError not_found_error) {
  const std::string key = context.GetRequest().GetHeader("idempotency-key");
  if (key.empty() || !IsValidIdempotencyKey(key)) co_return std::unexpected(not_found_error);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::string record_key, co_await SelectRecordKey(context));
  const ApiResult<RecordRead> record =
      co_await context.ReadRecord("", record_key, /*is_header_only=*/true);
  if (!record)
    co_return std::unexpected(record.error().status == 404 ? not_found_error : record.error());
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, *record));
  if (answer.GetMetadata().previous_response_id != request.metadata.previous_response_id)
    co_return std::unexpected(not_found_error);
  // The request keeps its own input, by which a record without a fingerprint is compared.
  std::vector<ChatMessage> messages = answer.RestorePromptMessages();
  const auto input = std::span(request.messages).subspan(request.has_instructions);
  messages.resize(messages.size() - std::min(messages.size(), input.size()));
  std::ranges::move(input, std::back_inserter(messages));
  ReplaceMessages(std::move(messages), answer, request);
  co_return ApiStatus();
}

// Inserts the messages and the answer of an earlier response into `request`, and keeps its date.
Awaitable<ApiStatus> ContinueConversation(RequestContext& context, std::string response_id,
                                          GenerationRequest& request) {
  ApiResult<RecordRead> record = co_await context.ReadRecord(response_id, "");
  if (!record) {
    record.error().parameter = "previous_response_id";
    if (record.error().status != 404) co_return std::unexpected(record.error());
    co_return co_await RestoreRepeatedConversation(context, request, record.error());
  }
  if (record->state == RecordState::kInProgress) {
    co_return MakeApiError(400, "previous_response_in_progress",
                           "The previous response is unfinished. Resume it or cancel it first.",
                           "previous_response_id");
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const Answer answer,
                               Answer::Create(context.services.vocabularies, *record));
  if (answer.GetMetadata().messages.empty() && !answer.GetMetadata().instructions_location) {
    co_return MakeApiError(400, "invalid_value",
                           "The previous response is a text completion, which has no messages.",
                           "previous_response_id");
  }
  std::vector<ChatMessage> messages = RestoreConversation(answer);
  const auto input_begin = request.messages.begin() + request.has_instructions;
  for (ChatMessage& message : std::span(input_begin, request.messages.end())) {
    const bool is_first_input = &message == &*input_begin;
    if (is_first_input && HasOnlyToolCalls(message)) {
      AppendToolCalls(messages, message.tool_calls);
    } else {
      messages.push_back(std::move(message));
    }
  }
  request.metadata.earlier_turns = LinkEarlierTurns(messages, &answer);
  // Unlike a deletion, the erasure of a record with `store: false` promises nothing about others.
  if (!record->header->is_temporary()) context.previous_response_id = response_id;
  ReplaceMessages(std::move(messages), answer, request);
  co_return co_await InheritStoredFiles(context, *record->header);
}

struct RepeatedRequest {
  std::string fingerprint;  // As in RequestIdentity.
  int choice_count = 1;
  bool is_streamed = false;
  bool is_chat = false;
};

// True if the cause of `error` can be a deletion since an earlier request with the same key.
bool CanBeRepeatAfterDeletion(const RequestContext& context, const ApiError& error) {
  const std::string key = context.GetRequest().GetHeader("idempotency-key");
  return error.status == 404 && !key.empty() && IsValidIdempotencyKey(key);
}

// Delivers the responses that the same request has stored under its Idempotency-Key. Fails with
// `error` if there are none.
RouteResult DeliverStoredAnswer(RequestContext& context, RepeatedRequest repeat, ApiError error) {
  if (repeat.fingerprint.empty()) co_return std::unexpected(error);
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::string record_key, co_await SelectRecordKey(context));
  std::vector<ClientCall> calls;
  bool is_background = false;
  while (std::ssize(calls) < repeat.choice_count) {
    const std::string choice_key = GetChoiceKey(record_key, calls.size());
    const ApiResult<RecordRead> record =
        co_await context.ReadRecord("", choice_key, /*is_header_only=*/true);
    if (!record) co_return std::unexpected(record.error().status == 404 ? error : record.error());
    const RecordMetadata metadata = DecodeRecordMetadata(record->header->api_metadata());
    if (metadata.request_fingerprint != repeat.fingerprint) co_return std::unexpected(error);
    is_background = metadata.is_background;
    context.id = record->header->response_id();
    calls.emplace_back(ResumeCall{context.id, context.principal.GetRecordOwner()});
  }
  if (!context.deadline->StopTimer()) co_return MakePreparationRefusal();
  ChatFormat chat_format({.choice_count = repeat.choice_count});
  ResponsesFormat responses_format;
  AnswerFormat& format =
      repeat.is_chat ? static_cast<AnswerFormat&>(chat_format) : responses_format;
  if (is_background && !repeat.is_streamed) co_return co_await ReadAnswer(context, format);
  co_return co_await DeliverAnswers(context, std::move(calls), format, repeat.is_streamed);
}

// For a request that cannot be parsed: tries DeliverStoredAnswer if the cause is a deleted file.
RouteResult RepeatStoredAnswer(RequestContext& context, ApiError error, bool is_chat) {
  if (!CanBeRepeatAfterDeletion(context, error)) co_return std::unexpected(error);
  RepeatedRequest repeat{.is_chat = is_chat};
  repeat.fingerprint = co_await context.RunOnWorker([&] {
    ApiResult<json> body = context.ParseBody();
    if (!body) return std::string();
    repeat.is_streamed = body->value("stream", json()) == true;
    if (const json count = body->value("n", json()); count.is_number())
      repeat.choice_count = std::max(count.get<int>(), 1);
    return ComputeRequestIdentity(context.GetRequest().path, *std::move(body), context.body,
                                  /*template_uses_effort=*/false)
        .fingerprint;
  });
  co_return co_await DeliverStoredAnswer(context, repeat, error);
}

RouteResult CreateChatCompletion(RequestContext& context) {
  ApiResult<GenerationRequest> request = co_await ParseRequest(context, ParseChatRequest);
  if (!request) co_return co_await RepeatStoredAnswer(context, request.error(), /*is_chat=*/true);
  ChatFormat format({.choice_count = request->choice_count});
  co_return co_await GenerateAnswer(context, *std::move(request), format);
}

RouteResult CreateTextCompletion(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(GenerationRequest request,
                               co_await ParseRequest(context, ParseCompletionRequest));
  const int choice_count = request.choice_count * static_cast<int>(request.raw_prompts.size());
  ChatFormat format({.choice_count = choice_count, .is_text_completion = true});
  co_return co_await GenerateAnswer(context, std::move(request), format);
}

RouteResult RetrieveChatCompletion(RequestContext& context) {
  const ChatFormat format({});
  co_return co_await ReadAnswer(context, format);
}

RouteResult ResumeStream(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ResumePosition position, ParseResumePosition(context));
  ChatFormat format({.starting_after = position.number});
  co_return co_await ResumeAnswer(context, format);
}

RouteResult CreateResponse(RequestContext& context) {
  std::optional<FileSearchTool> file_search;
  ApiResult<GenerationRequest> parsed =
      co_await ParseRequest(context, ParseResponsesRequest, &file_search);
  if (!parsed) co_return co_await RepeatStoredAnswer(context, parsed.error(), /*is_chat=*/false);
  GenerationRequest& request = *parsed;
  request.metadata.has_full_item_ids = true;
  if (const auto& previous_id = request.metadata.previous_response_id) {
    const ApiStatus status = co_await ContinueConversation(context, *previous_id, request);
    if (!status) co_return std::unexpected(status.error());
  }
  if (file_search) {
    // The keys of earlier turns are those of the client's messages, without the excerpts.
    if (!request.metadata.earlier_turns)
      request.metadata.earlier_turns = LinkEarlierTurns(request.messages, /*previous=*/nullptr);
    const ApiStatus status = co_await RunFileSearchTool(context, *file_search, request);
    if (!status && CanBeRepeatAfterDeletion(context, status.error())) {
      const RepeatedRequest repeat{.fingerprint = context.request_identity.fingerprint,
                                   .is_streamed = request.is_streamed};
      co_return co_await DeliverStoredAnswer(context, repeat, status.error());
    }
    if (!status) co_return std::unexpected(status.error());
  }
  ResponsesFormat format;
  co_return co_await GenerateAnswer(context, std::move(request), format);
}

RouteResult RetrieveResponse(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ResumePosition position, ParseResumePosition(context));
  ResponsesFormat format(position);
  if (context.GetRequest().GetQueryValue("stream") == "true") {
    co_return co_await ResumeAnswer(context, format);
  }
  co_return co_await ReadAnswer(context, format);
}

}  // namespace

std::vector<Route> BuildGenerationRoutes() {
  return {
      {"POST", "/v1/chat/completions", Access::kUser, CreateChatCompletion, 0,
       /*accepts_flex=*/true},
      {"GET", "/v1/chat/completions/{id}", Access::kUser, RetrieveChatCompletion},
      {"POST", "/v1/completions", Access::kUser, CreateTextCompletion, 0, /*accepts_flex=*/true},
      {"GET", "/v1/streams/{id}", Access::kUser, ResumeStream},
      {"POST", "/v1/responses", Access::kUser, CreateResponse, 0, /*accepts_flex=*/true},
      {"GET", "/v1/responses/{id}", Access::kUser, RetrieveResponse}};
}

}  // namespace seqsplit
