#include "documents/converter/layout/drop_caps.h"

#include <unicode/uchar.h>

#include <cctype>
#include <cmath>
#include <iterator>
#include <span>
#include <utility>

#include "documents/converter/layout/paragraphs.h"
#include "documents/converter/layout/text_rows.h"
#include "documents/converter/markup.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr double kMinSizeRatio = 1.6, kMaxGapEm = 1.5, kMaxLetterGapEm = 0.8;
constexpr size_t kMaxInitialBytes = 6;  // A quotation mark and a letter.
constexpr size_t kMinSeparateWordLength = 4;
constexpr double kMinLabelGapEm = 0.45;
constexpr int kMinLineWordCount = 3;  // Fewer raised words are a superscript.

bool CanBeInitial(char32_t code) {
  return u_isalnum(static_cast<UChar32>(code)) ||
         u_charType(static_cast<UChar32>(code)) == U_CURRENCY_SYMBOL;
}

// Returns the first word of the top line beside `initial`, or null unless that is a drop cap.
Word* FindFirstWord(std::vector<Word>& words, const Word& initial) {
  Word* first = nullptr;
  for (Word& word : words) {
    const double gap_em = (word.box.left - initial.box.right) / word.font_size;
    if (kMinSizeRatio * word.font_size <= initial.font_size && gap_em > -0.3 &&
        gap_em < kMaxGapEm && word.box.bottom > initial.box.top - 0.3 * word.font_size &&
        word.box.bottom < initial.box.bottom - 0.5 * word.font_size &&
        (!first || word.box.bottom < first->box.bottom)) {
      first = &word;
    }
  }
  if (!first || AreInDifferentCells(initial, *first)) return nullptr;
  const auto is_in_line = [&](const Word& word) {
    return word.box.left >= first->box.left &&
           std::abs(word.box.bottom - first->box.bottom) < 0.1 * first->font_size;
  };
  return std::ranges::count_if(words, is_in_line) >= kMinLineWordCount ? first : nullptr;
}

// A large number or letter can also be the label of a paragraph, or a word by itself.
bool StartsWord(const Word& initial, const Word& rest) {
  const auto last = static_cast<UChar32>(ConvertToUtf32(initial.text).back());
  std::u32string letters = ConvertToUtf32(rest.text);
  const double gap_em = (rest.box.left - initial.box.right) / rest.font_size;
  if (gap_em > kMaxLetterGapEm || (u_isalpha(last) && u_isdigit(static_cast<UChar32>(letters[0]))))
    return false;
  if (u_charType(last) == U_CURRENCY_SYMBOL) return true;
  if (!u_isalpha(last)) {
    return gap_em < kMinSpaceEm &&
           (!u_isdigit(last) || !u_isalpha(static_cast<UChar32>(letters[0])));
  }
  letters.erase(std::ranges::find_if_not(letters, u_isalpha), letters.end());
  const bool is_capitalized = letters.size() > 1 && u_isupper(static_cast<UChar32>(letters[0])) &&
                              u_islower(static_cast<UChar32>(letters[1]));
  // The dictionary lacks names, such as "Spain", so a letter with a narrower gap is no label.
  const bool has_label_gap = gap_em >= kMinLabelGapEm;
  const bool is_monogram =
      has_label_gap && letters.size() > 1 && static_cast<UChar32>(letters[0]) == last;
  std::ranges::transform(letters, letters.begin(), u_tolower);
  // A browser omits the space at the start of the line. The short rest of a word of another
  // language is often an English word.
  const bool can_be_separate = last == 'A' || last == 'I' || last == 'Q' ||
                               (has_label_gap && letters.size() >= kMinSeparateWordLength);
  const bool is_separate = is_monogram || (can_be_separate && IsInDictionary(letters));
  return !is_capitalized &&
         (!is_separate || IsInDictionary(static_cast<char32_t>(u_tolower(last)) + letters));
}

// Returns whether the letter `initial` and `rest` read both as a label with a word and as one word.
bool CanBeLabelOrDropCap(const Word& initial, const Word& rest) {
  const auto last = static_cast<UChar32>(ConvertToUtf32(initial.text).back());
  std::u32string letters = ConvertToUtf32(rest.text);
  letters.erase(std::ranges::find_if_not(letters, u_isalpha), letters.end());
  const double gap_em = (rest.box.left - initial.box.right) / rest.font_size;
  if (!u_isalpha(last) || letters.size() < 3 || gap_em > kMaxLetterGapEm ||
      (u_isupper(static_cast<UChar32>(letters[0])) && u_islower(static_cast<UChar32>(letters[1]))))
    return false;
  std::ranges::transform(letters, letters.begin(), u_tolower);
  return IsInDictionary(letters) &&
         ((gap_em >= kMinSpaceEm && letters.size() >= kMinSeparateWordLength) ||
          !IsInDictionary(static_cast<char32_t>(u_tolower(last)) + letters));
}

