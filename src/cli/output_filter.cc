#include "cli/output_filter.h"

#include <fmt/format.h>
#include <unistd.h>
#include <utf8proc.h>

#include <cstdio>
#include <string>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

bool NeedsEscape(int32_t code_point, std::string_view following_text) {
  if (code_point == '\r') return !following_text.starts_with('\n');
  if (code_point == '\t' || code_point == '\n' || code_point == '\f') return false;
  return utf8proc_category(code_point) == UTF8PROC_CATEGORY_CC ||
         (code_point >= 0x202a && code_point <= 0x202e) ||
         (code_point >= 0x2066 && code_point <= 0x2069);
}

std::string EscapeControls(std::string_view text) {
  std::string escaped;
  while (!text.empty()) {
    int32_t code_point = 0;
    const auto size = utf8proc_iterate(reinterpret_cast<const uint8_t*>(text.data()),
                                       std::ssize(text), &code_point);
    const std::string_view character = text.substr(0, size > 0 ? size : 1);
    text.remove_prefix(character.size());
    escaped += size > 0 && NeedsEscape(code_point, text) ? fmt::format("\\u{:04x}", code_point)
                                                         : std::string(character);
  }
  return escaped;
}

struct FilteredStream {
  FILE* destination;
  std::string pending_text;  // What the next write can complete: a part of a character, or a CR.
};

// Returns 0 after a failure, as fopencookie requires.
ssize_t WriteFiltered(void* cookie, const char* bytes, size_t byte_count) {
  auto& stream = *static_cast<FilteredStream*>(cookie);
  std::string& text = stream.pending_text.append(bytes, byte_count);
  const size_t size = text.size() - (text.ends_with('\r') ? 1 : MeasurePartialCharacter(text));
  const std::string escaped = EscapeControls(std::string_view(text).substr(0, size));
  text.erase(0, size);
  const bool is_written =
      std::fwrite(escaped.data(), 1, escaped.size(), stream.destination) == escaped.size() &&
      std::fflush(stream.destination) == 0;
  return is_written ? static_cast<ssize_t>(byte_count) : 0;
}

FILE* OpenFilteredStream(FilteredStream& cookie, int buffer_mode) {
  FILE* stream = fopencookie(&cookie, "w", {.write = WriteFiltered});
  std::setvbuf(stream, nullptr, buffer_mode, BUFSIZ);
  return stream;
}

}  // namespace

void InstallOutputFilters() {
  // They are never destroyed, because the last flush follows the destructors of static objects.
  static FilteredStream& output = *new FilteredStream{stdout};
  static FilteredStream& errors = *new FilteredStream{stderr};
  stdout = OpenFilteredStream(output, isatty(STDOUT_FILENO) != 0 ? _IOLBF : _IOFBF);
  stderr = OpenFilteredStream(errors, _IONBF);
}

}  // namespace seqsplit
