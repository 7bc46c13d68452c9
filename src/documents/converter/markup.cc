#include "documents/converter/markup.h"

#include <fmt/core.h>
#include <glib.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <cctype>
#include <cstring>
#include <set>
#include <vector>

#include "documents/notation_escape.h"

namespace seqsplit {
namespace {

constexpr char kFirstMarkCode = '\x10';
constexpr int kMarkCount = 5;
constexpr std::string_view kWhiteSpace = " \t\n\r\f";

// kStruck is a deletion without Mark::kTracked.
enum class Change : uint8_t { kNone, kDeleted, kStruck, kInserted };

bool IsDeletion(Change change) { return change == Change::kDeleted || change == Change::kStruck; }

// A text with the change of each byte.
struct ChangedText {
  std::string text;
  std::vector<Change> changes;

  void AppendText(std::string_view suffix, Change change) {
    text += suffix;
    changes.resize(text.size(), change);
  }
};

// A maximal range with equal marks.
struct Span {
  std::string text;
  Change change;
  char script;  // '^', '_' or 0.
};

char GetBeginCode(Mark mark) {
  return static_cast<char>(kFirstMarkCode + 2 * static_cast<int>(mark));
}

bool IsMarkCode(char code) {
  return code >= kFirstMarkCode && code < kFirstMarkCode + 2 * kMarkCount;
}

bool IsDigit(char character) { return character >= '0' && character <= '9'; }

bool IsAlphanumeric(char character) { return std::isalnum(static_cast<unsigned char>(character)); }

std::vector<Span> SplitSpans(std::string_view text) {
  std::vector<Span> spans;
  std::array<int, kMarkCount> depths{};
  const auto is_open = [&](Mark mark) { return depths[static_cast<int>(mark)] > 0; };
  bool is_in_notation = false;
  for (size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (IsMarkCode(character)) {
      depths[(character - kFirstMarkCode) / 2] += character % 2 == 0 ? 1 : -1;
      continue;
    }
    const Change deletion = is_open(Mark::kTracked) ? Change::kDeleted : Change::kStruck;
    Change change = is_open(Mark::kDeleted)    ? deletion
                    : is_open(Mark::kInserted) ? Change::kInserted
                                               : Change::kNone;
    char script = is_open(Mark::kSuperscript) ? '^' : is_open(Mark::kSubscript) ? '_' : '\0';
    if (kWhiteSpace.contains(character)) script = 0;
    // A comment and the space before it are no part of the change in which it is anchored.
    is_in_notation |= character == kNotationBegin ||
                      (character == ' ' && text.substr(index + 1).starts_with(kNotationBegin));
    if (is_in_notation) {
      change = Change::kNone;
      script = 0;
    }
    if (character == kNotationEnd || character == '\n') is_in_notation = false;
    if (spans.empty() || spans.back().change != change || spans.back().script != script) {
      spans.push_back({{}, change, script});
    }
    spans.back().text += character;
  }
  return spans;
}

bool StartsWithFraction(std::span<const Span> spans) {
  if (spans.size() < 2 || spans[0].script != '^' || !std::ranges::all_of(spans[0].text, IsDigit)) {
    return false;
  }
  const std::string rest = spans[1].text.substr(0, 4) + (spans.size() > 2 ? spans[2].text[0] : ' ');
  return (rest.starts_with('/') && IsDigit(rest[1])) || rest.starts_with("⁄");
}

ChangedText RenderScripts(std::span<const Span> spans) {
  static const std::set<std::string_view> kSuffixes = {"st", "nd", "rd", "th", "ST", "ND",
                                                       "RD", "TH", "er", "®",  "™",  "©"};
  ChangedText result;
  for (size_t index = 0; index < spans.size(); ++index) {
    const auto& [text, change, script] = spans[index];
    const bool is_denominator = index >= 2 && StartsWithFraction(spans.subspan(index - 2));
    if (StartsWithFraction(spans.subspan(index))) {
      const bool follows_digit = !result.text.empty() && IsDigit(result.text.back());
      result.AppendText((follows_digit ? " " : "") + text, change);
    } else if (!script || is_denominator || kSuffixes.contains(text) || text.starts_with('[')) {
      result.AppendText(text, change);
    } else {
      result.AppendText(script + FormatOperand(text), change);
      if (index + 1 < spans.size() && IsDigit(spans[index + 1].text[0])) {
        result.AppendText(" ", change);
      }
    }
  }
  return result;
}

// Returns whether the character at byte `index` belongs to a word or number. Only cased letters
// count, because most other scripts have no spaces that would end the word. With
// `includes_number_signs`, each of "10 000", "1/2", "9:30", "2027-01-09" and "5%" is one number.
bool IsInWord(const std::string& text, size_t index, bool includes_number_signs) {
  const char* character = &text[index];
  const gunichar code = g_utf8_get_char_validated(character, -1);
  if (!g_unichar_validate(code)) return false;
  if (IsDigit(*character) || g_unichar_islower(code) || g_unichar_isupper(code)) return true;
  const bool follows_digit = includes_number_signs && index > 0 && IsDigit(text[index - 1]);
  const bool is_currency_sign = g_unichar_type(code) == G_UNICODE_CURRENCY_SYMBOL;
  if (follows_digit && (code == '%' || is_currency_sign)) return true;
  const size_t next_digit_count = std::strspn(g_utf8_next_char(character), "0123456789");
  if (next_digit_count == 0) return false;
  if (code == '.' || code == ',' || is_currency_sign) return true;
  constexpr std::u32string_view kDigitSeparators = U"'\u2019\u00A0\u2009\u202F/\u2044:-";
  return follows_digit && ((code == ' ' && next_digit_count == 3) ||
                           kDigitSeparators.contains(static_cast<char32_t>(code)));
}

// Returns for each byte whether a word spans the boundary before it: in the text as it is stored,
// with its changes accepted, or with them rejected.
std::vector<bool> FindWordContinuations(const ChangedText& input) {
  std::vector<bool> continues_word(input.text.size());
  for (const Change omitted_change : {Change::kNone, Change::kDeleted, Change::kInserted}) {
    const auto is_omitted = [&](size_t index) {
      const Change change =
          IsDeletion(input.changes[index]) ? Change::kDeleted : input.changes[index];
      return omitted_change != Change::kNone && change == omitted_change;
    };
    std::string version;
    for (size_t index = 0; index < input.text.size(); ++index)
      if (!is_omitted(index)) version += input.text[index];
    bool is_in_word = false;
    for (size_t index = 0, previous_index = 0, offset = 0; index < input.text.size(); ++index) {
      if (is_omitted(index)) continue;
      const bool was_in_word = is_in_word;
      const bool is_lead_byte = (static_cast<unsigned char>(version[offset]) & 0xC0) != 0x80;
      if (is_lead_byte) is_in_word = IsInWord(version, offset, omitted_change != Change::kNone);
      // A strike line can cover the spaces on both sides of a word without joining its neighbors.
      const bool spans_only_strike =
          index > previous_index + 1 && input.changes[index - 1] == Change::kStruck &&
          input.changes[previous_index] == Change::kNone && input.changes[index] == Change::kNone;
      if (was_in_word && is_in_word && !spans_only_strike) {
        for (size_t inner_index = previous_index + 1; inner_index <= index; ++inner_index)
          continues_word[inner_index] = true;
      }
      previous_index = index;
      ++offset;
    }
  }
  return continues_word;
}

// Returns for each byte whether it is in a run of changes that includes an insertion.
std::vector<bool> FindRunsWithInsertion(const std::vector<Change>& changes) {
  std::vector<bool> is_in_run;
  for (auto begin = changes.begin(); begin != changes.end();) {
    const auto end = std::max(begin + 1, std::find(begin, changes.end(), Change::kNone));
    is_in_run.insert(is_in_run.end(), end - begin, std::find(begin, end, Change::kInserted) != end);
    begin = end;
  }
  return is_in_run;
}

// Widens a change inside a word or number to all of it, so that "$6,000" stays contiguous when only
// its first digit was replaced.
ChangedText WidenChanges(const ChangedText& input) {
  const std::string& text = input.text;
  const std::vector<bool> continues_word = FindWordContinuations(input);
  const std::vector<bool> is_in_run_with_insertion = FindRunsWithInsertion(input.changes);
  ChangedText result;
  for (size_t begin = 0, end = 0; begin < text.size(); begin = end) {
    std::string old_word, new_word, deleted_part;
    bool has_insertion = false, has_tracked_deletion = false;
    for (; end < text.size() && (end == begin || continues_word[end]); ++end) {
      has_insertion = has_insertion || is_in_run_with_insertion[end];
      has_tracked_deletion = has_tracked_deletion || input.changes[end] == Change::kDeleted;
      if (input.changes[end] != Change::kInserted) old_word += text[end];
      (IsDeletion(input.changes[end]) ? deleted_part : new_word) += text[end];
    }
    // Beside a strike-through without a marked insertion, any remaining character may be new.
    // So may the letters beside a tracked deletion at a word's edge, as an accepted replacement.
    const bool can_be_replacement =
        std::ranges::none_of(new_word, IsDigit) &&
        (old_word.starts_with(new_word) || old_word.ends_with(new_word));
    const bool is_old_word_known = has_insertion || (has_tracked_deletion && !can_be_replacement);
    result.AppendText(is_old_word_known ? old_word : deleted_part, Change::kDeleted);
    result.AppendText(new_word, is_old_word_known ? Change::kInserted : Change::kNone);
  }
  return result;
}

// Writes each square bracket as a fullwidth one, except those of an innermost pair. Any other would
// move the end of the notation around `text`.
std::string EscapeBrackets(std::string_view text) {
  std::string result;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '[') {
      result += text[index] == ']' ? "］" : text.substr(index, 1);
    } else if (const size_t next_index = text.find_first_of("[]", index + 1);
               next_index != std::string_view::npos && text[next_index] == ']') {
      result += text.substr(index, next_index - index + 1);
      index = next_index;
    } else {
      result += "［";
    }
  }
  return result;
}

