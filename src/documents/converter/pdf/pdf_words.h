#pragma once

#include <span>
#include <vector>

#include "documents/converter/pdf/pdf_drawing.h"

namespace seqsplit {

// Returns the words of each text direction, the direction with the most words first. Glyphs that
// are printed over each other count once.
std::vector<PageContent> BuildPdfWords(const PdfDrawing& drawing);

// `words` is in the order of drawing. Text of another size than most counts as plain.
std::vector<ColoredText> ListColoredTexts(std::span<const Word> words);

}  // namespace seqsplit
