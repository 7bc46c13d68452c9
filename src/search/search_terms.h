#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// Returns the terms of `text` in order: its words and numbers without case, diacritics and English
// suffixes, except English function words. Each character of a script without spaces is a term. No
// term has a space or a quotation mark. Thread-safe. Fails if SQLite lacks FTS5.
// Each number with digit group separators then follows without them. Its groups remain terms,
// since "7,350" can also be two values of a CSV row.
Result<std::vector<std::string>> ListSearchTerms(std::string_view text);

// Returns the number of terms of `text`, excluding the numbers that ListSearchTerms appends.
Result<size_t> CountSearchWords(std::string_view text);

}  // namespace seqsplit
