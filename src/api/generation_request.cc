#include "api/generation_request.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "api/chat_options.h"
#include "api/message_parser.h"
#include "api/request_fields.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kMaxInteger = std::numeric_limits<int>::max();
constexpr int kDefaultMaxTokens = 4096;
constexpr int kMaxDeadlineMs = 3'600'000;
constexpr int kMaxTopLogprobCount = 20;
constexpr size_t kMaxStopStringCount = 16;
constexpr size_t kMaxStopStringBytes = 256;
constexpr size_t kMaxMetadataEntryCount = 16;
constexpr size_t kMaxMetadataKeyBytes = 256;
constexpr size_t kMaxMetadataValueBytes = 2048;
constexpr size_t kRandomSeedBytes = 6;  // JSON readers that use doubles keep such a seed exact.
constexpr size_t kNonceBytes = 16;
// journal/sampling-and-thinking.md has the reasons for these values.
constexpr int kLoopTokenCount = 128;
constexpr int kLoopCopyCount = 4;

uint64_t ParseSeed(RequestFields& fields) {
  uint64_t seed = 0;
  const json* value = fields.GetJson("seed");
  if (value == nullptr) {
    std::memcpy(&seed, GenerateRandomBytes(kRandomSeedBytes).data(), kRandomSeedBytes);
  } else if (value->is_number_integer()) {
    seed = value->get<uint64_t>();
  } else {
    fields.RejectValue("seed", "a 64-bit integer");
  }
  return seed;
}

void ParseStopStrings(RequestFields& fields, wire::SamplingSettings& sampling) {
  const json* value = fields.GetJson("stop");
  if (value == nullptr) return;
  const auto is_valid = [](const json& text) {
    return text.is_string() && text.get_ref<const std::string&>().size() <= kMaxStopStringBytes;
  };
  // Iteration over a string value yields that value.
  if (value->is_object() || value->size() > kMaxStopStringCount ||
      !std::all_of(value->begin(), value->end(), is_valid)) {
    fields.RejectValue("stop", fmt::format("at most {} strings of at most {} bytes each",
                                           kMaxStopStringCount, kMaxStopStringBytes));
    return;
  }
  for (const json& text : *value) sampling.add_stop_strings(text.get<std::string>());
}

std::map<std::string, std::string> ParseUserMetadata(RequestFields& fields) {
  const json* value = fields.GetJson("metadata");
  if (value == nullptr) return {};
  bool is_valid = value->is_object() && value->size() <= kMaxMetadataEntryCount;
  for (const auto& [key, text] : value->items()) {
    is_valid = is_valid && key.size() <= kMaxMetadataKeyBytes && text.is_string() &&
               text.get_ref<const std::string&>().size() <= kMaxMetadataValueBytes;
  }
  if (is_valid) return *value;
  fields.RejectValue(
      "metadata",
      fmt::format("an object of at most {} strings, with keys of at most "
                  "{} bytes and values of at most {} bytes",
                  kMaxMetadataEntryCount, kMaxMetadataKeyBytes, kMaxMetadataValueBytes));
  return {};
}

wire::SamplingSettings ParseSampling(RequestFields& fields, const SamplingDefaults& defaults) {
  const auto get_float = [&](const char* name, double minimum, double maximum,
                             float default_value) {
    return static_cast<float>(fields.GetNumber(name, minimum, maximum).value_or(default_value));
  };
  wire::SamplingSettings sampling;
  sampling.set_temperature(get_float("temperature", 0, 2, defaults.temperature));
  // The smallest positive top_p keeps only the top token, which is what 0 means.
  sampling.set_top_p(
      std::max(get_float("top_p", 0, 1, defaults.top_p), std::numeric_limits<float>::min()));
  // vLLM's clients send -1 for no limit.
  sampling.set_top_k(
      std::max(0, fields.GetInteger("top_k", -1, kMaxInteger).value_or(defaults.top_k)));
  sampling.set_min_p(get_float("min_p", 0, 1, defaults.min_p));
  const float repetition_penalty =
      get_float("repetition_penalty", 0.01, 100, defaults.repetition_penalty);
  if (repetition_penalty != 1) sampling.set_repetition_penalty(repetition_penalty);
  sampling.set_frequency_penalty(get_float("frequency_penalty", -2, 2, 0));
  sampling.set_presence_penalty(get_float("presence_penalty", -2, 2, 0));
  sampling.set_loop_token_count(kLoopTokenCount);
  sampling.set_loop_copy_count(kLoopCopyCount);
  sampling.set_seed(ParseSeed(fields));
  sampling.set_min_tokens(fields.GetInteger("min_tokens", 0, kMaxInteger).value_or(0));
  sampling.set_top_logprob_count(
      fields.GetInteger("top_logprobs", 0, kMaxTopLogprobCount).value_or(0));
  ParseStopStrings(fields, sampling);
  return sampling;
}

