#include "selection/section_index.h"

#include <algorithm>
#include <set>
#include <span>

#include "selection/section_labels.h"
#include "selection/sentence_splitter.h"
#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxLineByteCount = 200;

std::string_view GetRestOfLine(std::string_view document, const char* begin) {
  const std::string_view rest =
      std::string_view(begin, document.end()).substr(0, kMaxLineByteCount);
  const std::string_view line = rest.substr(0, rest.find_first_of("\n\f"));
  return line.substr(0, line.size() - MeasurePartialCharacter(line));
}

bool IsInTableOfContents(std::string_view document, std::string_view evidence) {
  static const TextPattern kPageNumber(R"([A-Za-z].*(?:\t|\.\.\.|…|\|) ?\d{1,3}[ |\r]*$)");
  return kPageNumber.OccursIn(GetRestOfLine(document, evidence.begin()));
}

bool IsQuantityOrDate(std::string_view document, std::string_view number) {
  static const TextPattern kUnit(
      R"((?i)^(?:%|,\d|\s*(?:%|(?:per ?cent|times|x|thousand|million|billion|(?:business |calendar |working )?)"
      R"((?:days?|hours?|weeks?|months?|years?)|january|february|march|april|may \d+|june|july|august|september)"
      R"(|october|november|december|usd|eur|gbp|dollars|euros)\b)))");
  return kUnit.OccursIn(GetRestOfLine(document, number.end()));
}

// False for a number that a wrapped line has moved to the start of the next one.
bool StartsParagraph(std::string_view document, std::string_view number) {
  static const TextPattern kEnd(R"((?:^|[.:;|\f]|\n[ \t\r]*\n)[\s("')]*$)");
  const size_t offset = number.begin() - document.begin();
  const size_t byte_count = std::min(offset, kMaxLineByteCount);
  return offset == 0 || kEnd.OccursIn(document.substr(offset - byte_count, byte_count));
}

// Returns the numbers at the starts of lines that are sections, not addresses, dates or quantities.
std::vector<SectionReference> ListSectionNumbers(std::string_view document) {
  std::vector<SectionReference> numbers = ListLineNumbers(document);
  std::erase_if(numbers,
                [&](const auto& number) { return IsQuantityOrDate(document, number.text); });
  const auto is_punctuated = [&](const SectionReference& number) {
    const std::string_view rest = GetRestOfLine(document, number.text.end());
    return number.text.contains('.') || rest.starts_with('.') || rest.starts_with(')');
  };
  std::set<std::string> labels_by_style[2];
  for (const auto& number : numbers) labels_by_style[is_punctuated(number)].insert(number.label);
  std::erase_if(numbers, [&](const SectionReference& number) {
    return !(is_punctuated(number) && StartsParagraph(document, number.text)) &&
           !HasSibling(number.label, labels_by_style[is_punctuated(number)]);
  });
  return numbers;
}

// Returns the subsections' numbers that precede a capital and are no references, wherever they are
// in a line, if the number before or after each is among them or in `headings`.
std::vector<SectionReference> ListRunInNumbers(std::string_view document,
                                               std::span<const SectionReference> headings,
                                               std::span<const SectionReference> references) {
  static const TextPattern kNumber(
      R"((?<![^\s*])(\d{1,2}(?:\.\d{1,2}){1,3}+)\.?\**(?:\s|\xC2\xA0)++\**(?:"|“)?[A-Z])");
  std::set<const char*> reference_ends;
  for (const SectionReference& reference : references) reference_ends.insert(reference.text.end());
  std::set<std::string> labels;
  for (const SectionReference& heading : headings) labels.insert(heading.label);
  std::vector<SectionReference> numbers;
  for (const TextPattern::Match& match : kNumber.FindAllMatches(document)) {
    const std::string_view number = match[1];
    if (reference_ends.contains(number.end()) || IsQuantityOrDate(document, number)) continue;
    numbers.push_back({std::string(number), GetRestOfLine(document, number.begin())});
  }
  const std::set<std::string> heading_labels = labels;
  for (const SectionReference& number : numbers) labels.insert(number.label);
  std::erase_if(numbers, [&](const SectionReference& number) {
    const std::string parent = number.label.substr(0, number.label.rfind('.'));
    return heading_labels.contains(number.label) || !HasSibling(number.label, labels) ||
           !(labels.contains(parent) || HasSibling(number.label, heading_labels));
  });
  return numbers;
}

