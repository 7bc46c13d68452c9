#include "selection/digest/outline.h"

#include <algorithm>
#include <map>
#include <string>

#include "selection/section_labels.h"
#include "selection/text_pattern.h"

namespace seqsplit {
namespace {

// An attachment's name in this share of the text is a filing's title or in a table of contents.
constexpr double kFrontMatterShare = 0.15;
constexpr size_t kMinNumberedHeadingCount = 3;
constexpr int kMinRunningHeaderCount = 4;

enum class MarkerStyle { kAttachment, kNumber, kRoman, kUpperCase, kLowerCase, kUnnumbered };

// The start of a possible heading.
struct Marker {
  MarkerStyle style = MarkerStyle::kNumber;
  std::string label;  // As in section_labels.h. For a letter, its position in the alphabet.
  std::string_view source;
  bool has_title = false;
  bool needs_predecessor = false;  // Out of sequence, it is a citation.
};

bool IsInFrontMatter(const char* byte, std::string_view document) {
  return static_cast<double>(byte - document.begin()) <
         kFrontMatterShare * static_cast<double>(document.size());
}

// `number` is a view of `document`.
Marker ReadTitle(MarkerStyle style, std::string label, std::string_view number,
                 std::string_view document) {
  static const TextPattern kTitle(
      R"(^(?:[\s:*]|-|–|—|\xC2\xA0){0,80}+[A-Z][\w'&/-]*+)"
      R"((?:[,;]?(?: |\xC2\xA0){1,2}(?:[A-Z&][\w'&/-]*+|’s|of|and|or|to|by|for|the|in|on|upon|with)){0,11})"
      R"((?=[.:*]|[ \t\r]*\n\s*[^a-z\s]|\s{3}|\s+(?:\d|\(?[a-z]\))|(?<=[A-Z]{3}) [A-Z][a-z]))");
  const auto title = kTitle.FindFirstMatch({number.end(), document.end()});
  return {style, std::move(label),
          title ? std::string_view(number.begin(), (*title)[0].end()) : number, title.has_value()};
}

// Removes a page's number that precedes a running header, as in "3 CONFIDENTIAL".
void ErasePageNumbers(std::vector<Marker>& markers) {
  static const TextPattern kFirstWord(R"(^\d+\s+([A-Z]+))");
  const auto get_word = [](const Marker& marker) {
    const auto match = kFirstWord.FindFirstMatch(marker.source);
    return match ? (*match)[1] : "";
  };
  std::map<std::string_view, int> counts;
  for (const Marker& marker : markers) ++counts[get_word(marker)];
  std::erase_if(markers, [&](const Marker& marker) {
    return !get_word(marker).empty() && counts[get_word(marker)] >= kMinRunningHeaderCount;
  });
}

std::vector<Marker> ListNumberedMarkers(std::span<const Sentence> sentences,
                                        std::string_view document) {
  static const TextPattern kNumber(
      R"re(^(?:[A-Z][A-Za-z.]+(?:\s|\xC2\xA0)+)?(?:"|“)?(?:\d+(?:\.\d+)*(?:[A-Z]\b)?|[A-Z]+)(?:\.|"(?!\w)|”)?)re");
  std::vector<Marker> markers;
  for (const Sentence& sentence : sentences) {
    for (size_t index = 0; index < sentence.heading_labels.size(); ++index) {
      const std::string& label = sentence.heading_labels[index];
      const char* begin = sentence.heading_words[index].begin();
      const auto number = kNumber.FindFirstMatch({begin, document.end()});
      const bool is_attachment = IsAttachmentLabel(label);
      if (!number || (is_attachment && IsInFrontMatter(begin, document))) continue;
      markers.push_back(ReadTitle(is_attachment ? MarkerStyle::kAttachment : MarkerStyle::kNumber,
                                  label, (*number)[0], document));
    }
  }
  ErasePageNumbers(markers);
  return markers;
}

// A paragraph's text starts with a capital letter, unlike that of an item inside a sentence.
void AppendLetteredMarkers(std::string_view document, std::vector<Marker>& markers) {
  static const TextPattern kLetter(
      R"((?<!\S)(\S++)(?:\s|\xC2\xA0)++(?=(\(?([A-Za-z])\)|([A-Za-z]|[IVX]{2,5})\.)(?:\s|\xC2\xA0)+(?:[A-Z"[]|“)))");
  // A middle initial or a citation follows a word, as in "Ruben S. Martin" or "paragraph (c) The".
  static const TextPattern kPrecedingEnd("[^a-z,]$");
  for (const auto& [match, previous_word, source, bracketed, dotted] :
       kLetter.FindAllMatches(document)) {
    const std::string_view gap(previous_word.end(), source.begin());
    const bool follows_title = !bracketed.empty() && previous_word[0] < 'a';
    if (ContinuesCitation(previous_word) ||
        (!follows_title && !gap.contains('\n') && !kPrecedingEnd.OccursIn(previous_word)))
      continue;
    const std::string_view letters = bracketed.empty() ? dotted : bracketed;
    const bool is_lower_case = letters[0] >= 'a';
    if (letters.size() == 1) {
      markers.push_back(ReadTitle(is_lower_case ? MarkerStyle::kLowerCase : MarkerStyle::kUpperCase,
                                  std::to_string(letters[0] - (is_lower_case ? 'a' : 'A') + 1),
                                  source, document));
    }
    if (!dotted.empty() && dotted.find_first_not_of("IVX") == std::string_view::npos) {
      Marker roman = ReadTitle(MarkerStyle::kRoman, std::to_string(ParseRomanNumeral(dotted)),
                               source, document);
      if (roman.has_title) markers.push_back(std::move(roman));
    }
  }
}

