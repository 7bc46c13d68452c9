#include "calibration/labelled_questions.h"

#include <utf8proc.h>

#include <algorithm>
#include <sstream>

#include "base/json_fields.h"

namespace seqsplit {
namespace {

bool IsWordCharacter(char32_t character) {
  const utf8proc_category_t category = utf8proc_category(character);
  return category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO;
}

// Returns lower-case text in which each run of white space is one space, with none at the ends.
std::u32string NormalizeText(std::string_view text) {
  std::u32string normalized;
  while (!text.empty()) {
    utf8proc_int32_t character = 0;
    const auto byte_count =
        utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()), text.size(), &character);
    text.remove_prefix(std::max<ptrdiff_t>(byte_count, 1));
    if (character > ' ' && utf8proc_category(character) != UTF8PROC_CATEGORY_ZS) {
      normalized += static_cast<char32_t>(utf8proc_tolower(character));
    } else if (!normalized.empty() && normalized.back() != ' ') {
      normalized += ' ';
    }
  }
  if (normalized.ends_with(' ')) normalized.pop_back();
  return normalized;
}

}  // namespace

Result<std::vector<LabelledQuestion>> ParseLabelledQuestions(std::string_view json_lines) {
  std::vector<LabelledQuestion> questions;
  std::istringstream stream{std::string(json_lines)};
  std::string line;
  for (int line_number = 1; std::getline(stream, line); ++line_number) {
    if (line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const auto json = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
    const JsonFields fields(json, fmt::format("questions.jsonl line {}", line_number));
    questions.push_back({fields.Get<std::string>("contract"), fields.Get<std::string>("question"),
                         fields.Get<std::vector<std::string>>("answers"),
                         fields.Get<int>("evidence_offset")});
    if (questions.back().answers.empty()) fields.Reject("answers", "is empty");
    SEQSPLIT_RETURN_IF_ERROR(fields.GetStatus());
  }
  return questions;
}

bool ContainsAnswer(std::string_view output, const std::vector<std::string>& answers) {
  const std::u32string text = U' ' + NormalizeText(output) + U' ';
  return std::ranges::any_of(answers, [&](const std::string& answer) {
    const std::u32string words = NormalizeText(answer);
    if (words.empty()) return false;
    for (size_t begin = text.find(words); begin != text.npos; begin = text.find(words, begin + 1)) {
      if (!IsWordCharacter(text[begin - 1]) && !IsWordCharacter(text[begin + words.size()])) {
        return true;
      }
    }
    return false;
  });
}

}  // namespace seqsplit
