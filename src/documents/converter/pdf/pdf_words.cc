#include "documents/converter/pdf/pdf_words.h"

#include <unicode/uchar.h>

#include <cmath>
#include <map>
#include <numbers>
#include <numeric>
#include <optional>
#include <set>
#include <utility>

#include "documents/converter/layout/drop_caps.h"
#include "documents/converter/layout/line_direction.h"
#include "documents/converter/layout/narrow_cells.h"
#include "documents/converter/layout/paragraphs.h"
#include "documents/converter/layout/text_rows.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// The text layer of a scan follows the skew of each line.
constexpr int kMaxSkewDegrees = 4;

Rectangle RotateRectangle(const Rectangle& box, int angle_degrees) {
  const double angle = angle_degrees * std::numbers::pi / 180;
  const double cosine = std::cos(angle), sine = std::sin(angle);
  const auto rotate_point = [&](double x, double y) {
    return Rectangle::MakePoint(cosine * x + sine * y, cosine * y - sine * x);
  };
  return rotate_point(box.left, box.top).GetUnion(rotate_point(box.right, box.bottom));
}

Word ConvertGlyph(const PdfGlyph& glyph, int angle_degrees) {
  const Rectangle origin = RotateRectangle(Rectangle::MakePoint(glyph.x, glyph.y), angle_degrees);
  std::u32string text = glyph.text;
  const UCharDirection direction = u_charDirection(static_cast<UChar32>(text[0]));
  if (direction == U_RIGHT_TO_LEFT || direction == U_RIGHT_TO_LEFT_ARABIC)
    std::ranges::reverse(text);
  return {.text = ConvertToUtf8(text),
          .box = {origin.left, origin.top - kCapitalHeightEm * glyph.font_size,
                  origin.left + glyph.advance, origin.top},
          .font_size = glyph.font_size,
          .text_object_index = glyph.text_object_index,
          .table_cell_id = glyph.table_cell_id,
          .is_deleted = glyph.is_deleted,
          .color = glyph.color,
          .has_logical_bracket = glyph.is_logical_bracket,
          .annotation = glyph.annotation};
}

// Removes each row of dots or dashes on which a value is filled in. Its characters would otherwise
// count as copies of the value's decimal point or hyphen, or become part of the value.
void RemoveFilledLeaders(std::vector<Word>& glyphs) {
  constexpr int kMinLeaderLength = 4;
  const auto is_leader = [](const Word& glyph) {
    return glyph.text == "." || glyph.text == "…" || glyph.text == "·" || glyph.text == "-";
  };
  std::multimap<double, const Word*> glyphs_by_baseline;
  for (size_t begin = 0, end = 1; begin < glyphs.size(); begin = end++) {
    if (!is_leader(glyphs[begin])) continue;
    Rectangle box = glyphs[begin].box;
    const double font_size = glyphs[begin].font_size;
    int length = 1;
    for (; end < glyphs.size() && (is_leader(glyphs[end]) || glyphs[end].text == " ") &&
           std::abs(glyphs[end].box.left - box.right) < font_size &&
           std::abs(glyphs[end].box.bottom - box.bottom) < 0.1 * font_size;
         ++end) {
      box = box.GetUnion(glyphs[end].box);
      length += is_leader(glyphs[end]);
    }
    if (length < kMinLeaderLength) continue;
    if (glyphs_by_baseline.empty()) {
      for (const Word& glyph : glyphs) {
        if (!is_leader(glyph) && glyph.text != " " && glyph.text != "_")
          glyphs_by_baseline.emplace(glyph.box.bottom, &glyph);
      }
    }
    // Hyphens that are typed over text delete it, and end where it does.
    Rectangle value_box{.left = box.right, .right = box.left};
    bool is_value_later = false;
    const auto last = glyphs_by_baseline.upper_bound(box.bottom + 0.55 * font_size);
    for (auto entry = glyphs_by_baseline.lower_bound(box.bottom - 0.55 * font_size); entry != last;
         ++entry) {
      if (!box.ContainsPoint(entry->second->box.GetCenterX(), box.bottom)) continue;
      value_box = value_box.GetUnion(entry->second->box);
      is_value_later |= entry->second > &glyphs[begin];
    }
    if (value_box.GetWidth() <= 0 || (glyphs[begin].text == "-" && !is_value_later)) continue;
    for (size_t index = begin; index < end; ++index) {
      if (glyphs[index].text != " ") glyphs[index].text.clear();
    }
  }
  std::erase_if(glyphs, [](const Word& glyph) { return glyph.text.empty(); });
}

