#include "documents/converter/docx/docx_styles.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxStyleDepth = 32;  // "basedOn" can form a cycle.

}  // namespace

DocxStyles::DocxStyles(const DocxPackage& package)
    : styles_(IndexChildren(package.GetPart("styles"), "style", "styleId")) {}

pugi::xml_node DocxStyles::FindStyle(const std::string& style_id) const {
  const auto entry = styles_.find(style_id);
  return entry == styles_.end() ? pugi::xml_node() : entry->second;
}

std::vector<std::string> DocxStyles::ListInheritedIds(pugi::xml_attribute style_id) const {
  std::vector<std::string> style_ids;
  while (style_id && style_ids.size() < kMaxStyleDepth) {
    style_ids.emplace_back(style_id.value());
    style_id = GetChildValue(FindStyle(style_ids.back()), "basedOn");
  }
  return style_ids;
}

bool DocxStyles::IsRunPropertyOn(pugi::xml_node run, const char* name) const {
  const pugi::xml_node properties = run.child("rPr");
  if (properties.child(name)) return IsPropertyOn(properties, name);
  const pugi::xml_node paragraph = FindAncestor(run, "p");
  return IsStylePropertyOn(GetChildValue(properties, "rStyle"), name) !=
         IsStylePropertyOn(GetChildValue(paragraph.child("pPr"), "pStyle"), name);
}

bool DocxStyles::IsStylePropertyOn(pugi::xml_attribute style_id, const char* name) const {
  for (const std::string& inherited_id : ListInheritedIds(style_id)) {
    const pugi::xml_node properties = FindStyle(inherited_id).child("rPr");
    if (properties.child(name)) return IsPropertyOn(properties, name);
  }
  return false;
}

pugi::xml_node DocxStyles::FindRunProperty(pugi::xml_node run, const char* name) const {
  if (const pugi::xml_node property = run.child("rPr").child(name)) return property;
  for (const pugi::xml_attribute style_id :
       {GetChildValue(run.child("rPr"), "rStyle"),
        GetChildValue(FindAncestor(run, "p").child("pPr"), "pStyle")}) {
    for (const std::string& inherited_id : ListInheritedIds(style_id)) {
      if (const auto property = FindStyle(inherited_id).child("rPr").child(name)) return property;
    }
  }
  return {};
}

pugi::xml_node DocxStyles::FindParagraphProperty(pugi::xml_node paragraph, const char* name) const {
  if (const pugi::xml_node property = paragraph.child("pPr").child(name)) return property;
  for (const std::string& id : ListInheritedIds(GetChildValue(paragraph.child("pPr"), "pStyle"))) {
    if (const pugi::xml_node property = FindStyle(id).child("pPr").child(name)) return property;
  }
  return {};
}

}  // namespace seqsplit
