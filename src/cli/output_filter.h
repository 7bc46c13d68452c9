#pragma once

namespace seqsplit {

// Replaces `stdout` and `stderr` with streams that write each terminal control and each
// bidirectional override as \uXXXX, so that no name or document can act on a terminal. In a JSON
// string, that keeps the value. Tabs, line ends and form feeds stay. Call it before any thread
// starts.
void InstallOutputFilters();

}  // namespace seqsplit
