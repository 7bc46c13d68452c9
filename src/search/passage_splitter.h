#pragma once

#include <string_view>
#include <vector>

#include "tokenizer/chat.h"

namespace seqsplit {

// Returns the units of search, in order: runs of whole sentences with about 450 bytes of text.
// Every word of `text` is in exactly one, and none continues after a page break, except to the end
// of a sentence or a tracked deletion. One starts at the ">" of a quoted line instead of up to
// 2,000 bytes after it.
std::vector<ByteRange> SplitIntoPassages(std::string_view text);

}  // namespace seqsplit
