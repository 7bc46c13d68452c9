#include "api/requests/generation_request.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "api/requests/chat_options.h"
#include "api/requests/message_parser.h"
#include "api/requests/request_fields.h"
#include "base/crypto.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr int kMaxInteger = std::numeric_limits<int>::max();
constexpr int kMaxTopLogprobCount = 20;
constexpr int kDefaultCompletionMaxTokens = 16;
constexpr int kMaxChoiceCount = 16;
constexpr size_t kMaxStopStringCount = 16;
constexpr size_t kMaxStopStringBytes = 256;
constexpr size_t kMaxMetadataEntryCount = 16;
constexpr size_t kMaxMetadataKeyBytes = 256;
constexpr size_t kMaxMetadataValueBytes = 2048;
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
  // For no limit, vLLM's clients send -1 and others the largest integer, which no peer accepts.
  const int top_k = fields.GetInteger("top_k", -1, kMaxInteger).value_or(defaults.top_k);
  sampling.set_top_k(top_k < 0 || top_k > kMaxVocabularySize ? 0 : top_k);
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

ScopeParameter ParseScope(RequestFields& fields) {
  const std::string name = fields.GetString("scope").value_or("auto");
  if (name == "passages") return ScopeParameter::kPassages;
  if (name == "whole") return ScopeParameter::kWhole;
  if (name != "auto") fields.RejectValue("scope", R"("auto", "passages" or "whole")");
  return ScopeParameter::kAuto;
}

GenerationRequest ParseCommonFields(RequestFields& fields, const Tokenizer& tokenizer) {
  GenerationRequest request;
  request.sampling = ParseSampling(fields, tokenizer.GetSamplingDefaults());
  if (const auto deadline_ms = fields.GetInteger("deadline_ms", 1, kMaxRequestDeadlineMs)) {
    request.deadline = std::chrono::milliseconds(*deadline_ms);
  }
  request.accuracy_floor = fields.GetNumber("accuracy_floor", 0, 1);
  request.scope = ParseScope(fields);
  request.repeats_passages = fields.GetBool("repeat_passages").value_or(false);
  request.reports_progress = fields.GetBool("include_progress").value_or(false);
  request.is_streamed = fields.GetBool("stream").value_or(false);
  request.metadata.is_stored = fields.GetBool("store").value_or(true);
  request.metadata.user_metadata = ParseUserMetadata(fields);
  request.metadata.is_flex = fields.GetString("service_tier") == "flex";
  fields.GetString("model");  // A cluster has one model, and each reply names it.
  fields.IgnoreFields({"user", "safety_identifier", "prompt_cache_key", "prompt_cache_options",
                       "prompt_cache_retention"});
  return request;
}

// Reads the parameters of the APIs that apply the chat template.
ApiResult<GenerationRequest> ParseConversationFields(RequestFields& fields,
                                                     std::string_view body_text, ApiDialect dialect,
                                                     const Tokenizer& tokenizer) {
  GenerationRequest request = ParseCommonFields(fields, tokenizer);
  SEQSPLIT_ASSIGN_OR_RETURN(request.chat_options, ParseChatOptions(fields, body_text, tokenizer));
  SEQSPLIT_ASSIGN_OR_RETURN(
      request.structure_request,
      ParseStructureRequest(fields, body_text, dialect, tokenizer.GetToolCallSyntax(),
                            request.chat_options));
  if (request.structure_request.structure.IsConstrained() && request.sampling.min_tokens() > 0) {
    fields.RejectValue("min_tokens", "0 in a request with tools or a JSON format");
  }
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

// Reads the parameters of the APIs whose replies have choices.
ApiStatus ParseChoiceFields(RequestFields& fields, GenerationRequest& request) {
  SEQSPLIT_ASSIGN_OR_RETURN(request.metadata.includes_usage, ParseStreamOptions(fields));
  request.choice_count = fields.GetInteger("n", 1, kMaxChoiceCount).value_or(1);
  fields.RequireNeutralValue("logit_bias", json::array({json::object()}));
  return {};
}

// Returns no tokens if `prompt` is neither text nor an array of token IDs.
std::vector<TokenId> EncodeRawPrompt(const json& prompt, const Tokenizer& tokenizer) {
  if (prompt.is_string()) {
    return tokenizer.EncodeRawPrompt(prompt.get_ref<const std::string&>())
        .value_or(std::vector<TokenId>());
  }
  const auto is_token_id = [&](const json& value) {
    return value.is_number_unsigned() && value.get<double>() < tokenizer.GetVocabularySize();
  };
  if (!prompt.is_array() || !std::all_of(prompt.begin(), prompt.end(), is_token_id)) return {};
  return prompt.get<std::vector<TokenId>>();
}

void ParseRawPrompts(RequestFields& fields, const Tokenizer& tokenizer,
                     GenerationRequest& request) {
  std::vector<std::vector<TokenId>>& prompts = request.raw_prompts;
  if (const json* value = fields.GetJson("prompt")) {
    if (!value->is_array() || value->empty() || value->front().is_number()) {
      prompts.push_back(EncodeRawPrompt(*value, tokenizer));
    } else if (value->size() * request.choice_count <= kMaxChoiceCount) {
      for (const json& prompt : *value) prompts.push_back(EncodeRawPrompt(prompt, tokenizer));
    }
  }
  if (prompts.empty() || std::ranges::any_of(prompts, &std::vector<TokenId>::empty)) {
    fields.RejectValue(
        "prompt", fmt::format("non-empty text or token IDs, or an array of at most {} such prompts",
                              kMaxChoiceCount / request.choice_count));
  }
}

}  // namespace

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

