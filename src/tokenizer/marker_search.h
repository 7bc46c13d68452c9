#pragma once

#include <string>
#include <string_view>

#include "tokenizer/jinja_text.h"

namespace seqsplit {

// Returns `text` without a suffix that could begin `marker`, and without the white space before it.
inline std::string_view RemovePartialMarker(std::string_view text, std::string_view marker) {
  while (!text.ends_with(marker)) marker.remove_suffix(1);
  return StripEnd(text.substr(0, text.size() - marker.size()));
}

// Moves the part of `pending_text` before `marker` to `output`, without the white space before the
// marker. Leaves what could precede or begin the marker, unless `is_last`. Returns true if it
// consumed the marker.
inline bool MoveTextUntil(std::string_view marker, std::string& pending_text, std::string& output,
                          bool is_last) {
  std::string_view text = pending_text;
  if (const size_t offset = text.find(marker); offset != std::string::npos) {
    output += StripEnd(text.substr(0, offset));
    pending_text.erase(0, offset + marker.size());
    return true;
  }
  if (!is_last) text = RemovePartialMarker(text, marker);
  output += text;
  pending_text.erase(0, text.size());
  return false;
}

}  // namespace seqsplit
