#pragma once

// The ZIP container that DOCX and XLSX share (ECMA-376 part 2). It is built in memory, so no text
// reaches a disk.

#include <pugixml.hpp>
#include <span>
#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

inline constexpr char kRelationshipNamespace[] =
    "http://schemas.openxmlformats.org/officeDocument/2006/relationships";

struct PackagePart {
  std::string file_name;
  std::string content_type;       // Without the common prefix, as in "spreadsheetml.styles".
  std::string relationship_type;  // The last segment of its URI, and the relationship's ID.
  std::string xml;
};

// Stores `parts` in `directory`. The first is the main part, which gets a relationship to each of
// the others. Equal arguments give equal bytes.
Result<std::string> BuildOfficePackage(const std::string& directory,
                                       std::span<const PackagePart> parts);

std::string SerializeXml(const pugi::xml_document& document);

// Appends the element `name` with `text`. A character that XML 1.0 forbids becomes a space.
void AppendTextElement(pugi::xml_node parent, const char* name, std::string_view text);

}  // namespace seqsplit
