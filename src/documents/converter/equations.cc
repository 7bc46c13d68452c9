#include "documents/converter/equations.h"

#include <unicode/uchar.h>

#include <cmath>
#include <optional>
#include <span>

#include "documents/converter/layout/text_rows.h"
#include "documents/converter/markup.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// A larger drawing is a plan or a chart.
constexpr size_t kMaxRuleCount = 2000;

double GetHorizontalGap(const Rectangle& first, const Rectangle& second) {
  return -first.GetIntersection(second).GetWidth();
}

// Returns the height of `bar` above the baseline of `word`.
double GetHeightEm(const Rectangle& bar, const Word& word, double font_size) {
  return (word.GetLineBaseline() - bar.GetCenterY()) / font_size;
}

// A fraction's bar lies at the height of a minus sign in the text beside it.
bool IsOnMathAxis(const Rectangle& bar, const Word& word, double font_size) {
  const double height_em = GetHeightEm(bar, word, font_size);
  return height_em > 0.1 && height_em < 0.55;
}

bool IsBesideBar(const Rectangle& bar, const Word& word) {
  const double gap_em = GetHorizontalGap(bar, word.box) / word.font_size;
  return IsOnMathAxis(bar, word, word.font_size) && gap_em > -0.1 && gap_em < 1.5;
}

bool IsOperand(const Rectangle& bar, const std::vector<TextRow>& rows, double font_size) {
  if (rows.size() != 1 || SplitRow(rows[0], 1).size() > 1) return false;
  const Rectangle box = GetBounds(rows[0]);
  return std::abs(box.GetCenterX() - bar.GetCenterX()) < 0.3 * font_size &&
         box.GetWidth() < bar.GetWidth() + 0.3 * font_size;
}

bool IsFactorCharacter(char32_t code) {
  return u_isalnum(static_cast<UChar32>(code)) || code == '(' || code == ')';
}

// Returns `word` as a part of the fraction with `bar`, if it lies directly above or below that.
std::optional<Word> ConvertToOperandWord(const Rectangle& bar, const Word& word, double font_size) {
  if (GetHorizontalGap(bar, word.box) > -0.1 * font_size ||
      std::abs(word.box.bottom - bar.top) > 2 * font_size) {
    return std::nullopt;
  }
  Word part = word;
  // A small numerator resembles a superscript of the text before the bar.
  if (IsOnMathAxis(bar, word, font_size)) part.base_word_baseline.reset();
  const double height_em = GetHeightEm(bar, part, font_size);
  return height_em > -0.9 && height_em < 1.5 ? std::optional(part) : std::nullopt;
}

struct Fraction {
  TextRow numerator;
  TextRow denominator;
};

// Both operands are centered on `bar`, which is as wide as one of them.
std::optional<Fraction> FindFraction(const Rectangle& bar, std::span<const Word> words,
                                     double font_size) {
  std::vector<Word> upper_words, lower_words;
  for (const Word& word : words) {
    if (const std::optional<Word> part = ConvertToOperandWord(bar, word, font_size)) {
      (GetHeightEm(bar, *part, font_size) < 0 ? upper_words : lower_words).push_back(*part);
    }
  }
  const std::vector<TextRow> upper = GroupRows(upper_words), lower = GroupRows(lower_words);
  if (!IsOperand(bar, upper, font_size) || !IsOperand(bar, lower, font_size) ||
      GetBounds(upper[0]).GetUnion(GetBounds(lower[0])).GetWidth() < bar.GetWidth() - font_size) {
    return std::nullopt;
  }
  return Fraction{upper[0], lower[0]};
}

// Returns the horizontal rules that are no border of a table.
std::vector<Rectangle> ListBars(std::span<const Rectangle> rules) {
  std::vector<Rectangle> bars;
  if (rules.size() > kMaxRuleCount) return bars;
  std::ranges::copy_if(rules, std::back_inserter(bars), [&](const Rectangle& bar) {
    return bar.IsHorizontal() && std::ranges::none_of(rules, [&](const Rectangle& rule) {
             const Rectangle overlap = rule.GetIntersection(bar);
             return !rule.IsHorizontal() && overlap.GetWidth() > -1 && overlap.GetHeight() > -1;
           });
  });
  return bars;
}

