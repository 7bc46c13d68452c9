#include "comparison/document_words.h"

#include <utf8proc.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "comparison/heading_columns.h"
#include "comparison/internal_references.h"
#include "selection/section_index.h"
#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// Characters that an editor or a format substitutes without a change of meaning.
const std::map<int32_t, std::string_view>& GetTypographicEquivalents() {
  static const std::map<int32_t, std::string_view> kEquivalents = {
      {U'‘', "'"},  {U'’', "'"},     {U'“', "\""},    {U'”', "\""},    {U'‐', "-"},
      {U'‑', "-"},  {U'–', "-"},     {U'−', "-"},     {U'ﬀ', "ff"},    {U'ﬁ', "fi"},
      {U'ﬂ', "fl"}, {U'ﬃ', "ffi"},   {U'ﬄ', "ffl"},   {U'●', "•"},     {U'▪', "•"},
      {U'◦', "○"},  {U'\u00AD', ""}, {U'\u200B', ""}, {U'\u2060', ""}, {U'\uFEFF', ""},
      {U'［', "["}, {U'］', "]"},    {U'„', "\""},    {U'‟', "\""},    {U'«', "\""},
      {U'»', "\""}, {U'‚', "'"},     {U'‛', "'"},     {U'‹', "'"},     {U'›', "'"},
      {U'‣', "•"},  {U'⁃', "•"}};
  return kEquivalents;
}

std::string NormalizeTypography(std::string_view text) {
  if (std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; }))
    return std::string(text);
  std::string result;
  while (!text.empty()) {
    const auto [code_point, byte_count] = DecodeCharacter(text);
    const auto equivalent = GetTypographicEquivalents().find(code_point);
    result += equivalent == GetTypographicEquivalents().end() ? text.substr(0, byte_count)
                                                              : equivalent->second;
    text.remove_prefix(byte_count);
  }
  return NormalizeToNfc(result);
}

// Returns the ASCII character that stands for `code_point` in the pattern of SplitWords: "w" for a
// letter or digit, "$" for a currency sign, " " for a space, "\1" if invisible, and otherwise "#".
char ClassifyCharacter(int32_t code_point) {
  const utf8proc_category_t category = utf8proc_category(code_point);
  if (category >= UTF8PROC_CATEGORY_ZS && category <= UTF8PROC_CATEGORY_CC) return ' ';
  if (code_point < 0x80) return static_cast<char>(code_point);
  if (const auto entry = GetTypographicEquivalents().find(code_point);
      entry != GetTypographicEquivalents().end() && entry->second.size() <= 1)
    return entry->second.empty() ? '\1' : entry->second[0];
  if (category == UTF8PROC_CATEGORY_SC) return '$';
  // Thai, Lao, Chinese and Japanese have no spaces, and wrap after any character.
  const bool is_unspaced =
      (code_point >= 0xE00 && code_point < 0xF00) || (code_point >= 0x2E80 && code_point < 0xA000);
  return category >= UTF8PROC_CATEGORY_LU && category <= UTF8PROC_CATEGORY_NO && !is_unspaced ? 'w'
                                                                                              : '#';
}

std::vector<ComparedWord> SplitWords(std::string_view text, WordKeys& keys) {
  // "\2" continues a character of several bytes.
  static const TextPattern kWord(
      R"((\((?:\d{1,3}|[a-z]{1,2}|[ivx]{3,6}|[A-Z])\)|\[\x02*+\d{1,3}\]\x02*+)"
      R"(|(?:\$\x02*+)?(?:(?<![^ ($])\.(?=\d))?[[:alnum:]][[:alnum:]\x01\x02]*+)"
      R"((?:(?:'\x02*+(?=[[:alnum:]])|(?<=\d)[.,:/](?=\d))[[:alnum:]\x01\x02]++){0,20}+%?))"
      R"(|_++|-{3,}+|\.{4,}+|[^ \x01\x02]\x02*+)");
  std::string classes;
  while (classes.size() < text.size()) {
    const auto [code_point, byte_count] = DecodeCharacter(text.substr(classes.size()));
    classes.append(1, ClassifyCharacter(code_point)).append(byte_count - 1, '\2');
  }
  std::vector<ComparedWord> words;
  for (size_t offset = 0; const auto match = kWord.FindFirstMatch(classes, offset);) {
    const std::string_view word =
        text.substr((*match)[0].data() - classes.data(), (*match)[0].size());
    offset = word.end() - text.begin();
    words.push_back({.text = word,
                     .key = keys.try_emplace(NormalizeTypography(word), keys.size()).first->second,
                     .is_punctuation = (*match)[1].empty(),
                     .is_choice_mark = std::string_view("☐☑☒○●◉◦").contains(word)});
  }
  return words;
}

