#pragma once

// Recognizes HTML, and prepares it for the parser.

#include <string>
#include <string_view>

#include "documents/document.h"

namespace seqsplit {

// Returns whether `text`, in an ASCII-compatible encoding, is HTML or an SEC filing that has HTML.
bool IsHtml(std::string_view text);

// Returns the charset label of a meta element or XML declaration, or an empty string.
std::string FindHtmlCharset(std::string_view html);

// Rewrites the XML syntax that an HTML parser misreads: empty-element tags and CDATA sections.
std::string ConvertXmlSyntax(std::string_view html);

// `text` is UTF-8 for which IsHtml is true.
Document ExtractHtmlFileText(std::string_view text);

}  // namespace seqsplit
