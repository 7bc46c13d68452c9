// Reads .doc, ODT and RTF with LibreOfficeKit, which runs in this process and so in its sandbox.

#include <LibreOfficeKit/LibreOfficeKit.hxx>
#include <boost/algorithm/string/erase.hpp>
#include <fstream>
#include <memory>

#include "base/file.h"
#include "documents/converter/docx/docx_text.h"
#include "documents/converter/formats.h"
#include "documents/converter/office/office_export.h"
#include "documents/converter/office/office_import.h"
#include "documents/converter_tools.h"

namespace seqsplit {
namespace {

// Restores the properties that kLegalLevelAlignment and kContinuousLevelSuffix encode.
void DecodeListLevels(pugi::xml_node numbering) {
  for (pugi::xml_node level : FindOutermostElements(numbering, "lvl")) {
    if (std::string_view(GetChildValue(level, "lvlJc").value()) == "center")
      level.append_child("isLgl");
    if (std::string_view(GetChildValue(level, "suff").value()) == "nothing")
      level.append_child("lvlRestart").append_attribute("val") = 0;
  }
}

// Removes kOpaqueFieldPrefix from the instructions in `part`.
void DecodeOpaqueFields(pugi::xml_node part) {
  for (const pugi::xml_node instruction : FindOutermostElements(part, "instrText")) {
    const std::string text = instruction.text().get();
    if (text.contains(kOpaqueFieldPrefix))
      instruction.text() = boost::erase_first_copy(text, kOpaqueFieldPrefix).c_str();
  }
}

// The import of RTF loses the deletion of a paragraph's mark, so a deleted clause would keep its
// number.
void RestoreDeletedParagraphMarks(pugi::xml_node part) {
  for (const pugi::xpath_node& paragraph :
       part.select_nodes(".//p[del and pPr and not(.//r[not(ancestor::del)]/*[not(self::rPr)])]")) {
    pugi::xml_node properties = paragraph.node().child("pPr");
    (properties.child("rPr") ? properties.child("rPr") : properties.append_child("rPr"))
        .append_child("del");
  }
}

}  // namespace

Result<std::string> ExportOfficeFile(std::string_view bytes, std::string_view extension,
                                     const std::string& output_extension) {
  const std::string directory = std::filesystem::temp_directory_path();
  // LibreOffice can be initialized only once in a process.
  static lok::Office* const office = lok::lok_cpp_init(
      kOfficeProgramDirectory, fmt::format("file://{}/profile", directory).c_str());
  if (!office) {
    return MakeError(ErrorCode::kUnsupported,
                     "Reading a .{} file needs LibreOffice, which did not start. Install "
                     "libreoffice-writer, or save the file as .docx or PDF.",
                     extension);
  }
  const std::string input_path = fmt::format("{}/input.{}", directory, extension);
  const std::string output_path = directory + "/output." + output_extension;
  if (!(std::ofstream(input_path, std::ios::binary) << bytes << std::flush)) {
    return MakeError(ErrorCode::kIoFailure, "The document converter cannot write {}.", input_path);
  }
  std::unique_ptr<lok::Document> document(office->documentLoad(input_path.c_str(), "Batch=true"));
  if (!document || !document->saveAs(output_path.c_str(), output_extension.c_str())) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "The .{} file is damaged, or encrypted with a password.", extension);
  }
  document.reset();
  return ReadFile(output_path);
}

Result<Document> ExtractOfficeText(std::string_view bytes, std::string_view extension) {
  Document preparation;
  const std::optional<PreparedImport> prepared = extension == "rtf" ? PrepareRtfImport(bytes)
                                                 : extension == "doc"
                                                     ? PrepareDocImport(bytes)
                                                     : PrepareOdtImport(bytes, preparation);
  if (prepared) bytes = prepared->bytes;
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string docx_bytes,
                            ExportOfficeFile(bytes, extension, "docx"));
  SEQSPLIT_ASSIGN_OR_RETURN(const DocxPackage package, DocxPackage::Open(docx_bytes));
  if (prepared && extension != "odt") DecodeListLevels(package.GetPart("numbering"));
  if (extension == "rtf") RestoreDeletedParagraphMarks(package.GetPart("officeDocument"));
  for (const char* type : {"officeDocument", "footnotes", "endnotes"})
    DecodeOpaqueFields(package.GetPart(type));
  Document result = ExtractDocxPackageText(
      package, prepared ? prepared->lost_background : LostBackground::kAnywhere, bytes, extension);
  for (const std::string& warning : preparation.warnings) AddWarning(result, warning);
  if (!prepared) {
    AddWarning(result,
               "The file is from Word 95 or earlier, or is damaged. Its automatic clause "
               "numbers and references may be misread.");
  }
  return result;
}

}  // namespace seqsplit
