#include "selection/text_pattern.h"

#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <stdexcept>

namespace seqsplit {

TextPattern::TextPattern(const std::string& pattern) {
  int error_code = 0;
  PCRE2_SIZE error_offset = 0;
  code_.reset(pcre2_compile(reinterpret_cast<PCRE2_SPTR>(pattern.data()), pattern.size(), 0,
                            &error_code, &error_offset, nullptr),
              pcre2_code_free);
  if (code_ == nullptr) throw std::invalid_argument("PCRE2 rejects the pattern " + pattern);
  pcre2_jit_compile(code_.get(), PCRE2_JIT_COMPLETE);
}

std::optional<TextPattern::Match> TextPattern::FindFirstMatch(std::string_view text,
                                                              size_t offset) const {
  Match match;
  const std::unique_ptr<pcre2_match_data, void (*)(pcre2_match_data*)> data(
      pcre2_match_data_create(match.size(), nullptr), pcre2_match_data_free);
  const int group_count = pcre2_match(code_.get(), reinterpret_cast<PCRE2_SPTR>(text.data()),
                                      text.size(), offset, PCRE2_NOTEMPTY, data.get(), nullptr);
  if (group_count <= 0) return std::nullopt;
  const PCRE2_SIZE* bounds = pcre2_get_ovector_pointer(data.get());
  for (int group = 0; group < group_count; ++group, bounds += 2) {
    if (bounds[0] != PCRE2_UNSET) match[group] = text.substr(bounds[0], bounds[1] - bounds[0]);
  }
  return match;
}

std::vector<TextPattern::Match> TextPattern::FindAllMatches(std::string_view text) const {
  std::vector<Match> matches;
  for (size_t offset = 0; const std::optional<Match> match = FindFirstMatch(text, offset);) {
    matches.push_back(*match);
    offset = match->front().end() - text.begin();
  }
  return matches;
}

std::vector<std::string_view> TextPattern::SplitText(std::string_view text) const {
  std::vector<std::string_view> parts;
  const char* begin = text.begin();
  for (const Match& match : FindAllMatches(text)) {
    parts.emplace_back(begin, match[0].begin());
    begin = match[0].end();
  }
  parts.emplace_back(begin, text.end());
  std::erase(parts, "");
  return parts;
}

}  // namespace seqsplit
