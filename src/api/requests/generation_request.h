#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "api/answers/record_metadata.h"
#include "api/http/api_error.h"
#include "api/requests/scope_parameter.h"
#include "api/requests/structure_request.h"
#include "cluster/client_call.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// JSON readers that use doubles keep such a seed exact.
inline constexpr size_t kRandomSeedBytes = 6;
inline constexpr int kMaxRequestDeadlineMs = 3'600'000;

// A request for a chat completion, a text completion or a response.
struct GenerationRequest {
  std::vector<ChatMessage> messages;
  bool has_instructions = false;  // The first message is the parameter `instructions`.
  std::vector<std::vector<TokenId>> raw_prompts;  // Of a text completion, in place of messages.
  int choice_count = 1;                           // For each prompt.
  ChatOptions chat_options;
  StructureRequest structure_request;
  wire::SamplingSettings sampling;  // max_tokens is 0 if the request sets none.
  std::optional<Duration> deadline;
  std::optional<double> accuracy_floor;
  ScopeParameter scope = ScopeParameter::kAuto;
  bool repeats_passages = false;
  bool reports_progress = false;
  bool is_streamed = false;
  RecordMetadata metadata;
  std::string principal_id;  // Set after parsing.
};

class RequestFields;

// Reads the parameter "metadata", with OpenAI's limits.
std::map<std::string, std::string> ParseUserMetadata(RequestFields& fields);

// Reads the last parameters of `fields`: the messages in `name` unless `request` has some, and
// whether the last one is continued, which depends on `request.structure_request`.
ApiStatus ParseConversation(RequestFields& fields, const char* name, GenerationRequest& request);

// `body_text` is the JSON text of `body`. All draw a seed if `body` has none, take other defaults
// from `tokenizer`, and fail with status 400, naming the parameter.
ApiResult<GenerationRequest> ParseChatRequest(const nlohmann::json& body,
                                              std::string_view body_text,
                                              const Tokenizer& tokenizer);
ApiResult<GenerationRequest> ParseResponsesRequest(const nlohmann::json& body,
                                                   std::string_view body_text,
                                                   const Tokenizer& tokenizer);
ApiResult<GenerationRequest> ParseCompletionRequest(const nlohmann::json& body,
                                                    std::string_view body_text,
                                                    const Tokenizer& tokenizer);

}  // namespace seqsplit
