#pragma once

#include <span>
#include <string_view>

#include "tokenizer/jinja_value.h"

namespace seqsplit {

// Applies a binary operator other than the short-circuiting `and` and `or`. "." reads an attribute
// and "[]" an item. Throws JinjaException.
JinjaValue ApplyJinjaOperator(std::string_view name, const JinjaValue& left,
                              const JinjaValue& right, JinjaRuntime& runtime);

// Python's len().
int64_t MeasureJinjaLength(const JinjaValue& value, JinjaRuntime& runtime);

// Slices a list or a string. `bounds` are the start, the stop and the step; each can be none.
JinjaValue SliceJinjaValue(const JinjaValue& subject, std::span<const JinjaValue> bounds,
                           JinjaRuntime& runtime);

}  // namespace seqsplit
