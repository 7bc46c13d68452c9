#include "documents/converter/pdf/pdf_ocr_layer.h"

#include <unicode/uchar.h>
#include <unicode/uscript.h>

#include <array>
#include <cmath>
#include <complex>
#include <numbers>
#include <span>
#include <utility>

#include "documents/converter/layout/paragraphs.h"
#include "documents/converter/pdf/pdf_word_pixels.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// The side and line margins of the crops in which a word is recognized. A layer's positions and
// font sizes are approximate, so later attempts have wider margins.
constexpr std::array kCropMarginsEm = {std::pair(0.2, 0.0), std::pair(0.3, 0.25),
                                       std::pair(1.5, 0.05), std::pair(3.0, 0.5)};

constexpr size_t kMinComparedLetterCount = 3;

// Returns the ASCII letters and digits of `text`, with one code for those that OCR confuses. The
// language of another letter may not be installed.
std::string NormalizeCharacters(std::u32string_view text) {
  std::string result;
  for (const char32_t code : text) {
    if (code >= 0x80 || !u_isalnum(static_cast<UChar32>(code))) continue;
    const auto letter = static_cast<char>(u_tolower(static_cast<UChar32>(code)));
    result += letter == 'l' || letter == 'i' ? '1' : letter == 'o' ? '0' : letter;
  }
  return result;
}

// Such a letter ends a word, because a script can lack spaces around its numbers.
bool IsNonLatinLetter(const PdfGlyph& glyph) {
  const auto code = static_cast<UChar32>(glyph.text[0]);
  return u_isalpha(code) && !uscript_hasScript(code, USCRIPT_LATIN);
}

// Returns the smallest edit distance between `pattern` and a substring of `text`.
template <typename Text>
size_t ComputeSubstringDistance(const Text& pattern, const Text& text) {
  std::vector<size_t> distances(text.size() + 1);
  for (const auto code : pattern) {
    size_t diagonal = distances[0]++;
    for (size_t index = 1; index <= text.size(); ++index) {
      const size_t substitution = diagonal + (code != text[index - 1]);
      diagonal = distances[index];
      distances[index] = std::min({substitution, diagonal + 1, distances[index - 1] + 1});
    }
  }
  return std::ranges::min(distances);
}

// Returns the bounds of `word` with margins along and across its baseline.
ImageRegion GetWordRegion(std::span<const PdfGlyph> word, double side_margin_em,
                          double line_margin_em) {
  const PdfGlyph& first = word.front();
  const Rectangle base = first.GetCenter(0), top = first.GetCenter(1);
  const double up_x = top.left - base.left, up_y = top.top - base.top;
  ImageRegion region{.box = base};
  if (std::abs(up_x) > std::abs(up_y)) {
    region.quadrant_count = up_x < 0 ? 1 : 3;
  } else {
    region.quadrant_count = up_y < 0 ? 0 : 2;
  }
  for (const PdfGlyph& glyph : word) {
    for (const double offset_em :
         {-side_margin_em, glyph.advance / first.font_size + side_margin_em}) {
      for (const double height_em : {-0.25 - line_margin_em, 0.85 + line_margin_em}) {
        region.box = region.box.GetUnion(
            Rectangle::MakePoint(glyph.x - offset_em * up_y + height_em * up_x,
                                 glyph.y + offset_em * up_x + height_em * up_y));
      }
    }
  }
  return region;
}

std::u32string GetWordText(std::span<const PdfGlyph> word) {
  std::u32string text;
  for (const PdfGlyph& glyph : word) text += glyph.text;
  return text;
}

// Returns the letters of `text` in lower case.
std::u32string FoldLetters(std::u32string text) {
  std::erase_if(text, [](char32_t code) { return !u_isalpha(static_cast<UChar32>(code)); });
  std::ranges::transform(text, text.begin(), u_tolower);
  return text;
}