// Returns the words that start in `range`. `words` are in text order.
std::span<ComparedWord> SelectWords(std::span<ComparedWord> words, std::string_view range) {
  const auto get_begin = [](const ComparedWord& word) { return word.text.begin(); };
  return {std::ranges::lower_bound(words, range.begin(), {}, get_begin),
          std::ranges::lower_bound(words, range.end(), {}, get_begin)};
}

void MarkSeparators(std::span<ComparedWord> words) {
  constexpr std::ptrdiff_t kMinWrappedLineBytes = 50;
  const char* line_begin = nullptr;
  const ComparedWord* previous = nullptr;
  bool has_clause_ended = true;
  for (ComparedWord& word : words) {
    const std::string_view gap =
        previous == nullptr ? "\n" : std::string_view(previous->text.end(), word.text.begin());
    // A cell can continue on the next page.
    const bool is_in_cell = previous != nullptr && previous->is_in_table && previous->text != "|";
    if (gap.contains('\n') || (gap.contains('\f') && !is_in_cell)) {
      const bool is_wrapped = previous != nullptr && !previous->is_in_table && word.text != "|" &&
                              !has_clause_ended &&
                              (utf8proc_islower(DecodeCharacter(word.text).code_point) != 0 ||
                               (previous->text.end() - line_begin >= kMinWrappedLineBytes &&
                                std::ranges::count(gap, '\n') < 2));
      word.separator = is_wrapped ? Separator::kWrappedLine : Separator::kParagraph;
      word.is_in_table = word.text == "|";
      line_begin = word.text.begin();
    } else {
      word.separator = gap.empty() ? Separator::kNone : Separator::kSpace;
      word.is_in_table = previous->is_in_table;
    }
    word.starts_clause =
        word.separator == Separator::kParagraph || (has_clause_ended && !gap.empty());
    has_clause_ended = word.is_punctuation && (std::string_view(".;:!?。").contains(word.text) ||
                                               (has_clause_ended && gap.empty()));
    previous = &word;
  }
}

// A label that is missed turns a renumbering into a replacement. A false one would present a
// changed amount as a renumbering, so a number needs a sibling or a parent, and is in no table.
void MarkLabels(std::span<ComparedWord> words, const DocumentOutline& outline) {
  std::set<std::string> labels;
  for (const SectionStart& section : outline.GetSections()) labels.insert(section.label);
  for (const auto& [label, begin, number, is_list_item] : outline.GetSections()) {
    const bool is_first_child =
        label.ends_with(".1") && labels.contains(label.substr(0, label.size() - 2));
    if (label[0] <= '9' && !is_first_child && !HasSibling(label, labels)) continue;
    const std::span<ComparedWord> heading = SelectWords(words, {begin, number.end()});
    if (heading.empty() || heading.back().is_in_table || heading.back().text != number) continue;
    // Inside a line, a number after a colon or a tab is a value, unless it starts a list.
    const std::string_view prefix(words.front().text.begin(), heading.front().text.begin());
    if (heading.front().separator == Separator::kSpace && label != "1" &&
        (prefix.ends_with(": ") || prefix.ends_with('\t')))
      continue;
    heading.front().starts_clause = heading.back().is_label = true;
    if (heading.front().separator == Separator::kWrappedLine)
      heading.front().separator = Separator::kParagraph;
  }
  int last_item_number = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    ComparedWord& word = words[index];
    if (word.text.starts_with('(') && !word.is_punctuation && word.separator != Separator::kNone) {
      const bool follows_conjunction =
          index > 0 && words[index - 1].starts_clause &&
          (words[index - 1].text == "and" || words[index - 1].text == "or");
      const bool ends_clause = index + 1 == words.size() ||
                               words[index + 1].separator == Separator::kParagraph ||
                               std::string_view(".,;").contains(words[index + 1].text);
      // In "Selected option: (a)", no list item follows.
      word.is_label = (follows_conjunction || word.starts_clause) &&
                      (!ends_clause || word.separator == Separator::kParagraph);
      // "(30)" can be an amount, unless it continues a count and precedes a word.
      if (word.is_label && word.text[1] <= '9') {
        const int number = std::stoi(std::string(word.text.substr(1)));
        word.is_label =
            (number == 1 || number == last_item_number + 1) && index + 1 < words.size() &&
            words[index + 1].separator != Separator::kParagraph && !words[index + 1].is_punctuation;
        if (word.is_label) last_item_number = number;
      }
    }
    // The full stop of "4." ends no sentence.
    if (index > 1 && words[index - 2].is_label && word.separator == Separator::kSpace &&
        !word.is_label)
      word.starts_clause = false;
  }
}

