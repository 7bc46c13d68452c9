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
  return kEnd.OccursIn(document.substr(offset - byte_count, byte_count));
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

SectionIndex::SectionIndex(std::string_view document) {
  std::vector<SectionReference> evidence = ListSectionHeadings(document);
  std::ranges::move(ListSectionReferences(document), std::back_inserter(evidence));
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

}  // namespace seqsplit
