#pragma once

#include <map>
#include <pugixml.hpp>
#include <string>
#include <vector>

#include "documents/converter/docx/docx_package.h"

namespace seqsplit {

// The styles of a DOCX file and their inheritance (ECMA-376, Part 1, 17.7).
class DocxStyles {
 public:
  // `package` must outlive this.
  explicit DocxStyles(const DocxPackage& package);

  // Returns the style with this ID, or a null node.
  pugi::xml_node FindStyle(const std::string& style_id) const;

  // Returns `style_id` and the IDs of the styles that it is based on, nearest first.
  std::vector<std::string> ListInheritedIds(pugi::xml_attribute style_id) const;

  // Returns an on/off property, such as "strike", of the "r" element `run`: its own value, or else
  // that of its character style or its paragraph's style. If both styles set it, it is off.
  bool IsRunPropertyOn(pugi::xml_node run, const char* name) const;

  // Returns the property element `name` of `run`, or else of its character or paragraph style.
  pugi::xml_node FindRunProperty(pugi::xml_node run, const char* name) const;

  // Returns the property element `name` of `paragraph`, or else of its style.
  pugi::xml_node FindParagraphProperty(pugi::xml_node paragraph, const char* name) const;

 private:
  bool IsStylePropertyOn(pugi::xml_attribute style_id, const char* name) const;

  std::map<std::string, pugi::xml_node> styles_;
};

}  // namespace seqsplit