// Returns the letters that two crops of `word` confidently show in place of its `letters`, or none.
std::u32string RecognizeOtherLetters(std::span<const PdfGlyph> word, const std::u32string& letters,
                                     const RegionRecognizer& recognize_region) {
  std::u32string previous_reading;
  for (const auto& [side_margin_em, line_margin_em] : std::span(kCropMarginsEm).first(2)) {
    ImageRegion region = GetWordRegion(word, side_margin_em, line_margin_em);
    region.has_non_latin_text = IsNonLatinLetter(word[0]);
    const RegionText result = recognize_region(region);
    const std::u32string reading = FoldLetters(ConvertToUtf32(result.text));
    if (!result.is_confident || reading.size() < kMinComparedLetterCount ||
        reading.contains(letters) || letters.contains(reading) ||
        (!previous_reading.empty() && reading != previous_reading))
      return {};
    previous_reading = reading;
  }
  return previous_reading;
}

// Returns whether the scan clearly shows another word in place of `word`, which has no digit. A
// similar reading can be an error of either OCR, unless both are English words.
bool IsWordRetyped(std::span<const PdfGlyph> word, size_t max_distance,
                   const RegionRecognizer& recognize_region) {
  const std::u32string letters = FoldLetters(GetWordText(word));
  const std::u32string reading = RecognizeOtherLetters(word, letters, recognize_region);
  return !reading.empty() &&
         ((IsInDictionary(letters) && IsInDictionary(reading)) ||
          ComputeSubstringDistance(NormalizeCharacters(letters), NormalizeCharacters(reading)) >
              max_distance);
}

// Returns whether the scan clearly shows another word of the same alphabet in place of `word`, if
// that is the Russian, Greek or Hebrew one. It needs an OCR language with that alphabet.
bool IsNonLatinWordRetyped(std::span<const PdfGlyph> word,
                           const RegionRecognizer& recognize_region) {
  // Tesseract confidently misreads a letter that its language lacks, as Russian does those of
  // Kazakh. Most other scripts connect their letters or have no spaces, so a crop can cut a word.
  constexpr std::array<std::u32string_view, 3> kAlphabets = {
      U"абвгдеёжзийклмнопрстуфхцчшщъыьэюя", U"αάβγδεέζηήθιίϊΐκλμνξοόπρσςτυύϋΰφχψωώ",
      U"אבגדהוזחטיכךלמםנןסעפףצץקרשת"};
  std::u32string letters = FoldLetters(GetWordText(word));
  const auto* alphabet = std::ranges::find_if(kAlphabets, [&](std::u32string_view candidate) {
    return letters.find_first_not_of(candidate) == std::u32string::npos;
  });
  if (letters.size() < kMinComparedLetterCount || alphabet == kAlphabets.end()) return false;
  const std::u32string reading = RecognizeOtherLetters(word, letters, recognize_region);
  if (reading.empty() || reading.find_first_not_of(*alphabet) != std::u32string::npos) return false;
  // A layer can have Hebrew in visual order.
  const size_t distance = ComputeSubstringDistance(letters, reading);
  std::ranges::reverse(letters);
  return 2 * std::min(distance, ComputeSubstringDistance(letters, reading)) > letters.size();
}

std::vector<std::span<const PdfGlyph>> SplitWords(std::span<const PdfGlyph> glyphs) {
  std::vector<std::span<const PdfGlyph>> words;
  for (size_t begin = 0, end = 1; begin < glyphs.size(); begin = end++) {
    while (end < glyphs.size() && glyphs[end].is_in_ocr_layer == glyphs[begin].is_in_ocr_layer &&
           IsNonLatinLetter(glyphs[end]) == IsNonLatinLetter(glyphs[begin]) &&
           AreAdjacent(glyphs[end - 1], glyphs[end]))
      ++end;
    words.push_back(glyphs.subspan(begin, end - begin));
  }
  return words;
}

