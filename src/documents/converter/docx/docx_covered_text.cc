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

// A glyph is also hidden if its cell or text box clips it, or if it is embossed in white.
bool IsPaintedOver(const PdfGlyph& glyph, const PdfDrawing& drawing) {
  const Rectangle center = glyph.GetCenter();
  return std::ranges::any_of(drawing.painted_areas, [&](const auto& area) {
    const auto& [bounds, glyph_count] = area;
    return glyph.draw_index < glyph_count && bounds.ContainsCenter(center);
  });
}

void AppendPageText(PdfDrawing drawing, RenderedText& text) {
  std::vector<std::pair<PdfGlyph, bool>> glyphs;  // With whether a shape hides it.
  glyphs.reserve(drawing.glyphs.size() + drawing.hidden_glyphs.size());
  for (PdfGlyph& glyph : drawing.glyphs) glyphs.emplace_back(std::move(glyph), false);
  for (const PdfGlyph& glyph : drawing.hidden_glyphs)
    glyphs.emplace_back(glyph, IsPaintedOver(glyph, drawing));
  std::ranges::stable_sort(glyphs, {}, [](const auto& entry) { return entry.first.draw_index; });
  for (size_t begin = 0, end = 1; begin < glyphs.size(); begin = end++) {
    while (end < glyphs.size() && AreAdjacent(glyphs[end - 1].first, glyphs[end].first) &&
           !u_hasBinaryProperty(static_cast<UChar32>(glyphs[end].first.text[0]), UCHAR_IDEOGRAPHIC))
      ++end;
    const size_t offset = text.characters.size();
    // One character hides its word, because the rest of a number has another value.
    bool is_covered = false;
    for (size_t index = begin; index < end; ++index) {
      const auto& [glyph, is_hidden] = glyphs[index];
      std::ranges::copy_if(glyph.text, std::back_inserter(text.characters), IsGraphic);
      is_covered |= is_hidden && std::ranges::any_of(glyph.text, u_isalnum);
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

// Returns whether `pdf_bytes` has a font that `package` does not name, and that lacks the metrics
// of one that it names.
bool HasSubstituteFont(const DocxPackage& package, std::string_view pdf_bytes) {
  static const std::map<std::string, std::string> metric_equivalents = {
      {"Arial", "LiberationSans"},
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
  return !std::ranges::includes(families, ListPdfFontFamilies(pdf_bytes));
}

}  // namespace

bool RemoveCoveredText(const DocxPackage& package, std::string_view pdf_bytes,
                       const DocxContrast& contrast) {
  RenderedText rendered;
  const pugi::xml_node body = package.GetPart("officeDocument").child("body");
  // A substitute font moves text into the space that the author reserved for a shape.
  std::vector<ShapeSize> ignored_sizes = ListShapesWithReservedSpace(body);
  if (!ignored_sizes.empty() && !HasSubstituteFont(package, pdf_bytes)) ignored_sizes.clear();
  const auto is_ignored = [&](const std::pair<Rectangle, size_t>& area) {
    return std::ranges::any_of(ignored_sizes, [&](const ShapeSize& size) {
      return std::hypot(area.first.GetWidth() - size.width, area.first.GetHeight() - size.height) <
             kSizeTolerancePoints;
    });
  };
  VisitPdfDrawings(pdf_bytes, [&](PdfDrawing drawing) {
    std::erase_if(drawing.painted_areas, is_ignored);
    AppendPageText(std::move(drawing), rendered);
  });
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
