#pragma once

// Regular expressions for the `pattern` keyword, in a form for which XGrammar generates valid JSON
// in bounded time.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"
#include "tokenizer/tool_call_syntax.h"

namespace seqsplit {

// Returns the number of characters and classes in `pattern` after its counted repetitions are
// expanded. Fails with kUnsupported if the library would take too long to compile or match it.
Result<int> CountPatternAtoms(std::string_view pattern);

// Requires that CountPatternAtoms succeeds. Fails with kUnsupported, naming the cause.
Result<std::string> NormalizePattern(std::string_view pattern, ValueNotation notation);

// Returns a pattern for the JSON text of a string with this range of lengths. Fails with
// kInvalidArgument if the range is negative or empty.
Result<std::string> BuildLengthPattern(int64_t min_length, std::optional<int64_t> max_length);

// Returns a pattern for a format whose rule in the library allows invalid values, such as
// February 31.
std::optional<std::string> FindFormatPattern(std::string_view format);

}  // namespace seqsplit
