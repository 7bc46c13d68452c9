#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "api/requests/request_fields.h"
#include "grammar/answer_grammar.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// The two APIs nest and name the same parameters differently.
enum class ApiDialect : uint8_t { kChat, kResponses };

// A request's response format and tools.
struct StructureRequest {
  AnswerStructure structure;
  // The most properties in a schema that the request forces on the answer.
  int forced_property_count = 0;
  std::vector<std::string> warnings;  // Sentences of printable ASCII.
};

// Reads `tools`, `tool_choice`, `parallel_tool_calls`, and `response_format` or `text`, and sets
// what the prompt shows of them in `options`. `body_text` is the JSON text of `fields`, which has
// the order of properties. Fails with status 400. A node calls SchemaTrials::CheckRequest first.
ApiResult<StructureRequest> ParseStructureRequest(RequestFields& fields, std::string_view body_text,
                                                  ApiDialect dialect,
                                                  const ToolCallSyntax& call_syntax,
                                                  ChatOptions& options);

// Returns the parameter `name` of `body_text`, which is `value`, with its properties in their
// original order. Fails with status 400 if it is too large.
ApiResult<nlohmann::ordered_json> ReadSchemaParameter(const nlohmann::json& value,
                                                      std::string_view body_text, const char* name);

std::unexpected<ApiError> MakeSchemaError(const char* code, const std::string& path,
                                          std::string_view cause);

}  // namespace seqsplit
