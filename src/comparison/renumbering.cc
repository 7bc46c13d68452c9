#include "comparison/renumbering.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <ranges>

#include "selection/section_labels.h"

namespace seqsplit {
namespace {

// A label continues one of this many open sequences of its style.
constexpr size_t kMaxOpenSequenceCount = 16;
constexpr int kMaxSectionStep = 3;

struct Ordinal {
  std::string style;  // Such as "(a" for "(c)", and "1" for both "4." and the 4 of "4.2".
  int value = 0;
};

// Returns each reading of `number`: "i" is a letter or a Roman numeral.
std::vector<Ordinal> ListOrdinals(const std::string& style, std::string_view number) {
  if (int value = 0; std::from_chars(number.begin(), number.end(), value).ec == std::errc())
    return {{style + '1', value}};
  const std::string letters = boost::to_upper_copy(std::string(number));
  const bool is_upper_case = letters == number;
  std::vector<Ordinal> ordinals;
  if (letters.find_first_not_of("IVX") == std::string::npos)
    ordinals.push_back({style + (is_upper_case ? 'I' : 'i'), ParseRomanNumeral(letters)});
  if (ordinals.empty() || letters.size() == 1) {
    ordinals.push_back({style + (is_upper_case ? 'A' : 'a'),
                        26 * static_cast<int>(letters.size() - 1) + letters.back() - 'A' + 1});
  }
  return ordinals;
}

// Assigns labels, in text order, to sequences of consecutive numbers.
class SequenceTracker {
 public:
  // Returns the first number of the sequence. With `can_repeat`, as for the 4 of "4.2", the number
  // can equal the previous one.
  int AddLabel(std::span<const Ordinal> ordinals, bool can_repeat) {
    for (const auto& [style, value] : std::views::reverse(ordinals)) {
      std::vector<Sequence>& open = sequences_[style];
      for (size_t count = open.size(); count > 0; --count) {
        Sequence& sequence = open[count - 1];
        if (sequence.last != value - 1 && (!can_repeat || sequence.last != value)) continue;
        sequence.last = value;
        open.resize(count);
        return sequence.first;
      }
    }
    const auto& [style, value] = *std::ranges::min_element(ordinals, {}, &Ordinal::value);
    std::vector<Sequence>& open = sequences_[style];
    if (open.size() == kMaxOpenSequenceCount) open.erase(open.begin());
    open.push_back({value, value});
    return value;
  }

 private:
  struct Sequence {
    int first = 0;
    int last = 0;
  };

  std::map<std::string, std::vector<Sequence>> sequences_;  // By style, the innermost last.
};

struct LabelPosition {
  // The first number of the label's sequence on each level. In a list without gaps they are 1, so
  // the label is the item's position. A value starts its own sequence.
  std::vector<int> starts;
  int section_number = 0;  // The 4 of the heading "4." or "4.2", and otherwise 0.
};

// Returns the positions by the indices of the labels' words.
std::map<size_t, LabelPosition> ListLabelPositions(const ComparedDocument& document) {
  std::map<size_t, LabelPosition> positions;
  SequenceTracker tracker;
  for (size_t index = 0; index < document.words.size(); ++index) {
    if (!document.words[index].is_label) continue;
    std::string_view number = document.words[index].text;
    std::string style;
    if (const auto heading = document.heading_labels.find(number.data());
        heading == document.heading_labels.end() && !std::isalnum(number[0])) {
      style = number[0];
      number = number.substr(1, number.size() - 2);
    } else if (heading != document.heading_labels.end() && IsAttachmentLabel(heading->second)) {
      style = heading->second.substr(0, heading->second.find(' '));
    }
    if (style.empty())
      std::from_chars(number.begin(), number.end(), positions[index].section_number);
    for (const auto part : std::views::split(number, '.')) {
      const std::string_view component(part.begin(), part.end());
      if (component.empty()) continue;
      positions[index].starts.push_back(
          tracker.AddLabel(ListOrdinals(style, component), component.end() != number.end()));
      style.append(component).push_back('.');
    }
  }
  return positions;
}

bool HasLabel(WordSpan words, size_t begin, size_t end) {
  return std::ranges::any_of(words.subspan(begin, end - begin),
                             [](const ComparedWord& word) { return word.is_label; });
}

std::string FindLabel(const std::map<const char*, std::string>& labels, const ComparedWord& word) {
  const auto entry = labels.find(word.text.data());
  return entry == labels.end() ? "" : entry->second;
}

}  // namespace

Renumbering::Renumbering(const ComparedDocument& old_document, const ComparedDocument& new_document,
                         const Alignment& alignment)
    : old_document_(old_document),
      new_document_(new_document),
      old_body_end_(old_document.text.data() + old_document.text.size()) {
  auto old_positions = ListLabelPositions(old_document);
  auto new_positions = ListLabelPositions(new_document);
  bool has_changed_item = false;
  std::pair<int, int> last_numbers;  // Of the last renumbered section, in both versions.
  const auto add_segment = [&](const AlignedSegment& segment) {
    const RangePair& range = segment.range;
    if (segment.type == SegmentType::kRenumbered) {
      const auto& [old_starts, old_number] = old_positions[range.old_begin];
      const auto& [new_starts, new_number] = new_positions[range.new_begin];
      // After a heading that is missing or not recognized, a section keeps the previous offset.
      const int step = old_number - last_numbers.first;
      const bool keeps_offset =
          last_numbers.first > 0 && old_number > 0 && old_number != new_number && step >= 0 &&
          step <= kMaxSectionStep && new_number - last_numbers.second == step &&
          std::ranges::equal(old_starts | std::views::drop(1), new_starts | std::views::drop(1));
      if (!keeps_offset && (!has_changed_item || old_starts != new_starts)) return;
      new_indices_[range.old_begin] = range.new_begin;
      if (old_number > 0) last_numbers = {old_number, new_number};
    } else if (segment.type != SegmentType::kUnchanged) {
      has_changed_item |= HasLabel(old_document.words, range.old_begin, range.old_end) ||
                          HasLabel(new_document.words, range.new_begin, range.new_end);
    }
  };
  for (const AlignedSegment& segment : alignment.segments) {
    add_segment(segment);
    if (segment.type == SegmentType::kMoveDestination)
      std::ranges::for_each(alignment.move_segments[segment.move_index], add_segment);
  }

  for (const auto& [begin, label] : old_document.heading_labels) {
    if (IsAttachmentLabel(label)) old_body_end_ = std::min(old_body_end_, begin);
  }
  for (size_t index = 0; index < old_document.words.size(); ++index) {
    const ComparedWord& word = old_document.words[index];
    const std::string label = FindLabel(old_document.heading_labels, word);
    if (label.empty()) continue;
    const std::string new_label =
        IsRenumberedLabel(index)
            ? FindLabel(new_document.heading_labels, new_document.words[new_indices_[index]])
            : "";
    new_labels_[label].insert(new_label);
    if (word.text.data() < old_body_end_ || IsAttachmentLabel(label))
      new_body_labels_[label].insert(new_label);
  }
}

bool Renumbering::IsRenumberedReference(size_t old_index, size_t new_index) const {
  const ComparedWord& old_word = old_document_.words[old_index];
  const std::string new_label =
      FindLabel(new_document_.reference_labels, new_document_.words[new_index]);
  const auto& labels = old_word.text.data() < old_body_end_ ? new_body_labels_ : new_labels_;
  const auto target = labels.find(FindLabel(old_document_.reference_labels, old_word));
  return !new_label.empty() && target != labels.end() && target->second == std::set{new_label};
}

}  // namespace seqsplit
