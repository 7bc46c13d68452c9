#pragma once

#include <span>
#include <string_view>

#include "tokenizer/jinja_value.h"

namespace seqsplit {

// Applies an operator other than the short-circuiting `and` and `or`. Throws JinjaException.
JinjaValue ApplyJinjaOperator(std::string_view name, std::span<const JinjaValue> operands,
                              JinjaRuntime& runtime);

}  // namespace seqsplit
