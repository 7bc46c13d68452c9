#include "documents/converter/layout/table_cells.h"

#include <glib.h>
#include <unicode/uchar.h>

#include <cctype>
#include <climits>
#include <regex>

#include "documents/converter/layout/paragraphs.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {

bool OverlapsHorizontally(const Rectangle& first, const Rectangle& second) {
  return first.GetIntersection(second).GetWidth() >= 0;
}

bool StartsInLowerCase(const TextRow& line) {
  return !line.empty() && std::islower(static_cast<unsigned char>(line[0].text[0]));
}

bool IsNumber(std::span<const Word> phrase) {
  const std::u32string codes = ConvertToUtf32(FormatWords(phrase));
  return std::ranges::any_of(codes, u_isdigit) && std::ranges::none_of(codes, u_isalpha);
}

bool IsValue(std::span<const Word> phrase) {
  return IsNumber(phrase) ||
         (phrase.size() == 2 &&
          (IsNumber(phrase.first(1)) || (IsCurrencyCode(phrase) && IsNumber(phrase.last(1)))));
}

std::optional<std::string> ParseAmountUnit(const TextRow& line) {
  static const std::regex kAmount(R"((?!(?:19|20)\d\d$|\D*000\D*$)(\D*)\d[\d,.' ]*(\D*))");
  constexpr size_t kMaxAmountBytes = 32;
  const std::span<const Word> phrase = SplitRow(line, 1).back();
  const std::string text = FormatWords(phrase);
  std::smatch match;
  if (!IsValue(phrase) || text.size() > kMaxAmountBytes || !std::regex_match(text, match, kAmount))
    return std::nullopt;
  return match.str(1) + match.str(2);
}

bool IsCurrencySign(std::span<const Word> phrase) {
  std::u32string codes = ConvertToUtf32(FormatWords(phrase));
  std::erase_if(codes, [](char32_t code) { return std::u32string_view(U"-−( ").contains(code); });
  return codes.size() == 1 && g_unichar_type(codes[0]) == G_UNICODE_CURRENCY_SYMBOL;
}

bool IsCurrencyCode(std::span<const Word> phrase) {
  const std::string& text = phrase[0].text;
  return text.size() == 3 &&
         std::ranges::all_of(text, [](unsigned char code) { return std::isupper(code); });
}

std::pair<int, int> GetDrawRange(std::span<const TextRow> lines) {
  std::pair range(INT_MAX, 0);
  for (const TextRow& line : lines) {
    for (const Word& word : line)
      range = {std::min(range.first, word.draw_index), std::max(range.second, word.draw_index)};
  }
  return range;
}

bool HasSeveralValues(const Cell& lines) { return std::ranges::count_if(lines, IsValue) > 1; }

bool IsWrappedParagraph(const Cell& lines) {
  constexpr size_t kMinLineWordCount = 3;
  if (lines.size() < 2) return false;
  const auto ends_clause = [](const TextRow& line) {
    return std::string_view(".;:").contains(line.back().text.back());
  };
  const double width = GetBounds(lines).GetWidth();
  bool has_wrapped_sentence = false;
  for (size_t index = 1; index < lines.size(); ++index) {
    const TextRow &previous = lines[index - 1], &line = lines[index];
    if (previous.size() < kMinLineWordCount ||
        GetBounds(previous).GetWidth() + line[0].box.GetWidth() + line[0].font_size < 0.75 * width)
      return false;
    has_wrapped_sentence |=
        !ends_clause(previous) &&
        (ends_clause(lines.back()) || (StartsInLowerCase(line) && !StartsInLowerCase(lines[0])));
  }
  return has_wrapped_sentence;
}

bool CanBeList(const Cell& cell) {
  const auto has_digit_or_colon = [](const TextRow& line) {
    return FormatWords(line).find_first_of("0123456789:") != std::string::npos;
  };
  return !IsWrappedParagraph(cell) && std::ranges::count_if(cell, has_digit_or_colon) > 1;
}

bool IsSpannedByParagraph(const CellRow& cells) {
  const size_t line_count = std::ranges::max_element(cells, {}, &Cell::size)->size();
  return std::ranges::none_of(cells, CanBeList) &&
         std::ranges::any_of(cells, [&](const Cell& cell) {
           return cell.size() == line_count && IsWrappedParagraph(cell);
         });
}

std::string FormatCell(const Cell& cell) { return JoinParagraphs(FormatLines(cell)); }

}  // namespace seqsplit