// Returns whether the heading `next_label` ends the section `label`. A lower number does not,
// because it starts a list inside that section.
bool EndsSection(const std::string& label, const std::string& next_label) {
  if (next_label == label || ContinuesSection(label, next_label)) return false;
  if (label.front() > '9') return next_label.front() > '9';  // Numbers are items of section "A".
  return IsAttachmentLabel(next_label) ||
         ParseLabelComponents(next_label) > ParseLabelComponents(label);
}

}  // namespace

std::vector<SectionReference> ListSectionHeadings(std::string_view document) {
  const std::vector<SectionReference> numbers = ListSectionNumbers(document);
  std::set<const char*> rejected_offsets;
  for (const auto& number : ListLineNumbers(document)) rejected_offsets.insert(number.text.begin());
  for (const auto& number : numbers) rejected_offsets.erase(number.text.begin());

  std::vector<SectionReference> evidence;
  for (const Sentence& sentence : SplitIntoSentences(document)) {
    const size_t border_size =
        std::min(sentence.source.find_first_not_of("| "), sentence.source.size());
    const size_t skipped_count =
        std::min(rejected_offsets.count(sentence.source.begin() + border_size),
                 sentence.heading_labels.size());
    for (const std::string& label : std::span(sentence.heading_labels).subspan(skipped_count)) {
      evidence.push_back({label, sentence.source});
    }
  }
  for (const auto& [label, text] : numbers) {
    evidence.push_back({label, GetRestOfLine(document, text.begin())});
  }
  return evidence;
}

SectionIndex::SectionIndex(std::string_view document) : document_(document) {
  std::vector<SectionReference> evidence = ListSectionHeadings(document);
  std::vector<SectionReference> references = ListSectionReferences(document);
  std::ranges::move(ListRunInNumbers(document, evidence, references), std::back_inserter(evidence));
  for (const auto& [label, text] : evidence) {
    // A sentence has several headings if the first section is short.
    size_t offset = 0;
    if (!headings_.empty() && text.end() == headings_.back().text.end()) {
      const SectionReference& previous = headings_.back();
      const size_t previous_offset = text.size() - std::min(text.size(), previous.text.size());
      offset = text.find(label, previous_offset + previous.label.size());
    }
    if (!IsInTableOfContents(document, text))
      headings_.push_back({label, text.substr(offset == std::string_view::npos ? 0 : offset)});
  }
  std::ranges::stable_sort(headings_, {}, [](const auto& heading) { return heading.text.begin(); });
  std::ranges::move(references, std::back_inserter(evidence));
  std::ranges::stable_partition(evidence, [&](const SectionReference& reference) {
    return !IsInTableOfContents(document, reference.text);
  });
  for (const auto& [label, text] : evidence) {
    for (const std::string& key : ListLabelAndParents(label)) sections_.emplace(key, text);
  }
}

std::string_view SectionIndex::FindSection(const std::string& label) const {
  const auto section = sections_.find(label);
  return section == sections_.end() ? std::string_view() : section->second;
}

std::vector<std::string_view> SectionIndex::ListSectionTexts(const std::string& label) const {
  const auto starts_section = [&](const SectionReference& heading) {
    return heading.label == label || heading.label.starts_with(label + '.');
  };
  std::vector<std::string_view> texts;
  for (auto first = headings_.begin(), next = first;
       (first = std::find_if(next, headings_.end(), starts_section)) != headings_.end();) {
    next = std::find_if(first + 1, headings_.end(),
                        [&](const auto& heading) { return EndsSection(label, heading.label); });
    texts.emplace_back(first->text.begin(),
                       next == headings_.end() ? document_.end() : next->text.begin());
  }
  return texts;
}

std::string SectionIndex::FindEnclosingLabel(size_t offset) const {
  const auto next = std::ranges::upper_bound(headings_, document_.begin() + offset, {},
                                             [](const auto& other) { return other.text.begin(); });
  return next == headings_.begin() ? std::string() : std::prev(next)->label;
}

}  // namespace seqsplit