ApiResult<GenerationRequest> ParseCommonFields(RequestFields& fields, std::string_view body_text,
                                               const Tokenizer& tokenizer) {
  GenerationRequest request;
  request.sampling = ParseSampling(fields, tokenizer.GetSamplingDefaults());
  if (const auto deadline_ms = fields.GetInteger("deadline_ms", 1, kMaxDeadlineMs)) {
    request.deadline = std::chrono::milliseconds(*deadline_ms);
  }
  request.accuracy_floor = fields.GetNumber("accuracy_floor", 0, 1);
  request.repeats_passages = fields.GetBool("repeat_passages").value_or(false);
  request.reports_progress = fields.GetBool("include_progress").value_or(false);
  request.is_streamed = fields.GetBool("stream").value_or(false);
  request.metadata.is_stored = fields.GetBool("store").value_or(true);
  request.metadata.user_metadata = ParseUserMetadata(fields);
  SEQSPLIT_ASSIGN_OR_RETURN(request.chat_options, ParseChatOptions(fields, body_text, tokenizer));

  fields.GetString("model");  // A cluster has one model, and each reply names it.
  fields.RequireNeutralValue("tools", json::array({json::array()}));
  fields.RequireNeutralValue("tool_choice", {"none", "auto"});
  fields.IgnoreFields({"user", "safety_identifier", "service_tier", "parallel_tool_calls",
                       "prompt_cache_key", "prompt_cache_options", "prompt_cache_retention"});
  return request;
}

// Returns the value of include_usage.
ApiResult<bool> ParseStreamOptions(RequestFields& fields) {
  const json* value = fields.GetJson("stream_options");
  if (value == nullptr) return false;
  RequestFields options(*value, "stream_options");
  const bool includes_usage = options.GetBool("include_usage").value_or(false);
  options.IgnoreFields({"include_obfuscation"});
  SEQSPLIT_RETURN_IF_ERROR(options.Finish());
  return includes_usage;
}

// Returns whether `include` asks for log probabilities. Its other values name output items that
// this API never produces.
bool ParseInclude(RequestFields& fields) {
  const json* names = fields.GetJson("include");
  if (names == nullptr) return false;
  if (!names->is_array()) fields.RejectValue("include", "an array of strings");
  return std::find(names->begin(), names->end(), "message.output_text.logprobs") != names->end();
}

ApiStatus CheckTextFormat(RequestFields& fields) {
  const json* value = fields.GetJson("text");
  if (value == nullptr) return {};
  RequestFields text(*value, "text");
  text.RequireNeutralValue("format", json::array({{{"type", "text"}}}));
  text.RequireNeutralValue("verbosity", json::array({"medium"}));
  return text.Finish();
}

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

}  // namespace

ApiResult<GenerationRequest> ParseChatRequest(const json& body, std::string_view body_text,
                                              const Tokenizer& tokenizer) {
  RequestFields fields(body);
  SEQSPLIT_ASSIGN_OR_RETURN(GenerationRequest request,
                            ParseCommonFields(fields, body_text, tokenizer));
  SEQSPLIT_ASSIGN_OR_RETURN(request.metadata.includes_usage, ParseStreamOptions(fields));
  const int max_tokens = fields.GetInteger("max_tokens", 1, kMaxInteger).value_or(0);
  request.sampling.set_max_tokens(
      fields.GetInteger("max_completion_tokens", 1, kMaxInteger).value_or(max_tokens));
  request.sampling.set_logprobs(fields.GetBool("logprobs").value_or(false));
  if (request.sampling.top_logprob_count() > 0 && !request.sampling.logprobs()) {
    fields.RejectValue("logprobs", "true when 'top_logprobs' is set");
  }
  fields.RequireNeutralValue("functions", json::array({json::array()}));
  fields.RequireNeutralValue("function_call", {"none", "auto"});
  fields.RequireNeutralValue("n", json::array({1}));
  fields.RequireNeutralValue("logit_bias", json::array({json::object()}));
  fields.RequireNeutralValue("response_format", json::array({{{"type", "text"}}}));
  fields.RequireNeutralValue("modalities", json::array({json::array({"text"})}));
  fields.RequireNeutralValue("verbosity", json::array({"medium"}));
  fields.IgnoreFields({"prediction"});
  const json* messages = fields.GetJson("messages");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  SEQSPLIT_ASSIGN_OR_RETURN(request.messages, ParseMessages(messages, "messages"));
  return request;
}

