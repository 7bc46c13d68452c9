#pragma once

// The fields of a DOCX file whose text Word computes and does not store (ECMA-376, Part 1, 17.16).

#include <pugixml.hpp>
#include <string>

namespace seqsplit {

// Returns the first word of `instruction` in upper case, such as "PAGE".
std::string GetFieldType(const std::string& instruction);

// Returns the state of the check box or drop-down list whose "ffData" element is `data`, or an
// empty string for another field.
std::string FormatFormField(pugi::xml_node data);

// Returns the text of an EQ, SYMBOL, MACROBUTTON or GOTOBUTTON field, with the marks of markup.h.
// Returns an empty string for another field.
std::string FormatDisplayField(const std::string& instruction);

// Returns the character with `code` in the font `font_name`, or U+FFFD.
std::string FormatSymbol(std::string_view font_name, char32_t code);

}  // namespace seqsplit
