#include "documents/converter/layout/text_rows.h"

#include <fmt/core.h>
#include <unicode/normalizer2.h>
#include <unicode/ubidi.h>

#include <cctype>
#include <cmath>
#include <map>
#include <regex>
#include <set>

#include "documents/converter/markup.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxLabelBytes = 12;
constexpr double kMaxCellGapEm = 1;

bool IsAscii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char code) { return code < 0x80; });
}

// Returns 1 for a superscript, -1 for a subscript, and otherwise 0.
int GetScriptLevel(std::span<const Word> row, size_t index) {
  const Word& word = row[index];
  for (const size_t neighbor_index : {index - 1, index + 1}) {
    if (neighbor_index >= row.size()) continue;
    const Word& neighbor = row[neighbor_index];
    const double rise_em = (neighbor.box.bottom - word.box.bottom) / neighbor.font_size;
    const double size_ratio = word.font_size / neighbor.font_size;
    // A filled-in value is off the baseline too, but is not drawn in sequence with its label.
    if (std::abs(word.draw_index - neighbor.draw_index) != 1 || size_ratio < 0.4 ||
        std::abs(rise_em) > 0.7 ||
        -word.box.GetIntersection(neighbor.box).GetWidth() > 0.35 * neighbor.font_size) {
      continue;
    }
    if (size_ratio < 0.9 && rise_em > 0.15) return 1;
    if (size_ratio < 0.9 && rise_em < -0.05) return -1;
    if (size_ratio < 1.05 && rise_em > 0.25 && neighbor_index < index &&
        !neighbor.has_space_after && word.text.size() <= 2) {
      return 1;
    }
  }
  return 0;
}

bool HasSpaceBetween(const Word& left, const Word& right) {
  const bool is_overlaid =
      std::abs(right.draw_index - left.draw_index) > 1 && !left.has_logical_bracket &&
      !right.has_logical_bracket && !std::string_view(".,;:)%").contains(right.text[0]) &&
      IsAscii(right.text) && !std::string_view("$(").contains(left.text.back()) &&
      left.text.size() > 1;
  return left.has_space_after || is_overlaid ||
         right.box.left - left.box.right >= kMinSpaceEm * std::max(left.font_size, right.font_size);
}

// Replaces ligatures and Arabic presentation forms by their letters.
std::string ExpandPresentationForms(const std::string& text) {
  if (!text.contains('\xEF')) return text;
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2* normalizer = icu::Normalizer2::getNFKCInstance(status);
  std::string result;
  for (const char32_t code : ConvertToUtf32(text)) {
    const icu::UnicodeString character(static_cast<UChar32>(code));
    const bool is_form = code >= 0xFB00 && code <= 0xFEFC;
    (is_form ? normalizer->normalize(character, status) : character).toUTF8String(result);
  }
  return result;
}

// Characters of the word at `word_index`, or a space if that is past the last word.
struct Fragment {
  std::string text;
  size_t word_index;
};

// Inverts the Unicode bidirectional algorithm.
std::vector<Fragment> RestoreLogicalOrder(const std::vector<Fragment>& fragments,
                                          std::span<const Word> words) {
  icu::UnicodeString visual;
  std::vector<size_t> word_indexes;
  for (const Fragment& fragment : fragments) {
    visual += icu::UnicodeString::fromUTF8(fragment.text);
    word_indexes.resize(visual.length(), fragment.word_index);
  }
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUBiDiPointer bidi(ubidi_open());
  ubidi_setReorderingMode(bidi.getAlias(), UBIDI_REORDER_INVERSE_LIKE_DIRECT);
  ubidi_setPara(bidi.getAlias(), visual.getBuffer(), visual.length(), IsLineRightToLeft(words),
                nullptr, &status);
  std::vector<int32_t> order(visual.length());
  ubidi_getVisualMap(bidi.getAlias(), order.data(), &status);
  std::vector<Fragment> result;
  for (const int32_t index : order) {
    if (U16_IS_TRAIL(visual[index])) continue;
    if (result.empty() || result.back().word_index != word_indexes[index]) {
      result.push_back({{}, word_indexes[index]});
    }
    const UChar32 code = visual.char32At(index);
    const bool is_logical =
        word_indexes[index] < words.size() && words[word_indexes[index]].has_logical_bracket;
    const bool is_mirrored = !is_logical && ubidi_getLevelAt(bidi.getAlias(), index) % 2 == 1;
    icu::UnicodeString(is_mirrored ? u_charMirror(code) : code).toUTF8String(result.back().text);
  }
  return result;
}