// The sentence splitter misses the numbers in "by mail; and 3.4 The Buyer" and in "7. a. Fees".
void AppendMissedNumbers(std::string_view document, std::vector<Marker>& markers) {
  static const TextPattern kNumber(
      R"((?m)(?|;\s+(?:and|or)\s+\K(\d{1,2}(?:\.\d{1,2}){1,3})\.?(?=\s+[A-Z]))"
      R"(|^[ \t]*\K(\d{1,2}(?:\.\d{1,2}){0,3})\.?(?=(?:[ \t]|\xC2\xA0)+a[.)]\s)))");
  for (const TextPattern::Match& number : kNumber.FindAllMatches(document)) {
    markers.push_back(ReadTitle(MarkerStyle::kNumber, std::string(number[1]), number[0], document));
    markers.back().needs_predecessor = true;
  }
}

// An addendum has no section label, because requests and other sections seldom cite one.
void AppendAddenda(std::string_view document, std::vector<Marker>& markers) {
  static const TextPattern kAddendum(
      R"((?m)^[ \t#*]*\K(?:Addendum|ADDENDUM|Rider|RIDER)(?: [A-Z\d]{1,3}\b)?(?!\w|,? +[a-z]))");
  for (const TextPattern::Match& name : kAddendum.FindAllMatches(document)) {
    if (!IsInFrontMatter(name[0].begin(), document))
      markers.push_back(ReadTitle(MarkerStyle::kAttachment, "", name[0], document));
  }
}

// The label of a Markdown heading is its level.
void AppendUnnumberedMarkers(std::string_view document, std::vector<Marker>& markers) {
  static const TextPattern kLine(
      R"((?m)^(?:(#{1,6}) [^\n]{1,120}|(?<=\n\n|\n\r\n|\f)[A-Z][^\n|]{1,70}[\w)?](?=[ \t\r]*\n\s*[^a-z\s]))(?=[ \t\r]*$))");
  for (const TextPattern::Match& line : kLine.FindAllMatches(document))
    markers.push_back({MarkerStyle::kUnnumbered, std::string(line[1]), line[0], true});
}

bool IsParent(const Marker& open, const Marker& marker) {
  if (open.style != marker.style) return false;
  if (marker.style == MarkerStyle::kUnnumbered)
    return !open.label.empty() && (marker.label.empty() || open.label.size() < marker.label.size());
  return marker.style == MarkerStyle::kNumber && marker.label.starts_with(open.label + '.');
}

bool IsPredecessor(const Marker& open, const Marker& marker) {
  if (open.style != marker.style) return false;
  if (marker.style == MarkerStyle::kAttachment) return true;
  if (marker.style == MarkerStyle::kUnnumbered) return open.label == marker.label;
  // One letter can be missing, as after "; and".
  const int value = std::stoi(open.label);
  return IsNextSubsection(open.label, marker.label) || marker.label == std::to_string(value + 1) ||
         (marker.style != MarkerStyle::kNumber && marker.label == std::to_string(value + 2));
}

