#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api/api_error.h"
#include "api/record_metadata.h"
#include "cluster/client_call.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

class RequestFields;

// What a chat completion request and a Responses API request have in common.
struct GenerationRequest {
  std::optional<std::string> instructions;
  std::vector<ChatMessage> messages;  // Without `instructions`.
  ChatOptions chat_options;
  wire::SamplingSettings sampling;  // max_tokens is 0 if the request sets none.
  std::optional<Duration> deadline;
  bool is_streamed = false;
  RecordMetadata metadata;
};

// Both draw a seed if `body` has none, and fail with status 400, naming the parameter.
ApiResult<GenerationRequest> ParseChatRequest(const nlohmann::json& body);
ApiResult<GenerationRequest> ParseResponsesRequest(const nlohmann::json& body);

// Reads `chat_template_kwargs`.
ApiResult<ChatOptions> ParseChatOptions(RequestFields& fields);

// Fails with context_length_exceeded unless the prompt and an answer of `answer_token_count` fit.
ApiStatus CheckContextLength(size_t prompt_token_count, int answer_token_count,
                             int context_token_limit);

// Tokenizes the prompt and returns a call that lacks only the principal, the idempotency key and
// the elapsed time. Fails with status 400.
ApiResult<GenerateCall> BuildGenerateCall(GenerationRequest request, const Tokenizer& tokenizer,
                                          int context_token_limit);

}  // namespace seqsplit
