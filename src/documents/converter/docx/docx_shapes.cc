#include "documents/converter/docx/docx_shapes.h"

#include <algorithm>
#include <optional>
#include <set>

#include "documents/converter/docx/docx_package.h"

namespace seqsplit {
namespace {

constexpr int64_t kMinLineHeightEmu = 127'000;  // 10 points.
constexpr int64_t kMaxPageLineCount = 70;
constexpr size_t kMaxLineBytes = 130;
constexpr int64_t kMaxCharacterWidthEmu = 88'900;  // 7 points.
constexpr int64_t kMinCoverSizeEmu = 63'500;       // 5 points. A thinner shape is a rule.

// Shapes in front of text that does not wrap around them.
constexpr char kShapesOverText[] =
    ".//anchor[not(@behindDoc='1' or @behindDoc='true')][wrapNone]"
    "[not(docPr[@hidden='1' or @hidden='true'])] | "
    ".//pict[not(ancestor::Fallback)]/*[contains(@style, 'position:absolute')]"
    "[not(contains(@style, 'z-index:-') or wrap[@type!='none'])]";

// A DrawingML shape without a fill of its own has that of its style, and a VML shape is white.
constexpr char kOpaqueFills[] =
    ".//wsp[not(cNvCnPr or spPr/prstGeom[@prst='line'] or spPr/noFill or "
    "spPr/solidFill/*/alpha[@val < 90000])]"
    "[spPr[solidFill or gradFill or blipFill or pattFill or grpFill] or style/fillRef[@idx > 0]] | "
    "descendant-or-self::*[@style][self::rect or self::roundrect or self::oval or self::shape]"
    "[not(@filled='f' or @filled='false' or @connectortype or imagedata or "
    "fill[@opacity or @on='f' or @on='false'])]";

// Returns the top of `shape` in EMU, unless its position does not depend on its paragraph.
std::optional<int64_t> GetOffsetFromParagraph(pugi::xml_node shape) {
  const pugi::xml_node position = shape.child("positionV");
  const std::string_view origin = position.attribute("relativeFrom").value();
  if (origin != "paragraph" && origin != "line") return std::nullopt;
  return position.child("posOffset").text().as_int();
}

// Returns the first and last line that `shape` can reach, relative to its paragraph.
std::pair<int64_t, int64_t> EstimateLineRange(pugi::xml_node shape) {
  const std::optional<int64_t> top = GetOffsetFromParagraph(shape);
  if (!top) return {-kMaxPageLineCount, kMaxPageLineCount};
  const int64_t bottom = *top + shape.child("extent").attribute("cy").as_int();
  return {std::clamp<int64_t>(*top / kMinLineHeightEmu, -kMaxPageLineCount, 0),
          std::clamp<int64_t>(bottom / kMinLineHeightEmu, 0, kMaxPageLineCount)};
}

size_t CountTextBytes(pugi::xml_node paragraph) {
  size_t byte_count = 0;
  for (const pugi::xml_node run : FindOutermostElements(paragraph, "r"))
    for (const pugi::xml_node text : run.children("t"))
      byte_count += std::string_view(text.child_value()).size();
  return byte_count;
}

// Returns the top of a DrawingML or VML shape in points, unless it does not depend on its
// paragraph.
std::optional<double> GetTopPoints(pugi::xml_node shape) {
  if (std::string_view(shape.name()) == "anchor") {
    const std::optional<int64_t> offset_emu = GetOffsetFromParagraph(shape);
    if (!offset_emu) return std::nullopt;
    return static_cast<double>(*offset_emu) / kEmuPerPoint;
  }
  const std::string_view style = shape.attribute("style").value();
  if (style.contains("vertical-relative:page") || style.contains("vertical-relative:margin"))
    return std::nullopt;
  const auto parse_number_after = [](std::string_view text, std::string_view prefix) {
    const size_t offset = text.find(prefix);
    return offset == std::string_view::npos ? 0
                                            : std::strtod(&text[offset] + prefix.size(), nullptr);
  };
  return parse_number_after(style, "margin-top:") +
         parse_number_after(shape.attribute("from").value(), ",");
}

}  // namespace

std::vector<ShapePlacement> ListShapePlacements(pugi::xml_node body) {
  std::vector<ShapePlacement> placements;
  for (const pugi::xpath_node& match : body.select_nodes(kShapesOverText)) {
    const pugi::xml_node extent = match.node().child("extent");
    if (!extent) continue;
    placements.push_back({extent.attribute("cx").as_double() / kEmuPerPoint,
                          extent.attribute("cy").as_double() / kEmuPerPoint,
                          GetTopPoints(match.node())});
  }
  return placements;
}

DocxLineIndex::DocxLineIndex(pugi::xml_node body) {
  int64_t line_index = 0;
  pugi::xml_node previous_row;
  for (const pugi::xml_node paragraph : FindOutermostElements(body, "p")) {
    const pugi::xml_node row = FindAncestor(paragraph, "tr");
    line_index += !row || row != previous_row;
    previous_row = row;
    paragraphs_by_line_.emplace(line_index, paragraph);
    lines_by_paragraph_.emplace(paragraph, line_index);
    if (!row) line_index += static_cast<int64_t>(CountTextBytes(paragraph) / kMaxLineBytes);
  }
}

std::vector<pugi::xml_node> DocxLineIndex::ListParagraphsNearShape(pugi::xml_node shape) const {
  pugi::xml_node paragraph = shape;
  while (paragraph && !lines_by_paragraph_.contains(paragraph)) paragraph = paragraph.parent();
  if (!paragraph) return {};
  const int64_t line_index = lines_by_paragraph_.at(paragraph);
  const auto [first, last] = EstimateLineRange(shape);
  std::vector<pugi::xml_node> paragraphs;
  const auto end = paragraphs_by_line_.upper_bound(line_index + last);
  for (auto entry = paragraphs_by_line_.lower_bound(line_index + first); entry != end; ++entry)
    paragraphs.push_back(entry->second);
  return paragraphs;
}

bool CanLineCrossText(pugi::xml_node body) {
  constexpr double kMinTopPoints = 3, kMaxTopPoints = 9.5;  // A lower line is an underline.
  constexpr char kLines[] =
      ".//anchor[extent/@cy < 25400 and extent/@cx > 127000][.//wsp] | "
      ".//pict[not(ancestor::Fallback)]/line[substring-after(@from, ',') = substring-after(@to, "
      "',')]";
  return std::ranges::any_of(body.select_nodes(kLines), [&](const pugi::xpath_node& line) {
    const double top = GetTopPoints(line.node()).value_or(0);
    const pugi::xml_node paragraph = FindAncestor(line.node(), "p");
    // A line after a label is the blank of a form.
    return top > kMinTopPoints && top < kMaxTopPoints &&
           paragraph.select_node(
               "r/t[string-length(normalize-space()) > 1][not(contains(., ':'))]");
  });
}

bool CanTextBoxesBeMisordered(pugi::xml_node body) {
  constexpr double kLineHeightPoints = 12;
  constexpr char kTextBoxes[] =
      ".//anchor[.//txbxContent//t] | "
      ".//pict[not(ancestor::Fallback)]/*[contains(@style, "
      "'position:absolute')][.//txbxContent//t]";
  std::set<pugi::xml_node> paragraphs;
  return std::ranges::any_of(body.select_nodes(kTextBoxes), [&](const pugi::xpath_node& box) {
    const pugi::xml_node paragraph = FindAncestor(box.node(), "p");
    const size_t byte_count = CountTextBytes(paragraph);
    const size_t max_line_count = 1 + 2 * byte_count / kMaxLineBytes;
    const double height = kLineHeightPoints * static_cast<double>(max_line_count);
    return !paragraphs.insert(paragraph).second ||
           (byte_count > 0 && GetTopPoints(box.node()).value_or(0) > height);
  });
}

bool CanShapeCoverText(pugi::xml_node body) {
  const DocxLineIndex line_index(body);
  for (const pugi::xpath_node& match : body.select_nodes(kShapesOverText)) {
    const pugi::xml_node shape = match.node(), extent = shape.child("extent");
    if (extent && std::min(extent.attribute("cx").as_llong(), extent.attribute("cy").as_llong()) <
                      kMinCoverSizeEmu)
      continue;
    const bool is_opaque = shape.select_node(kOpaqueFills);
    // Most pictures are logos and signatures, at a fixed position or beside a short line.
    if (!is_opaque &&
        !shape.select_node(
            "self::*[.//blip]/positionV[@relativeFrom='paragraph' or @relativeFrom='line']"))
      continue;
    const int64_t left_emu = is_opaque ? 0
                                       : shape.child("positionH")
                                             .child("posOffset")
                                             .text()
                                             .as_int(kMaxLineBytes * kMaxCharacterWidthEmu / 2);
    for (const pugi::xml_node paragraph : line_index.ListParagraphsNearShape(shape)) {
      if (static_cast<int64_t>(CountTextBytes(paragraph)) * kMaxCharacterWidthEmu >
          std::max<int64_t>(left_emu, 0))
        return true;
    }
  }
  return false;
}

}  // namespace seqsplit
