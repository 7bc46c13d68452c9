#pragma once

#include "documents/converter/pdf/pdf_drawing.h"

namespace seqsplit {

// Sets `table_cell_id` of the glyphs of `drawing` from the structure tree of a tagged PDF (ISO
// 32000-1, 14.7.4.4).
void AssignTableCells(PDFDoc& pdf, int page_number, PdfDrawing& drawing);

}  // namespace seqsplit
