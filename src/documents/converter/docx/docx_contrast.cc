#include "documents/converter/docx/docx_contrast.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>

#include "documents/converter/docx/docx_shapes.h"

namespace seqsplit {
namespace {

constexpr uint32_t kWhite = 0xFFFFFF;
constexpr int kMinChannelDifference = 16;
constexpr char kShapesBehindText[] =
    ".//anchor[@behindDoc='1' or @behindDoc='true'] | "
    ".//pict[not(ancestor::Fallback)]/*[contains(@style, 'z-index:-')]";

// Returns nothing for "auto".
std::optional<uint32_t> ParseColor(std::string_view text) {
  uint32_t color = 0;
  if (text.size() != 6 || std::from_chars(text.begin(), text.end(), color, 16).ptr != text.end())
    return std::nullopt;
  return color;
}

bool HasContrast(uint32_t first, uint32_t second) {
  return std::ranges::any_of(std::array{0, 8, 16}, [&](int shift) {
    return std::abs(static_cast<int>(first >> shift & 0xFF) -
                    static_cast<int>(second >> shift & 0xFF)) >= kMinChannelDifference;
  });
}

// Returns whether the "shd" element `shading` contrasts with `color`, or nothing if it is
// transparent.
std::optional<bool> CompareShading(pugi::xml_node shading, uint32_t color) {
  const std::string_view pattern = shading.attribute("val").as_string("clear");
  if (pattern == "nil") return std::nullopt;
  if (pattern == "solid")
    return HasContrast(ParseColor(shading.attribute("color").value()).value_or(0), color);
  if (pattern != "clear") return true;
  const std::optional<uint32_t> fill = ParseColor(shading.attribute("fill").value());
  if (fill) return HasContrast(*fill, color);
  return shading.attribute("themeFill") ? std::optional(true) : std::nullopt;
}

// Returns whether `shape`, of a header or a footer, can be behind the body. A watermark's letters
// are no background.
bool CanReachBody(pugi::xml_node shape) {
  constexpr int kMaxMarginEmu = 914'400;  // 1 inch.
  if (std::string_view(shape.name()) != "anchor") return !shape.child("textpath");
  return shape.child("extent").attribute("cy").as_int() > kMaxMarginEmu ||
         shape.child("positionV").child("posOffset").text().as_int() > kMaxMarginEmu;
}

}  // namespace

bool IsShadingVisible(pugi::xml_node shading) {
  return CompareShading(shading, kWhite).value_or(false);
}

DocxContrast::DocxContrast(const DocxPackage& package, const DocxStyles& styles,
                           LostBackground lost_background)
    : styles_(styles),
      page_background_(package.GetPart("officeDocument").child("background")),
      lost_background_(lost_background) {
  const pugi::xml_node body = package.GetPart("officeDocument").child("body");
  for (const pugi::xpath_node& reference :
       body.select_nodes(".//headerReference | .//footerReference")) {
    for (const pugi::xpath_node& shape :
         package.GetTargetPart(reference.node(), "id").select_nodes(kShapesBehindText)) {
      has_header_shape_ = true;
      has_page_shape_ |= CanReachBody(shape.node());
    }
  }
  const DocxLineIndex line_index(body);
  for (const pugi::xpath_node& shape : body.select_nodes(kShapesBehindText)) {
    for (const pugi::xml_node paragraph : line_index.ListParagraphsNearShape(shape.node()))
      paragraphs_near_shapes_.insert(paragraph);
  }
}

bool DocxContrast::HasContrastingTableStyle(pugi::xml_node table, uint32_t color) const {
  for (const std::string& id :
       styles_.ListInheritedIds(GetChildValue(table.child("tblPr"), "tblStyle"))) {
    for (const pugi::xml_node shading : FindOutermostElements(styles_.FindStyle(id), "shd")) {
      if (CompareShading(shading, color).value_or(false)) return true;
    }
  }
  return false;
}

Contrast DocxContrast::ClassifyRun(pugi::xml_node run) const {
  const Contrast contrast = CompareWithBackground(run);
  if (contrast == Contrast::kVisible) return contrast;
  // These effects draw the letters in a second color.
  for (const char* name : {"outline", "emboss", "imprint"}) {
    if (styles_.IsRunPropertyOn(run, name)) return Contrast::kVisible;
  }
  // Word 2010 writes "no shadow" as a shadow whose offset and blur are 0.
  const pugi::xml_node shadow = styles_.FindRunProperty(run, "shadow");
  const bool is_empty_shadow = shadow.first_child() && shadow.attribute("dist").as_int() == 0 &&
                               shadow.attribute("blurRad").as_int() == 0;
  if ((styles_.IsRunPropertyOn(run, "shadow") && !is_empty_shadow) ||
      styles_.FindRunProperty(run, "glow").attribute("rad").as_int() > 0 ||
      styles_.FindRunProperty(run, "textOutline").child("solidFill") ||
      styles_.FindRunProperty(run, "textFill").child("gradFill")) {
    return Contrast::kVisible;
  }
  // A redaction's highlight or dark shading lies over any other background.
  const bool has_own_background =
      std::string_view(
          styles_.FindRunProperty(run, "highlight").attribute("val").as_string("none")) != "none" ||
      CompareShading(styles_.FindRunProperty(run, "shd"), kWhite).value_or(false);
  const bool can_have_lost_background =
      lost_background_ == LostBackground::kAnywhere ||
      (lost_background_ == LostBackground::kInTables &&
       (FindAncestor(run, "tc") || FindAncestor(run, "txbxContent")));
  return can_have_lost_background && !has_own_background ? Contrast::kDependsOnLayout : contrast;
}

Contrast DocxContrast::CompareWithBackground(pugi::xml_node run) const {
  const std::optional<uint32_t> color =
      ParseColor(styles_.FindRunProperty(run, "color").attribute("val").value());
  const auto classify = [](bool has_contrast) {
    return has_contrast ? Contrast::kVisible : Contrast::kInvisible;
  };
  const std::string_view highlight =
      styles_.FindRunProperty(run, "highlight").attribute("val").as_string("none");
  const pugi::xml_node paragraph = FindAncestor(run, "p");
  // The automatic color adapts to shading, but not to a highlight.
  if (!color) {
    return classify(
        highlight != "black" ||
        std::ranges::any_of(std::array{styles_.FindRunProperty(run, "shd"),
                                       styles_.FindParagraphProperty(paragraph, "shd"),
                                       FindAncestor(run, "tc").child("tcPr").child("shd")},
                            [](pugi::xml_node shading) {
                              return CompareShading(shading, kWhite).value_or(false);
                            }));
  }
  if (highlight == "white" || highlight == "black")
    return classify(HasContrast(highlight == "white" ? kWhite : 0, *color));
  if (highlight != "none") return Contrast::kVisible;
  for (const pugi::xml_node shading :
       {styles_.FindRunProperty(run, "shd"), styles_.FindParagraphProperty(paragraph, "shd")}) {
    if (const auto has_contrast = CompareShading(shading, *color)) return classify(*has_contrast);
  }
  for (pugi::xml_node parent = paragraph; parent; parent = parent.parent()) {
    const std::string_view name = parent.name();
    if (name == "txbxContent") {
      const pugi::xml_node shape = FindAncestor(parent, "wsp").child("spPr");
      const auto fill = ParseColor(GetChildValue(shape.child("solidFill"), "srgbClr").value());
      if (fill && !shape.child("solidFill").first_child().first_child())
        return classify(HasContrast(*fill, *color));
      return shape.child("noFill") && !HasContrast(kWhite, *color) ? Contrast::kDependsOnLayout
                                                                   : Contrast::kVisible;
    }
    if (name != "tc" && name != "tr" && name != "tbl") continue;
    const char* properties_name = name == "tc" ? "tcPr" : name == "tr" ? "tblPrEx" : "tblPr";
    if (const auto has_contrast =
            CompareShading(parent.child(properties_name).child("shd"), *color)) {
      return classify(*has_contrast);
    }
    if (name == "tbl" && HasContrastingTableStyle(parent, *color)) return Contrast::kVisible;
  }
  // A child of "background" is a gradient or a picture.
  if (page_background_.first_child() ||
      HasContrast(ParseColor(page_background_.attribute("color").value()).value_or(kWhite),
                  *color)) {
    return Contrast::kVisible;
  }
  // A template's cover page has its picture in the header, and a style for the title over it.
  const bool is_near_shape = FindAncestor(paragraph, "body")
                                 ? paragraphs_near_shapes_.contains(paragraph) || has_page_shape_ ||
                                       (has_header_shape_ && !run.child("rPr").child("color"))
                                 : has_header_shape_ || !paragraphs_near_shapes_.empty() ||
                                       !!paragraph.root().select_node(kShapesBehindText);
  return is_near_shape ? Contrast::kDependsOnLayout : Contrast::kInvisible;
}

}  // namespace seqsplit