ApiResult<GenerationRequest> ParseResponsesRequest(const json& body, std::string_view body_text,
                                                   const Tokenizer& tokenizer) {
  RequestFields fields(body);
  SEQSPLIT_ASSIGN_OR_RETURN(GenerationRequest request,
                            ParseCommonFields(fields, body_text, tokenizer));
  SEQSPLIT_RETURN_IF_ERROR(ParseStreamOptions(fields));
  SEQSPLIT_RETURN_IF_ERROR(CheckTextFormat(fields));
  request.sampling.set_max_tokens(
      fields.GetInteger("max_output_tokens", 1, kMaxInteger).value_or(0));
  request.sampling.set_logprobs(ParseInclude(fields) || request.sampling.top_logprob_count() > 0);
  const std::optional<std::string> instructions = fields.GetString("instructions");
  request.metadata.previous_response_id = fields.GetString("previous_response_id");
  request.metadata.is_background = fields.GetBool("background").value_or(false);
  if (request.metadata.is_background && !request.metadata.is_stored) {
    fields.RejectValue("store", "true when 'background' is true");
  }
  fields.RequireNeutralValue("truncation", json::array({"disabled"}));
  fields.IgnoreFields({"max_tool_calls"});
  const json* input = fields.GetJson("input");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  if (input != nullptr && input->is_string()) {
    request.messages.push_back({.role = "user", .content = *input});
  } else {
    SEQSPLIT_ASSIGN_OR_RETURN(request.messages, ParseMessages(input, "input"));
  }
  request.has_instructions = instructions.has_value();
  if (instructions) request.messages.insert(request.messages.begin(), {"system", *instructions});
  return request;
}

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

ApiResult<GenerateCall> BuildGenerateCall(GenerationRequest request, const Tokenizer& tokenizer,
                                          int context_token_limit,
                                          const VariantLister& list_variants) {
  SEQSPLIT_ASSIGN_OR_RETURN(const ChatPrompt prompt,
                            tokenizer.BuildChatPrompt(request.messages, request.chat_options));
  const std::vector<TokenId>& prompt_tokens = prompt.token_ids;
  std::vector<PromptVariant> variants;
  if (list_variants) {
    variants = list_variants(prompt_tokens, {.allows_selection = !request.accuracy_floor,
                                             .repeats_passages = request.repeats_passages});
  }
  const size_t answer_token_count =
      std::max({request.sampling.max_tokens(), request.sampling.min_tokens(), 1});
  std::erase_if(variants, [&](const PromptVariant& variant) {
    return std::cmp_greater(CountVariantTokens(variant, prompt_tokens) + answer_token_count,
                            context_token_limit);
  });
  SEQSPLIT_RETURN_IF_ERROR(ResolveTokenLimits(
      request.sampling,
      variants.empty() ? prompt_tokens.size() : CountVariantTokens(variants.front(), prompt_tokens),
      context_token_limit));
  request.metadata.thinking_markers = prompt.thinking_markers;
  std::vector<MessageLocation>& locations = request.metadata.messages;
  for (const auto [begin, end] : prompt.message_ranges) {
    locations.push_back({request.messages[locations.size()].role, begin, end - begin});
  }
  if (request.has_instructions) {
    request.metadata.instructions_location = std::move(locations.front());
    locations.erase(locations.begin());
  }

  GenerateCall call{.deadline = request.deadline,
                    .is_background = request.metadata.is_background,
                    .prompt_variants = std::move(variants),
                    .accuracy_floor = request.accuracy_floor.value_or(0),
                    .reports_progress = request.reports_progress && request.is_streamed};
  call.header.mutable_prompt_tokens()->Add(prompt_tokens.begin(), prompt_tokens.end());
  *call.header.mutable_sampling() = std::move(request.sampling);
  call.header.set_is_temporary(!request.metadata.is_stored);
  call.header.set_nonce(GenerateRandomBytes(kNonceBytes));
  call.header.set_api_metadata(EncodeRecordMetadata(request.metadata));
  const auto unix_time = std::chrono::system_clock::now().time_since_epoch();
  call.header.set_created_unix_ms(std::chrono::floor<std::chrono::milliseconds>(unix_time).count());
  return call;
}

}  // namespace seqsplit
