#pragma once

#include <span>
#include <vector>

#include "documents/converter/pdf/pdf_drawing.h"

struct Pix;

namespace seqsplit {

// Returns for each of `words` whether `page_image`, which is 8-bit gray and has a resolution, shows
// thin, sharp and separate strokes along all of it. A blur, a mosaic and a pattern do not.
std::vector<bool> DetectPrintedWords(Pix* page_image,
                                     std::span<const std::span<const PdfGlyph>> words);

}  // namespace seqsplit