// Removes the copies that simulate bold type or a shadow, and the underscores below a filled-in
// value. A typewriter's hyphens over text delete it.
void ResolveOverprinting(std::vector<Word>& glyphs) {
  std::vector<Word*> sorted;
  for (Word& glyph : glyphs) {
    if (glyph.text != " ") sorted.push_back(&glyph);
  }
  std::ranges::stable_sort(sorted, {}, [](const Word* glyph) { return glyph->box.bottom; });
  for (auto begin = sorted.begin(), end = begin; begin != sorted.end(); begin = end) {
    for (++end;
         end != sorted.end() && (*end)->box.bottom - end[-1]->box.bottom < 0.4 * (*end)->font_size;)
      ++end;
    std::ranges::stable_sort(begin, end, {}, [](const Word* glyph) { return glyph->box.left; });
    for (auto left = begin; left != end; ++left) {
      for (auto right = left + 1; right != end && (*right)->box.left < (*left)->box.right;
           ++right) {
        Word &earlier = *std::min(*left, *right), &later = *std::max(*left, *right);
        const Rectangle overlap = earlier.box.GetIntersection(later.box);
        if (earlier.text.empty() || later.text.empty() ||
            overlap.GetArea() < 0.3 * std::min(earlier.box.GetArea(), later.box.GetArea())) {
          continue;
        }
        if (earlier.text == later.text) {
          if (overlap.GetWidth() < 0.5 * earlier.box.GetWidth()) continue;
          earlier.annotation += later.annotation;
          later.text.clear();
        } else if (earlier.text == "_" || later.text == "_") {
          (earlier.text == "_" ? earlier : later).text.clear();
        } else if (earlier.text == "☐ " && later.text == "☒ ") {
          earlier.text.clear();  // The printed frame of a checked field.
        } else if (earlier.text == "☐" && std::string_view("xX✓✔✗✘").contains(later.text)) {
          earlier.text = "☒";
          later.text.clear();
        } else if (later.text == "-" && &later - &earlier > 1) {
          earlier.is_deleted = true;
          later.text.clear();
        }
      }
    }
  }
  std::erase_if(glyphs, [](const Word& glyph) { return glyph.text.empty(); });
}

bool ContinuesWord(const Word& word, const Word& glyph) {
  const double gap = glyph.box.left - word.box.right;
  return !word.has_space_after && !AreInDifferentCells(word, glyph) &&
         gap < kMinSpaceEm * word.font_size && gap > -0.5 * word.font_size &&
         glyph.box.right >= word.box.right - 0.1 * word.font_size &&
         std::abs(glyph.box.bottom - word.box.bottom) < 0.1 * word.font_size &&
         std::abs(glyph.font_size - word.font_size) < 0.1 * word.font_size &&
         glyph.is_deleted == word.is_deleted && glyph.is_inserted == word.is_inserted &&
         (glyph.text == "_") == word.text.ends_with('_');
}

bool IsScript(const Word& previous, const Word& glyph) {
  const double rise = previous.GetLineBaseline() - glyph.box.bottom;
  return glyph.font_size < 0.9 * previous.font_size && std::abs(rise) < 0.7 * previous.font_size &&
         std::abs(glyph.box.left - previous.box.right) < 0.35 * previous.font_size;
}

