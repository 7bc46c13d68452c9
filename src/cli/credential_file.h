#pragma once

#include <filesystem>
#include <string>

#include "base/error.h"

namespace seqsplit {

// Returns the file's text without surrounding white space or a byte-order mark.
Result<std::string> ReadCredentialFile(const std::filesystem::path& path);

// Calls ReadCredentialFile, after writing the result of `generate` if the file does not exist.
Result<std::string> LoadOrGenerateCredential(const std::filesystem::path& path,
                                             std::string (*generate)());

}  // namespace seqsplit
