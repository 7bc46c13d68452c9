#include "documents/converter/docx_package.h"

#include <zip.h>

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

// Returns an empty document if the archive has no entry at `path`.
Result<std::unique_ptr<pugi::xml_document>> ReadXmlEntry(zip* archive, const std::string& path) {
  auto xml = std::make_unique<pugi::xml_document>();
  zip_stat_t entry;
  if (zip_stat(archive, path.c_str(), ZIP_FL_NOCASE, &entry) != 0) return xml;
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
      zip_fread(file.get(), &excess_byte, 1) != 0 ||
      !xml->load_buffer(bytes.data(), bytes.size(),
                        pugi::parse_default | pugi::parse_ws_pcdata_single)) {
    return MakeDamageError();
  }
  PrefixRemover remover;
  xml->traverse(remover);
  return xml;
}

}  // namespace

Result<DocxPackage> DocxPackage::Open(std::string_view bytes) {
  zip_source_t* source = zip_source_buffer_create(bytes.data(), bytes.size(), 0, nullptr);
  const std::unique_ptr<zip, void (*)(zip*)> archive(
      zip_open_from_source(source, ZIP_RDONLY, nullptr), zip_discard);
  if (!archive) {
    zip_source_free(source);
    return MakeDamageError();
  }
  DocxPackage package;
  SEQSPLIT_RETURN_IF_ERROR(package.ReadRelatedParts(archive.get(), ""));
  if (!package.GetPart("officeDocument").child("body")) {
    return MakeError(ErrorCode::kUnsupported,
                     "The file is a ZIP archive, a spreadsheet or an OpenDocument file, not a Word "
                     "document. Save the document as .docx or PDF.");
  }
  return package;
}

pugi::xml_node DocxPackage::GetPart(const std::string& type) const {
  const auto part = parts_.find(type);
  return part == parts_.end() ? pugi::xml_node() : part->second->document_element();
}

Status DocxPackage::ReadRelatedParts(zip* archive, const std::string& source_path) {
  static const std::set<std::string> kTypes = {"officeDocument", "styles", "numbering", "footnotes",
                                               "endnotes"};
  const std::filesystem::path source(source_path);
  const std::filesystem::path directory = source.parent_path();
  SEQSPLIT_ASSIGN_OR_RETURN(
      const auto relationships,
      ReadXmlEntry(archive, directory / "_rels" / (source.filename().string() + ".rels")));
  for (const pugi::xml_node relationship : relationships->document_element()) {
    const std::string type =
        std::filesystem::path(relationship.attribute("Type").value()).filename();
    if (!kTypes.contains(type) || parts_.contains(type)) continue;
    const std::string path =
        (directory / relationship.attribute("Target").value()).lexically_normal().relative_path();
    SEQSPLIT_ASSIGN_OR_RETURN(parts_[type], ReadXmlEntry(archive, path));
    if (type == "officeDocument") SEQSPLIT_RETURN_IF_ERROR(ReadRelatedParts(archive, path));
  }
  return {};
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