void AppendChange(std::string& output, std::string_view label, std::string_view text) {
  for (size_t begin = 0, end = 1; begin < text.size(); begin = end++) {
    if (kWhiteSpace.contains(text[begin])) {
      output += text[begin];
      continue;
    }
    while (end < text.size() && text[end] != '\n' &&
           !(kWhiteSpace.contains(text[end]) && std::string_view(".;?!").contains(text[end - 1]))) {
      ++end;
    }
    output += fmt::format("{}{}: {}{}", kNotationBegin, label,
                          EscapeBrackets(text.substr(begin, end - begin)), kNotationEnd);
  }
}

std::string RestoreBrackets(std::string text) {
  std::ranges::replace(text, kNotationBegin, '[');
  std::ranges::replace(text, kNotationEnd, ']');
  return text;
}

}  // namespace

std::string MarkText(Mark mark, std::string_view text) {
  if (text.empty()) return {};
  return fmt::format("{}{}{}", GetBeginCode(mark), text, static_cast<char>(GetBeginCode(mark) + 1));
}

bool HasMark(Mark mark, std::string_view text) { return text.contains(GetBeginCode(mark)); }

bool IsMarkEnd(char code) { return IsMarkCode(code) && code % 2 == 1; }

void OpenMarks::ScanText(std::string_view text) {
  for (const char code : text) {
    if (!IsMarkCode(code)) continue;
    if (!IsMarkEnd(code)) {
      begin_codes_ += code;
    } else if (!begin_codes_.empty()) {
      begin_codes_.pop_back();
    }
  }
}