// Returns whether `large_words` has the digit or letter before or after `initial`, in its size.
bool IsInSequence(const Word& initial, std::span<const Word> large_words) {
  return initial.text.size() == 1 && std::ranges::any_of(large_words, [&](const Word& word) {
           return word.text.size() == 1 && std::abs(word.text[0] - initial.text[0]) == 1 &&
                  std::abs(word.font_size - initial.font_size) < 0.1;
         });
}

// Returns the leading letters of `text` in lower case.
std::u32string GetLeadingLetters(const std::string& text) {
  std::u32string letters = ConvertToUtf32(text);
  letters.erase(letters.begin(), std::ranges::find_if(letters, u_isalpha));
  letters.erase(std::ranges::find_if_not(letters, u_isalpha), letters.end());
  std::ranges::transform(letters, letters.begin(), u_tolower);
  return letters;
}

// Returns whether the lines below `initial` keep the indentation of `rest`, as those of a label do.
bool HasHangingIndent(const Word& initial, const Word& rest, std::span<const Word> words) {
  double left = HUGE_VAL;
  for (const Word& word : words) {
    const double drop_em = (word.box.bottom - initial.box.bottom) / rest.font_size;
    if (drop_em > 0.5 && drop_em < 2 && word.box.right > initial.box.left)
      left = std::min(left, word.box.left);
  }
  return std::abs(left - rest.box.left) < kMinSpaceEm * rest.font_size;
}

// Returns whether `initial` touches `rest`, or both form a word of the dictionary or of `words` in
// a paragraph without a hanging indent.
bool HasDropCapEvidence(const Word& initial, const Word& rest, std::span<const Word> words) {
  if (rest.box.left - initial.box.right < kMinSpaceEm * rest.font_size) return true;
  if (HasHangingIndent(initial, rest, words)) return false;
  const std::u32string joined = GetLeadingLetters(initial.text + rest.text);
  return IsInDictionary(joined) || std::ranges::any_of(words, [&](const Word& word) {
           return GetLeadingLetters(word.text) == joined;
         });
}

}  // namespace

void RaiseDropCaps(PageContent& content) {
  std::vector<Word>& words = content.words;
  if (words.empty()) return;
  std::vector<double> font_sizes(words.size());
  std::ranges::transform(words, font_sizes.begin(), &Word::font_size);
  std::ranges::sort(font_sizes);
  const auto is_large = [&](const Word& word) {
    return word.font_size >= kMinSizeRatio * font_sizes[font_sizes.size() / 2];
  };
  std::vector<Word> large_words;  // Copies, because the loop changes the sizes and the texts.
  std::ranges::copy_if(words, std::back_inserter(large_words), is_large);
  for (Word& initial : words) {
    if (initial.text.size() > kMaxInitialBytes || !is_large(initial) ||
        std::ranges::count_if(ConvertToUtf32(initial.text), CanBeInitial) != 1) {
      continue;
    }
    Word* first = FindFirstWord(words, initial);
    if (!first) continue;
    const bool continues_number = first->text.starts_with('.') || first->text.starts_with(',');
    const bool is_digit = std::isdigit(static_cast<unsigned char>(initial.text.back()));
    const bool is_ambiguous_letter =
        !initial.has_space_after && CanBeLabelOrDropCap(initial, *first);
    const bool is_label = (is_ambiguous_letter || (is_digit && !continues_number)) &&
                          IsInSequence(initial, large_words);
    initial.has_space_after |= is_label || !StartsWord(initial, *first);
    if (is_ambiguous_letter && !initial.has_space_after &&
        !HasDropCapEvidence(initial, *first, words)) {
      // "B rent" and "Brent" have the same drawing, so the text states what is printed.
      initial.text = FormatAnnotation("large letter", initial.text);
      initial.has_space_after = true;
    } else {
      content.has_ambiguous_initial |= is_ambiguous_letter;
    }
    content.has_ambiguous_digits |=
        is_digit && std::isdigit(static_cast<unsigned char>(first->text[0]));
    initial.box.top = first->box.top;
    initial.box.bottom = first->box.bottom;
    initial.font_size = first->font_size;
    initial.base_word_baseline = first->base_word_baseline = std::nullopt;
    if (initial.has_space_after) continue;
    first->text.insert(0, std::exchange(initial.text, {}));
    first->annotation.insert(0, initial.annotation);
    first->box.left = initial.box.left;
  }
  std::erase_if(words, [](const Word& word) { return word.text.empty(); });
  for (int index = 0; index < std::ssize(words); ++index) words[index].draw_index = index;
}

}  // namespace seqsplit
