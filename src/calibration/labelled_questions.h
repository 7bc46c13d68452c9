#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

struct LabelledQuestion {
  std::string document_name;
  std::string text;
  std::vector<std::string> answers;  // Any one is correct.
  int evidence_offset = 0;           // In code points.
};

// Parses questions.jsonl, whose fields samples/README.md describes. Fails with kInvalidArgument,
// naming the line.
Result<std::vector<LabelledQuestion>> ParseLabelledQuestions(std::string_view json_lines);

// Returns whether `output` contains one of `answers` as whole words, ignoring case and the amount
// of white space. All are valid UTF-8.
bool ContainsAnswer(std::string_view output, const std::vector<std::string>& answers);

}  // namespace seqsplit
