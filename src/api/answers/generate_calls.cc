#include "api/answers/generate_calls.h"

#include <algorithm>
#include <utility>

#include "api/requests/number_instruction.h"
#include "base/crypto.h"
#include "grammar/grammar_matcher.h"

namespace seqsplit {
namespace {

constexpr int kDefaultMaxTokens = 4096;
constexpr size_t kNonceBytes = 16;
// A larger schema asks for a table of facts, which the search for one question does not find.
constexpr int kMaxSelectablePropertyCount = 4;
constexpr size_t kBaseMetadataBytes = size_t{256} << 10;
constexpr size_t kMetadataBytesPerPromptToken = 32;

// Replaces a max_tokens of 0 with the default, and checks the limits against the context limit.
ApiStatus ResolveTokenLimits(wire::SamplingSettings& sampling, size_t prompt_token_count,
                             int context_token_limit) {
  if (sampling.max_tokens() == 0) {
    const int required_count = std::max(sampling.min_tokens(), 1);
    SEQSPLIT_RETURN_IF_ERROR(
        CheckContextLength(prompt_token_count, required_count, context_token_limit));
    const int remaining_count = context_token_limit - static_cast<int>(prompt_token_count);
    sampling.set_max_tokens(std::clamp(kDefaultMaxTokens, required_count, remaining_count));
  }
  if (sampling.min_tokens() > sampling.max_tokens()) {
    return MakeApiError(400, "invalid_value",
                        fmt::format("Parameter 'min_tokens' is {}, above the token limit of {}.",
                                    sampling.min_tokens(), sampling.max_tokens()),
                        "min_tokens");
  }
  return CheckContextLength(prompt_token_count, sampling.max_tokens(), context_token_limit);
}

// Returns the prompt of the messages, and sets the metadata and grammar that depend on it.
Result<std::vector<TokenId>> ApplyChatTemplate(GenerationRequest& request,
                                               const Tokenizer& tokenizer) {
  SEQSPLIT_ASSIGN_OR_RETURN(
      ChatPrompt prompt,
      tokenizer.BuildChatPrompt(request.messages,
                                AddNumberInstruction(request.chat_options, request.messages)));
  request.metadata.thinking_markers = prompt.thinking_markers;
  std::vector<MessageLocation>& locations = request.metadata.messages;
  locations = LocateMessages(request.messages, prompt.message_ranges,
                             tokenizer.DecodeTokens(prompt.token_ids));
  request.metadata.continues_last_message = request.chat_options.continues_last_message;
  if (request.has_instructions) {
    request.metadata.instructions_location = std::move(locations.front());
    locations.erase(locations.begin());
  }
  if (const AnswerStructure& structure = request.structure_request.structure;
      structure.IsConstrained()) {
    *request.sampling.mutable_grammar() =
        BuildAnswerGrammar(structure, prompt.thinking_markers, tokenizer);
    SEQSPLIT_RETURN_IF_ERROR(
        GrammarMatcher::Compile(request.sampling.grammar(), tokenizer, request.principal_id));
    request.metadata.requires_structure = !structure.AllowsFreeText();
    if (!structure.tools.empty()) request.metadata.call_syntax = structure.call_syntax;
  }
  return std::move(prompt.token_ids);
}

// Every node of a plan receives the metadata. The context limit does not bound the parts that no
// chat template prints, such as call IDs and the white space in arguments.
ApiStatus CheckMetadataSize(size_t byte_count, size_t prompt_token_count) {
  const size_t max_byte_count =
      kBaseMetadataBytes + kMetadataBytesPerPromptToken * prompt_token_count;
  if (byte_count <= max_byte_count) return {};
  return MakeApiError(413, "limit_exceeded",
                      fmt::format("The request's tool calls, tools, metadata and the text that the "
                                  "chat template omits or rewrites take {} bytes; the "
                                  "limit for a prompt of {} tokens is {}.",
                                  byte_count, prompt_token_count, max_byte_count));
}

// Returns PassageOptions::request_obstacle.
std::string_view FindRequestObstacle(const GenerationRequest& request) {
  if (request.scope == ScopeParameter::kWhole) return "the request asks for the whole text";
  if (request.accuracy_floor) return "the request has an accuracy_floor";
  if (request.scope != ScopeParameter::kPassages &&
      request.structure_request.forced_property_count > kMaxSelectablePropertyCount) {
    return "the schema has too many properties for one search";
  }
  return "";
}

ApiResult<GenerateCall> BuildCall(const GenerationRequest& request,
                                  std::span<const TokenId> prompt_tokens, int context_token_limit,
                                  const VariantLister& list_variants) {
  wire::SamplingSettings sampling = request.sampling;
  PromptVariantList list;
  if (list_variants) {
    list = list_variants(prompt_tokens,
                         {.request_obstacle = FindRequestObstacle(request),
                          .forces_passages = request.scope == ScopeParameter::kPassages,
                          .has_schema = !request.structure_request.structure.AllowsFreeText(),
                          .repeats_passages = request.repeats_passages,
                          .is_flex = request.metadata.is_flex,
                          .messages = ListPromptMessages(request.metadata)});
  }
  RecordMetadata metadata = request.metadata;
  metadata.selects_digest = list.selects_digest;
  metadata.whole_reading_reason = list.variants.size() > 1
                                      ? "the deadline left time to read everything"
                                      : list.selection_obstacle;
  std::vector<PromptVariant>& variants = list.variants;
  const size_t answer_token_count = std::max({sampling.max_tokens(), sampling.min_tokens(), 1});
  std::erase_if(variants, [&](const PromptVariant& variant) {
    return std::cmp_greater(CountVariantTokens(variant, prompt_tokens) + answer_token_count,
                            context_token_limit);
  });
  SEQSPLIT_RETURN_IF_ERROR(ResolveTokenLimits(
      sampling,
      variants.empty() ? prompt_tokens.size() : CountVariantTokens(variants.front(), prompt_tokens),
      context_token_limit));

  GenerateCall call{.deadline = request.deadline,
                    .is_background = request.metadata.is_background,
                    .prompt_variants = std::move(variants),
                    .accuracy_floor = request.accuracy_floor.value_or(0),
                    .reports_progress = request.reports_progress && request.is_streamed,
                    .is_flex = request.metadata.is_flex,
                    .has_default_token_limit = request.sampling.max_tokens() == 0};
  call.header.mutable_prompt_tokens()->Add(prompt_tokens.begin(), prompt_tokens.end());
  *call.header.mutable_sampling() = std::move(sampling);
  call.header.set_is_temporary(!request.metadata.is_stored);
  call.header.set_api_metadata(EncodeRecordMetadata(metadata));
  SEQSPLIT_RETURN_IF_ERROR(
      CheckMetadataSize(call.header.api_metadata().size(), prompt_tokens.size()));
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  call.header.set_created_unix_ms(std::chrono::floor<std::chrono::milliseconds>(unix_time).count());
  return call;
}

}  // namespace

ApiStatus CheckContextLength(size_t prompt_token_count, int answer_token_count,
                             int context_token_limit) {
  const int64_t total_count = static_cast<int64_t>(prompt_token_count) + answer_token_count;
  if (total_count <= context_token_limit) return {};
  return MakeApiError(
      400, "context_length_exceeded",
      fmt::format("The model's context limit is {} tokens, but the request needs {} "
                  "tokens: {} for the prompt and {} for the answer.",
                  context_token_limit, total_count, prompt_token_count, answer_token_count));
}

ApiResult<std::vector<GenerateCall>> BuildGenerateCalls(GenerationRequest request,
                                                        const Tokenizer& tokenizer,
                                                        int context_token_limit,
                                                        const VariantLister& list_variants) {
  std::vector<std::vector<TokenId>> prompts = std::move(request.raw_prompts);
  if (prompts.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(prompts.emplace_back(), ApplyChatTemplate(request, tokenizer));
  }
  std::vector<GenerateCall> calls;
  for (const std::vector<TokenId>& prompt : prompts) {
    SEQSPLIT_ASSIGN_OR_RETURN(GenerateCall call,
                              BuildCall(request, prompt, context_token_limit, list_variants));
    call.document_ranges =
        ListCertainDocumentRanges(tokenizer, prompt, ListPromptMessages(request.metadata));
    for (int index = 0; index < request.choice_count; ++index) {
      wire::ResponseHeader& header = calls.emplace_back(call).header;
      header.mutable_sampling()->set_seed(request.sampling.seed() + index);
      header.set_nonce(GenerateRandomBytes(kNonceBytes));
    }
  }
  return calls;
}

}  // namespace seqsplit
