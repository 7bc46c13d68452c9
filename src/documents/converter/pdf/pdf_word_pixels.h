#pragma once

#include <span>
#include <vector>

#include "documents/converter/pdf/pdf_drawing.h"

struct Pix;

namespace seqsplit {

enum class WordAppearance : uint8_t {
  kPrinted,    // Thin, sharp and separate strokes along all of the word.
  kBlurred,    // Most of it lacks the sharp edges of the page's other words, in any script.
  kUncertain,  // A mosaic, a pattern or specks, but also bold, underlined or dense print.
};

// Returns the appearance of each of `words` in `page_image`, which is 8-bit gray and has a
// resolution.
std::vector<WordAppearance> ClassifyWordPixels(Pix* page_image,
                                               std::span<const std::span<const PdfGlyph>> words);

}  // namespace seqsplit
