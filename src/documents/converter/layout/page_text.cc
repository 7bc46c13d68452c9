#include "documents/converter/layout/page_text.h"

#include <set>
#include <utility>

#include "documents/converter/formats.h"
#include "documents/converter/layout/page_layout.h"
#include "documents/converter/layout/row_labels.h"
#include "documents/converter/layout/ruled_tables.h"
#include "documents/converter/layout/running_text.h"
#include "documents/converter/layout/tagged_tables.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxPageListBytes = 100;

// Collects lines, and postpones side text, such as a header or a footnote, to a paragraph's end.
class LineSequence {
 public:
  void AddBodyLine(TextLine line) {
    if (lines_.empty() || !ContinuesParagraph(lines_.back(), line)) FlushSideText();
    AppendLine(std::move(line), page_index_);
  }

  void AddSideText(std::string text) { side_texts_.emplace_back(std::move(text), page_index_); }
  void EndPage() { ++page_index_; }

  std::string FormatText() {
    FlushSideText();
    return ResolveHyphens(JoinParagraphs(lines_));
  }

 private:
  void AppendLine(TextLine line, int page_index) {
    line.page_break_count = std::max(page_index - page_break_count_, 0);
    page_break_count_ += line.page_break_count;
    lines_.push_back(std::move(line));
  }

  void FlushSideText() {
    for (auto& [text, page_index] : std::exchange(side_texts_, {}))
      AppendLine({std::move(text)}, page_index);
  }

  std::vector<TextLine> lines_;
  std::vector<std::pair<std::string, int>> side_texts_;
  int page_index_ = 0;
  int page_break_count_ = 0;
};

// Footnotes start with a label and have a smaller font than the line above them.
void AddPageLines(LineSequence& sequence, std::span<const TextLine> lines) {
  double body_font_size = 0;
  const auto is_small = [&](const TextLine& line) {
    return line.is_prose && line.font_size < 0.95 * body_font_size;
  };
  for (auto line = lines.begin(); line != lines.end();) {
    if (is_small(*line) && RemoveMarks(line->text).starts_with('[')) {
      const auto end = std::find_if_not(line, lines.end(), is_small);
      sequence.AddSideText(JoinParagraphs({line, end}));
      line = end;
    } else {
      if (line->is_prose) body_font_size = line->font_size;
      sequence.AddBodyLine(*line++);
    }
  }
}

}  // namespace

std::string FormatPages(std::vector<std::vector<PageContent>> pages, Document& document) {
  std::vector<PageContent*> main_contents;
  std::set<int> ambiguous_page_numbers;
  std::vector<RuledTable> tables;
  std::vector<int> divided_page_numbers, unpaired_page_numbers, ambiguous_label_page_numbers;
  for (std::vector<PageContent>& page : pages) {
    if (page.empty()) page.emplace_back();
    main_contents.push_back(page.data());
  }
  const LineNumberPages line_number_pages = RemoveLineNumbers(main_contents);
  int page_number = 0;
  for (std::vector<PageContent>& page : pages) {
    ++page_number;
    const std::vector<RuledTable> previous_page_tables = std::exchange(tables, {});
    for (PageContent& content : page) {
      LinkFootnotes(content.words);
      ReplaceLetterBullets(content.words);
      std::ranges::move(FormatRuledTables(content, previous_page_tables),
                        std::back_inserter(tables));
    }
    if (std::ranges::any_of(tables, &RuledTable::has_ambiguous_cell))
      ambiguous_page_numbers.insert(page_number);
    if (std::ranges::any_of(tables, &RuledTable::has_ambiguous_division))
      divided_page_numbers.push_back(page_number);
  }
  const auto running_lines = ExtractRunningText(main_contents);
  LineSequence sequence;
  std::vector<Rectangle> open_table_columns;
  std::set<std::string> rotated_texts;  // A watermark is written once.
  for (size_t page_index = 0; page_index < pages.size(); ++page_index) {
    for (const std::string& line : running_lines[page_index].before_body)
      sequence.AddSideText(line);
    FormatTaggedTables(*main_contents[page_index]);
    const bool has_ambiguous_label = RaiseRowLabels(*main_contents[page_index]);
    const std::vector<TextLine> lines =
        OrderLines(std::move(main_contents[page_index]->words), open_table_columns);
    AddPageLines(sequence, lines);
    if (has_ambiguous_label || std::ranges::any_of(lines, &TextLine::has_ambiguous_label))
      ambiguous_label_page_numbers.push_back(static_cast<int>(page_index) + 1);
    for (const std::string& line : running_lines[page_index].after_body) sequence.AddSideText(line);
    if (std::ranges::any_of(lines, &TextLine::has_ambiguous_heading))
      unpaired_page_numbers.push_back(static_cast<int>(page_index) + 1);
    if (std::ranges::any_of(lines, &TextLine::has_ambiguous_cell)) {
      ambiguous_page_numbers.insert(static_cast<int>(page_index) + 1);
    }
    for (PageContent& content : std::span(pages[page_index]).subspan(1)) {
      std::vector<Rectangle> no_columns;
      const std::string text = JoinParagraphs(OrderLines(std::move(content.words), no_columns));
      if (!text.empty() && rotated_texts.insert(text).second) sequence.AddSideText(text);
    }
    sequence.EndPage();
  }
  AddPageWarning(document,
                 "Merged table cells may read as empty, because of missing borders or a page "
                 "break, on these pages",
                 {ambiguous_page_numbers.begin(), ambiguous_page_numbers.end()});
  AddPageWarning(document, "Line numbers in the margin were left out on these pages",
                 line_number_pages.removed);
  AddPageWarning(
      document,
      "Numbers in the margin are read as text, although they may be line numbers, on these pages",
      line_number_pages.ambiguous);
  AddPageWarning(document,
                 "Table cells without a border between them are read as separate, although they "
                 "may be one merged cell, on these pages",
                 divided_page_numbers);
  AddPageWarning(document,
                 "Values lie between two table headings, and may belong to either, on these pages",
                 unpaired_page_numbers);
  AddPageWarning(document,
                 "A table line without a label may be a heading, or belong to the label below it, "
                 "on these pages",
                 ambiguous_label_page_numbers);
  return sequence.FormatText();
}

void AddPageWarning(Document& document, std::string_view sentence,
                    const std::vector<int>& page_numbers) {
  std::string list;
  for (size_t first = 0, last = 0; first < page_numbers.size(); first = ++last) {
    if (list.size() > kMaxPageListBytes) {
      list += fmt::format(" and {} more", page_numbers.size() - first);
      break;
    }
    while (last + 1 < page_numbers.size() && page_numbers[last + 1] == page_numbers[last] + 1)
      ++last;
    list += fmt::format("{}{}", list.empty() ? "" : ", ", page_numbers[first]);
    if (last > first) list += fmt::format("-{}", page_numbers[last]);
  }
  if (!list.empty()) AddWarning(document, fmt::format("{}: {}.", sentence, list));
}

}  // namespace seqsplit
