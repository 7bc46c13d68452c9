#include "selection/sentence_splitter.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <cmath>
#include <span>

#include "selection/section_labels.h"
#include "selection/text_pattern.h"
#include "selection/tracked_changes.h"

namespace seqsplit {
namespace {

constexpr int kMinSentenceByteCount = 60;
constexpr int kMinDefinitionByteCount = 20;
constexpr int kMaxSentenceByteCount = 400;

struct Word {
  std::string_view source;
  std::string text;
  int offset = 0;  // In the words' texts, joined by spaces.
  Boundary boundary = Boundary::kParagraph;
  std::optional<std::string> heading_label;
  std::string section_label;        // Of the last heading up to this word.
  bool is_in_heading = false;       // No sentence has ended since that heading.
  bool continues_deletion = false;  // Or a comment. A passage from here would read as current text.
  bool continues_row = false;       // A passage from here would lack a label, a check box or a ">".
  bool starts_heading_row = false;
};

bool IsLowerCase(char byte) { return 'a' <= byte && byte <= 'z'; }
bool IsUpperCase(char byte) { return 'A' <= byte && byte <= 'Z'; }

std::string NormalizeWord(std::string_view source) {
  constexpr size_t kMaxRuleByteCount = 3;
  std::string text;
  size_t run_byte_count = 0;
  for (const char byte : source) {
    run_byte_count = text.ends_with(byte) ? run_byte_count + 1 : 1;
    if (run_byte_count <= kMaxRuleByteCount || !std::string_view("-_=.*").contains(byte))
      text += byte;
  }
  if (text.contains("“"[0])) {
    boost::algorithm::replace_all(text, "“", "\"");
    boost::algorithm::replace_all(text, "”", "\"");
  }
  return text;
}

// `stem` is the last word's text without closing quotation marks and brackets.
bool EndsSentence(std::span<const Word> words, std::string_view stem) {
  static const TextPattern kAbbreviation(
      R"((?i)\b(?:inc|ltd|co|corp|nos?|mrs?|ms|drs?|st|vs|sec|art|seq|esq|jr|ref|rev|approx|[a-z]\.[a-z])\.$)");
  if (stem.ends_with('?') || stem.ends_with('!')) return true;
  if (!stem.ends_with('.') || words.back().heading_label || kAbbreviation.OccursIn(stem))
    return false;
  if (words.size() == 1) return true;
  const Word& earlier = words[words.size() - 2];
  const bool is_initial = stem.size() == 2 && (IsUpperCase(stem[0]) || IsLowerCase(stem[0]));
  const bool is_heading_number = earlier.heading_label && IsUpperCase(earlier.text[0]);
  return !is_heading_number && (!is_initial || ContinuesCitation(earlier.text));
}

// Returns whether a heading with `label` starts at `word`, although only a space precedes it, as in
// "4. Price and Payment 4.1. Pricing". Outside a heading, "Section 4.1" is a citation.
bool IsRunInHeading(const Word& previous, const Word& word, std::string_view label) {
  return IsNextSubsection(previous.section_label, label) && !ContinuesCitation(previous.text) &&
         (!IsUpperCase(word.text[0]) || (previous.is_in_heading && IsUpperCase(previous.text[0])));
}

// Sets the boundary and the labels of `word`, which follows `words` in `document`.
void ClassifyBoundary(std::string_view document, std::span<const Word> words, Word& word) {
  static const TextPattern kListMarker(R"(^(?:\([A-Za-z]{1,4}\)|(?:•|·|▪|◦|\*)$))");
  bool allows_heading = true;
  if (!words.empty()) {
    const std::string_view previous = words.back().text;
    const std::string_view gap(words.back().source.end(), word.source.begin());
    const std::string_view stem = previous.substr(0, previous.find_last_not_of("\")']") + 1);
    const bool follows_blank_line = std::ranges::count(gap, '\n') > 1;
    const bool may_start_sentence = !IsLowerCase(word.text[0]);
    word.boundary = stem.ends_with(';') || stem.ends_with(':')              ? Boundary::kClause
                    : may_start_sentence && kListMarker.OccursIn(word.text) ? Boundary::kListItem
                    : stem.ends_with(',')                                   ? Boundary::kComma
                                                                            : Boundary::kSpace;
    const bool continues_phrase =
        word.boundary == Boundary::kComma ||
        (word.boundary == Boundary::kSpace && IsLowerCase(previous.back()));
    const bool starts_table_row = gap.contains('\n') && word.text == "|";
    if (may_start_sentence && EndsSentence(words, stem)) {
      word.boundary = gap.contains('\n') ? Boundary::kParagraph : Boundary::kSentence;
    } else if (starts_table_row ||
               (may_start_sentence && follows_blank_line && !continues_phrase)) {
      word.boundary = Boundary::kSentence;
    }
    const bool is_set_apart = word.boundary >= Boundary::kClause || gap != " " ||
                              previous.ends_with('.') ||
                              (word.text.contains('.') && !IsLowerCase(previous.back()));
    allows_heading =
        may_start_sentence && is_set_apart &&
        ((follows_blank_line && !IsLowerCase(previous[0])) || !ContinuesCitation(previous));
  }
  auto label = ParseHeading({word.source.begin(), document.end()});
  // A value follows a colon in its line, as in "Users: 5. Others cost extra".
  if (label && !words.empty() && words.back().text.ends_with(':') && *label != "1" &&
      !label->contains('.') && !IsUpperCase(word.text[0]) &&
      std::string_view(words.back().source.end(), word.source.begin()) == " ")
    allows_heading = false;
  if (label && (allows_heading || IsRunInHeading(words.back(), word, *label))) {
    word.boundary = Boundary::kHeading;
    word.section_label = *label;
    word.is_in_heading = true;
    word.heading_label = std::move(label);
  } else if (!words.empty()) {
    word.section_label = words.back().section_label;
    word.is_in_heading = words.back().is_in_heading && word.boundary < Boundary::kSentence;
  }
}

// A row is a line of a table or a quoted mail, or one with a check box or a radio button. A longer
// one is prose.
void MarkRows(std::string_view document, std::span<Word> words) {
  constexpr size_t kMaxRowByteCount = 1000;
  static const TextPattern kRow(
      R"((?m)^\f?(?:[|>]|[^\n]{0,1000}?(?:☐|☑|☒|◉|○|\[[ _xX]\]))[^\n]*+)");
  const auto get_begin = [](const Word& word) { return word.source.begin(); };
  for (const TextPattern::Match& line : kRow.FindAllMatches(document)) {
    const std::span row(std::ranges::lower_bound(words, line[0].begin(), {}, get_begin),
                        std::ranges::lower_bound(words, line[0].end(), {}, get_begin));
    if (row.empty() || line[0].size() > kMaxRowByteCount) continue;
    for (Word& word : row.subspan(1)) {
      word.continues_row = true;
      row.front().starts_heading_row |= word.heading_label.has_value();
    }
    if (row.front().starts_heading_row) row.front().boundary = Boundary::kHeading;
  }
}

std::vector<Word> SplitIntoWords(std::string_view document) {
  // U+00A0 is a space too. A long run is cut after 100 bytes, at the end of a character.
  static const TextPattern kWord(
      R"(\xC2\xA0(*SKIP)(*FAIL)|(?:[^\s\xC2]|\xC2(?!\xA0)){1,100}+[\x80-\xBF]{0,3})");
  std::vector<Word> words;
  int offset = 0;
  const std::vector<std::string_view> deletions = ListDeletionsAndComments(document);
  auto deletion = deletions.begin();
  for (const TextPattern::Match& match : kWord.FindAllMatches(document)) {
    Word word{.source = match[0], .text = NormalizeWord(match[0]), .offset = offset};
    ClassifyBoundary(document, words, word);
    while (deletion != deletions.end() && deletion->end() <= word.source.begin()) ++deletion;
    word.continues_deletion =
        deletion != deletions.end() && deletion->begin() < word.source.begin();
    offset += static_cast<int>(word.text.size()) + 1;
    words.push_back(std::move(word));
  }
  MarkRows(document, words);
  return words;
}

int MeasureWords(std::span<const Word> words) {
  return words.back().offset + static_cast<int>(words.back().text.size()) - words.front().offset;
}

bool StartsSentence(std::span<const Word> open_words, const Word& word) {
  if (word.boundary < Boundary::kSentence || word.continues_deletion || word.continues_row)
    return false;
  const auto starts_heading = [](const Word& first) {
    return first.heading_label || first.starts_heading_row;
  };
  if (starts_heading(word) && !starts_heading(open_words.front())) return true;
  return MeasureWords(open_words) >=
         (word.text.starts_with('"') ? kMinDefinitionByteCount : kMinSentenceByteCount);
}

// Returns the index of a strong boundary near the middle, or 0 if `words` cannot be split.
size_t FindSplitIndex(std::span<const Word> words) {
  constexpr double kImbalanceCost = 4;
  constexpr double kRowCost = 12;  // It exceeds the range of the other scores.
  const int byte_count = MeasureWords(words);
  const auto score_boundary = [&](const Word& word) {
    const int offset = word.offset - words.front().offset;
    if (offset == 0 || word.continues_deletion) return -HUGE_VAL;
    const bool is_at_border = word.text == "|" || (&word)[-1].text == "|";
    const double row_cost = word.continues_row ? kRowCost * (is_at_border ? 2 : 1) : 0;
    if (std::min(offset, byte_count - offset) < kMinSentenceByteCount)
      return -kImbalanceCost - row_cost;
    return static_cast<int>(word.boundary) - row_cost -
           kImbalanceCost * std::abs(1.0 * offset / byte_count - 0.5);
  };
  return std::ranges::max_element(words, {}, score_boundary) - words.begin();
}

// `words` start with a heading.
std::string_view FindHeadingText(std::span<const Word> words) {
  constexpr size_t kMaxTitleWordCount = 6;
  // A word such as "Article" can precede the number.
  const size_t number_index = words.size() > 1 && IsUpperCase(words.front().text[0]) ? 1 : 0;
  size_t last_index = number_index;
  while (last_index + 1 < words.size() && words[last_index + 1].boundary < Boundary::kListItem)
    ++last_index;
  const bool ends_in_deletion =
      last_index + 1 < words.size() && words[last_index + 1].continues_deletion;
  if (last_index > number_index + kMaxTitleWordCount || ends_in_deletion) last_index = number_index;
  return {words.front().source.begin(), words[last_index].source.end()};
}

void AppendSentences(std::span<const Word> words, std::vector<Sentence>& sentences) {
  if (const size_t split_index =
          MeasureWords(words) > kMaxSentenceByteCount ? FindSplitIndex(words) : 0;
      split_index > 0) {
    AppendSentences(words.first(split_index), sentences);
    AppendSentences(words.subspan(split_index), sentences);
    return;
  }
  Sentence sentence{.source = {words.front().source.begin(), words.back().source.end()},
                    .text_offset = sentences.empty()
                                       ? 0
                                       : sentences.back().text_offset +
                                             static_cast<int>(sentences.back().text.size()) + 1,
                    .boundary = words.front().boundary};
  for (const Word& word : words) {
    if (sentence.text.size() + word.text.size() > kMaxSentenceByteCount) break;
    sentence.text.append(word.text) += ' ';
    if (!word.heading_label) continue;
    sentence.heading_labels.push_back(*word.heading_label);
    sentence.heading_words.push_back(word.source);
    if (!word.continues_deletion) sentence.heading = FindHeadingText({&word, &words.back() + 1});
  }
  sentence.text.pop_back();
  sentences.push_back(std::move(sentence));
}

}  // namespace

std::vector<Sentence> SplitIntoSentences(std::string_view document) {
  const std::vector<Word> words = SplitIntoWords(document);
  std::vector<Sentence> sentences;
  for (size_t begin = 0, end = 1; end <= words.size(); ++end) {
    const std::span<const Word> open_words = std::span(words).subspan(begin, end - begin);
    if (end < words.size() && !StartsSentence(open_words, words[end])) continue;
    AppendSentences(open_words, sentences);
    begin = end;
  }
  return sentences;
}

}  // namespace seqsplit
