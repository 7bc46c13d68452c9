#include "documents/converter/html/style_sheet_archive.h"

#include <glib.h>

#include <memory>

#include "documents/converter/ascii_text.h"

namespace seqsplit {

std::string ResolveUrl(const std::string& base_url, std::string_view reference) {
  const std::string target(TrimWhiteSpace(reference.substr(0, reference.find('#'))));
  const std::unique_ptr<char, void (*)(void*)> url(
      g_uri_resolve_relative(base_url.c_str(), target.c_str(), G_URI_FLAGS_PARSE_RELAXED, nullptr),
      g_free);
  return url ? url.get() : target;
}

}  // namespace seqsplit
