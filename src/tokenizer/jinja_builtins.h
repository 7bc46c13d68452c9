#pragma once

// The filters, tests, methods and global functions of the Jinja subset. Each throws JinjaException
// if `name` is not implemented for these arguments.

#include <optional>
#include <span>
#include <string_view>

#include "tokenizer/jinja_value.h"

namespace seqsplit {

using JinjaArguments = std::span<const JinjaValue>;

// The first argument is the subject.
JinjaValue ApplyJinjaFilter(std::string_view name, JinjaArguments arguments, JinjaRuntime& runtime);
JinjaValue CallJinjaMethod(std::string_view name, JinjaArguments arguments, JinjaRuntime& runtime);
bool ApplyJinjaTest(std::string_view name, JinjaArguments arguments);

JinjaValue CallJinjaFunction(std::string_view name, JinjaArguments arguments,
                             JinjaRuntime& runtime);

// Python's lstrip and rstrip. Without `characters`, they remove white space.
std::string_view StripStart(std::string_view text, std::optional<std::string_view> characters = {});
std::string_view StripEnd(std::string_view text, std::optional<std::string_view> characters = {});

}  // namespace seqsplit
