#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "library/library.h"

namespace seqsplit {

// Restarts the retention period of each of the user's matters that has one of `file_ids`. An ID
// names each copy of its file. Blocks.
inline Status RecordFileActivity(const LibraryUser& user, Library& library,
                                 const std::set<std::string>& file_ids) {
  if (file_ids.empty()) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<Matter> matters, library.ListMatters(user));
  for (const Matter& matter : matters) {
    if (matter.retention_ms == 0) continue;
    // A matter whose files are unreachable can have a copy.
    const auto table = library.ListFiles(matter.id);
    const auto has_file = [&](const std::string& id) { return (*table)->files.contains(id); };
    if (!table || std::ranges::any_of(file_ids, has_file))
      SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(matter.id));
  }
  return {};
}

}  // namespace seqsplit