// The headings that are open at one point of a document, outermost first.
class OutlineBuilder {
 public:
  void AddMarker(const Marker& marker) {
    if (!headings_.empty() && marker.source.begin() < headings_.back().source.end()) return;
    const std::optional<size_t> kept_count = CountAncestors(marker);
    if (!kept_count) return;
    levels_.resize(*kept_count);
    OutlineHeading heading{.source = marker.source, .has_title = marker.has_title};
    // An attachment stays above the body's levels, because a section that continues the body's
    // numbers shows that it was only a mention.
    if (!levels_.empty() && marker.style != MarkerStyle::kAttachment) {
      heading.parent_index = levels_.back().heading_index;
      heading.depth = headings_[*heading.parent_index].depth + 1;
    }
    levels_.push_back({&marker, headings_.size()});
    headings_.push_back(heading);
  }

  std::vector<OutlineHeading> TakeHeadings() { return std::move(headings_); }

 private:
  struct Level {
    const Marker* marker = nullptr;
    size_t heading_index = 0;
  };

  // Returns the number of levels up to the innermost that satisfies `predicate`, or 0.
  size_t FindLevelEnd(const auto& predicate) const {
    const auto level = std::find_if(levels_.rbegin(), levels_.rend(),
                                    [&](const Level& open) { return predicate(*open.marker); });
    return levels_.rend() - level;
  }

  // Returns the number of levels that stay open, or nothing if `marker` starts no heading.
  std::optional<size_t> CountAncestors(const Marker& marker) const {
    // A section can have the number that would continue a list inside the section before it.
    size_t end = FindLevelEnd([&](const Marker& open) {
      return IsParent(open, marker) ||
             (IsPredecessor(open, marker) && (open.has_title || !marker.has_title));
    });
    if (end == 0)
      end = FindLevelEnd([&](const Marker& open) { return IsPredecessor(open, marker); });
    if (end > 0) {
      if (IsParent(*levels_[end - 1].marker, marker)) return end;
      // Section 5.1 also closes section 4.
      for (--end; end > 0 && IsParent(*levels_[end - 1].marker, *levels_[end].marker) &&
                  !IsParent(*levels_[end - 1].marker, marker);)
        --end;
      return end;
    }
    const bool is_first = marker.label == "1";
    if (marker.needs_predecessor) return std::nullopt;
    if (marker.style == MarkerStyle::kAttachment) return levels_.size();
    if (marker.style == MarkerStyle::kUpperCase || marker.style == MarkerStyle::kLowerCase) {
      if (!is_first || levels_.size() >= kMaxLevelCount) return std::nullopt;
      // A second list of a section replaces its first.
      const bool follows_list = !levels_.empty() && levels_.back().marker->style == marker.style;
      return levels_.size() - size_t{follows_list};
    }
    if (marker.style == MarkerStyle::kRoman && !is_first) return std::nullopt;
    if (is_first && !marker.has_title && levels_.size() < kMaxLevelCount) return levels_.size();
    return FindLevelEnd([&](const Marker& open) {
      return open.style == MarkerStyle::kAttachment ||
             (open.style == MarkerStyle::kRoman && marker.style == MarkerStyle::kNumber);
    });
  }

  static constexpr size_t kMaxLevelCount = 8;

  std::vector<Level> levels_;
  std::vector<OutlineHeading> headings_;
};

}  // namespace

std::vector<OutlineHeading> BuildOutline(std::span<const Sentence> sentences) {
  if (sentences.empty()) return {};
  const std::string_view document(sentences.front().source.begin(), sentences.back().source.end());
  std::vector<Marker> markers = ListNumberedMarkers(sentences, document);
  if (markers.size() < kMinNumberedHeadingCount) AppendUnnumberedMarkers(document, markers);
  AppendLetteredMarkers(document, markers);
  AppendMissedNumbers(document, markers);
  AppendAddenda(document, markers);
  std::ranges::stable_sort(markers, {}, [](const Marker& marker) { return marker.source.begin(); });
  OutlineBuilder builder;
  for (const Marker& marker : markers) builder.AddMarker(marker);
  return builder.TakeHeadings();
}

}  // namespace seqsplit
