#include "documents/converter/docx/docx_package.h"

#include <zip.h>

#include <algorithm>
#include <cstring>
#include <filesystem>
#include <set>

namespace seqsplit {
namespace {

constexpr zip_uint64_t kMaxPartBytes = zip_uint64_t{128} << 20;

std::unexpected<Error> MakeDamageError() {
  return MakeError(ErrorCode::kDataCorrupt, "The DOCX file is damaged or incomplete.");
}

void RemoveNamespacePrefix(auto node_or_attribute) {
  if (const char* colon = std::strchr(node_or_attribute.name(), ':')) {
    node_or_attribute.set_name(std::string(colon + 1).c_str());
  }
}

struct PrefixRemover : pugi::xml_tree_walker {
  bool for_each(pugi::xml_node& node) override {
    RemoveNamespacePrefix(node);
    for (const pugi::xml_attribute attribute : node.attributes()) RemoveNamespacePrefix(attribute);
    return true;
  }
};

}  // namespace

Result<std::string> DocxPackage::ReadEntry(const std::string& path) const {
  zip* archive = archive_.get();
  zip_stat_t entry;
  if (zip_stat(archive, path.c_str(), ZIP_FL_NOCASE, &entry) != 0) return "";
  if (entry.encryption_method != ZIP_EM_NONE) {
    return MakeError(ErrorCode::kUnsupported, "The file is an encrypted ZIP archive.");
  }
  if (entry.size > kMaxPartBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "A part of the DOCX file expands to over {} MiB.",
                     kMaxPartBytes >> 20);
  }
  const std::unique_ptr<zip_file_t, int (*)(zip_file_t*)> file(
      zip_fopen_index(archive, entry.index, 0), zip_fclose);
  std::string bytes(entry.size, '\0');
  char excess_byte = 0;
  // libzip verifies the checksum on the read that finds the end.
  if (!file || zip_fread(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      zip_fread(file.get(), &excess_byte, 1) != 0) {
    return MakeDamageError();
  }
  return bytes;
}

Result<std::unique_ptr<pugi::xml_document>> DocxPackage::ReadXmlEntry(
    const std::string& path) const {
  auto xml = std::make_unique<pugi::xml_document>();
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string bytes, ReadEntry(path));
  if (!bytes.empty() && !xml->load_buffer(bytes.data(), bytes.size(),
                                          pugi::parse_default | pugi::parse_ws_pcdata_single)) {
    return MakeDamageError();
  }
  PrefixRemover remover;
  xml->traverse(remover);
  return xml;
}

Result<DocxPackage> DocxPackage::Open(std::string_view bytes) {
  zip_source_t* source = zip_source_buffer_create(bytes.data(), bytes.size(), 0, nullptr);
  zip* archive = zip_open_from_source(source, ZIP_RDONLY, nullptr);
  if (!archive) {
    zip_source_free(source);
    return MakeDamageError();
  }
  DocxPackage package;
  package.archive_.reset(archive, zip_discard);
  SEQSPLIT_RETURN_IF_ERROR(package.ReadPart(""));
  if (!package.GetPart("officeDocument").child("body")) {
    return MakeError(ErrorCode::kUnsupported,
                     "The file is a ZIP archive, a spreadsheet or a presentation, not a Word "
                     "document. Save the document as .docx or PDF.");
  }
  return package;
}

pugi::xml_node DocxPackage::GetPart(const std::string& type) const {
  const auto part = parts_by_type_.find(type);
  return part == parts_by_type_.end() ? pugi::xml_node() : part->second;
}

std::string DocxPackage::GetTargetPath(pugi::xml_node element, const char* id_attribute) const {
  const auto path = target_paths_.find({element.root(), element.attribute(id_attribute).value()});
  return path == target_paths_.end() ? "" : path->second;
}

pugi::xml_node DocxPackage::GetTargetPart(pugi::xml_node element, const char* id_attribute) const {
  const auto part = parts_by_path_.find(GetTargetPath(element, id_attribute));
  return part == parts_by_path_.end() ? pugi::xml_node() : part->second->document_element();
}

Status DocxPackage::ReadPart(const std::string& path) {
  static const std::set<std::string> kXmlTypes = {
      "comments",       "diagramData", "endnotes", "extended-properties",
      "footer",         "footnotes",   "header",   "numbering",
      "officeDocument", "settings",    "styles"};
  if (parts_by_path_.contains(path)) return {};
  SEQSPLIT_ASSIGN_OR_RETURN(parts_by_path_[path], ReadXmlEntry(path));
  const std::filesystem::path source(path);
  const std::filesystem::path directory = source.parent_path();
  SEQSPLIT_ASSIGN_OR_RETURN(
      const auto relationships,
      ReadXmlEntry(directory / "_rels" / (source.filename().string() + ".rels")));
  for (const pugi::xml_node relationship : relationships->document_element()) {
    const std::string type =
        std::filesystem::path(relationship.attribute("Type").value()).filename();
    const std::string target_path =
        (directory / relationship.attribute("Target").value()).lexically_normal().relative_path();
    target_paths_[{parts_by_path_[path]->root(), relationship.attribute("Id").value()}] =
        target_path;
    if (!kXmlTypes.contains(type)) continue;
    SEQSPLIT_RETURN_IF_ERROR(ReadPart(target_path));
    parts_by_type_.emplace(type, parts_by_path_[target_path]->document_element());
  }
  return {};
}

pugi::xml_node FindAncestor(pugi::xml_node node, std::string_view name) {
  while (node && node.name() != name) node = node.parent();
  return node;
}

std::vector<pugi::xml_node> FindOutermostElements(pugi::xml_node parent, std::string_view name) {
  std::vector<pugi::xml_node> elements;
  for (const pugi::xml_node child : parent) {
    if (child.name() == name) {
      elements.push_back(child);
    } else {
      std::ranges::copy(FindOutermostElements(child, name), std::back_inserter(elements));
    }
  }
  return elements;
}

std::map<std::string, pugi::xml_node> IndexChildren(pugi::xml_node parent, const char* name,
                                                    const char* id_attribute) {
  std::map<std::string, pugi::xml_node> index;
  for (const pugi::xml_node child : parent.children(name)) {
    index.emplace(child.attribute(id_attribute).value(), child);
  }
  return index;
}

bool IsPropertyOn(pugi::xml_node parent, const char* name) {
  const std::string_view value = GetChildValue(parent, name).value();
  return parent.child(name) && value != "0" && value != "false" && value != "off";
}

}  // namespace seqsplit
