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

// Returns the "-1" of "Exhibit C-1", with any dash, which `number` precedes in `text`. In a
// sentence, a dash between spaces is punctuation.
std::string ReadAttachmentSuffix(std::string_view text, std::string_view number,
                                 bool is_heading = false) {
  static const TextPattern kSuffix(R"(^( ?)(?:-|‐|‑|–|—) ?(\d{1,2})\b)");
  const auto suffix = kSuffix.FindFirstMatch(GetTextAfter(text, number));
  return suffix && (is_heading || (*suffix)[1].empty()) ? fmt::format("-{}", (*suffix)[2]) : "";
}

// True for "Section 5(a) or 6 of the Lease", "Civil Code Section 12" and "Section 409A". False for
// "notice under Section 5 of any defect".
bool IsExternalReference(std::string_view text, const SectionReference& reference) {
  static const std::string kDocumentNoun =
      "(?i:act|agreement|code|contract|lease|law|order|plan|policy|regulation|schedule|statute|"
      "statement)s?\\b";
  static const TextPattern kSourceAfter(fmt::format(
      R"re(^(?:[-.]?[A-Za-z]|[-.]\d|, Township\b|(?:[\s,.\d&"'-]|\xC2\xA0|“|”|‘|’|\([^()]{{1,60}}\)|)re"
      R"(\b(?:(?i:and/or|and|or)(?!\s+(?:of|under)\b)|to(?!\s++the\b)|through|et|seq|(?i:sections?))"
      R"(|[IVX]+|(?<=and |or |, )[A-Z])\b)*+)"
      R"((?:there(?:of|in|to)\b|to\s++the\s++(?!Agreement\b)(?:[A-Z]\w*+\s++){{0,4}}?(?=[A-Z]){0})"
      R"(|(?i:of|under|elsewhere in)\s+(?!(?i:this|these|(?:the\s+)?(?:Agreement|Contract))\b))"
      R"((?:(?i:the|that|such|said)\b|(?:any\s++)?[A-Z]|any\s++(?:[\w-]++\s++){{0,3}}?{0}))))",
      kDocumentNoun));
  static const TextPattern kSourceBefore(
      R"((?:\b(?:Code|Act|Law|Regulations?|Rules?|Statutes?|GDPR|ERISA|U\.?S\.?C|C\.?F\.?R)\.?,?\s*$))");
  static const TextPattern kStatuteNumber(R"(\d{3}|^[A-Z]$)");
  static const TextPattern kSuffix(R"(^(?:-|‐|‑|–|—)\d{1,2}\b)");
  std::string_view after = GetTextAfter(text, reference.text);
  if (const auto suffix = kSuffix.FindFirstMatch(after);
      suffix && IsAttachmentLabel(reference.label))
    after.remove_prefix((*suffix)[0].size());
  return kStatuteNumber.OccursIn(reference.label) || kSourceAfter.OccursIn(after) ||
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

// Returns the ranges of lists of attachments: two or more lines with a label and a title, below a
// line such as "Exhibits". Short attachments look the same, so that line must name a list, or one
// of the labels must start a later line too.
std::vector<std::string_view> FindAttachmentLists(std::string_view text) {
  static const TextPattern kIntroduction(
      R"((?im)^[^\n]{0,60}?\b(?:exhibits|schedules|annexes|appendices|attachments)(?::|[ \t]*+)\r?$)");
  static const TextPattern kEntry(
      R"(^[ \t\r\n|]*+((?i:exhibit|schedule|annex|appendix|attachment) [\w.-]*\w)\b[^\n\f]*[A-Za-z]{2}[^\n\f]*+\n)");
  static const TextPattern kListName(R"((?i)\b(?:list|index|table|following)\b)");
  static const TextPattern kLineLabel(
      R"((?im)^[ \t\f|]*+((?:exhibit|schedule|annex|appendix|attachment) [\w.-]*\w)\b)");
  std::map<std::string, const char*> last_positions;
  for (const TextPattern::Match& line : kLineLabel.FindAllMatches(text))
    last_positions[boost::algorithm::to_lower_copy(std::string(line[1]))] = line[1].begin();
  std::vector<std::string_view> lists;
  const char* end = text.begin();
  for (const TextPattern::Match& introduction : kIntroduction.FindAllMatches(text)) {
    if (introduction[0].end() <= end) continue;
    end = introduction[0].end();
    std::set<std::string> labels;  // The first that is repeated is the attachment's own heading.
    while (const auto entry = kEntry.FindFirstMatch({end, text.end()})) {
      if (!labels.insert(boost::algorithm::to_lower_copy(std::string((*entry)[1]))).second) break;
      end = (*entry)[0].end();
    }
    const auto has_later_heading = [&](const std::string& label) {
      return last_positions.contains(label) && last_positions.at(label) >= end;
    };
    if (labels.size() > 1 &&
        (kListName.OccursIn(introduction[0]) || std::ranges::any_of(labels, has_later_heading)))
      lists.emplace_back(introduction[0].end(), end);
  }
  return lists;
}

// Returns the labels of the attachments' headings, with and without a suffix. A text that lost its
// layout has headings inside lines, as in "… 8/14/2015 Exhibit A Prices", so those count too.
std::set<std::string> ListPossibleHeadings(const CheckedDocument& document,
                                           std::span<const SectionReference> references) {
  static const TextPattern kDetachedNumber(
      R"((?|(?<=[\d.\s]\s)(\d++(?:\.\d++)++)(?:\.(?=\s)|(?=\s++\(?[a-z]\))))"
      R"(|(?<=[a-z] )(?<!ection |rticle |lause |ragraph |and |or )(\d{1,2})\. [A-Z]{4,}+(?:\r?\n| [A-Z]{2})))");
  static const TextPattern kProseBefore(
      R"re((?:[a-z,(]|\b(?:IN|ON|AS|TO|OF|AND)) ?\n?\f?(?:"|“|'|‘)?$)re");
  static const TextPattern kProseAfter(
      R"re(^(?:(?:-|‐|‑|–)\d++)?+(?:"|”|'|’)?+(?:[.,;)]|(?: \([A-Z][^()\n]*+\))?\s+(?!to [A-Z])[a-z]))re");
  const std::string_view text = document.text;
  const std::vector<std::string_view> lists = FindAttachmentLists(text);
  std::set<std::string> labels;
  const auto add_attachment = [&](const std::string& label, std::string_view number) {
    const auto list = std::ranges::upper_bound(lists, number.begin(), {}, std::ranges::end);
    if (list != lists.end() && list->begin() <= number.begin()) return;
    labels.insert({label, label + ReadAttachmentSuffix(text, number, /*is_heading=*/true)});
  };
  for (const SectionStart& section : document.outline.GetSections()) {
    if (IsAttachmentLabel(section.label)) add_attachment(section.label, section.number);
  }
  for (const TextPattern::Match& match : kDetachedNumber.FindAllMatches(text))
    labels.emplace(match[1]);
  // The parts of an attachment can have headings such as "H-2 Shared assets".
  static const TextPattern kPart(R"((?m)^[ \t\f|]*+([A-Z]-\d{1,2})[ \t.:|-]++[A-Z][A-Za-z])");
  for (const TextPattern::Match& match : kPart.FindAllMatches(text)) labels.emplace(match[1]);
  static const TextPattern kLineStart(R"([\n\f][ \t]*+\z)");
  static const TextPattern kCapitals("^[A-Z]{5}");
  static const TextPattern kLineEnd(R"(^(?:(?:-|‐|‑|–)\d++)?+[ \t]*+(?:[\r\n\f]|\z))");
  for (const auto& [label, source] : references) {
    if (!IsAttachmentLabel(label)) continue;
    const std::string_view before = GetTextBefore(text, source);
    const std::string_view after = GetTextAfter(text, source);
    const bool is_title_line =
        kLineStart.OccursIn(before) &&
        (before.ends_with('\f') || kLineEnd.OccursIn(after) || kCapitals.OccursIn(source));
    if ((is_title_line || !kProseBefore.OccursIn(before)) && !kProseAfter.OccursIn(after))
      add_attachment(label, source);
  }
  return labels;
}

// Returns the markers of the list items that `after`, the text after a section's number, cites:
// "a" and "d" for "(a)(ii) and (d)". A marker after a space can instead start an item of the
// sentence's own list, as in "under Section 4(a), or (ii) on notice", so it needs more evidence.
std::vector<std::string> ListCitedItems(std::string_view after) {
  static const TextPattern kItem(
      R"(^(|(?: |\xC2\xA0)|,?\s(?:and/or|and|or|through|to)\s|,\s|-|–)\(([a-z]{1,4})\)(?:\(\w{1,4}\))*+)");
  static const TextPattern kReferenceEnd(
      R"(^(?:[.,;:)]|\s*+\z|\s++(?:\([A-Z]|of this\b|(?:here(?:of|in|to)|above|below|survives?|applies)\b)))");
  std::vector<std::string> markers;
  size_t certain_count = 0;
  while (const auto item = kItem.FindFirstMatch(after)) {
    const std::string_view separator = (*item)[1];
    const std::string_view marker = (*item)[2];
    const bool follows_number = separator.empty() || separator == " " || separator == "\u00A0";
    if (follows_number != markers.empty() || (!separator.empty() && marker.size() > 1)) break;
    markers.emplace_back(marker);
    after.remove_prefix((*item)[0].size());
    if (separator.empty() || kReferenceEnd.OccursIn(after)) certain_count = markers.size();
  }
  markers.resize(certain_count);
  return markers;
}

}  // namespace

std::vector<UnlocatedFinding> CheckReferences(const CheckedDocument& document) {
  const auto markers_by_label = IndexSections(document);
  if (markers_by_label.empty()) return {};  // A letter refers to the sections of another document.
  const std::vector<SectionReference> references = ListSectionReferences(document.text);
  const std::set<std::string> possible_headings = ListPossibleHeadings(document, references);
  std::set<std::string> reported_attachments;
  std::vector<UnlocatedFinding> findings;
  const auto add_missing_section = [&](const std::string& label, const SectionReference& source) {
    findings.push_back({FindingType::kMissingSection, label,
                        fmt::format("The document has no section {}.", label),
                        source.text.begin()});
  };
  for (const SectionReference& reference : references) {
    if (IsExternalReference(document.text, reference)) continue;
    std::string label = reference.label;
    if (IsAttachmentLabel(label)) {
      // "Schedules 1-3" is a range.
      static const TextPattern kNumberAfterPlural(R"((?i)^\d|s\W++\d++\z)");
      if (!kNumberAfterPlural.OccursIn(reference.text))
        label += ReadAttachmentSuffix(document.text, reference.text);
      const std::string part = label.substr(label.find(' ') + 1);
      if (possible_headings.contains(label) ||
          (part.contains('-') && possible_headings.contains(part) &&
           possible_headings.contains(reference.label)))
        continue;
    } else if (const auto section = markers_by_label.find(label);
               section != markers_by_label.end()) {
      const std::string_view after = GetTextAfter(document.text, reference.text);
      // In "sub clauses 1 (a) to (j)", the number can count within the current section.
      if (!after.starts_with('(') && !section->second.contains("a")) continue;
      for (const std::string& marker : ListCitedItems(after)) {
        if (!section->second.contains(marker))
          add_missing_section(fmt::format("{}({})", label, marker), reference);
      }
      continue;
    } else if (possible_headings.contains(label)) {
      continue;
    }
    if (!IsAttachmentLabel(label)) {
      add_missing_section(label, reference);
    } else if (reported_attachments.insert(label).second) {
      // A label has "1" for the letter or numeral "I", and so the message needs the text's own.
      static const TextPattern kNumeral(R"(\b[IVX]++\z)");
      const auto numeral = kNumeral.FindFirstMatch(reference.text);
      const std::string name =
          numeral ? fmt::format("{} {}{}", label.substr(0, label.find(' ')), (*numeral)[0],
                                ReadAttachmentSuffix(document.text, reference.text))
                  : label;
      findings.push_back({FindingType::kMissingAttachment, label,
                          fmt::format("The file does not include {}.", name),
                          reference.text.begin()});
    }
  }
  return findings;
}

}  // namespace seqsplit