void MarkFootnotes(std::span<ComparedWord> words, std::string_view text) {
  static const TextPattern kFootnote(R"((?<![^\n\f])\[\d{1,3}\] [^\n\f]*)");
  std::map<std::string_view, ComparedWord*> marks;
  for (ComparedWord& word : words) {
    if (word.text.starts_with('[') && word.separator == Separator::kNone)
      marks.emplace(word.text, &word);
  }
  for (const TextPattern::Match& match : kFootnote.FindAllMatches(text)) {
    const std::span<ComparedWord> footnote = SelectWords(words, match[0]);
    const auto mark = marks.find(footnote.front().text);
    if (mark == marks.end()) continue;
    mark->second->is_label = footnote.front().is_label = true;
    footnote.front().separator = Separator::kParagraph;
    for (ComparedWord& word : footnote) word.part = DocumentPart::kFootnote;
  }
}

// Also removes the notation, because a PDF of one page has its header as ordinary text.
void MarkHeadersAndFooters(std::vector<ComparedWord>& words, std::string_view text) {
  static const TextPattern kLine(R"((?<![^\n\f])\[(header|footer): ([^\n\f]+)\](?![^\n\f]))");
  std::set<const char*> notation;
  for (const TextPattern::Match& match : kLine.FindAllMatches(text)) {
    for (ComparedWord& word : SelectWords(words, match[0])) {
      word.part = match[1] == "header" ? DocumentPart::kHeader : DocumentPart::kFooter;
      if (word.text.begin() == match[2].begin()) word.separator = Separator::kParagraph;
      if (word.text.begin() < match[2].begin() || word.text.end() > match[2].end())
        notation.insert(word.text.begin());
    }
  }
  std::erase_if(words,
                [&](const ComparedWord& word) { return notation.contains(word.text.begin()); });
}

// "◦" is the bullet of a nested list where it starts a line. Elsewhere, or if "●" starts another
// line, it can be an option that is not selected.
void MarkHollowBullets(std::span<ComparedWord> words, WordKeys& keys) {
  const auto is_selected_option = [](const ComparedWord& word) {
    return (word.text == "●" || word.text == "◉") && word.separator >= Separator::kWrappedLine;
  };
  if (std::ranges::any_of(words, is_selected_option)) return;
  for (ComparedWord& word : words) {
    if (word.text == "◦" && word.separator >= Separator::kWrappedLine)
      word.key = keys.try_emplace("•", keys.size()).first->second;
  }
}

