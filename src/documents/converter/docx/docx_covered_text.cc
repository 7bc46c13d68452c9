#include "documents/converter/docx/docx_covered_text.h"

#include <unicode/uchar.h>

#include <algorithm>
#include <ranges>

#include "documents/converter/docx/docx_shapes.h"
#include "documents/converter/pdf/pdf_drawing.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxContextLength = 200;
// A word with a shorter match, including its context, can be a generated list or page number.
constexpr size_t kMinMatchLength = 6;
constexpr double kSizeTolerancePoints = 1;  // Between a shape and its export.

// The export's text without white space, in the order of drawing.
struct RenderedText {
  std::u32string characters;
  std::vector<std::pair<size_t, size_t>> covered_words;  // Offsets and lengths in `characters`.
};

bool IsGraphic(char32_t code) { return u_isgraph(static_cast<UChar32>(code)); }

// Returns whether a page has so much space below its text that the next one does not continue it.
bool HasPageBreak(const PdfDrawing& drawing, std::span<const PdfGlyph> glyphs) {
  constexpr double kMinSpaceShare = 0.2;
  std::set<double> baselines = {drawing.page_box.bottom};
  for (const PdfGlyph& glyph : glyphs) baselines.insert(glyph.y);
  // A footer can follow the space.
  return std::ranges::adjacent_find(baselines, [&](double upper, double lower) {
           return lower - upper > kMinSpaceShare * drawing.page_box.GetHeight();
         }) != baselines.end();
}

// LibreOffice's substitute for a missing font is wider than most fonts, so it moves text to the
// right and down. A glyph is covered only if it would also be with a narrow font.
class CoverDetector {
 public:
  CoverDetector(std::set<int> substitute_font_ids, std::vector<ShapePlacement> shapes)
      : substitute_font_ids_(std::move(substitute_font_ids)), shapes_(std::move(shapes)) {}

  // Returns the draw indexes of the covered glyphs. Call it for each page in order. `glyphs` has
  // all glyphs of `drawing`, in the order of drawing.
  std::set<size_t> FindCoveredGlyphs(const PdfDrawing& drawing, std::span<const PdfGlyph> glyphs) {
    constexpr double kMaxExcessShare = 0.26;  // DejaVu Serif against Garamond.
    constexpr double kLineHeightEm = 1.2, kMinWrappedWidthShare = 0.4;
    std::map<size_t, double> shifts_by_draw_index;
    std::map<double, double> shifts_by_baseline;  // What each wrapped line adds to later ones.
    double shift = 0;
    for (size_t index = 0; index < glyphs.size(); ++index) {
      const PdfGlyph &glyph = glyphs[index], &previous = glyphs[std::max<size_t>(index, 1) - 1];
      // The position after a tab or at the start of a cell does not depend on the font.
      if (std::hypot(glyph.x - previous.x - previous.advance, glyph.y - previous.y) >
          glyph.font_size)
        shift = 0;
      shifts_by_draw_index[glyph.draw_index] = shift;
      if (substitute_font_ids_.contains(glyph.font_id)) shift += kMaxExcessShare * glyph.advance;
      if (shift > kMaxExcessShare * kMinWrappedWidthShare * drawing.page_box.GetWidth())
        shifts_by_baseline[glyph.y] = kMaxExcessShare * kLineHeightEm * glyph.font_size;
    }
    const auto sum_line_shifts = [&](double top, double bottom) {
      double sum = 0;
      for (const auto& [baseline, line_shift] : shifts_by_baseline)
        sum += baseline > top && baseline < bottom ? line_shift : 0;
      return sum;
    };
    std::set<size_t> draw_indexes;
    // A glyph is also hidden if its cell or text box clips it, or if it is embossed in white.
    for (const PdfGlyph& glyph : drawing.hidden_glyphs) {
      const Rectangle center = glyph.GetCenter();
      for (const auto& [bounds, glyph_count] : drawing.painted_areas) {
        if (glyph.draw_index >= glyph_count || !bounds.ContainsCenter(center)) continue;
        const std::optional<double> anchor_y = FindAnchorY(bounds);
        const double vertical_shift =
            sum_line_shifts(anchor_y.value_or(0), center.top) + (anchor_y ? 0 : earlier_shift_);
        if (bounds.ContainsPoint(center.left - shifts_by_draw_index[glyph.draw_index],
                                 center.top - vertical_shift))
          draw_indexes.insert(glyph.draw_index);
      }
    }
    earlier_shift_ =
        HasPageBreak(drawing, glyphs) ? 0 : earlier_shift_ + sum_line_shifts(0, HUGE_VAL);
    return draw_indexes;
  }

