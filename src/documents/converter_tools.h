#pragma once

// The optional programs and data that the converter uses.

#include <set>
#include <string>

namespace seqsplit {

inline constexpr char kOcrDataDirectory[] = "/usr/share/tesseract-ocr/5/tessdata";
inline constexpr char kOfficeProgramDirectory[] = "/usr/lib/libreoffice/program";

// Returns the file names of the installed OCR languages and LibreOffice libraries that read Word
// files. The same bytes can convert to another text after these change.
std::set<std::string> ListConverterTools();

}  // namespace seqsplit