// Returns whether the raised `words[index]` makes a unit of length an area or a volume. The "m" of
// an amount, such as "£12m" or "EUR 12m", is a million.
bool IsUnitExponent(std::span<const Word> words, size_t index) {
  static const std::set<std::string_view> kUnits = {"m", "mm", "cm", "km", "ft", "yd", "mi"};
  static const std::regex kMillions(
      R"((\$|€|£|¥|\b(USD|EUR|GBP|CHF|CAD|AUD)) ?[\d.,]{1,12} ?mm?$)");
  constexpr size_t kMaxContextWordCount = 3, kMaxContextWordBytes = 32;
  const std::string& base_text = words[index - 1].text;
  if ((words[index].text != "2" && words[index].text != "3") ||
      !kUnits.contains(base_text.substr(base_text.find_last_of("0123456789/(") + 1))) {
    return false;
  }
  std::string context;
  for (size_t other = index - std::min(index, kMaxContextWordCount); other < index; ++other)
    context += " " + words[other].text.substr(0, kMaxContextWordBytes);
  return !std::regex_search(context, kMillions);
}

// Raised words by their text, each with the font size of the word before it.
using FootnoteReferences = std::multimap<std::string, std::pair<Word*, double>>;

// Links `word`, which starts a line, to its references and returns true if it is a note's label: in
// a smaller font than the text, or without a period and separated from the text.
bool LinkFootnote(Word& word, bool is_separated, FootnoteReferences& references) {
  std::string label = word.text, first_word;
  // The label can touch the note's first word.
  const size_t digit_count = std::min(label.find_first_not_of("0123456789"), label.size());
  if (digit_count > 0 && std::isupper(static_cast<unsigned char>(label[digit_count]))) {
    first_word = " " + label.substr(digit_count);
    label.resize(digit_count);
  }
  if (label.ends_with('.')) label.pop_back();
  const auto [begin, end] = references.equal_range(label);
  if (begin == end || word.box.top < begin->second.first->box.bottom ||
      !(word.font_size < 0.95 * begin->second.second || (is_separated && label == word.text))) {
    return false;
  }
  label = "[" + label + "]";
  word.text = label + first_word;
  word.has_space_after = true;
  for (auto reference = begin; reference != end; ++reference) reference->second.first->text = label;
  references.erase(begin, end);
  return true;
}

// The horizontal rules of a page.
class RuleIndex {
 public:
  explicit RuleIndex(std::span<const Rectangle> rules) {
    for (const Rectangle& rule : rules) {
      if (rule.IsHorizontal()) rules_by_y_.emplace(rule.GetCenterY(), rule);
    }
  }

  // The heights are above the baseline of `word`.
  bool HasRule(const Word& word, double max_height_em, double min_height_em) const {
    return std::any_of(rules_by_y_.lower_bound(word.box.bottom - max_height_em * word.font_size),
                       rules_by_y_.upper_bound(word.box.bottom - min_height_em * word.font_size),
                       [&](const auto& entry) {
                         return entry.second.ContainsPoint(word.box.GetCenterX(), entry.first);
                       });
  }

 private:
  std::multimap<double, Rectangle> rules_by_y_;
};

}  // namespace

