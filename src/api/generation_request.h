#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api/api_error.h"
#include "api/passages.h"
#include "api/record_metadata.h"
#include "cluster/client_call.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// What a chat completion request and a Responses API request have in common.
struct GenerationRequest {
  std::vector<ChatMessage> messages;
  bool has_instructions = false;  // The first message is the parameter `instructions`.
  ChatOptions chat_options;
  wire::SamplingSettings sampling;  // max_tokens is 0 if the request sets none.
  std::optional<Duration> deadline;
  std::optional<double> accuracy_floor;
  bool repeats_passages = false;
  bool reports_progress = false;
  bool is_streamed = false;
  RecordMetadata metadata;
};

// `body_text` is the JSON text of `body`. Both draw a seed if `body` has none, take other defaults
// from `tokenizer`, and fail with status 400, naming the parameter.
ApiResult<GenerationRequest> ParseChatRequest(const nlohmann::json& body,
                                              std::string_view body_text,
                                              const Tokenizer& tokenizer);
ApiResult<GenerationRequest> ParseResponsesRequest(const nlohmann::json& body,
                                                   std::string_view body_text,
                                                   const Tokenizer& tokenizer);

// Fails with context_length_exceeded unless the prompt and an answer of `answer_token_count` fit.
ApiStatus CheckContextLength(size_t prompt_token_count, int answer_token_count,
                             int context_token_limit);

using VariantLister =
    std::function<std::vector<PromptVariant>(std::span<const TokenId>, const PassageOptions&)>;

// Tokenizes the prompt and returns a call that lacks only the principal, the idempotency key and
// the elapsed time. It offers those of `list_variants` that fit the context. Fails with status 400.
ApiResult<GenerateCall> BuildGenerateCall(GenerationRequest request, const Tokenizer& tokenizer,
                                          int context_token_limit,
                                          const VariantLister& list_variants = {});

}  // namespace seqsplit
