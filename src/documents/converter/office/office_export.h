#pragma once

#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

// Returns LibreOffice's export of `bytes`, a file with `extension`, as `output_extension`.
Result<std::string> ExportOfficeFile(std::string_view bytes, std::string_view extension,
                                     const std::string& output_extension);

}  // namespace seqsplit
