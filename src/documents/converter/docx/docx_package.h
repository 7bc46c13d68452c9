#pragma once

#include <map>
#include <memory>
#include <pugixml.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"

struct zip;

namespace seqsplit {

constexpr double kEmuPerPoint = 12'700;

// The XML parts of a DOCX file (ECMA-376, Part 2). Element and attribute names have no namespace
// prefix, because producers differ in the prefixes that they choose. Not thread-safe.
class DocxPackage {
 public:
  // Fails with kDataCorrupt, kLimitExceeded, or kUnsupported if `bytes` is another kind of archive.
  // `bytes` must outlive the package.
  static Result<DocxPackage> Open(std::string_view bytes);

  // Returns the root element of the part with this relationship type, such as "officeDocument" or
  // "styles". It is a null node if there is no such part.
  pugi::xml_node GetPart(const std::string& type) const;

  // Return the target of the relationship whose ID is in the attribute `id_attribute` of `element`.
  // The result is empty if there is none.
  std::string GetTargetPath(pugi::xml_node element, const char* id_attribute) const;
  pugi::xml_node GetTargetPart(pugi::xml_node element, const char* id_attribute) const;

  // Returns an empty string if the archive has no entry at `path`.
  Result<std::string> ReadEntry(const std::string& path) const;

 private:
  DocxPackage() = default;

  Result<std::unique_ptr<pugi::xml_document>> ReadXmlEntry(const std::string& path) const;

  // Reads the XML part at `path`, and recursively those that it refers to. "" is the package.
  Status ReadPart(const std::string& path);

  std::shared_ptr<zip> archive_;
  std::map<std::string, std::unique_ptr<pugi::xml_document>> parts_by_path_;
  std::map<std::string, pugi::xml_node> parts_by_type_;
  // By the source's document node and the relationship's ID.
  std::map<std::pair<pugi::xml_node, std::string>, std::string> target_paths_;
};

// Returns the nearest element `name` among `node` and its ancestors, or a null node.
pugi::xml_node FindAncestor(pugi::xml_node node, std::string_view name);

// Returns the descendants `name` of `parent` that are not inside another.
std::vector<pugi::xml_node> FindOutermostElements(pugi::xml_node parent, std::string_view name);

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
