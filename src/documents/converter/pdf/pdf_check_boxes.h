#pragma once

#include "documents/converter/pdf/pdf_drawing.h"

namespace seqsplit {

inline constexpr double kCheckBoxFontSize = 10;

// Adds the glyph ☐ or ☒ at the center of `box`.
void AddCheckBox(PdfDrawing& drawing, const Rectangle& box, bool is_checked, int angle_degrees);

// Adds a glyph for each check box or radio button that is drawn with paths.
void AddDrawnCheckBoxes(PdfDrawing& drawing, int angle_degrees);

}  // namespace seqsplit
