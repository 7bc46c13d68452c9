#pragma once

// The files of a directory that a command reads as documents.

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// True for a hidden file, and for the files and directories that Word, Windows or a NAS creates.
bool IsHiddenName(const std::string& name);

// Returns the relative path of each file under `directory`, and of each directory that cannot be
// listed, which is empty for `directory` itself. It follows links, and reads each directory once,
// under its path with the fewest links. It leaves out hidden names, and any full path for which
// `is_ignored` is true.
std::vector<std::filesystem::path> ListDocumentFiles(
    const std::filesystem::path& directory,
    const std::function<bool(const std::filesystem::path&)>& is_ignored = nullptr);

// Fails unless `path` is a regular file of at most kMaxDocumentBytes.
Result<std::string> ReadDocumentBytes(const std::filesystem::path& path);

}  // namespace seqsplit