// Changes nothing unless `bar` is the bar of a fraction with text beside it.
void FormatFraction(const Rectangle& bar, std::vector<Word>& words) {
  const auto neighbor = std::ranges::find_if(
      words, [&](const Word& word) { return !word.base_word_baseline && IsBesideBar(bar, word); });
  if (neighbor == words.end()) return;
  const double font_size = neighbor->font_size;
  const std::optional<Fraction> operands = FindFraction(bar, words, font_size);
  if (!operands) return;
  Word fraction{.text = FormatOperand(FormatWords(operands->numerator)) + "/" +
                        FormatOperand(FormatWords(operands->denominator)),
                .box = {bar.left, neighbor->box.top, bar.right, neighbor->box.bottom},
                .font_size = font_size,
                .draw_index = operands->numerator[0].draw_index};
  const bool is_numeric = fraction.text.find_first_not_of("0123456789/") == std::string::npos;
  bool is_factor = false;
  for (Word& word : words) {
    if (!IsBesideBar(bar, word) || GetHorizontalGap(bar, word.box) > 0.45 * font_size) continue;
    const std::u32string text = ConvertToUtf32(word.text);
    const bool is_before = word.box.left < bar.left;
    is_factor |= IsFactorCharacter(is_before ? text.back() : text.front());
    word.has_space_after |= is_before;  // As in the mixed number "2 1/2".
  }
  if (is_factor && !is_numeric) fraction.text = "(" + fraction.text + ")";
  const auto is_part = [&](const Word& word) {
    return ConvertToOperandWord(bar, word, font_size).has_value();
  };
  const auto index = std::ranges::find_if(words, is_part) - words.begin();
  std::erase_if(words, is_part);
  words.insert(words.begin() + index, std::move(fraction));
}

// Without text beside it, the rule can also be an underline, which lies nearer to the baseline, or
// end a column of numbers.
bool IsLoneFraction(const Rectangle& bar, std::span<const Word> words) {
  const auto upper_word = std::ranges::find_if(words, [&](const Word& word) {
    const double height_em = GetHeightEm(bar, word, word.font_size);
    return GetHorizontalGap(bar, word.box) < 0 && height_em > -0.9 && height_em < -0.2 &&
           word.text.find_first_not_of("0123456789$%,.()-") != std::string::npos;
  });
  return upper_word != words.end() && FindFraction(bar, words, upper_word->font_size);
}

// Sums, products, integrals, roots and the pieces of large brackets.
bool IsLargeOperator(char32_t code) {
  return (code >= U'∏' && code <= U'∑') || (code >= U'√' && code <= U'∜') ||
         (code >= U'∫' && code <= U'∳') || (code >= U'⋀' && code <= U'⋃') ||
         (code >= U'⎛' && code <= U'⎷');
}

bool IsMathCharacter(char32_t code) {
  return code == '=' || code == '+' ||
         (code > 0x7F && u_hasBinaryProperty(static_cast<UChar32>(code), UCHAR_MATH));
}

// Lines of text lie further apart.
bool AreStacked(const Word& first, const Word& second) {
  const double distance = std::abs(first.GetLineBaseline() - second.GetLineBaseline());
  return distance > 0.3 * first.font_size && distance < 0.85 * first.font_size;
}

// A script of a script, or a subscript below a superscript.
bool AreNestedScripts(const Word& first, const Word& second) {
  return first.base_word_baseline && second.draw_index == first.draw_index + 1 &&
         GetHorizontalGap(first.box, second.box) < 0.3 * first.font_size &&
         second.font_size < 1.1 * first.font_size &&
         std::abs(second.box.bottom - first.box.bottom) > 0.15 * first.font_size &&
         std::abs(second.box.bottom - *first.base_word_baseline) < 1.2 * first.font_size;
}

}  // namespace

void FormatStackedFractions(PageContent& content) {
  for (const Rectangle& bar : ListBars(content.rules)) FormatFraction(bar, content.words);
}

bool HasUnreadEquation(const PageContent& content) {
  const std::vector<Word>& words = content.words;
  for (const Rectangle& bar : ListBars(content.rules)) {
    if (IsLoneFraction(bar, words)) return true;
  }
  for (const Word& word : words) {
    if (&word != &words.back() && AreNestedScripts(word, (&word)[1])) return true;
    const std::u32string text = ConvertToUtf32(word.text);
    if (std::ranges::none_of(text, IsMathCharacter)) continue;
    // A root sign without an operand is a check mark.
    const bool has_large_operator = std::ranges::any_of(text, IsLargeOperator);
    if (has_large_operator && text != U"√") return true;
    for (const Word& other : words) {
      const double gap_em = GetHorizontalGap(word.box, other.box) / word.font_size;
      if (&other == &word || gap_em > 2) continue;
      if (AreStacked(word, other) || (has_large_operator && !word.has_space_after && gap_em < 0.2 &&
                                      word.box.GetIntersection(other.box).GetHeight() > 0)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace seqsplit
