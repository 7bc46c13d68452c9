#pragma once

#include <string>

#include "documents/converter/pdf/pdf_drawing.h"

class Annot;
class GooString;
class Page;

namespace seqsplit {

// Returns a PDF text string, which may be null, as UTF-8.
std::string DecodePdfString(const GooString* text);

// Poppler's callback. Returns false for the annotations that ApplyPdfAnnotations interprets.
bool ShouldDrawAnnotation(Annot* annotation, void*);

// The same for a rendering, which also has the highlights: a dark one is a redaction.
bool ShouldRenderAnnotation(Annot* annotation, void*);

// Adds to `drawing` the state of check boxes and radio buttons, whether they are fields or drawn,
// and a reviewer's deletions, insertions and comments.
void ApplyPdfAnnotations(Page& page, PdfDrawing& drawing);

}  // namespace seqsplit
