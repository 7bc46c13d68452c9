#pragma once

#include <map>
#include <optional>
#include <string>

#include "documents/converter/pdf/pdf_drawing.h"

namespace seqsplit {

// Reads the watermarks that LibreOffice draws as polygons. Not thread-safe.
class LetteringReader {
 public:
  // Returns the text of `lettering` on the page `drawing`. Returns nothing if OCR is uncertain, or
  // if it can be invisible.
  std::optional<std::string> ReadText(const PdfLettering& lettering, const PdfDrawing& drawing);

 private:
  // By the number of points in each polygon, because every page has the same watermark.
  std::map<std::vector<size_t>, std::optional<std::string>> texts_by_shape_;
};

}  // namespace seqsplit