 private:
  // Returns the top of the paragraph that the shape with `bounds` moves with, or no value if it is
  // fixed on the page. A shape that `shapes_` lacks counts as starting at its paragraph.
  std::optional<double> FindAnchorY(const Rectangle& bounds) const {
    const auto shape = std::ranges::find_if(shapes_, [&](const ShapePlacement& shape) {
      return std::hypot(bounds.GetWidth() - shape.width, bounds.GetHeight() - shape.height) <
             kSizeTolerancePoints;
    });
    if (shape == shapes_.end()) return bounds.top;
    return shape->offset_from_paragraph.transform(
        [&](double offset) { return bounds.top - offset; });
  }

  const std::set<int> substitute_font_ids_;
  const std::vector<ShapePlacement> shapes_;
  double earlier_shift_ = 0;  // Of the earlier pages since the last page break.
};

void AppendPageText(const PdfDrawing& drawing, CoverDetector& detector, RenderedText& text) {
  std::vector<PdfGlyph> glyphs = drawing.glyphs;
  glyphs.insert(glyphs.end(), drawing.hidden_glyphs.begin(), drawing.hidden_glyphs.end());
  std::ranges::stable_sort(glyphs, {}, &PdfGlyph::draw_index);
  const std::set<size_t> covered_indexes = detector.FindCoveredGlyphs(drawing, glyphs);
  for (size_t begin = 0, end = 1; begin < glyphs.size(); begin = end++) {
    while (end < glyphs.size() && AreAdjacent(glyphs[end - 1], glyphs[end]) &&
           !u_hasBinaryProperty(static_cast<UChar32>(glyphs[end].text[0]), UCHAR_IDEOGRAPHIC))
      ++end;
    const size_t offset = text.characters.size();
    // One character hides its word, because the rest of a number has another value.
    bool is_covered = false;
    for (size_t index = begin; index < end; ++index) {
      const PdfGlyph& glyph = glyphs[index];
      std::ranges::copy_if(glyph.text, std::back_inserter(text.characters), IsGraphic);
      is_covered |=
          covered_indexes.contains(glyph.draw_index) && std::ranges::any_of(glyph.text, u_isalnum);
    }
    if (is_covered) text.covered_words.emplace_back(offset, text.characters.size() - offset);
  }
}

size_t CountCommonPrefix(const auto& first, const auto& second) {
  const auto prefix = first | std::views::take(kMaxContextLength);
  return std::ranges::mismatch(prefix, second).in1 - prefix.begin();
}

// Returns the offsets in `source` of the word at `offset` in `rendered` whose context matches best.
std::vector<size_t> FindBestMatches(std::u32string_view source, std::u32string_view rendered,
                                    size_t offset, size_t length) {
  const std::u32string_view word = rendered.substr(offset, length);
  std::vector<size_t> matches;
  size_t best_length = std::min(kMinMatchLength, source.size());
  for (size_t match = source.find(word); match != std::u32string_view::npos;
       match = source.find(word, match + 1)) {
    const size_t match_length = CountCommonPrefix(source.substr(match), rendered.substr(offset)) +
                                CountCommonPrefix(source.substr(0, match) | std::views::reverse,
                                                  rendered.substr(0, offset) | std::views::reverse);
    if (match_length < best_length) continue;
    if (match_length > best_length) matches.clear();
    best_length = match_length;
    matches.push_back(match);
  }
  return matches;
}

