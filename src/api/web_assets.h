#pragma once

#include <map>
#include <string_view>

namespace seqsplit {

// Returns the contents of each file in src/api/web and of the Markdown parser, by file name.
// CMakeLists.txt generates it.
std::map<std::string_view, std::string_view> ListWebAssets();

}  // namespace seqsplit
