#pragma once

// A batch is an internal file of its matter with the IDs of its files. A file's `batch_id` also
// counts, which is all that release 0.3.0 stored.

#include "library/library.h"

namespace seqsplit {

inline constexpr std::string_view kBatchIdPrefix = "vsfb_";

std::vector<std::string> ListBatchIds(const FileTable& table);

// Does nothing if the matter has the batch already.
Status StoreBatch(Library& library, const LibraryUser& user, const std::string& matter_id,
                  const std::string& batch_id, const std::vector<FileInfo>& files);

// Returns those of the batch's files that `table` still has. Fails with kNotFound.
Result<std::vector<std::shared_ptr<const FileInfo>>> ListBatchFiles(Library& library,
                                                                    const FileTable& table,
                                                                    const std::string& batch_id);

}  // namespace seqsplit
