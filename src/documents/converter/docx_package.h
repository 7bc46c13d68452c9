#pragma once

#include <map>
#include <memory>
#include <pugixml.hpp>
#include <string>
#include <string_view>

#include "base/error.h"

struct zip;

namespace seqsplit {

// The XML parts of a DOCX file (ECMA-376, Part 2). Element and attribute names have no namespace
// prefix, because producers differ in the prefixes that they choose. Not thread-safe.
class DocxPackage {
 public:
  // Fails with kDataCorrupt, kLimitExceeded, or kUnsupported if `bytes` is another kind of archive.
  static Result<DocxPackage> Open(std::string_view bytes);

  // Returns the root element of the part with this relationship type: "officeDocument", "styles",
  // "numbering", "footnotes" or "endnotes". It is a null node if there is no such part.
  pugi::xml_node GetPart(const std::string& type) const;

 private:
  DocxPackage() = default;

  // Reads the parts that `source_path` refers to, and those that the main part refers to.
  Status ReadRelatedParts(zip* archive, const std::string& source_path);

  std::map<std::string, std::unique_ptr<pugi::xml_document>> parts_;
};

// Returns the attribute "val" of the child `name`. Either may be null.
inline pugi::xml_attribute GetChildValue(pugi::xml_node parent, const char* name) {
  return parent.child(name).attribute("val");
}

// Returns the children `name` of `parent`, by the value of their attribute `id_attribute`.
std::map<std::string, pugi::xml_node> IndexChildren(pugi::xml_node parent, const char* name,
                                                    const char* id_attribute);

// Returns the value of an on/off property, which is on if the child `name` has no "val".
bool IsPropertyOn(pugi::xml_node parent, const char* name);

}  // namespace seqsplit
