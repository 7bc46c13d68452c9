// Reads .doc, ODT and RTF with LibreOfficeKit, which runs in this process and so in its sandbox.

#include <LibreOfficeKit/LibreOfficeKit.hxx>
#include <fstream>
#include <memory>

#include "base/file.h"
#include "documents/converter/formats.h"

namespace seqsplit {

Result<Document> ExtractOfficeText(std::string_view bytes, std::string_view extension) {
  const std::string directory = std::filesystem::temp_directory_path();
  // LibreOffice can be initialized only once in a process.
  static lok::Office* const office = lok::lok_cpp_init(
      "/usr/lib/libreoffice/program", fmt::format("file://{}/profile", directory).c_str());
  if (!office) {
    return MakeError(ErrorCode::kUnsupported,
                     "Reading a .{} file needs LibreOffice, which did not start. Install "
                     "libreoffice-writer, or save the file as .docx or PDF.",
                     extension);
  }
  const std::string input_path = fmt::format("{}/input.{}", directory, extension);
  const std::string output_path = directory + "/output.docx";
  if (!(std::ofstream(input_path, std::ios::binary) << bytes << std::flush)) {
    return MakeError(ErrorCode::kIoFailure, "The document converter cannot write {}.", input_path);
  }
  std::unique_ptr<lok::Document> document(office->documentLoad(input_path.c_str(), "Batch=true"));
  if (!document || !document->saveAs(output_path.c_str(), "docx")) {
    return MakeError(ErrorCode::kDataCorrupt,
                     "The .{} file is damaged, or encrypted with a password.", extension);
  }
  document.reset();
  SEQSPLIT_ASSIGN_OR_RETURN(const std::string docx_bytes, ReadFile(output_path));
  return ExtractDocxText(docx_bytes);
}

}  // namespace seqsplit
