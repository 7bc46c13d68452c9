// Finds references to sections, list items and attachments that the document lacks.

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>
#include <set>

#include "comparison/checked_document.h"
#include "selection/section_labels.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

constexpr size_t kContextByteCount = 160;

std::string_view GetTextAfter(std::string_view text, std::string_view part) {
  return text.substr(part.end() - text.begin(), kContextByteCount);
}

std::string_view GetTextBefore(std::string_view text, std::string_view part) {
  return {part.begin() - std::min<size_t>(part.begin() - text.begin(), kContextByteCount),
          part.begin()};
}

// True for "Section 5(a) or 6 of the Lease", "Civil Code Section 12" and "Section 409A".
bool IsExternalReference(std::string_view text, const SectionReference& reference) {
  static const TextPattern kSourceAfter(
      R"(^(?:[-.]?[A-Za-z]|[-.]\d|(?:[\s,.\d&-]|\xC2\xA0|\([^()]{1,60}\)|)"
      R"(\b(?:(?:and|or)(?!\s+(?:of|under)\b)|to|through|et|seq|Sections?|[IVX]+)\b)*+)"
      R"((?:there(?:of|in|to)\b|(?i:of|under|to(?= the))\s+(?!(?i:this|these|(?:the\s+)?(?:Agreement|Contract))\b))"
      R"((?:(?i:the|that|such|any|said)\b|[A-Z]))))");
  static const TextPattern kSourceBefore(
      R"((?:\b(?:Code|Act|Law|Regulations?|Rules?|Statutes?|GDPR|ERISA|U\.?S\.?C|C\.?F\.?R)\.?,?\s*$))");
  static const TextPattern kStatuteNumber(R"(\d{3}|^[A-Z]$)");
  return kStatuteNumber.OccursIn(reference.label) ||
         kSourceAfter.OccursIn(GetTextAfter(text, reference.text)) ||
         kSourceBefore.OccursIn(GetTextBefore(text, reference.text));
}

// Maps the label of each section, and of its parents, to the markers of the list items in it.
std::map<std::string, std::set<std::string>> IndexSections(const CheckedDocument& document) {
  static const TextPattern kMarker(R"((?<![^\s|.:;\xA0])\(?([a-z]{1,4}|[A-Z])(?:\)|\.(?=\s)))");
  std::map<std::string, std::set<std::string>> markers_by_label;
  const std::vector<SectionStart>& sections = document.outline.GetSections();
  std::vector<std::string> open_labels;
  for (size_t index = 0; index < sections.size(); ++index) {
    const SectionStart& section = sections[index];
    if (!section.is_list_item) open_labels = ListLabelAndParents(section.label);
    const char* end = index + 1 < sections.size() ? sections[index + 1].begin : document.text.end();
    const auto matches = kMarker.FindAllMatches({std::min(section.number.end(), end), end});
    markers_by_label.try_emplace(section.label);
    for (const std::string& label : open_labels) {
      std::set<std::string>& markers = markers_by_label[label];
      for (const TextPattern::Match& match : matches)
        markers.insert(boost::algorithm::to_lower_copy(std::string(match[1])));
    }
  }
  return markers_by_label;
}

// A text that lost its layout has headings inside lines, as in "… 8/14/2015 Exhibit A Prices".
std::set<std::string> ListPossibleHeadings(std::string_view text,
                                           std::span<const SectionReference> references) {
  static const TextPattern kDetachedNumber(R"((?<=[\d.]\s|\n\n)(\d++(?:\.\d++)++)\.(?=\s))");
  static const TextPattern kProseBefore(R"((?:[a-z,(]|\b(?:IN|ON|AS|TO|OF|AND)) ?\n?$)");
  static const TextPattern kProseAfter(R"(^(?:[.,;)]|\s+(?!to [A-Z])[a-z]))");
  std::set<std::string> labels;
  for (const TextPattern::Match& match : kDetachedNumber.FindAllMatches(text))
    labels.emplace(match[1]);
  for (const auto& [label, source] : references) {
    if (IsAttachmentLabel(label) && !kProseBefore.OccursIn(GetTextBefore(text, source)) &&
        !kProseAfter.OccursIn(GetTextAfter(text, source)))
      labels.insert(label);
  }
  return labels;
}

}  // namespace

std::vector<UnlocatedFinding> CheckReferences(const CheckedDocument& document) {
  static const TextPattern kListItem(R"(^\(([a-z]{1,4})\))");
  const auto markers_by_label = IndexSections(document);
  if (markers_by_label.empty()) return {};  // A letter refers to the sections of another document.
  const std::vector<SectionReference> references = ListSectionReferences(document.text);
  const std::set<std::string> possible_headings = ListPossibleHeadings(document.text, references);
  std::set<std::string> reported_attachments;
  std::vector<UnlocatedFinding> findings;
  for (const SectionReference& reference : references) {
    if (IsExternalReference(document.text, reference)) continue;
    std::string label = reference.label;
    if (const auto section = markers_by_label.find(label); section != markers_by_label.end()) {
      const auto item = kListItem.FindFirstMatch(GetTextAfter(document.text, reference.text));
      if (!item || IsAttachmentLabel(label) || section->second.contains(std::string((*item)[1])))
        continue;
      label += (*item)[0];
    } else if (possible_headings.contains(label)) {
      continue;
    }
    if (!IsAttachmentLabel(label)) {
      findings.push_back({FindingType::kMissingSection, label,
                          fmt::format("The document has no section {}.", label),
                          reference.text.begin()});
    } else if (reported_attachments.insert(label).second) {
      findings.push_back({FindingType::kMissingAttachment, label,
                          fmt::format("The file does not include {}.", label),
                          reference.text.begin()});
    }
  }
  return findings;
}

}  // namespace seqsplit