// Returns whether the scan shows most printed `words` next to `hidden_glyphs` at their positions.
// That holds if the hidden words were erased, but not if the layer is misaligned there.
bool IsLayerAligned(std::span<const std::span<const PdfGlyph>> words,
                    std::span<const WordAppearance> appearances,
                    std::span<const PdfGlyph> hidden_glyphs,
                    const RegionRecognizer& recognize_region) {
  constexpr size_t kMinCharacterCount = 3;  // A shorter word can match by chance.
  std::vector<std::span<const PdfGlyph>> candidates;
  for (size_t index = 0; index < words.size(); ++index) {
    if (words[index][0].is_in_ocr_layer && appearances[index] == WordAppearance::kPrinted &&
        NormalizeCharacters(GetWordText(words[index])).size() >= kMinCharacterCount)
      candidates.push_back(words[index]);
  }
  std::set<size_t> neighbor_indexes;
  for (const PdfGlyph& glyph : hidden_glyphs) {
    const size_t next_index = std::ranges::lower_bound(candidates, glyph.draw_index, {},
                                                       [](std::span<const PdfGlyph> word) {
                                                         return word[0].draw_index;
                                                       }) -
                              candidates.begin();
    if (next_index > 0) neighbor_indexes.insert(next_index - 1);
    if (next_index < candidates.size()) neighbor_indexes.insert(next_index);
  }
  const size_t match_count = std::ranges::count_if(neighbor_indexes, [&](size_t index) {
    const RegionText result = recognize_region(GetWordRegion(candidates[index], 0.2, 0));
    return NormalizeCharacters(ConvertToUtf32(result.text))
        .contains(NormalizeCharacters(GetWordText(candidates[index])));
  });
  return 3 * match_count > 2 * neighbor_indexes.size();
}

// Returns whether most words of the layer are printed in a script other than Latin, and start and
// end where those of `page_image` do. Tesseract may lack their language.
bool IsNonLatinLayerAligned(std::span<const std::span<const PdfGlyph>> words,
                            std::span<const WordAppearance> appearances, Pix* page_image) {
  size_t word_count = 0, match_count = 0;
  for (size_t index = 0; index < words.size(); ++index) {
    const PdfGlyph& first = words[index][0];
    if (!first.is_in_ocr_layer || !u_isalpha(static_cast<UChar32>(first.text[0])) ||
        appearances[index] == WordAppearance::kBlurred)
      continue;
    ++word_count;
    match_count += IsNonLatinLetter(first) && appearances[index] == WordAppearance::kPrinted &&
                   HasBlankEnds(page_image, words[index]);
  }
  return 2 * match_count > word_count;
}

// Returns the mean clockwise angle in radians between the layer's lines and the nearest axis. It
// uses positions, because a layer can have upright words along a skewed line.
double EstimateSkew(std::span<const PdfGlyph> glyphs) {
  constexpr double kMaxStepEm = 2, kMaxRiseEm = 0.5;
  std::complex<double> step_sum;
  for (size_t index = 1; index < glyphs.size(); ++index) {
    const PdfGlyph &previous = glyphs[index - 1], &glyph = glyphs[index];
    if (!previous.is_in_ocr_layer || !glyph.is_in_ocr_layer) continue;
    const std::complex<double> step =
        std::complex(glyph.x - previous.x, glyph.y - previous.y) *
        std::polar(1.0, -std::round(glyph.angle_degrees / 90.0) * std::numbers::pi / 2);
    if (step.real() > 0 && step.real() < kMaxStepEm * glyph.font_size &&
        std::abs(step.imag()) < kMaxRiseEm * glyph.font_size)
      step_sum += step;
  }
  return std::arg(step_sum);
}

}  // namespace

bool IsWordLegible(std::span<const PdfGlyph> word, WordAppearance appearance,
                   const RegionRecognizer& recognize_region) {
  if (appearance == WordAppearance::kBlurred) return false;
  const bool is_printed = appearance == WordAppearance::kPrinted;
  const std::u32string text = GetWordText(word);
  const bool has_digit = text.find_first_of(U"0123456789") != std::u32string::npos;
  const std::string expected = NormalizeCharacters(text);
  const size_t non_ascii_count = std::ranges::count_if(text, u_isalnum) - expected.size();
  // Any tolerance in a number would disclose a blurred digit.
  // OCR can find most letters under a scribble, and two of three letters by chance.
  const bool needs_all_letters =
      appearance == WordAppearance::kPatterned || (!is_printed && expected.size() <= 3);
  const size_t tolerance = needs_all_letters ? 0 : std::min<size_t>(expected.size() / 3, 2);
  const size_t max_distance = has_digit ? 0 : tolerance + non_ascii_count;
  if (expected.size() <= max_distance)
    return appearance != WordAppearance::kPatterned &&
           !IsNonLatinWordRetyped(word, recognize_region);
  if (is_printed && !has_digit) return !IsWordRetyped(word, max_distance, recognize_region);
  size_t min_distance = expected.size();
  int confident_mismatch_count = 0;
  // A rule can prevent recognition, but erasing a skewed one also erases parts of letters.
  for (const bool erases_rules : {false, true}) {
    for (const auto& [side_margin_em, line_margin_em] : kCropMarginsEm) {
      // A wide crop can match a part of an adjacent word.
      if (side_margin_em > 1 && appearance == WordAppearance::kPatterned) continue;
      ImageRegion region = GetWordRegion(word, side_margin_em, line_margin_em);
      region.erases_rules = erases_rules;
      const RegionText result = recognize_region(region);
      const std::string actual = NormalizeCharacters(ConvertToUtf32(result.text));
      min_distance = std::min(min_distance, ComputeSubstringDistance(expected, actual));
      if (min_distance <= max_distance) return true;
      // With a wider margin, the confidence includes adjacent words.
      confident_mismatch_count += result.is_confident && !actual.empty() && side_margin_em < 1;
    }
  }
  // Tesseract misreads some digits of a poor scan, but is confident about an edited number.
  constexpr int kMaxConfidentMismatchCount = 2;
  return is_printed && confident_mismatch_count <= kMaxConfidentMismatchCount &&
         min_distance <= std::max<size_t>(expected.size() / 2, 2);
}

