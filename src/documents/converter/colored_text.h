#pragma once

// Some redlines show their changes by color alone. Only a replaced number shows which color is the
// deleted one. For other text, a reader can only warn.

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "documents/converter/markup.h"

namespace seqsplit {

enum class TextColor : uint8_t { kPlain, kGray, kOtherHue, kRed };

// Each channel is from 0 to 1. Black and white are plain.
TextColor ClassifyColor(double red, double green, double blue);

// `digits` starts with "RRGGBB". Anything else is plain.
TextColor ClassifyHexColor(const char* digits);

struct ColoredText {
  std::string text;  // A tab stands for a gap that is no word space, such as one between cells.
  TextColor color = TextColor::kPlain;
  bool continues_line = false;  // It directly follows the previous text.
};

// Returns whether `texts` have the colors of a redline: red words within a sentence, red or gray
// text directly before another hue, a red sentence, or a red number without a sign. The caller
// passes links and marked changes as plain.
bool HasUnexplainedColor(std::span<const ColoredText> texts);

// The marks by the index of a ColoredText.
using ColorMarks = std::map<size_t, Mark>;

// Finds each red number within a sentence that a number of another hue and the same unit directly
// follows. Marks it as deleted, and its replacement as inserted unless a space separates them.
ColorMarks FindReplacedNumbers(std::span<const ColoredText> texts);

// Returns `text` with its mark in `marks` at `index`, if it has one.
std::string ApplyColorMark(const ColorMarks& marks, size_t index, std::string text);

inline constexpr std::string_view kColorWarning =
    "Colored text is read as current text, even where its color marks a deletion";

}  // namespace seqsplit
