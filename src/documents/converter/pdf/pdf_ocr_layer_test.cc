#include "documents/converter/pdf/pdf_ocr_layer.h"

#include <gtest/gtest.h>

namespace seqsplit {
namespace {

// The recognizer is a mock, because only the English OCR language is a dependency.
bool IsRetyped(std::u32string_view layer_word, const std::string& reading,
               bool is_confident = true) {
  std::vector<PdfGlyph> word;
  for (const char32_t code : layer_word)
    word.push_back({.text = {code}, .x = 5.0 * word.size(), .advance = 5, .font_size = 10});
  return !IsWordLegible(word, WordAppearance::kPrinted,
                        [&](const ImageRegion&) { return RegionText{reading, is_confident}; });
}

TEST(PdfOcrLayerTest, AnotherWordOfTheSameAlphabetContradictsTheLayer) {
  EXPECT_TRUE(IsRetyped(U"Иван", "Пётр"));
  EXPECT_TRUE(IsRetyped(U"Νίκος", "Μαρία"));
  EXPECT_TRUE(IsRetyped(U"דוד", "שרה"));
}

TEST(PdfOcrLayerTest, PossibleMisreadingKeepsANonLatinWord) {
  EXPECT_FALSE(IsRetyped(U"Иван", "Пётр", /*is_confident=*/false));
  EXPECT_FALSE(IsRetyped(U"Иван", "Ивап"));
  EXPECT_FALSE(IsRetyped(U"сорок", "copok"));
  EXPECT_FALSE(IsRetyped(U"құқық", "кукык"));
  EXPECT_FALSE(IsRetyped(U"םולש", "שלום"));
}

}  // namespace
}  // namespace seqsplit