void DeskewOcrLayer(PdfDrawing& drawing) {
  constexpr double kMinSkewDegrees = 0.1, kMaxSkewDegrees = 10;
  const double skew = EstimateSkew(drawing.glyphs), skew_degrees = skew * 180 / std::numbers::pi;
  if (std::abs(skew_degrees) < kMinSkewDegrees || std::abs(skew_degrees) > kMaxSkewDegrees) return;
  const std::complex center(drawing.page_box.GetCenterX(), drawing.page_box.GetCenterY());
  std::complex<double> offset, previous_origin;
  bool follows_painted_glyph = false;
  for (PdfGlyph& glyph : drawing.glyphs) {
    const std::complex origin(glyph.x, glyph.y);
    // Painted text, such as a stamp or a field's value, is not skewed, so a phrase moves as a
    // whole.
    if (glyph.is_in_ocr_layer || !follows_painted_glyph ||
        std::abs(origin - previous_origin) > 2 * glyph.font_size)
      offset = (origin - center) * (std::polar(1.0, -skew) - 1.0);
    follows_painted_glyph = !glyph.is_in_ocr_layer;
    previous_origin = origin;
    glyph.x += offset.real();
    glyph.y += offset.imag();
    const int right_angle = (glyph.angle_degrees + 45) / 90 * 90;
    if (glyph.is_in_ocr_layer && std::abs(glyph.angle_degrees - right_angle) <= kMaxSkewDegrees)
      glyph.angle_degrees = right_angle % 360;
  }
}

Status VerifyOcrLayer(Image page_image, PdfDrawing& drawing) {
  const std::vector<PdfGlyph> glyphs = drawing.glyphs;
  const std::vector<std::span<const PdfGlyph>> words = SplitWords(glyphs);
  const std::vector<WordAppearance> appearances = ClassifyWordPixels(page_image.get(), words);
  const bool can_be_misaligned =
      drawing.has_many_blank_words && !IsNonLatinLayerAligned(words, appearances, page_image.get());
  SEQSPLIT_ASSIGN_OR_RETURN(const RegionRecognizer recognize_region,
                            CreateRegionRecognizer(std::move(page_image)));
  if (can_be_misaligned &&
      !IsLayerAligned(words, appearances, drawing.hidden_glyphs, recognize_region)) {
    std::erase_if(drawing.glyphs, [](const PdfGlyph& glyph) { return glyph.is_in_ocr_layer; });
    drawing.has_ocr_layer = false;
    return {};
  }
  drawing.glyphs.clear();
  for (size_t index = 0; index < words.size(); ++index) {
    const std::span<const PdfGlyph> word = words[index];
    if (!word[0].is_in_ocr_layer || IsWordLegible(word, appearances[index], recognize_region)) {
      drawing.glyphs.insert(drawing.glyphs.end(), word.begin(), word.end());
      continue;
    }
    PdfGlyph& merged = drawing.glyphs.emplace_back(word[0]);
    merged.text = U"[illegible]";
    merged.advance =
        std::hypot(word.back().x - merged.x, word.back().y - merged.y) + word.back().advance;
    for (const PdfGlyph& glyph : word.subspan(1)) merged.annotation += glyph.annotation;
  }
  return {};
}

}  // namespace seqsplit
