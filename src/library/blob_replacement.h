#pragma once

#include "library/blob_records.h"

namespace seqsplit {

// Writes the manifest by which `successor` replaces `file`. Returns false, and leaves `file`
// current, if `successor` has been deleted or replaced since it was read. No lock prevents that: a
// deletion takes none, and those of a paused node are taken over.
Result<bool> WriteReplacement(ClusterClient& client, FileInfo& file, const FileInfo& successor);

}  // namespace seqsplit
