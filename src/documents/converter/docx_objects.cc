#include "documents/converter/docx_objects.h"

#include "documents/converter/formats.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

// 2.5 inches. Narrower pictures are logos and signatures, for which OCR is not worth its time.
constexpr int kMinOcrWidthEmu = 2'286'000;

std::string ReportUnreadObject(Document& document, std::string_view name) {
  AddWarning(document, fmt::format("Answers do not cover the embedded object \"{:.100}\". Save the "
                                   "document as PDF to include it.",
                                   JoinLines(name)));
  return FormatAnnotation("not read", name);
}

std::string ExtractDiagram(pugi::xml_node data) {
  std::string text;
  for (const pugi::xpath_node& paragraph : data.select_nodes("ptLst/pt/t/p[r]")) {
    if (!text.empty()) text += "; ";
    for (const pugi::xml_node run : paragraph.node().children("r")) text += run.child_value("t");
  }
  return text;
}

}  // namespace

std::optional<std::string> ExtractDocxObject(const DocxPackage& package, pugi::xml_node element,
                                             Document& document) {
  const std::string_view name = element.name();
  const auto extract_file = [&](const char* attribute, std::string_view label) {
    const std::filesystem::path path = package.GetTargetPath(element, attribute);
    const Result<std::string> bytes = package.ReadEntry(path);
    if (!bytes || bytes->empty()) return ReportUnreadObject(document, label);
    std::string text = ExtractNestedFile(document, path.filename().string(), *bytes);
    std::erase(text, kPageBreak);
    return text.empty() ? FormatAnnotation("not read", label) : "\n" + RemoveMarks(text) + "\n";
  };
  if (name == "altChunk") return extract_file("id", "document");
  if (name == "OLEObject" || name == "objectEmbed" || name == "objectLink") {
    const std::string_view program =
        element.attribute("ProgID").as_string(element.attribute("progId").as_string("object"));
    return program.starts_with("Word.") ? extract_file("id", program)
                                        : ReportUnreadObject(document, program);
  }
  if (name == "chart" || name == "control") return ReportUnreadObject(document, name);
  if (name == "contentPart") return ReportUnreadObject(document, "ink");
  if (name == "subDoc") return ReportUnreadObject(document, "subdocument");
  if (name == "relIds") {
    const std::string text = ExtractDiagram(package.GetTargetPart(element, "dm"));
    return text.empty() ? ReportUnreadObject(document, "diagram")
                        : FormatAnnotation("diagram", text);
  }
  if (name != "blip" && name != "imagedata") return std::nullopt;
  if (FindAncestor(element, "object")) return "";  // The preview of an object.
  const pugi::xml_node extent = FindAncestor(element, "drawing").first_child().child("extent");
  if (extent.attribute("cx").as_int(kMinOcrWidthEmu) >= kMinOcrWidthEmu) {
    return extract_file(name == "blip" ? "embed" : "id", "picture");
  }
  AddWarning(document, "Answers do not cover small pictures, such as logos and signatures.");
  return FormatAnnotation("not read", "picture");
}

}  // namespace seqsplit
