#include "documents/converter/mail/quoted_lines.h"

#include <glib.h>
#include <unicode/uchar.h>

#include <utility>

#include "documents/converter/ascii_text.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxLineByteCount = 400;  // Of a sentence in selection/sentence_splitter.h.
constexpr size_t kMaxMarkerByteCount = 40;

// A magnitude and a currency can follow a number, as in "5 million Hong Kong dollars".
constexpr int kMaxAmountSpaceCount = 4;

// Returns the size of the first line of `text`: up to its last sentence end within
// `max_byte_count`, or else its last space before a lower-case word. A text with neither has a
// longer first line. No line ends inside an amount, square brackets or the notation of a change.
size_t MeasureFirstLine(std::string_view text, size_t max_byte_count) {
  size_t sentence_end = 0, word_end = 0;
  int bracket_depth = 0;
  int amount_space_count = 0;  // The next spaces that can be inside an amount.
  UChar32 previous = 0, before_previous = 0;
  for (size_t offset = 0; offset < text.size();) {
    if (offset > max_byte_count && (sentence_end > 0 || word_end > 0))
      return sentence_end > 0 ? sentence_end : word_end;
    const size_t begin = offset;
    const auto code = static_cast<UChar32>(
        g_utf8_get_char_validated(&text[offset], static_cast<gssize>(text.size() - offset)));
    offset += code < 0 ? 1 : g_unichar_to_utf8(code, nullptr);
    if (u_isdigit(code)) {
      amount_space_count = kMaxAmountSpaceCount + 1;
    } else if (code == U'。' || (code == ' ' && previous == '.' && u_isdigit(before_previous))) {
      amount_space_count = 0;
    } else if (code == ' ' && amount_space_count > 0) {
      --amount_space_count;
    }
    if (bracket_depth == 0 && amount_space_count == 0 && u_isalpha(code)) {
      const bool follows_space = previous == ' ';
      if (previous == U'。' || (follows_space && !u_islower(code) &&
                                std::u32string_view(U".!?").contains(before_previous))) {
        sentence_end = begin;
      } else if (follows_space && !u_isupper(code) &&
                 (u_isalpha(before_previous) || before_previous == ',')) {
        word_end = begin;
      }
    }
    bracket_depth = std::max(0, bracket_depth + int{code == '[' || code == kNotationBegin} -
                                    int{code == ']' || code == kNotationEnd});
    before_previous = std::exchange(previous, code);
  }
  return text.size();
}

}  // namespace

std::string WrapQuotedLines(std::string_view body) {
  std::string result;
  while (!body.empty()) {
    std::string_view line = TakeLine(body);
    const std::string_view marker = line.substr(0, line.find_first_not_of("> "));
    if (!line.starts_with('>') || marker.size() > kMaxMarkerByteCount ||
        line.substr(marker.size()).starts_with('|')) {
      result += line;
      continue;
    }
    line.remove_prefix(marker.size());
    result += marker;
    while (true) {
      const size_t byte_count = MeasureFirstLine(line, kMaxLineByteCount - marker.size());
      if (byte_count == line.size()) break;
      result.append(TrimWhiteSpace(line.substr(0, byte_count))).append("\n").append(marker);
      if (!marker.ends_with(' ')) result += ' ';
      line.remove_prefix(byte_count);
    }
    result += line;
  }
  return result;
}

}  // namespace seqsplit