// Tabs also indent and align text, so a table needs consecutive lines with tabs, of which one has
// two cells after its first.
void MarkTabColumns(std::span<ComparedWord> words, std::string_view text) {
  constexpr size_t kTabWidth = 8;
  static const TextPattern kLines(R"((?m)^(?:[^\t\n]*+\t[^\n]*+(?:\n{1,2}+|\z))++)");
  static const TextPattern kTwoCells(R"(\t *+[^\s][^\t\n]*+\t[ \t]*+[^\s])");
  static const TextPattern kTwoLines(R"(\n\n?[^\n])");
  for (const TextPattern::Match& lines : kLines.FindAllMatches(text)) {
    if (!kTwoCells.OccursIn(lines[0]) || !kTwoLines.OccursIn(lines[0])) continue;
    const char* gap_begin = lines[0].begin();
    std::ptrdiff_t column = 1;
    size_t width = 0;  // Of the line so far, in characters.
    for (ComparedWord& word : SelectWords(words, lines[0])) {
      std::string_view gap(gap_begin, word.text.begin());
      const bool starts_line = gap.contains('\n') || gap_begin == lines[0].begin();
      gap_begin = word.text.end();
      gap.remove_prefix(gap.rfind('\n') + 1);
      const std::ptrdiff_t tab_count = std::ranges::count(gap, '\t');
      column = (starts_line ? 1 : column) + tab_count;
      if (starts_line) width = 0;
      for (const char byte : gap) width += byte == '\t' ? kTabWidth - width % kTabWidth : 1;
      const size_t tab_stop = width / kTabWidth;
      width += word.text.size();
      if (!starts_line && tab_count == 0) continue;
      word.tab_stop = std::min<size_t>(tab_stop, UINT8_MAX);
      word.tab_column = std::min<std::ptrdiff_t>(column, UINT8_MAX);
      word.tab_count = std::min<std::ptrdiff_t>(tab_count, UINT8_MAX);
    }
  }
}

void MarkQuotedLines(std::span<ComparedWord> words, std::string_view text) {
  static const TextPattern kLine(R"((?m)^(>[> ]*+)[^\n]*+)");
  for (const TextPattern::Match& line : kLine.FindAllMatches(text)) {
    const auto depth = std::min<std::ptrdiff_t>(std::ranges::count(line[1], '>'), UINT8_MAX);
    for (ComparedWord& word : SelectWords(words, line[0])) {
      word.is_quote_marker = word.text.begin() < line[1].end();
      word.quote_depth = depth;
    }
  }
}

// A bullet is nested in the last one with less indentation.
void MarkBulletLevels(std::span<ComparedWord> words, std::string_view text) {
  static const TextPattern kBullet(R"((?<![^\n\f])([ \t]{0,64}+)((?:•|◦|▪|‣|⁃|[-*]))[ \t])");
  std::vector<size_t> open_indentations;
  for (const TextPattern::Match& line : kBullet.FindAllMatches(text)) {
    const size_t indentation = line[1].size();
    std::erase_if(open_indentations, [&](size_t other) { return other >= indentation; });
    open_indentations.push_back(indentation);
    for (ComparedWord& bullet : SelectWords(words, line[2])) {
      bullet.bullet_level = open_indentations.size();
      bullet.bullet_indentation = indentation;
    }
  }
}

struct TableRow {
  std::string_view text;
  bool starts_page = false;
};

// Returns the runs of rows. One continues on the next page, past any header or footer, only if that
// page starts with its first row.
std::vector<std::vector<TableRow>> ListTables(std::string_view text) {
  static const TextPattern kLine(R"((\f?)(?:(\|[^\n]*+)|(\[(?:header|footer): [^\n]*+)|[^\n]++))");
  std::vector<std::vector<TableRow>> tables(1);
  bool starts_page = false;
  for (const auto& [line, page_break, row, margin_line, unused] : kLine.FindAllMatches(text)) {
    starts_page |= !page_break.empty();
    if (!margin_line.empty() || line == "\f") continue;
    if (!tables.back().empty() && (row.empty() || (starts_page && row != tables.back()[0].text)))
      tables.emplace_back();
    if (!row.empty()) tables.back().push_back({row, starts_page});
    starts_page = false;
  }
  return tables;
}

