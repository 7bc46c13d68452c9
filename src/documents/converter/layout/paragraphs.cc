#include "documents/converter/layout/paragraphs.h"

#include <unicode/uchar.h>

#include <unordered_map>
#include <unordered_set>

#include "base/file.h"
#include "documents/converter/markup.h"
#include "documents/converter/symbol_fonts.h"
#include "documents/document.h"

namespace seqsplit {
namespace {

constexpr char kLineEndHyphen = '\x1F';
constexpr std::string_view kSoftHyphen = "\u00AD";
constexpr size_t kMinWrappedLineBytes = 40;
constexpr double kMaxLinePitchEm = 1.6;

const std::unordered_set<std::u32string> kCompoundPrefixes = {
    U"anti", U"co", U"de", U"ex", U"multi", U"non", U"pre", U"re", U"semi", U"sub", U"un"};

bool IsLetter(char32_t code) { return u_isalpha(static_cast<UChar32>(code)); }

UChar32 GetFirstCharacter(std::string_view text) {
  return static_cast<UChar32>(ConvertToUtf32(text.substr(0, 4))[0]);
}

// Returns the separator of `text` and its continuation `next`, and replaces a final hyphen.
std::string_view EndWrappedLine(std::string& text, const std::string& next) {
  if (text.ends_with(kSoftHyphen)) {
    text.resize(text.size() - kSoftHyphen.size());
    return "";
  }
  for (const std::string_view hyphen : {"-", "\u2010"}) {
    if (text.ends_with(hyphen) && text.size() > hyphen.size() &&
        !std::string_view(" -").contains(text[text.size() - hyphen.size() - 1])) {
      text.replace(text.size() - hyphen.size(), hyphen.size(), 1, kLineEndHyphen);
      return "";
    }
  }
  if (text.ends_with('$') || text.ends_with("and/")) return "";
  // Chinese and Japanese wrap between any two characters.
  return u_getIntPropertyValue(GetFirstCharacter(next), UCHAR_LINE_BREAK) == U_LB_IDEOGRAPHIC ? ""
                                                                                              : " ";
}

}  // namespace

bool IsInDictionary(const std::u32string& word) {
  static const std::string dictionary = ReadFile("/usr/share/dict/american-english").value_or("");
  thread_local std::unordered_map<std::u32string, bool> results_by_word;
  const auto [result, is_new] = results_by_word.try_emplace(word);
  if (is_new) {
    const std::string line = "\n" + ConvertToUtf8(word) + "\n";
    result->second =
        memmem(dictionary.data(), dictionary.size(), line.data(), line.size()) != nullptr;
  }
  return result->second;
}

TextLine FormatLine(const TextRow& row, const Rectangle& column) {
  if (row[0].is_table) return {.text = row[0].text};
  const Word& largest = GetLargestWord(row);
  TextLine line{FormatWords(row), true, largest.box.bottom, largest.font_size};
  const auto words = SplitRow(row, kMinSpaceEm);
  const bool is_right_to_left = IsLineRightToLeft(row);
  line.first_word_width = GetBounds(is_right_to_left ? words.back() : words.front()).GetWidth();
  line.unused_width =
      is_right_to_left ? row[0].box.left - column.left : column.right - row.back().box.right;
  return line;
}

Rectangle GetBounds(std::span<const TextRow> rows) {
  Rectangle bounds = rows.empty() ? Rectangle() : rows[0][0].box;
  for (const TextRow& row : rows) bounds = bounds.GetUnion(GetBounds(row));
  return bounds;
}

std::vector<TextLine> FormatLines(std::span<const TextRow> rows) {
  const Rectangle column = GetBounds(rows);
  std::vector<TextLine> lines;
  for (const TextRow& row : rows) lines.push_back(FormatLine(row, column));
  return lines;
}

bool ContinuesParagraph(const TextLine& previous, const TextLine& next) {
  const std::string previous_text = RemoveMarks(previous.text), next_text = RemoveMarks(next.text);
  if (!previous.is_prose || !next.is_prose || previous_text.empty()) return false;
  const bool ends_clause = std::string_view(".:;").contains(previous_text.back());
  const bool is_full = previous.unused_width < next.first_word_width + previous.font_size;
  const bool is_long = previous_text.size() >= kMinWrappedLineBytes;
  const std::string first_word = next_text.substr(0, next_text.find(' '));
  // The label of a field, as in "Rent: $900".
  if (first_word.ends_with(':') && first_word != next_text &&
      u_isupper(GetFirstCharacter(first_word)))
    return false;
  if (IsListLabel(first_word)) {
    // A citation or a number in parentheses can start a wrapped line.
    if (ends_clause || previous_text.ends_with(" and") || previous_text.ends_with(" or") ||
        first_word.find_first_of("0123456789") == std::string::npos) {
      return false;
    }
  } else if (u_islower(GetFirstCharacter(next_text))) {
    return is_full || (is_long && !ends_clause);
  }
  const double pitch = next.baseline - previous.baseline;
  const bool is_next_line = pitch > 0 ? pitch < kMaxLinePitchEm * previous.font_size : !ends_clause;
  return is_full && (is_long || previous_text.ends_with('-')) && is_next_line &&
         std::abs(previous.font_size - next.font_size) < 0.15 * next.font_size;
}

std::string JoinParagraphs(std::span<const TextLine> lines) {
  std::string text;
  for (size_t index = 0; index < lines.size(); ++index) {
    std::string line = lines[index].text;
    std::string_view separator = index > 0 ? "\n" : "";
    size_t page_break_offset = 0;
    if (index > 0 && ContinuesParagraph(lines[index - 1], lines[index])) {
      separator = EndWrappedLine(text, line);
      // A page break does not divide a word.
      if (separator.empty())
        page_break_offset = line.contains(' ') ? line.find(' ') + 1 : line.size();
    }
    text += separator;
    text += line.insert(page_break_offset, lines[index].page_break_count, kPageBreak);
  }
  return text;
}

std::string ResolveHyphens(const std::string& text) {
  if (!text.contains(kLineEndHyphen)) return text;
  std::u32string codes = ConvertToUtf32(text), lower_case = codes;
  for (char32_t& code : lower_case) code = u_tolower(static_cast<UChar32>(code));
  const auto get_word_before = [&](size_t end) {
    size_t begin = end;
    while (begin > 0 && IsLetter(lower_case[begin - 1])) --begin;
    return lower_case.substr(begin, end - begin);
  };
  const auto get_word_after = [&](size_t offset) {
    size_t end = offset + 1;
    while (IsLetter(lower_case[end])) ++end;
    return get_word_before(end);
  };
  std::unordered_set<std::u32string> words;
  for (size_t offset = 0; offset <= codes.size(); ++offset) {
    if (!IsLetter(codes[offset])) words.insert(get_word_before(offset));
    if (codes[offset] == '-') words.insert(get_word_before(offset) + U'-' + get_word_after(offset));
  }
  // Hyphens between two words, as in "re-lease", which can also divide one word.
  std::vector<size_t> ambiguous_offsets;
  bool is_hyphenated = false;
  for (size_t offset = 0; offset < codes.size(); ++offset) {
    if (codes[offset] != kLineEndHyphen) continue;
    const std::u32string prefix = get_word_before(offset), suffix = get_word_after(offset);
    const std::u32string joined = prefix + suffix;
    const bool are_words =
        (kCompoundPrefixes.contains(prefix) || IsInDictionary(prefix)) && IsInDictionary(suffix);
    // "release" and "resign" have other meanings than "re-lease" and "re-sign".
    if (prefix.empty() || suffix.empty() ||
        ((joined == U"release" || joined == U"resign") && !words.contains(joined)) ||
        words.contains((prefix + U'-').append(suffix)) ||
        !(words.contains(joined) || IsInDictionary(joined))) {
      codes[offset] = '-';
    } else if (!are_words) {
      is_hyphenated = true;
    } else {
      ambiguous_offsets.push_back(offset);
    }
  }
  for (const size_t offset : ambiguous_offsets) {
    if (!is_hyphenated) codes[offset] = '-';
  }
  std::erase(codes, kLineEndHyphen);
  return ConvertToUtf8(codes);
}

}  // namespace seqsplit