std::vector<Word> JoinGlyphs(std::vector<Word> glyphs) {
  std::vector<Word> words;
  TextColor last_color = TextColor::kPlain;  // A word has the highest color of its glyphs.
  for (Word& glyph : glyphs) {
    if (glyph.text == " ") {
      if (words.empty() || glyph.box.left <= words.back().box.left) continue;
      if (!words.back().has_space_after)
        words.back().gap_before_space = glyph.box.left - words.back().box.right;
      words.back().has_space_after = true;
      words.back().typed_space_width += glyph.box.GetWidth();
      continue;
    }
    // A redline has no space between an old red number and its replacement.
    if (std::exchange(last_color, glyph.color) == TextColor::kRed &&
        glyph.color == TextColor::kOtherHue && !words.back().is_deleted &&
        std::isdigit(static_cast<unsigned char>(words.back().text.back())) &&
        (std::isdigit(static_cast<unsigned char>(glyph.text[0])) || glyph.text == "$")) {
      words.back().has_space_after = true;
    }
    if (!words.empty() && ContinuesWord(words.back(), glyph)) {
      words.back().text += glyph.text;
      words.back().annotation += glyph.annotation;
      words.back().box.right = glyph.box.right;
      words.back().color = std::max(words.back().color, glyph.color);
      words.back().is_underlined |= glyph.is_underlined;
      words.back().has_logical_bracket |= glyph.has_logical_bracket;
    } else {
      if (!words.empty() && IsScript(words.back(), glyph)) {
        glyph.base_word_baseline = words.back().GetLineBaseline();
      }
      glyph.draw_index = static_cast<int>(words.size());
      words.push_back(std::move(glyph));
    }
  }
  return words;
}

bool IsSingleCharacter(const Word& word) {
  const std::u32string codes = ConvertToUtf32(word.text.substr(0, 5));
  return codes.size() == 1 && (u_isalnum(static_cast<UChar32>(codes[0])) ||
                               std::u32string_view(U"$€£,.").contains(codes[0]));
}

// Returns for each of `words` whether it is in a phrase of mostly single characters, besides
// kerned pairs and ligatures, that has more distinct letters than a row of cells such as "Y N 5".
std::vector<bool> FindLetterSpacedPhrases(std::span<const Word> words) {
  constexpr size_t kMaxKernedLength = 3, kMinDistinctLetterCount = 4;
  std::vector<bool> is_in_phrase(words.size());
  for (size_t begin = 0, end = 0; begin < words.size(); begin = end = std::max(end, begin + 1)) {
    size_t single_count = 0;
    std::set<char32_t> letters;
    for (; end < words.size(); ++end) {
      const std::u32string codes = ConvertToUtf32(words[end].text);
      if (codes.size() > kMaxKernedLength ||
          std::abs(words[end].box.bottom - words[begin].box.bottom) > words[begin].font_size / 2) {
        break;
      }
      single_count += codes.size() == 1;
      if (codes.size() < kMaxKernedLength)
        std::ranges::copy_if(codes, std::inserter(letters, letters.end()), u_isalpha);
    }
    std::fill(is_in_phrase.begin() + begin, is_in_phrase.begin() + end,
              letters.size() >= kMinDistinctLetterCount && 2 * single_count > end - begin);
  }
  return is_in_phrase;
}

// Returns false if nearly each of `glyphs` is a text object of its own.
bool HasLongTextObjects(std::span<const Word> glyphs) {
  size_t object_count = 0;
  for (size_t index = 1; index < glyphs.size(); ++index)
    object_count += glyphs[index].text_object_index != glyphs[index - 1].text_object_index;
  return 10 * (object_count + 1) < 9 * glyphs.size();
}

enum class RunKind : uint8_t { kWord, kProbablyWord, kProbablyCells };