// Returns the index and text of each cell of `row` that has text.
std::vector<std::pair<size_t, std::string_view>> ListCells(std::string_view row) {
  static const TextPattern kCell(R"(\| *+([^|]*?) *(?=\|))");
  std::vector<std::pair<size_t, std::string_view>> cells;
  for (size_t index = 0; const TextPattern::Match& cell : kCell.FindAllMatches(row)) {
    if (++index; !cell[1].empty()) cells.emplace_back(index, cell[1]);
  }
  return cells;
}

// Returns the copies of a table's heading: its first rows, if they start each of its later pages. A
// row can be a further item if it has an amount, or if half of its cells have a common value of
// their column, which a quarter of the items have.
std::vector<std::string_view> ListRepeatedHeadingRows(std::span<const TableRow> table) {
  constexpr size_t kMaxHeadingRowCount = 3;
  static const TextPattern kAmount(R"((?:\$|€|£) ?\d|\| \(?-?(?!(?:19|20)\d\d \|)\d)");
  std::vector<size_t> page_indices;  // Of each page's first row.
  for (size_t index = 0; index < table.size(); ++index) {
    if (index == 0 || table[index].starts_page) page_indices.push_back(index);
  }
  if (page_indices.size() < 2) return {};
  const auto is_on_each_page = [&](size_t row_index) {
    return row_index + 1 < page_indices[1] && !kAmount.OccursIn(table[row_index].text) &&
           std::ranges::all_of(page_indices, [&](size_t page_index) {
             return page_index + row_index < table.size() &&
                    table[page_index + row_index].text == table[row_index].text;
           });
  };
  size_t heading_row_count = 0;
  while (heading_row_count < kMaxHeadingRowCount && is_on_each_page(heading_row_count))
    ++heading_row_count;
  std::map<std::pair<size_t, std::string_view>, size_t> cell_counts;
  size_t item_count = 0;
  for (size_t index = 0, page_row_index = 0; index < table.size(); ++index, ++page_row_index) {
    if (table[index].starts_page) page_row_index = 0;
    if (page_row_index < heading_row_count) continue;
    ++item_count;
    for (const auto& cell : ListCells(table[index].text)) ++cell_counts[cell];
  }
  std::vector<std::string_view> repeated_rows;
  for (size_t row_index = 0; row_index < heading_row_count; ++row_index) {
    const auto cells = ListCells(table[row_index].text);
    const size_t common_count = std::ranges::count_if(
        cells, [&](const auto& cell) { return 4 * cell_counts[cell] >= item_count; });
    if (2 * common_count >= cells.size() && !cells.empty()) break;
    for (const size_t page_index : std::span(page_indices).subspan(1))
      repeated_rows.push_back(table[page_index + row_index].text);
  }
  return repeated_rows;
}

// The converter keeps a last line such as "Supply Agreement 2", since "Apartment 2" has the same
// form. If every page but perhaps the first ends with that text and its own page number, the
// numbers state nothing, so one copy without its number is compared as the footer.
void MarkNumberedFooters(std::vector<ComparedWord>& words, std::string_view text) {
  static const TextPattern kPageBreak(R"(\f)");
  static const TextPattern kLastLine(R"((?m)^([^\n|]{0,120}[^\s|]) (\d{1,4})\s*+\z)");
  const std::vector<std::string_view> pages = kPageBreak.SplitText(text);
  std::vector<TextPattern::Match> footers;
  for (size_t index = pages.size(); index > 0; --index) {
    const auto line = kLastLine.FindFirstMatch(pages[index - 1]);
    if (line && (*line)[2] == std::to_string(index) &&
        (footers.empty() || (*line)[1] == footers[0][1])) {
      footers.push_back(*line);
    } else if (index > 1) {
      return;
    }
  }
  if (footers.size() < 2) return;
  std::set<const char*> removed_words;
  for (const TextPattern::Match& footer : footers) {
    for (const ComparedWord& word : SelectWords(words, footer[0]))
      removed_words.insert(word.text.begin());
  }
  for (ComparedWord& word : SelectWords(words, footers.back()[1])) {
    word.part = DocumentPart::kFooter;
    if (word.text.begin() == footers.back()[1].begin()) word.separator = Separator::kParagraph;
    removed_words.erase(word.text.begin());
  }
  std::erase_if(
      words, [&](const ComparedWord& word) { return removed_words.contains(word.text.begin()); });
}