std::vector<TextRow> GroupRows(std::vector<Word> words) {
  std::ranges::stable_sort(words, {}, &Word::GetLineBaseline);
  std::vector<TextRow> rows;
  double baseline = 0, font_size = 0;  // Of the last row.
  for (Word& word : words) {
    const auto [smaller_size, larger_size] = std::minmax(font_size, word.font_size);
    const bool is_below =
        !word.base_word_baseline &&
        word.box.bottom - baseline > std::min(0.55 * larger_size, 0.9 * smaller_size);
    if (rows.empty() || word.is_table || rows.back()[0].is_table || is_below) {
      rows.emplace_back();
      font_size = 0;
    }
    // A large word between two lines, such as a signature, must not connect them.
    if (word.font_size > 1.1 * font_size && rows.back().size() < 2) {
      baseline = word.GetLineBaseline();
      font_size = word.font_size;
    }
    rows.back().push_back(std::move(word));
  }
  for (TextRow& row : rows) {
    std::ranges::stable_sort(row, {}, [](const Word& word) { return word.box.left; });
  }
  return rows;
}

std::vector<std::span<const Word>> SplitRow(const TextRow& row, double min_gap_em) {
  std::vector<std::span<const Word>> segments;
  for (size_t begin = 0, end = 1; end <= row.size(); ++end) {
    if (end == row.size() || (row[end].starts_cell && min_gap_em <= kMaxCellGapEm) ||
        row[end].box.left - row[end - 1].box.right >=
            min_gap_em * std::max(row[end - 1].font_size, row[end].font_size)) {
      segments.emplace_back(&row[begin], end - begin);
      begin = end;
    }
  }
  return segments;
}

Rectangle GetBounds(std::span<const Word> words) {
  Rectangle bounds = words[0].box;
  for (const Word& word : words) bounds = bounds.GetUnion(word.box);
  return bounds;
}

const Word& GetLargestWord(std::span<const Word> words) {
  return *std::ranges::max_element(words, {}, &Word::font_size);
}

std::string FormatWords(std::span<const Word> words) {
  std::vector<Fragment> fragments;
  for (size_t index = 0; index < words.size(); ++index) {
    if (index > 0 && HasSpaceBetween(words[index - 1], words[index])) {
      fragments.push_back({" ", words.size()});
    }
    fragments.push_back({words[index].text, index});
  }
  if (std::ranges::any_of(words, IsRightToLeft, &Word::text))
    fragments = RestoreLogicalOrder(fragments, words);
  std::string line;
  std::vector<size_t> written_byte_counts(words.size());
  for (auto& [text, index] : fragments) {
    if (index < words.size()) {
      const Word& word = words[index];
      written_byte_counts[index] += text.size();
      if (const int level = GetScriptLevel(words, index)) {
        text = MarkText(level > 0 ? Mark::kSuperscript : Mark::kSubscript, text);
      }
      if (word.is_deleted) text = MarkText(Mark::kDeleted, text);
      if (word.is_inserted) text = MarkText(Mark::kInserted, text);
      if (written_byte_counts[index] >= word.text.size()) text += word.annotation;
    }
    line += text;
  }
  return ExpandPresentationForms(JoinLines(line));
}

int ComputeDirectionBalance(std::string_view text) {
  int balance = 0;
  for (const char32_t code : ConvertToUtf32(text)) {
    const UCharDirection direction = u_charDirection(static_cast<UChar32>(code));
    balance += direction == U_RIGHT_TO_LEFT || direction == U_RIGHT_TO_LEFT_ARABIC;
    balance -= direction == U_LEFT_TO_RIGHT;
  }
  return balance;
}

bool IsRightToLeft(std::string_view text) {
  return !IsAscii(text) && ComputeDirectionBalance(text) > 0;
}

bool IsLineRightToLeft(std::span<const Word> words) {
  if (std::ranges::none_of(words, IsRightToLeft, &Word::text)) return false;
  int balance = 0;
  bool has_left_to_right_phrase = false;
  for (const Word& word : words) {
    const int word_balance = ComputeDirectionBalance(word.text);
    balance += word_balance;
    has_left_to_right_phrase |= word_balance < 0 && !word.is_in_right_to_left_phrase;
  }
  return balance > 0 || !has_left_to_right_phrase;
}

