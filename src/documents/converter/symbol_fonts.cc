#include "documents/converter/symbol_fonts.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <cctype>

namespace seqsplit {
namespace {

struct CodeRange {
  std::string_view family;
  char32_t first_code;
  std::u32string_view characters;
};

// Of the pictorial fonts, only the boxes, check marks, bullets and arrows are listed. Every empty
// box maps to U+2610 and every marked box to U+2612.
constexpr CodeRange kCodeRanges[] = {{"symbol", 0x21, U"!∀#∃%&∋()*+,−./0123456789:;<=>?"},
                                     {"symbol", 0x40, U"≅ΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ[∴]⊥_"},
                                     {"symbol", 0x60, U"‾αβχδεφγηιϕκλµνοπθρστυϖωξψζ{|}∼"},
                                     {"symbol", 0xA0, U"€ϒ′≤⁄∞ƒ♣♦♥♠↔←↑→↓°±″≥×∝∂•÷≠≡≈…|—↵"},
                                     {"symbol", 0xC0, U"ℵℑℜ℘⊗⊕∅∩∪⊃⊇⊄⊂⊆∈∉∠∇®©™∏√⋅¬∧∨⇔⇐⇑⇒⇓"},
                                     {"symbol", 0xE0, U"◊〈®©™∑"},
                                     {"symbol", 0xF1, U"〉∫"},
                                     {"wingdings", 0x28, U"☎✆✉✉"},
                                     {"wingdings", 0x4A, U"☺😐☹"},
                                     {"wingdings", 0x6C, U"●○■☐☐☐☐••◆••☒"},
                                     {"wingdings", 0x80, U"⓪①②③④⑤⑥⑦⑧⑨⑩⓿❶❷❸❹❺❻❼❽❾❿"},
                                     {"wingdings", 0x9E, U"••▪○○○◉◎○•☐"},
                                     {"wingdings", 0xD8, U"•"},
                                     {"wingdings", 0xDF, U"←→↑↓↖↗↙↘←→↑↓↖↗↙↘⇦⇨⇧⇩"},
                                     {"wingdings", 0xFB, U"✗✓☒☒"},
                                     {"wingdings2", 0x2A, U"☐"},
                                     {"wingdings2", 0x4F, U"✗✓☒☒☒☒"},
                                     {"wingdings2", 0x95, U"••●●○○○○◉◉▪▪■■☐☐☐☐"},
                                     {"wingdings3", 0x21, U"←→↑↓"},
                                     {"webdings", 0x61, U"✓"},
                                     {"webdings", 0x63, U"☐"},
                                     {"webdings", 0x72, U"✗"}};

// Maps "Wingdings 2", "Wingdings2-Regular" and "SymbolMT" to the names of kCodeRanges.
std::string GetFontFamily(std::string_view font_name) {
  std::string family;
  for (const unsigned char character : font_name.substr(0, font_name.find_first_of("-,"))) {
    if (character != ' ') family += static_cast<char>(std::tolower(character));
  }
  return family == "symbolmt" ? "symbol" : family;
}

}  // namespace

std::string ConvertToUtf8(std::u32string_view text) {
  return boost::locale::conv::utf_to_utf<char>(text.begin(), text.end());
}

std::u32string ConvertToUtf32(std::string_view text) {
  return boost::locale::conv::utf_to_utf<char32_t>(text.begin(), text.end());
}

bool IsSymbolFont(std::string_view font_name) {
  return std::ranges::count(kCodeRanges, GetFontFamily(font_name), &CodeRange::family) > 0;
}

char32_t MapSymbolCode(std::string_view font_name, char32_t code) {
  if (code >> 8 == 0xF0) code &= 0xFF;
  if (code > 0xFF || code == ' ' || !IsSymbolFont(font_name)) return code;
  const std::string font_family = GetFontFamily(font_name);
  for (const auto& [family, first_code, characters] : kCodeRanges) {
    if (family == font_family && code - first_code < characters.size()) {
      return characters[code - first_code];
    }
  }
  return kUnknownCharacter;
}

std::string MapSymbolText(std::string_view font_name, std::string text) {
  if (!IsSymbolFont(font_name)) return text;
  std::u32string codes = ConvertToUtf32(text);
  for (char32_t& code : codes) code = MapSymbolCode(font_name, code);
  return ConvertToUtf8(codes);
}

}  // namespace seqsplit