// Classifies the single characters `words[begin]` to `words[end - 1]`, which narrow gaps separate.
// A producer draws a letter-spaced word as one text object, and most draw each cell as another.
// `has_long_text_objects` is false for a producer that draws each glyph as one.
RunKind ClassifyRun(std::span<const Word> words, size_t begin, size_t end,
                    bool has_long_text_objects) {
  const std::span<const Word> run = words.subspan(begin, end - begin);
  const auto has_digit = [](const Word& word) {
    return std::isdigit(static_cast<unsigned char>(word.text[0]));
  };
  const bool has_digits = std::ranges::count_if(run, has_digit) >= 2;
  if (AreInSameCell(run.front(), run.back())) return RunKind::kWord;
  if (run.front().text_object_index != run.back().text_object_index) {
    if (!has_digits) return RunKind::kWord;
    return has_long_text_objects ? RunKind::kProbablyCells : RunKind::kProbablyWord;
  }
  // Some producers draw a whole page as one text object.
  const bool has_other_text = std::ranges::any_of(std::array{begin - 1, end}, [&](size_t index) {
    return index < words.size() && words[index].text_object_index == run[0].text_object_index &&
           !words[std::min(index, end - 1)].has_space_after && words[index].text.size() > 1;
  });
  return has_digits && has_other_text ? RunKind::kProbablyWord : RunKind::kWord;
}

// Joins letter-spaced text: "R E N T" is one word. Letter spacing precedes a space character too,
// but so does the padding of a table cell that holds a no-break space. Without a space character
// beside it, a run needs four single characters and narrow gaps.
void JoinSpacedLetters(PageContent& content, bool has_long_text_objects) {
  std::vector<Word>& words = content.words;
  constexpr double kMaxLetterGapEm = 0.24, kMaxGapBesideSpaceEm = 0.55, kMaxKerningEm = 0.07;
  const auto get_gap_em = [&](size_t index) {
    return (words[index].box.left - words[index - 1].box.right) / words[index - 1].font_size;
  };
  const std::vector<bool> is_in_phrase = FindLetterSpacedPhrases(words);
  for (const bool needs_space : {true, false}) {
    const auto continues_run = [&](size_t index) {
      const Word &left = words[index - 1], &right = words[index];
      return !left.has_space_after && (needs_space || !right.starts_cell) &&
             (needs_space ? is_in_phrase[index - 1] && is_in_phrase[index]
                          : IsSingleCharacter(left) && IsSingleCharacter(right)) &&
             std::abs(get_gap_em(index)) < (needs_space ? kMaxGapBesideSpaceEm : kMaxLetterGapEm) &&
             std::abs(right.box.bottom - left.box.bottom) < 0.1 * left.font_size;
    };
    for (size_t begin = 0, end = 1; begin < words.size(); begin = end++) {
      while (end < words.size() && continues_run(end)) ++end;
      if (!needs_space && end - begin >= 4 && words[begin].box.right < words[begin + 1].box.left) {
        const RunKind kind = ClassifyRun(words, begin, end, has_long_text_objects);
        content.has_ambiguous_digits |= kind != RunKind::kWord;
        if (kind == RunKind::kProbablyCells) continue;
      }
      const bool follows_space =
          begin > 0 && words[begin - 1].has_space_after &&
          std::abs(words[begin - 1].box.bottom - words[begin].box.bottom) < words[begin].font_size;
      const double spacing_em = std::max(words[end - 1].gap_before_space,
                                         follows_space ? words[begin - 1].gap_before_space : 0) /
                                words[begin].font_size;
      for (size_t index = begin + 1; index < end; ++index) {
        // Kerning mostly narrows a gap.
        const double excess_em = get_gap_em(index) - spacing_em;
        const bool is_spaced = spacing_em > kMaxKerningEm && excess_em < kMaxKerningEm &&
                               excess_em > -2 * kMaxKerningEm;
        if (needs_space ? is_spaced && !words[index].starts_cell : end - begin >= 4) {
          words[index - 1].box.right = words[index].box.left;
        }
      }
    }
  }
}