// Returns the IDs of the fonts in `pdf_bytes` that `package` does not name, and that lack the
// metrics of one that it names.
std::set<int> FindSubstituteFonts(const DocxPackage& package, std::string_view pdf_bytes) {
  static const std::map<std::string, std::string> metric_equivalents = {
      {"Arial", "LiberationSans"},
      {"Helvetica", "NimbusSans"},
      {"Times", "NimbusRoman"},
      {"TimesNewRoman", "LiberationSerif"},
      {"CourierNew", "LiberationMono"},
      {"Calibri", "Carlito"},
      {"Cambria", "Caladea"}};
  std::set<std::string> families;
  for (const char* part : {"officeDocument", "styles", "theme"}) {
    for (const pugi::xpath_node& match :
         package.GetPart(part).select_nodes(".//rFonts/@ascii | .//latin/@typeface")) {
      std::string family = match.attribute().value();
      std::erase(family, ' ');
      if (metric_equivalents.contains(family)) families.insert(metric_equivalents.at(family));
      families.insert(std::move(family));
    }
  }
  std::set<int> font_ids;
  for (const auto& [font_id, family] : ListPdfFontFamilies(pdf_bytes)) {
    if (!families.contains(family)) font_ids.insert(font_id);
  }
  return font_ids;
}

}  // namespace

bool RemoveCoveredText(const DocxPackage& package, std::string_view pdf_bytes,
                       const DocxContrast& contrast) {
  RenderedText rendered;
  const pugi::xml_node body = package.GetPart("officeDocument").child("body");
  CoverDetector detector(FindSubstituteFonts(package, pdf_bytes), ListShapePlacements(body));
  VisitPdfDrawings(pdf_bytes,
                   [&](const PdfDrawing& drawing) { AppendPageText(drawing, detector, rendered); });
  // A text box is drawn after the paragraph that contains its anchor.
  std::vector<pugi::xml_node> elements;
  for (const char* query :
       {".//*[self::t or self::delText][not(ancestor::Fallback or ancestor::txbxContent)]",
        ".//txbxContent[not(ancestor::Fallback)]//*[self::t or self::delText]"}) {
    pugi::xpath_node_set matches = body.select_nodes(query);
    matches.sort();
    for (const pugi::xpath_node& match : matches) elements.push_back(match.node());
  }
  std::u32string source;
  for (const pugi::xml_node element : elements) {
    std::ranges::copy_if(ConvertToUtf32(element.text().get()), std::back_inserter(source),
                         IsGraphic);
  }
  // A run with the property "caps" is rendered in upper case.
  for (std::u32string* text : {&source, &rendered.characters})
    std::ranges::transform(*text, text->begin(), u_tolower);
  std::vector<bool> is_covered(source.size());
  for (const auto& [offset, length] : rendered.covered_words) {
    for (const size_t match : FindBestMatches(source, rendered.characters, offset, length))
      std::fill_n(is_covered.begin() + match, length, true);
  }
  bool has_removed_text = false;
  size_t offset = 0;
  for (const pugi::xml_node element : elements) {
    const bool has_contrast = contrast.ClassifyRun(element.parent()) == Contrast::kVisible;
    const std::u32string text = ConvertToUtf32(element.text().get());
    std::u32string visible_text;
    for (const char32_t code : text) {
      if (!IsGraphic(code) || !is_covered[offset]) visible_text += code;
      offset += IsGraphic(code);
    }
    if (!has_contrast || visible_text == text) continue;
    has_removed_text = true;
    element.text() = ConvertToUtf8(visible_text).c_str();
  }
  return has_removed_text;
}

}  // namespace seqsplit
