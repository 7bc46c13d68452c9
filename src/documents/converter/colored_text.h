#pragma once

// Some redlines show their changes by color alone. No rule says which color is the deleted one, so
// a reader can only warn.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

namespace seqsplit {

enum class TextColor : uint8_t { kPlain, kGray, kOtherHue, kRed };

// Each channel is from 0 to 1. Black and white are plain.
TextColor ClassifyColor(double red, double green, double blue);

struct ColoredText {
  std::string text;
  TextColor color = TextColor::kPlain;
  bool continues_line = false;  // It directly follows the previous text.
};

// Returns whether color sets off a sentence, a part of a line, a red number or a replacement, as
// opposed to a heading, a label or a filled-in value. The caller passes links and marked changes as
// plain.
bool HasUnexplainedColor(std::span<const ColoredText> texts);

inline constexpr std::string_view kColorWarning =
    "Colored text is read as current text, even where its color marks a deletion";

}  // namespace seqsplit
