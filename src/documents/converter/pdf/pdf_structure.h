#pragma once

#include "documents/converter/pdf/pdf_drawing.h"

namespace seqsplit {

// Sets `tagged_rows` of `drawing`, and `table_cell_id` of its glyphs, from the structure tree of a
// tagged PDF (ISO 32000-1, 14.7.4.4).
void AssignTableCells(PDFDoc& pdf, int page_number, PdfDrawing& drawing);

}  // namespace seqsplit
