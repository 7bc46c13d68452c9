#pragma once

#include <optional>
#include <string>
#include <vector>

#include "plan/record.pb.h"
#include "tokenizer/tokenizer.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

struct CallableTool {
  std::string name;
  std::string argument_schema;
};

// What a response may consist of. Each schema is a NormalizedSchema::json_text.
struct AnswerStructure {
  bool IsConstrained() const { return !text_schema.empty() || has_tool_definitions; }
  bool AllowsFreeText() const { return text_schema.empty() && !requires_call; }

  std::string text_schema;            // Empty if the text is free.
  bool has_tool_definitions = false;  // In the request, even if none may be called.
  std::vector<CallableTool> tools;
  bool requires_call = false;
  bool allows_parallel_calls = true;
  ToolCallSyntax call_syntax;
};

// Returns the grammar of optional thinking, followed by an answer with this structure. Requires
// structure.IsConstrained().
wire::Grammar BuildAnswerGrammar(const AnswerStructure& structure,
                                 const std::optional<ThinkingMarkers>& thinking_markers,
                                 const Tokenizer& tokenizer);

}  // namespace seqsplit
