#pragma once

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// Moves each large initial that extends below the first line of its paragraph into that line, and
// joins it to the rest of its word.
void RaiseDropCaps(PageContent& content);

}  // namespace seqsplit
