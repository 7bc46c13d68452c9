#pragma once

#include <span>

#include "tokenizer/jinja_syntax.h"
#include "tokenizer/jinja_value.h"

namespace seqsplit {

// Returns the template's output. Fails with kInvalidArgument if the template calls raise_exception,
// and with kUnsupported if it evaluates a feature that is not implemented or exceeds the work
// limit.
Result<PromptText> RenderJinja(std::span<const JinjaStatement> statements, JinjaVariables variables,
                               JinjaOptions options);

}  // namespace seqsplit