// A field that stands on the baseline of its label has its value above that. Lowers such values.
void AlignFieldValues(PageContent& content) {
  for (const Rectangle& field : content.field_boxes) {
    const auto label = std::ranges::find_if(content.words, [&](const Word& word) {
      return word.box.GetCenterX() < field.left &&
             field.left - word.box.right < 2 * word.font_size &&
             std::abs(word.box.bottom - field.bottom) < kMaxRuleThickness &&
             field.GetHeight() < 2 * word.font_size;
    });
    if (label == content.words.end()) continue;
    for (Word& word : content.words) {
      if (field.ContainsCenter(word.box))
        word.box = {word.box.left, label->box.top, word.box.right, label->box.bottom};
    }
  }
}

// Returns the nearest rules on the four sides of `box`, or nothing if it is not in a table's cell.
std::optional<Rectangle> FindCell(std::span<const Rectangle> rules, const Rectangle& box) {
  const double x = box.GetCenterX(), y = box.GetCenterY();
  Rectangle cell{-HUGE_VAL, -HUGE_VAL, HUGE_VAL, HUGE_VAL};
  for (const Rectangle& rule : rules) {
    const double rule_x = rule.GetCenterX(), rule_y = rule.GetCenterY();
    if (rule.IsHorizontal() && rule.ContainsPoint(x, rule_y)) {
      rule_y < y ? cell.top = std::max(cell.top, rule_y)
                 : cell.bottom = std::min(cell.bottom, rule_y);
    } else if (!rule.IsHorizontal() && rule.ContainsPoint(rule_x, y)) {
      rule_x < x ? cell.left = std::max(cell.left, rule_x)
                 : cell.right = std::min(cell.right, rule_x);
    }
  }
  // A table can lack its outer rules. A page's frame is no cell.
  constexpr double kMaxCellWidth = 200;
  if (std::isinf(cell.left) && cell.right - box.right < kMaxCellWidth / 4) cell.left = box.left;
  if (std::isinf(cell.right) && box.left - cell.left < kMaxCellWidth / 4) cell.right = box.right;
  if (std::isinf(cell.top)) cell.top = box.top;
  return cell.GetWidth() < kMaxCellWidth && std::isfinite(cell.bottom) ? std::optional(cell)
                                                                       : std::nullopt;
}

// Moves the text of `rotated` that lies in cells of `main`, such as vertical column headings,
// there. `angle_degrees` turns the coordinates of `rotated` into those of `main`.
void MoveRotatedCells(PageContent& rotated, PageContent& main, int angle_degrees) {
  std::map<std::pair<double, double>, std::vector<Word>> words_by_cell;
  for (const TextRow& row : GroupRows(rotated.words)) {
    for (const auto segment : SplitRow(row, 1)) {
      const auto cell = FindCell(main.rules, RotateRectangle(GetBounds(segment), angle_degrees));
      if (!cell) continue;
      std::ranges::copy(segment,
                        std::back_inserter(words_by_cell[{cell->GetCenterX(), cell->bottom}]));
    }
  }
  std::set<int> moved_draw_indexes;
  for (auto& [cell, words] : words_by_cell) {
    for (const Word& word : words) moved_draw_indexes.insert(word.draw_index);
    Word heading{.box = RotateRectangle(GetBounds(words), angle_degrees),
                 .font_size = words[0].font_size,
                 .has_space_after = true};
    heading.box.top = heading.box.bottom - kCapitalHeightEm * heading.font_size;
    heading.text = JoinParagraphs(FormatLines(GroupRows(std::move(words))));
    if (!heading.text.empty()) main.words.push_back(std::move(heading));
  }
  std::erase_if(rotated.words,
                [&](const Word& word) { return moved_draw_indexes.contains(word.draw_index); });
}

}  // namespace

