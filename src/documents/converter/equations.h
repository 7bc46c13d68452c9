#pragma once

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// Replaces each fraction that is stacked within a line of text by one word, such as "(A + B)/C".
void FormatStackedFractions(PageContent& content);

// Returns whether `content` has mathematics whose two-dimensional layout
// is lost in lines of text, such as a root, a sum with limits or a matrix.
bool HasUnreadEquation(const PageContent& content);

}  // namespace seqsplit
