#include "documents/converter/pdf_form_values.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <span>
#include <vector>

namespace seqsplit {
namespace {

constexpr size_t kMaxValueBytes = 120;
constexpr size_t kMaxValueCount = 200;
// Signatures, stamps and check marks have no label.
constexpr int kMaxUnlabelledLineCount = 4;
constexpr size_t kMaxLabelWordCount = 8;

struct Word {
  std::string text;
  poppler::rectf box;
  std::string font;  // The name and the size.
  bool is_value = false;
};

std::vector<Word> ListWords(const poppler::page& page) {
  std::vector<Word> words;
  for (const poppler::text_box& box : page.text_list(poppler::page::text_list_include_font)) {
    const poppler::byte_array bytes = box.text().to_utf8();
    words.push_back({{bytes.begin(), bytes.end()},
                     box.bbox(),
                     fmt::format("{} {:.1f}", box.get_font_name(), box.get_font_size())});
  }
  return words;
}

bool HasGap(const Word& left, const Word& right) {
  return right.box.left() - left.box.right() > 2 * left.box.height();
}

// Returns the words of the row of `value` that start to its left, from left to right.
std::vector<const Word*> ListPrecedingWords(const std::vector<Word>& words, const Word& value) {
  std::vector<const Word*> row;
  for (const Word& word : words) {
    const double overlap =
        std::min(word.box.bottom(), value.box.bottom()) - std::max(word.box.top(), value.box.top());
    // A value can start slightly before the underscores of its blank.
    const double margin = word.text.starts_with("__") ? value.box.height() / 2 : 0;
    if (overlap > std::min(word.box.height(), value.box.height()) / 2 &&
        word.box.left() - margin < value.box.left()) {
      row.push_back(&word);
    }
  }
  std::ranges::sort(row, {}, [](const Word* word) { return word->box.left(); });
  return row;
}

// Returns an empty string unless `value` lies on a blank of underscores, or follows a colon or a
// dollar sign in a font that neither the label nor the page's body has. So a second column has
// none.
std::string FindLabel(const std::vector<Word>& words, const Word& value) {
  const std::vector<const Word*> row = ListPrecedingWords(words, value);
  if (row.empty()) return {};
  const Word& last = *row.back();
  const bool is_on_blank = last.text.contains("__") && last.box.right() > value.box.left();
  const bool is_after_prompt =
      (last.text.ends_with(':') || last.text.ends_with('$')) && last.font != value.font &&
      2 * std::ranges::count(words, value.font, &Word::font) < std::ssize(words);
  if (!is_on_blank && !is_after_prompt) return {};
  std::string label = last.text.substr(0, last.text.find("__"));
  // An earlier blank or colon in the row belongs to another field.
  for (size_t distance = 1; distance < std::min(row.size(), kMaxLabelWordCount + 1); ++distance) {
    const Word& word = *row[row.size() - 1 - distance];
    if (label.contains(':') && word.text.ends_with(':')) break;
    if (word.text.contains("__") || word.font != last.font) break;
    if (!label.empty() && HasGap(word, *row[row.size() - distance])) break;
    label.insert(0, word.text + " ");
  }
  return boost::trim_copy(label);
}

// `values` are the words of one line, which has several values if a row has several fields.
std::string JoinWithLabels(const std::vector<Word>& words, std::span<const Word> values) {
  std::string line;
  for (size_t index = 0; index < values.size(); ++index) {
    if (index == 0 || HasGap(values[index - 1], values[index])) {
      const std::string label = FindLabel(words, values[index]);
      line += (index > 0 ? "\n" : "") + label + (label.empty() ? "" : " ");
    } else {
      line += ' ';
    }
    line += values[index].text;
  }
  return line;
}

// Claims the last unclaimed occurrence of `line` in `words` that has a label. Returns the line with
// its labels, or an empty string.
std::string ClaimValues(std::vector<Word>& words, const std::string& line) {
  std::vector<std::string> texts;
  boost::split(texts, line, boost::is_space(), boost::token_compress_on);
  for (auto end = words.end();;) {
    const auto match =
        std::ranges::find_end(std::ranges::subrange(words.begin(), end), texts, {}, &Word::text);
    if (match.empty()) return {};
    end = match.end() - 1;
    if (match.front().is_value || FindLabel(words, match.front()).empty()) continue;
    match.front().is_value = true;
    return JoinWithLabels(words, match);
  }
}

}  // namespace

std::string LabelFormValues(const poppler::page& page, const std::string& text) {
  if (!text.contains("__") && !text.contains(":\n") && !text.contains("$\n")) return text;
  std::vector<std::string> lines;
  boost::split(lines, text, boost::is_any_of("\n"));
  std::vector<Word> words = ListWords(page);
  int unlabelled_count = 0;
  for (size_t index = lines.size() - 1; index > 0 && lines.size() - index <= kMaxValueCount;
       --index) {
    std::string& line = lines[index];
    if (line.size() > kMaxValueBytes || unlabelled_count > kMaxUnlabelledLineCount) break;
    const std::string labelled_line = line.contains("__") ? "" : ClaimValues(words, line);
    unlabelled_count = labelled_line.empty() ? unlabelled_count + 1 : 0;
    // A table's cell can follow its label already.
    if (!labelled_line.empty() && labelled_line != lines[index - 1] + " " + line)
      line = labelled_line;
  }
  return boost::join(lines, "\n");
}

}  // namespace seqsplit