std::vector<PageContent> BuildPdfWords(const PdfDrawing& drawing) {
  std::map<int, std::vector<Word>> glyphs_by_angle;
  for (const PdfGlyph& glyph : drawing.glyphs) {
    const int right_angle = (glyph.angle_degrees + 45) / 90 * 90;
    const int angle = std::abs(glyph.angle_degrees - right_angle) <= kMaxSkewDegrees
                          ? right_angle % 360
                          : glyph.angle_degrees;
    glyphs_by_angle[angle].push_back(ConvertGlyph(glyph, angle));
  }
  std::vector<std::pair<int, PageContent>> directions;  // With the angle.
  for (auto& [angle, glyphs] : glyphs_by_angle) {
    PageContent content{.page_box = RotateRectangle(drawing.page_box, angle),
                        .words = std::move(glyphs),
                        .tagged_rows = drawing.tagged_rows};
    const auto rotate_boxes = [angle](std::vector<Rectangle> boxes) {
      for (Rectangle& box : boxes) box = RotateRectangle(box, angle);
      return boxes;
    };
    if (angle % 90 == 0) {
      content.rules = rotate_boxes(drawing.rules);
      content.shaded_areas = rotate_boxes(drawing.shaded_areas);
      content.field_boxes = rotate_boxes(drawing.field_boxes);
    }
    RemoveFilledLeaders(content.words);
    ResolveOverprinting(content.words);
    MarkInsertedWords(content);
    const bool has_long_text_objects = HasLongTextObjects(content.words);
    content.words = JoinGlyphs(std::move(content.words));
    AlignFieldValues(content);
    RaiseDropCaps(content);
    MarkNarrowCells(content.words, has_long_text_objects);
    JoinSpacedLetters(content, has_long_text_objects);
    MarkRightToLeftPhrases(content);
    if (!content.words.empty()) directions.emplace_back(angle, std::move(content));
  }
  std::ranges::stable_sort(directions, std::greater(),
                           [](const auto& direction) { return direction.second.words.size(); });
  std::vector<PageContent> contents;
  for (auto& [angle, content] : directions) {
    const int main_angle = directions[0].first;
    if (!contents.empty() && main_angle % 90 == 0 && std::abs(main_angle - angle) % 180 == 90)
      MoveRotatedCells(content, contents[0], main_angle - angle);
    if (!content.words.empty()) contents.push_back(std::move(content));
  }
  return contents;
}

std::vector<ColoredText> ListColoredTexts(std::span<const Word> words) {
  if (words.empty()) return {};
  std::vector<double> font_sizes(words.size());
  std::ranges::transform(words, font_sizes.begin(), &Word::font_size);
  std::ranges::sort(font_sizes);
  const double body_size = font_sizes[font_sizes.size() / 2];
  constexpr double kMaxWordGapEm = 0.6;
  const bool has_spaces = std::ranges::any_of(words, &Word::typed_space_width);
  std::vector<ColoredText> texts;
  const auto are_adjacent = [](const Word& left, const Word& right) {
    return std::abs(right.box.bottom - left.box.bottom) < 0.1 * right.font_size &&
           std::abs(right.box.left - left.box.right) < right.font_size;
  };
  for (size_t begin = 0, end = 1; begin < words.size(); begin = end++) {
    while (end < words.size() && are_adjacent(words[end - 1], words[end])) ++end;
    const std::span<const Word> phrase = words.subspan(begin, end - begin);
    // A heading or a caption has a color of its own.
    const bool has_own_color =
        phrase[0].color != TextColor::kRed &&
        std::ranges::count(phrase, phrase[0].color, &Word::color) == std::ssize(phrase);
    for (const Word& word : phrase) {
      const bool is_explained =
          word.is_deleted || word.is_underlined ||
          (has_own_color && std::abs(word.font_size - body_size) > 0.1 * body_size);
      const double gap = &word == &phrase.back() ? 0 : (&word)[1].box.left - word.box.right;
      const bool ends_cell =
          !word.has_space_after && gap > (has_spaces ? 0.1 : kMaxWordGapEm) * word.font_size;
      texts.push_back({word.text + (ends_cell ? "\t" : " "),
                       is_explained ? TextColor::kPlain : word.color, &word != phrase.data()});
    }
  }
  return texts;
}

}  // namespace seqsplit
