#pragma once

#include <string>

#include "library/library_reader.h"

namespace seqsplit {

// Returns what names `file` in a prompt and in a table: its attribute "path" if that is one line
// and ends with its name, and otherwise the name. The page's getFilePath has the same rule.
std::string GetFileLabel(const FileInfo& file);

bool HaveSameLabel(const FileInfo& first, const FileInfo& second);

}  // namespace seqsplit
