#pragma once

#include <vector>

#include "documents/converter/pdf_drawing.h"

namespace seqsplit {

// Returns the words of each text direction, the direction with the most words first. Glyphs that
// are printed over each other count once.
std::vector<PageContent> BuildPdfWords(const PdfDrawing& drawing);

}  // namespace seqsplit
