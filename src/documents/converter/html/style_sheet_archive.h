#pragma once

#include <map>
#include <string>
#include <string_view>

namespace seqsplit {

struct ArchivedStyleSheet {
  std::string css;
  std::string base_url;
};

// The style sheets of a multipart/related message, such as an .mht file (RFC 2557), by ResolveUrl
// of their Content-Location and Content-ID.
using StyleSheetArchive = std::map<std::string, ArchivedStyleSheet>;

// The base URL of a part without a Content-Location.
inline constexpr const char* kDefaultBaseUrl = "thismessage:/";

// Returns the absolute URL of `reference`, without a fragment and with uniform percent-encoding.
// Returns `reference` if it or `base_url` is invalid.
std::string ResolveUrl(const std::string& base_url, std::string_view reference);

}  // namespace seqsplit