bool IsListLabel(const std::string& text) {
  static const std::regex kLabel(
      R"(\d{1,3}(\.\d{1,2})+\.?|\(?(\d{1,3}|[a-zA-Z]|[ivxl]+|[IVXL]+)[.)]|\([a-z]{2}\)|[-*]|•|▪|●|○|–|(☐|☒|☑) ?)");
  return text.size() <= kMaxLabelBytes && std::regex_match(text, kLabel);
}

void ReplaceLetterBullets(std::span<Word> words) {
  constexpr double kMinTabEm = 0.7;
  // Returns the gap after the word at `index`, or no value at the end of a line.
  const auto measure_gap = [&](size_t index) -> std::optional<double> {
    if (index >= words.size() || index + 1 == words.size()) return std::nullopt;
    const Word &word = words[index], &next = words[index + 1];
    if (std::abs(next.box.bottom - word.box.bottom) > word.font_size / 2) return std::nullopt;
    return next.box.left - word.box.right;
  };
  std::vector<Word*> candidates;
  std::set<double> label_positions;  // Of other letters. Among those, "o" is a label or a state.
  for (size_t index = 0; index < words.size(); ++index) {
    Word& word = words[index];
    if (word.text.size() != 1 || std::isalpha(static_cast<uint8_t>(word.text[0])) == 0 ||
        measure_gap(index - 1))
      continue;
    // In a justified line, all spaces are wide.
    const double gap = measure_gap(index).value_or(0);
    if (gap < kMinTabEm * word.font_size || gap <= 2 * measure_gap(index + 1).value_or(0)) continue;
    if (word.text == "o") {
      candidates.push_back(&word);
    } else {
      label_positions.insert(word.box.left);
    }
  }
  for (Word* word : candidates) {
    const double tolerance = word->font_size / 2;
    const auto label = label_positions.lower_bound(word->box.left - tolerance);
    if (label == label_positions.end() || *label > word->box.left + tolerance) word->text = "•";
  }
}

void MarkStruckWords(PageContent& content) {
  const RuleIndex rules(content.rules);
  for (Word& word : content.words) {
    // OCR reads the rest of a line in a chart as a dash or an equals sign.
    word.is_deleted |= rules.HasRule(word, 0.52, 0.15) &&
                       std::ranges::any_of(ConvertToUtf32(word.text), u_isalnum);
  }
}

void MarkInsertedWords(PageContent& content) {
  const RuleIndex rules(content.rules);
  for (Word& word : content.words)
    word.is_underlined = word.color > TextColor::kGray && rules.HasRule(word, 0.02, -0.3);
  if (std::ranges::none_of(content.words, &Word::is_deleted)) return;
  for (Word& word : content.words) word.is_inserted = word.is_underlined && !word.is_deleted;
}

void LinkFootnotes(std::vector<Word>& words) {
  FootnoteReferences references;
  for (size_t index = 1; index < words.size(); ++index) {
    const bool is_numerator = index + 1 < words.size() && words[index + 1].text.starts_with('/');
    if (words[index].base_word_baseline && GetScriptLevel(words, index) > 0 && !is_numerator &&
        !IsUnitExponent(words, index)) {
      references.emplace(words[index].text, std::pair(&words[index], words[index - 1].font_size));
    }
  }
  bool has_note = false;
  Rectangle previous_box;
  for (Word& word : words) {
    const double distance_em = std::abs(word.box.bottom - previous_box.bottom) / word.font_size;
    const bool starts_line =
        distance_em > 0.8 || word.box.left - previous_box.right > 2 * word.font_size;
    if (starts_line && !word.base_word_baseline && &word != &words.back() &&
        std::abs((&word)[1].box.bottom - word.box.bottom) < word.font_size) {
      has_note |= LinkFootnote(word, has_note || distance_em > 3, references);
    }
    previous_box = word.box;
  }
}

}  // namespace seqsplit
