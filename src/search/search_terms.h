#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// Returns the terms of `text` in order: its words and numbers without case, diacritics and English
// suffixes, except English function words. Each character of a script without spaces is a term. No
// term has a space or a quotation mark. Thread-safe. Fails if SQLite lacks FTS5.
Result<std::vector<std::string>> ListSearchTerms(std::string_view text);

}  // namespace seqsplit
