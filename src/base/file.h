#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

// Returns "cannot OPERATION PATH: REASON" for the current errno, as kNotFound or kIoFailure.
std::unexpected<Error> MakeSystemError(std::string_view operation,
                                       const std::filesystem::path& path);

// Returns the whole file. Fails with kNotFound or kIoFailure; the message names `path`.
Result<std::string> ReadFile(const std::filesystem::path& path);

// Replaces `path` with `contents`, readable only by its owner. After a crash or a failure, `path`
// has either its old or its new contents.
Status WriteFileAtomically(const std::filesystem::path& path, std::string_view contents);

}  // namespace seqsplit
