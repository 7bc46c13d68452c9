#include "exports/office_package.h"

#include <zip.h>

#include <memory>
#include <sstream>
#include <vector>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

struct ArchiveEntry {
  std::string path;
  std::string_view contents;
};

Result<std::string> BuildZipArchive(std::span<const ArchiveEntry> entries) {
  constexpr zip_uint16_t kFirstDosDate = 0x21;  // 1 January 1980.
  constexpr int kCompressionLevel = 3;
  const auto failure = MakeError(ErrorCode::kInternal, "libzip could not build the archive.");
  const std::unique_ptr<zip_source_t, void (*)(zip_source_t*)> buffer(
      zip_source_buffer_create(nullptr, 0, 0, nullptr), zip_source_free);
  std::unique_ptr<zip_t, void (*)(zip_t*)> archive(
      zip_open_from_source(buffer.get(), ZIP_TRUNCATE, nullptr), zip_discard);
  if (!archive) return failure;
  zip_source_keep(buffer.get());  // The archive took the first reference.
  for (const auto& [path, contents] : entries) {
    zip_source_t* source = zip_source_buffer(archive.get(), contents.data(), contents.size(), 0);
    const zip_int64_t index = zip_file_add(archive.get(), path.c_str(), source, 0);
    if (index < 0) zip_source_free(source);
    if (index < 0 || zip_file_set_dostime(archive.get(), index, 0, kFirstDosDate, 0) < 0 ||
        zip_set_file_compression(archive.get(), index, ZIP_CM_DEFLATE, kCompressionLevel) < 0)
      return failure;
  }
  if (zip_close(archive.get()) < 0) return failure;
  std::ignore = archive.release();  // zip_close has freed it.

  zip_stat_t status;
  if (zip_source_stat(buffer.get(), &status) < 0 || zip_source_open(buffer.get()) < 0)
    return failure;
  std::string bytes(status.size, '\0');
  const zip_int64_t read_byte_count = zip_source_read(buffer.get(), bytes.data(), bytes.size());
  zip_source_close(buffer.get());
  if (read_byte_count != std::ssize(bytes)) return failure;
  return bytes;
}

std::string FormatRelationships(const std::string& path_prefix,
                                std::span<const PackagePart> targets) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("Relationships");
  root.append_attribute("xmlns") = "http://schemas.openxmlformats.org/package/2006/relationships";
  for (const PackagePart& target : targets) {
    pugi::xml_node relationship = root.append_child("Relationship");
    relationship.append_attribute("Id") = target.relationship_type.c_str();
    relationship.append_attribute("Type") =
        fmt::format("{}/{}", kRelationshipNamespace, target.relationship_type).c_str();
    relationship.append_attribute("Target") = (path_prefix + target.file_name).c_str();
  }
  return SerializeXml(document);
}

std::string FormatContentTypes(const std::string& directory, std::span<const PackagePart> parts) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("Types");
  root.append_attribute("xmlns") = "http://schemas.openxmlformats.org/package/2006/content-types";
  pugi::xml_node entry = root.append_child("Default");
  entry.append_attribute("Extension") = "rels";
  entry.append_attribute("ContentType") =
      "application/vnd.openxmlformats-package.relationships+xml";
  for (const PackagePart& part : parts) {
    entry = root.append_child("Override");
    entry.append_attribute("PartName") = fmt::format("/{}/{}", directory, part.file_name).c_str();
    entry.append_attribute("ContentType") =
        fmt::format("application/vnd.openxmlformats-officedocument.{}+xml", part.content_type)
            .c_str();
  }
  return SerializeXml(document);
}

}  // namespace

Result<std::string> BuildOfficePackage(const std::string& directory,
                                       std::span<const PackagePart> parts) {
  const std::string content_types = FormatContentTypes(directory, parts);
  const std::string package_relationships = FormatRelationships(directory + '/', parts.first(1));
  const std::string main_relationships = FormatRelationships("", parts.subspan(1));
  std::vector<ArchiveEntry> entries = {
      {"[Content_Types].xml", content_types},
      {"_rels/.rels", package_relationships},
      {fmt::format("{}/_rels/{}.rels", directory, parts[0].file_name), main_relationships}};
  for (const PackagePart& part : parts)
    entries.push_back({directory + '/' + part.file_name, part.xml});
  return BuildZipArchive(entries);
}

std::string SerializeXml(const pugi::xml_document& document) {
  std::ostringstream stream;
  document.save(stream, "", pugi::format_raw);
  return std::move(stream).str();
}

void AppendTextElement(pugi::xml_node parent, const char* name, std::string_view text) {
  std::string valid_text;
  while (!text.empty()) {
    const auto [code_point, byte_count] = DecodeCharacter(text);
    text.remove_prefix(byte_count);
    const bool is_forbidden = (code_point < ' ' && code_point != '\t' && code_point != '\n') ||
                              code_point == 0xFFFE || code_point == 0xFFFF;
    valid_text += EncodeCharacter(is_forbidden ? ' ' : code_point);
  }
  pugi::xml_node element = parent.append_child(name);
  element.append_attribute("xml:space") = "preserve";
  element.text() = valid_text.c_str();
}

}  // namespace seqsplit