std::string OpenMarks::ExcludeText(std::string_view text) const {
  std::string end_codes(begin_codes_.rbegin(), begin_codes_.rend());
  for (char& code : end_codes) ++code;
  return fmt::format("{}{}{}", end_codes, text, begin_codes_);
}

std::string RemoveMarks(std::string text) {
  std::erase_if(text, [](char code) {
    return IsMarkCode(code) || code == kNotationBegin || code == kNotationEnd;
  });
  return text;
}

std::string RenderMarks(std::string_view marked_text) {
  if (std::ranges::none_of(marked_text, IsMarkCode)) return std::string(marked_text);
  auto [text, changes] = WidenChanges(RenderScripts(SplitSpans(marked_text)));
  for (size_t index = 1; index + 1 < text.size(); ++index) {
    if (text[index] == ' ' && changes[index - 1] == changes[index + 1]) {
      changes[index] = changes[index - 1];
    }
  }
  std::string output;
  char last_current_byte = ' ';  // Of the text with its changes accepted.
  for (size_t begin = 0, end = 0; begin < text.size(); begin = end) {
    while (end < text.size() && changes[end] == changes[begin]) ++end;
    const std::string_view range(&text[begin], end - begin);
    const bool is_deleted = changes[begin] == Change::kDeleted;
    // A space is added only where the accepted text has one, or has two separate words.
    const bool follows_space = kWhiteSpace.contains(last_current_byte);
    const bool starts_word = IsAlphanumeric(range[0]) || range[0] == '$';
    const bool needs_space =
        changes[begin] == Change::kNone
            ? starts_word && (follows_space || IsAlphanumeric(last_current_byte))
            : follows_space && !kWhiteSpace.contains(range[0]);
    if (needs_space && output.ends_with(kNotationEnd)) output += ' ';
    if (changes[begin] == Change::kNone) {
      output += range;
    } else {
      AppendChange(output, is_deleted ? "deleted" : "inserted", range);
    }
    if (!is_deleted) {
      last_current_byte = range.back();
    } else if (kWhiteSpace.contains(range[0]) || kWhiteSpace.contains(range.back())) {
      last_current_byte = ' ';
    }
  }
  return output;
}

