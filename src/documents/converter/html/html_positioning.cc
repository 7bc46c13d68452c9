#include "documents/converter/html/html_positioning.h"

#include <unicode/uchar.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "documents/converter/ascii_text.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxComparedBoxCount = 2000;  // RemoveCoveredText compares each pair.
constexpr double kMaxCharacterWidthEm = 0.7, kLineHeightEm = 1.15;

bool HasAnyProperty(const HtmlStyle& style, std::initializer_list<std::string_view> prefixes) {
  return std::ranges::any_of(style.properties, [&](const auto& property) {
    return property.second != "0" && std::ranges::any_of(prefixes, [&](std::string_view prefix) {
             return property.first.starts_with(prefix);
           });
  });
}

bool HasRightToLeftText(const std::string& text) {
  return std::ranges::any_of(ConvertToUtf32(text), [](char32_t code) {
    const UCharDirection direction = u_charDirection(static_cast<UChar32>(code));
    return direction == U_RIGHT_TO_LEFT || direction == U_RIGHT_TO_LEFT_ARABIC;
  });
}

}  // namespace

void PositionedBoxes::AddBox(std::string text, const HtmlStyle& style,
                             bool has_positioned_descendant) {
  const bool has_offset = HasAnyProperty(style, {"margin", "transform", "translate", "inset"});
  const auto get_pixels = [&](const char* name) {
    return has_offset ? NAN
                      : ParseCssLength(style.GetValue(name), style.font_pixels, NAN).value_or(NAN);
  };
  const double width = get_pixels("width"), height = get_pixels("height");
  const std::string_view content = TrimWhiteSpace(text);
  const double line_count =
      std::ceil(kMaxCharacterWidthEm * style.font_pixels * std::ssize(content) / width) +
      std::ranges::count(content, '\n');
  const bool is_opaque =
      style.is_visible && !style.is_clipped && style.HasBackground() &&
      style.background_color.starts_with('#') && style.background_color.size() == 7 &&
      !HasAnyProperty(style, {"opacity", "clip", "mask", "mix-blend", "max-", "border-radius",
                              "filter", "animation", "scale", "rotate"});
  const bool can_overflow = style.GetValue("overflow") != "hidden" &&
                            !(line_count * kLineHeightEm * style.font_pixels <= height);
  boxes_.push_back({std::move(text), get_pixels("left"), get_pixels("top"), width, height,
                    style.GetPixels("z-index"), style.GetValue("position") == "fixed", is_opaque,
                    can_overflow || has_positioned_descendant ||
                        HasAnyProperty(style, {"padding", "min-", "line-height"})});
}

bool PositionedBoxes::RemoveCoveredText() {
  bool has_covered_text = false;
  if (boxes_.size() > kMaxComparedBoxCount) return false;
  for (Box& box : boxes_) {
    const auto covers_box = [&](const Box& other) {
      return other.is_opaque && other.is_fixed == box.is_fixed &&
             std::pair(other.z_index, &other) > std::pair(box.z_index, &std::as_const(box)) &&
             other.left <= box.left && other.left + other.width >= box.left + box.width &&
             other.top <= box.top && other.top + other.height >= box.top + box.height;
    };
    if (box.can_overflow || TrimWhiteSpace(box.text).empty() ||
        std::ranges::none_of(boxes_, covers_box)) {
      continue;
    }
    box.text.clear();
    has_covered_text = true;
  }
  return has_covered_text;
}

std::string PositionedBoxes::TakeText() {
  std::vector<Box> boxes = std::exchange(boxes_, {});
  std::erase_if(boxes, [](const Box& box) { return TrimWhiteSpace(box.text).empty(); });
  for (const auto& [shared, ordered] :
       std::array{std::pair(&Box::left, &Box::top), std::pair(&Box::top, &Box::left)}) {
    const bool is_aligned = std::ranges::all_of(boxes, [&](const Box& box) {
      return box.*shared == boxes[0].*shared && !std::isnan(box.*ordered) &&
             (ordered == &Box::top || !HasRightToLeftText(box.text));
    });
    if (is_aligned) std::ranges::stable_sort(boxes, {}, ordered);
  }
  std::string text;
  for (const Box& box : boxes) {
    const bool repeats_separator =
        text.ends_with(box.text[0]) && kAsciiWhiteSpace.contains(box.text[0]);
    text += std::string_view(box.text).substr(repeats_separator ? 1 : 0);
  }
  return text.empty() ? " " : text;
}

}  // namespace seqsplit
