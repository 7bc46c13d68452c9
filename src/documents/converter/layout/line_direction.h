#pragma once

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// Sets `is_in_right_to_left_phrase` for the words of each phrase with letters of both directions
// whose drawing order shows a right-to-left paragraph. Each word of `content` has its
// own `draw_index`.
void MarkRightToLeftPhrases(PageContent& content);

}  // namespace seqsplit
