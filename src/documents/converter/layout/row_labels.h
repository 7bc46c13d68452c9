#pragma once

#include "documents/converter/layout/page_content.h"

namespace seqsplit {

// Moves the label of each table row up to the row's first line, if it is at the middle or bottom of
// its cell. The values above its baseline would otherwise follow the previous row's label.
// Returns whether a label stays because the lines above it can also be a column's heading.
bool RaiseRowLabels(PageContent& content);

}  // namespace seqsplit
