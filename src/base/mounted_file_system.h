#pragma once

#include <filesystem>
#include <string>

namespace seqsplit {

// Returns an ID that all paths of one mounted file system share until this host restarts, also in
// its containers. The result is empty if `path` does not exist.
std::string IdentifyMountedFileSystem(const std::filesystem::path& path);

}  // namespace seqsplit
