#pragma once

// Python's string operations. They keep the origin of each byte.

#include <optional>
#include <string_view>

#include "tokenizer/jinja_value.h"

namespace seqsplit {

// Python's lstrip and rstrip. Without `characters`, they remove white space.
std::string_view StripStart(std::string_view text, std::optional<std::string_view> characters = {});
std::string_view StripEnd(std::string_view text, std::optional<std::string_view> characters = {});

int64_t CountCharacters(std::string_view text);

// Both throw JinjaException.
JinjaValue JoinJinjaValues(const std::vector<JinjaValue>& values, const PromptText& separator,
                           JinjaRuntime& runtime);
JinjaValue CallJinjaTextMethod(const PromptText& text, const JinjaCall& call,
                               JinjaRuntime& runtime);

}  // namespace seqsplit
