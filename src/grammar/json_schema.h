#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/error.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

// The size of one request's schemas so far. Its limits bound the time to compile and match them.
struct SchemaUsage {
  int element_count = 0;  // Subschemas and enum values.
  int pattern_atom_count = 0;
  int range_count = 0;  // Of numbers, string lengths and item counts. A format counts as one.
};

struct NormalizedSchema {
  std::string json_text;
  int property_count = 0;
  // One message for each constraint that is not enforced. If there is none, each value that
  // GrammarMatcher allows for `json_text` is valid under the original schema.
  std::vector<std::string> unsupported_constraints;
};

// Rewrites a JSON Schema so that it has only keywords that XGrammar enforces in `notation`; the
// library ignores others silently. Adds its size to `usage`. Fails with kInvalidArgument, or with
// kLimitExceeded if `usage` passes a limit. The nesting depth of `schema` must be bounded.
Result<NormalizedSchema> NormalizeSchema(const nlohmann::ordered_json& schema,
                                         ValueNotation notation, SchemaUsage& usage);

}  // namespace seqsplit