ApiStatus ParseConversation(RequestFields& fields, const char* name, GenerationRequest& request) {
  std::optional<bool> continues = fields.GetBool("continue_final_message");
  if (const std::optional<bool> starts_turn = fields.GetBool("add_generation_prompt")) {
    if (continues == starts_turn) {
      fields.RejectValue("add_generation_prompt", "the opposite of 'continue_final_message'");
    }
    continues = !*starts_turn;
  }
  const json* messages = fields.GetJson(name);
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  if (request.messages.empty()) {
    SEQSPLIT_ASSIGN_OR_RETURN(request.messages, ParseMessages(messages, name));
  }
  const bool can_continue =
      !request.messages.empty() && request.messages.back().role == "assistant" &&
      !request.messages.back().content.empty() && request.messages.back().tool_calls.empty() &&
      request.structure_request.structure.AllowsFreeText();
  if (continues.value_or(false) && !can_continue) {
    fields.RejectValue("continue_final_message",
                       "false unless the last message is an assistant's text, and neither JSON nor "
                       "a tool call is required");
  }
  request.chat_options.continues_last_message = continues.value_or(can_continue);
  return fields.Finish();
}

ApiResult<GenerationRequest> ParseChatRequest(const json& body, std::string_view body_text,
                                              const Tokenizer& tokenizer) {
  RequestFields fields(body);
  SEQSPLIT_ASSIGN_OR_RETURN(
      GenerationRequest request,
      ParseConversationFields(fields, body_text, ApiDialect::kChat, tokenizer));
  SEQSPLIT_RETURN_IF_ERROR(ParseChoiceFields(fields, request));
  const int max_tokens = fields.GetInteger("max_tokens", 1, kMaxInteger).value_or(0);
  request.sampling.set_max_tokens(
      fields.GetInteger("max_completion_tokens", 1, kMaxInteger).value_or(max_tokens));
  request.sampling.set_logprobs(fields.GetBool("logprobs").value_or(false));
  if (request.sampling.top_logprob_count() > 0 && !request.sampling.logprobs()) {
    fields.RejectValue("logprobs", "true when 'top_logprobs' is set");
  }
  fields.RequireNeutralValue("functions", json::array({json::array()}));
  fields.RequireNeutralValue("function_call", {"none", "auto"});
  fields.RequireNeutralValue("modalities", json::array({json::array({"text"})}));
  fields.RequireNeutralValue("verbosity", json::array({"medium"}));
  fields.IgnoreFields({"prediction"});
  SEQSPLIT_RETURN_IF_ERROR(ParseConversation(fields, "messages", request));
  return request;
}

ApiResult<GenerationRequest> ParseResponsesRequest(const json& body, std::string_view body_text,
                                                   const Tokenizer& tokenizer) {
  RequestFields fields(body);
  SEQSPLIT_ASSIGN_OR_RETURN(
      GenerationRequest request,
      ParseConversationFields(fields, body_text, ApiDialect::kResponses, tokenizer));
  SEQSPLIT_RETURN_IF_ERROR(ParseStreamOptions(fields));
  if (request.structure_request.structure.IsConstrained()) {
    json echoed = {{"tool_choice", "auto"}, {"parallel_tool_calls", true}};
    for (const char* name : {"text", "tools", "tool_choice", "parallel_tool_calls"}) {
      if (const json* value = fields.GetJson(name)) echoed[name] = *value;
    }
    request.metadata.echoed_parameters = echoed.dump();
  }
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
  if (const json* input = fields.GetJson("input"); input != nullptr && input->is_string()) {
    request.messages.push_back({.role = "user", .content = *input});
  }
  SEQSPLIT_RETURN_IF_ERROR(ParseConversation(fields, "input", request));
  request.has_instructions = instructions.has_value();
  if (instructions) request.messages.insert(request.messages.begin(), {"system", *instructions});
  return request;
}

ApiResult<GenerationRequest> ParseCompletionRequest(const json& body,
                                                    std::string_view /*body_text*/,
                                                    const Tokenizer& tokenizer) {
  RequestFields fields(body);
  GenerationRequest request = ParseCommonFields(fields, tokenizer);
  SEQSPLIT_RETURN_IF_ERROR(ParseChoiceFields(fields, request));
  request.sampling.set_max_tokens(
      fields.GetInteger("max_tokens", 1, kMaxInteger).value_or(kDefaultCompletionMaxTokens));
  const std::optional<int> top_logprob_count =
      fields.GetInteger("logprobs", 0, kMaxTopLogprobCount);
  request.sampling.set_logprobs(top_logprob_count.has_value());
  request.sampling.set_top_logprob_count(top_logprob_count.value_or(0));
  fields.RequireNeutralValue("best_of", json::array({request.choice_count}));
  fields.RequireNeutralValue("echo", json::array({false}));
  fields.RequireNeutralValue("suffix", json::array({""}));
  ParseRawPrompts(fields, tokenizer, request);
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return request;
}

}  // namespace seqsplit
