#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

enum class JinjaTokenKind : uint8_t {
  kText,    // Text outside tags.
  kSymbol,  // A name, an operator, or one of {{ }} {% %}.
  kString,
  kInteger,
  kFloat,
  kEnd,
};

struct JinjaToken {
  JinjaTokenKind kind = JinjaTokenKind::kEnd;
  std::string text;
};

// Tokenizes with trim_blocks and lstrip_blocks, as `transformers` does. The last token is kEnd.
// Throws JinjaException.
std::vector<JinjaToken> TokenizeJinja(std::string_view source);

}  // namespace seqsplit