// Neither a repeated heading nor a row whose cells are all empty has a meaning. Accepting a row's
// deletion leaves the latter.
void RemoveLayoutRows(std::vector<ComparedWord>& words, std::string_view text,
                      std::vector<std::string_view> rows) {
  static const TextPattern kEmptyRow(R"((?<![^\n])\f*+\|(?:[ \f]++\|)++(?![^\n]))");
  for (const TextPattern::Match& row : kEmptyRow.FindAllMatches(text)) rows.push_back(row[0]);
  for (const std::string_view row : rows) {
    for (ComparedWord& word : SelectWords(words, row)) word.text = word.text.substr(0, 0);
  }
  std::erase_if(words, [](const ComparedWord& word) { return word.text.empty(); });
}

}  // namespace

bool MayChangeHeadingColumn(const ComparedWord& old_word, const ComparedWord& new_word) {
  return old_word.is_in_table != new_word.is_in_table && old_word.key == new_word.key &&
         old_word.heading_hash != 0 && old_word.heading_hash == new_word.heading_hash &&
         old_word.heading_column != new_word.heading_column;
}

bool MovesToAnotherTabColumn(const ComparedWord& old_word, const ComparedWord& new_word) {
  return old_word.tab_column > 0 && new_word.tab_column > 0 && old_word.key == new_word.key &&
         !old_word.is_label && old_word.tab_column != new_word.tab_column &&
         old_word.tab_count != new_word.tab_count && old_word.tab_stop != new_word.tab_stop;
}

bool ChangesBulletLevel(const ComparedWord& old_word, const ComparedWord& new_word) {
  return old_word.bullet_level > 0 && new_word.bullet_level > 0 &&
         old_word.bullet_level != new_word.bullet_level &&
         old_word.bullet_indentation != new_word.bullet_indentation;
}

ComparedDocument::ComparedDocument(std::string_view source, WordKeys& keys)
    : text(ReplaceInvalidUtf8(ExtractCurrentText(source))),
      outline(text),
      words(SplitWords(text, keys)) {
  MarkSeparators(words);
  MarkLabels(words, outline);
  MarkHollowBullets(words, keys);
  MarkTabColumns(words, text);
  MarkHeadingColumns(words);
  MarkBulletLevels(words, text);
  MarkQuotedLines(words, text);
  for (const SectionReference& reference : ListInternalReferences(text, outline)) {
    const WordSpan reference_words = SelectWords(words, reference.text);
    if (!reference_words.empty())
      reference_labels[reference_words.back().text.data()] = reference.label;
  }
  for (const SectionStart& section : outline.GetSections()) {
    if (!section.is_list_item) heading_labels[section.number.data()] = section.label;
  }
  MarkFootnotes(words, text);
  MarkHeadersAndFooters(words, text);
  MarkNumberedFooters(words, text);
  for (const std::vector<TableRow>& table : ListTables(text))
    std::ranges::copy(ListRepeatedHeadingRows(table), std::back_inserter(repeated_heading_rows));
  RemoveLayoutRows(words, text, repeated_heading_rows);
  std::ranges::stable_sort(words, {}, &ComparedWord::part);
}

TextLocation ComparedDocument::GetLocation(size_t word_index) const {
  constexpr const char* kPartNames[] = {"header", "", "footnote", "footer"};
  if (words.empty()) return {};
  const ComparedWord& word = words[std::min(word_index, words.size() - 1)];
  TextLocation location = outline.GetLocation(word.text.begin());
  if (word.part != DocumentPart::kBody)
    location.section = kPartNames[std::to_underlying(word.part)];
  return location;
}

std::string JoinWords(WordSpan words) {
  std::string text;
  for (const ComparedWord& word : words) {
    if (!text.empty() && word.separator != Separator::kNone)
      text += word.separator == Separator::kParagraph ? '\n' : ' ';
    text += word.text;
  }
  return text;
}

}  // namespace seqsplit
