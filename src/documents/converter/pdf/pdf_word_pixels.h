#pragma once

#include <span>
#include <vector>

#include "documents/converter/pdf/pdf_drawing.h"

struct Pix;

namespace seqsplit {

enum class WordAppearance : uint8_t {
  kPrinted,    // Thin, sharp and separate strokes along all of the word.
  kBlurred,    // A part of it lacks the sharp edges of the page's other words, in any script.
  kPatterned,  // A mosaic, or ink without the gaps between letters.
  kUncertain,  // Specks, but also bold, underlined or dense print.
};

// Returns the appearance of each of `words` in `page_image`, which is 8-bit gray and has a
// resolution.
std::vector<WordAppearance> ClassifyWordPixels(Pix* page_image,
                                               std::span<const std::span<const PdfGlyph>> words);

// Returns whether `page_image` has blank paper directly before and after `word`.
bool HasBlankEnds(Pix* page_image, std::span<const PdfGlyph> word);

}  // namespace seqsplit