bool HasRenderedDeletion(std::string_view text) {
  return text.contains(kNotationBegin + std::string("deleted: "));
}

std::string FinishNotation(std::string_view text) { return RestoreBrackets(EscapeNotation(text)); }

std::string JoinLines(std::string_view text) {
  std::string line;
  for (const char character : text) {
    if (!kWhiteSpace.contains(character)) {
      line += character;
    } else if (!line.empty() && line.back() != ' ') {
      line += ' ';
    }
  }
  if (line.ends_with(' ')) line.pop_back();
  return line;
}

std::string FormatTableRow(std::span<const std::string> cells) {
  std::string row;
  for (const std::string& cell : cells) {
    row += "| ";
    for (const char character : JoinLines(cell)) {
      if (character == '|') row += '\\';
      row += character;
    }
    row += ' ';
  }
  return row + "|\n";
}

std::string FormatAnnotation(std::string_view label, std::string_view text) {
  return fmt::format("[{}: {}]", label, JoinLines(text));
}

std::string FormatComment(std::string_view author, std::string_view text) {
  std::string comment = " ";
  std::string name = JoinLines(RemoveMarks(std::string(author)));
  // Any of these could end the name.
  for (const auto& [sign, replacement] : {std::pair("[", "［"), {"]", "］"}, {":", "："}})
    boost::replace_all(name, sign, replacement);
  // A change inside a comment is a part of its text.
  AppendChange(comment, name.empty() ? "comment" : "comment by " + name,
               JoinLines(RestoreBrackets(RenderMarks(text))));
  return comment;
}

std::string FormatOperand(const std::string& text) {
  const bool is_enclosed = text.starts_with('(') && text.find(')') == text.size() - 1;
  const bool is_atom = std::ranges::all_of(text, [](char character) {
    return IsAlphanumeric(character) || std::string_view(".,$").contains(character);
  });
  return is_atom || is_enclosed || text.size() == 1 ? text : "(" + text + ")";
}

}  // namespace seqsplit
