#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

struct pcre2_real_code_8;

namespace seqsplit {

// A PCRE2 expression over bytes, so a text need not be valid UTF-8. A search that reaches one of
// PCRE2's limits finds nothing. Immutable and thread-safe.
class TextPattern {
 public:
  // The whole match, then the first groups, as views of the text. An unset group is empty.
  using Match = std::array<std::string_view, 5>;

  // `pattern` is a constant of the program. Throws std::invalid_argument if it does not compile.
  explicit TextPattern(const std::string& pattern);

  std::optional<Match> FindFirstMatch(std::string_view text, size_t offset = 0) const;
  std::vector<Match> FindAllMatches(std::string_view text) const;
  bool OccursIn(std::string_view text) const { return FindFirstMatch(text).has_value(); }

  // Returns the non-empty parts of `text` between matches.
  std::vector<std::string_view> SplitText(std::string_view text) const;

 private:
  std::shared_ptr<pcre2_real_code_8> code_;
};

}  // namespace seqsplit
