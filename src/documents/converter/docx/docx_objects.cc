#include "documents/converter/docx/docx_objects.h"

#include <allheaders.h>

#include <algorithm>
#include <cmath>
#include <memory>

#include "documents/converter/formats.h"
#include "documents/converter/image/ocr.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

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

// Returns the fraction of `picture` that is cropped at `side`, such as "left". DrawingML counts in
// 1/100,000, and VML in 1/65,536 with the suffix "f". A negative value is padding.
double GetCropFraction(pugi::xml_node picture, const std::string& side) {
  const pugi::xml_node rectangle = picture.parent().child("srcRect");
  const pugi::xml_attribute attribute = rectangle ? rectangle.attribute(side.substr(0, 1).c_str())
                                                  : picture.attribute(("crop" + side).c_str());
  const std::string_view value = attribute.value();
  const int divisor = value.ends_with('%')   ? 100
                      : value.ends_with('f') ? 65'536
                      : rectangle            ? 100'000
                                             : 1;
  return attribute.as_double() > 0 ? std::min(attribute.as_double() / divisor, 1.0) : 0;
}

// Returns the displayed part of `picture` as a PNG file, or its file `bytes` unchanged if it has no
// valid crop or is not a JPEG, PNG or TIFF file.
std::string CropPicture(pugi::xml_node picture, const std::string& bytes) {
  const double left = GetCropFraction(picture, "left"), right = GetCropFraction(picture, "right");
  const double top = GetCropFraction(picture, "top"), bottom = GetCropFraction(picture, "bottom");
  if (left + right + top + bottom == 0) return bytes;
  const Image image(pixReadMem(reinterpret_cast<const l_uint8*>(bytes.data()), bytes.size()));
  if (!image) return bytes;
  const int format = pixGetInputFormat(image.get());
  if (format != IFF_PNG && format != IFF_JFIF_JPEG && !L_FORMAT_IS_TIFF(format)) return bytes;
  const int width = pixGetWidth(image.get()), height = pixGetHeight(image.get());
  BOX* box = boxCreate(static_cast<int>(left * width), static_cast<int>(top * height),
                       static_cast<int>((1 - left - right) * width),
                       static_cast<int>((1 - top - bottom) * height));
  const Image cropped_image(pixClipRectangle(image.get(), box, nullptr));
  boxDestroy(&box);
  l_uint8* data = nullptr;
  size_t size = 0;
  if (!cropped_image || pixWriteMemPng(&data, &size, cropped_image.get(), 0) != 0) return bytes;
  const std::unique_ptr<void, void (*)(void*)> data_owner(data, lept_free);
  return {reinterpret_cast<const char*>(data), size};
}

// Returns whether `picture` is in a header, a footer or the first paragraph.
bool IsInLetterhead(pugi::xml_node picture) {
  return FindAncestor(picture, "hdr") || FindAncestor(picture, "ftr") ||
         FindAncestor(picture, "p") == FindAncestor(picture, "body").first_child();
}

}  // namespace

std::optional<std::string> ExtractDocxObject(const DocxPackage& package, pugi::xml_node element,
                                             Document& document) {
  const std::string_view name = element.name();
  const auto extract_file = [&](const char* attribute, std::string_view label,
                                bool can_be_decoration = false) {
    const std::filesystem::path path = package.GetTargetPath(element, attribute);
    const Result<std::string> bytes = package.ReadEntry(path);
    if (!bytes || bytes->empty()) return ReportUnreadObject(document, label);
    const size_t warning_count = document.warnings.size();
    std::string text =
        ExtractNestedFile(document, path.filename().string(), CropPicture(element, *bytes));
    if (text.empty() && can_be_decoration) document.warnings.resize(warning_count);
    std::erase(text, kPageBreak);
    return text.empty() ? FormatAnnotation("not read", label) : "\n" + text + "\n";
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
  const double width = extent.attribute("cx").as_double(HUGE_VAL) / kEmuPerPoint;
  const bool is_small = width < kMinLargePictureWidth;
  if (is_small && IsInLetterhead(element)) return FormatAnnotation("not read", "picture");
  if (!is_small || (width > kMaxIconPictureSide && ReserveSmallPictureOcr()))
    return extract_file(name == "blip" ? "embed" : "id", "picture", is_small);
  AddWarning(document, fmt::format("{}.", kSmallPictureWarning));
  return FormatAnnotation("not read", "picture");
}

}  // namespace seqsplit
