#pragma once

// All functions are thread-safe, and fail only if SQLite lacks FTS5. No term has a space or a
// quotation mark.

#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

struct TextTerms {
  // The words and numbers in order, without case, diacritics and English suffixes, except English
  // function words. Each character of a script without spaces is a term.
  // The prefixes of each Korean word follow, since it can end in particles, and each number with
  // digit group separators without them. Its groups remain terms, since "7,350" can also be two
  // values of a CSV row.
  std::vector<std::string> terms;
  // One for each function word, and another for one in capitals, such as "IT".
  std::set<std::string> function_word_terms;
};

Result<TextTerms> ExtractTerms(std::string_view text);

// Returns a term for each two words of `text` with a hyphen between them, joined. A line's end can
// have divided one word.
Result<std::vector<std::string>> ListDehyphenatedTerms(std::string_view text);

// Returns the distinct terms of alternative wordings, whose size the caller must limit. A function
// word counts if it is in capitals beside lowercase letters, or if its wording has no other words.
Result<std::vector<std::string>> ListQueryTerms(std::span<const std::string> texts);

// Turns a file name such as "AcmeLease2024" into "Acme Lease 2024".
std::string SplitCompoundName(std::string_view name);

// Returns the number of words of `text`, except function words.
Result<size_t> CountSearchWords(std::string_view text);

}  // namespace seqsplit
