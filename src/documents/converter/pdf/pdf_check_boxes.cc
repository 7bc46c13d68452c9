#include "documents/converter/pdf/pdf_check_boxes.h"

#include <cmath>

namespace seqsplit {
namespace {

using Shape = PdfSmallPath::Shape;

// A page with more is a plan, a chart or outlined text.
constexpr size_t kMaxPathPairCount = 4'000'000;

struct CheckBox {
  Rectangle box;
  Shape shape;
  PdfGlyph* glyph = nullptr;  // If it is the character ☐.
  bool is_checked = false;
  bool is_filled = false;  // A dark shape of its own size covers it.
};

bool HaveSameSize(const Rectangle& first, const Rectangle& second) {
  return std::abs(first.GetWidth() - second.GetWidth()) < 0.15 * first.GetWidth();
}

Rectangle GetGlyphBox(const PdfGlyph& glyph) {
  const Rectangle center = glyph.GetCenter();
  const double radius = kCapitalHeightEm * glyph.font_size / 2;
  return {center.left - radius, center.top - radius, center.left + radius, center.top + radius};
}

std::vector<CheckBox> ListCheckBoxes(PdfDrawing& drawing) {
  std::vector<CheckBox> boxes;
  for (const PdfSmallPath& path : drawing.small_paths) {
    if (path.shape != Shape::kOther && !path.is_filled) boxes.push_back({path.box, path.shape});
  }
  if (boxes.size() * drawing.small_paths.size() > kMaxPathPairCount) return {};
  // The outline of a radio button's dot, and the inner line of a double frame, are no boxes.
  const std::vector<CheckBox> outlines = boxes;
  std::erase_if(boxes, [&](const CheckBox& inner) {
    return std::ranges::any_of(outlines, [&](const CheckBox& outer) {
      return outer.box.GetArea() > inner.box.GetArea() && outer.box.ContainsCenter(inner.box);
    });
  });
  // A browser draws a checked box as a filled one without an outline.
  for (const PdfSmallPath& path : drawing.small_paths) {
    const auto has_same_size = [&](const CheckBox& box) {
      return box.shape == path.shape && HaveSameSize(box.box, path.box);
    };
    const auto contains_path = [&](const CheckBox& box) {
      return box.box.ContainsCenter(path.box);
    };
    const auto is_inner_stroke = [&](const PdfSmallPath& other) {
      return !other.is_filled && other.shape == Shape::kOther && path.box.ContainsCenter(other.box);
    };
    if (path.is_filled && std::ranges::any_of(outlines, has_same_size) &&
        std::ranges::none_of(boxes, contains_path) &&
        std::ranges::any_of(drawing.small_paths, is_inner_stroke)) {
      boxes.push_back({path.box, path.shape});
    }
  }
  for (PdfGlyph& glyph : drawing.glyphs) {
    if (glyph.text == U"☐") boxes.push_back({GetGlyphBox(glyph), Shape::kSquare, &glyph});
  }
  return boxes;
}

// A mark can extend beyond its box, and into another. It belongs to the one that has most of it.
void ApplyMark(const PdfSmallPath& mark, std::span<CheckBox> boxes) {
  const auto count_points = [&](const CheckBox& box) -> size_t {
    if (mark.box.GetIntersection(box.box).GetArea() <= 0) return 0;
    const Rectangle interior{box.box.left + 1, box.box.top + 1, box.box.right - 1,
                             box.box.bottom - 1};
    const bool is_centered =
        box.box.ContainsCenter(mark.box) && mark.box.GetArea() < 4 * box.box.GetArea();
    return is_centered + std::ranges::count_if(mark.points, [&](const Rectangle& point) {
             return interior.ContainsCenter(point);
           });
  };
  const auto box = std::ranges::max_element(boxes, {}, count_points);
  if (box == boxes.end() || count_points(*box) == 0) return;
  const bool is_fill = mark.shape == Shape::kRound && box->shape == Shape::kRound &&
                       mark.box.GetWidth() > 0.85 * box->box.GetWidth();
  (is_fill ? box->is_filled : box->is_checked) = true;
}

void AddSymbol(PdfDrawing& drawing, const Rectangle& box, std::u32string text, int angle_degrees) {
  PdfGlyph glyph{.text = std::move(text),
                 .advance = box.GetWidth(),
                 .font_size = kCheckBoxFontSize,
                 .angle_degrees = angle_degrees};
  const Rectangle offset = glyph.GetCenter();
  glyph.x = box.GetCenterX() - offset.left;
  glyph.y = box.GetCenterY() - offset.top;
  drawing.glyphs.push_back(std::move(glyph));
}

// A tick falls to its vertex, and rises further and wider on the right. A chevron has equal arms,
// and a line chart equal horizontal steps.
bool IsTick(std::vector<Rectangle> vertices) {
  if (vertices.size() != 3) return false;
  if (vertices[0].left > vertices[2].left) std::ranges::reverse(vertices);
  const double fall = vertices[1].top - vertices[0].top, rise = vertices[1].top - vertices[2].top;
  return vertices[0].left < vertices[1].left && vertices[1].left < vertices[2].left && fall > 1 &&
         rise > 1.4 * fall &&
         vertices[2].left - vertices[1].left > 1.2 * (vertices[1].left - vertices[0].left);
}

bool IsCross(const PdfSmallPath& first, const PdfSmallPath& second) {
  const auto is_rising = [](const PdfSmallPath& path) {
    return (path.vertices[0].left < path.vertices[1].left) !=
           (path.vertices[0].top < path.vertices[1].top);
  };
  return first.vertices.size() == 2 && second.vertices.size() == 2 &&
         is_rising(first) != is_rising(second) &&
         first.box.GetIntersection(second.box).GetArea() >
             0.8 * first.box.GetUnion(second.box).GetArea();
}

// Reads the ticks and crosses that stand in a line of text, outside `boxes`, and records other
// icons there, and ticks and crosses elsewhere. If a cross of the page is in no line, its crosses
// are the markers of a chart.
void AddIcons(PdfDrawing& drawing, std::span<const CheckBox> boxes, int angle_degrees) {
  constexpr double kMinIconSide = 4, kMaxIconSide = 24;
  const std::vector<PdfSmallPath>& paths = drawing.small_paths;
  if (paths.size() * (drawing.glyphs.size() + paths.size()) > kMaxPathPairCount) return;
  std::vector<Rectangle> centers;
  for (const PdfGlyph& glyph : drawing.glyphs) {
    if (glyph.text != U" ") centers.push_back(glyph.GetCenter());
  }
  const auto is_in_line = [&](const Rectangle& box) {
    return std::ranges::any_of(centers, [&](const Rectangle& center) {
      return std::abs(center.top - box.GetCenterY()) < std::max(box.GetWidth(), box.GetHeight());
    });
  };
  const bool has_chart_marker =
      std::ranges::adjacent_find(paths, [&](const PdfSmallPath& first, const PdfSmallPath& second) {
        return IsCross(first, second) && !is_in_line(first.box);
      }) != paths.end();
  for (size_t index = 0; index < paths.size(); ++index) {
    const Rectangle& box = paths[index].box;
    const auto [shorter_side, longer_side] = std::minmax({box.GetWidth(), box.GetHeight()});
    const auto is_inside = [&](const Rectangle& center) { return box.ContainsCenter(center); };
    const auto overlaps_path = [&](const CheckBox& other) {
      return other.box.GetIntersection(box).GetArea() > 0;
    };
    if (paths[index].shape != Shape::kOther || shorter_side < kMinIconSide ||
        longer_side > kMaxIconSide || std::ranges::any_of(centers, is_inside) ||
        std::ranges::any_of(boxes, overlaps_path)) {
      continue;
    }
    const bool is_tick = IsTick(paths[index].vertices);
    const bool is_cross = index + 1 < paths.size() && IsCross(paths[index], paths[index + 1]);
    if (!is_in_line(box)) {
      drawing.has_unread_icon |= is_tick || is_cross;
    } else if (is_tick) {
      AddSymbol(drawing, box, U"✓ ", angle_degrees);
    } else if (is_cross && !has_chart_marker) {
      AddSymbol(drawing, box, U"✗ ", angle_degrees);
      ++index;
    } else {
      drawing.has_unread_icon = true;
    }
  }
}

}  // namespace

void AddCheckBox(PdfDrawing& drawing, const Rectangle& box, bool is_checked, int angle_degrees) {
  AddSymbol(drawing, box, is_checked ? U"☒ " : U"☐ ", angle_degrees);
}

// A box is checked if it has a drawing or one mark, such as an X, inside it. With other text
// inside, it is a cell of a form.
void AddDrawnCheckBoxes(PdfDrawing& drawing, int angle_degrees) {
  std::vector<CheckBox> boxes = ListCheckBoxes(drawing);
  for (const PdfSmallPath& path : drawing.small_paths) {
    if (path.is_filled || path.shape == Shape::kOther) ApplyMark(path, boxes);
  }
  const std::vector<CheckBox> all_boxes = boxes;
  std::erase_if(boxes, [&](CheckBox& box) {
    if (box.glyph && box.is_checked) box.glyph->text = U"☒";
    return box.glyph != nullptr;
  });
  const auto is_mark = [](const PdfGlyph& glyph) {
    return std::u32string_view(U"xX×✓✔✕✖✗✘√●■•").contains(glyph.text);
  };
  std::erase_if(boxes, [&](CheckBox& box) {
    const auto is_inside = [&](const PdfGlyph& candidate) {
      return candidate.text != U" " &&
             (box.box.ContainsCenter(candidate.GetCenter()) ||
              (is_mark(candidate) && GetGlyphBox(candidate).GetIntersection(box.box).GetArea() >
                                         0.25 * box.box.GetArea()));
    };
    const auto glyph = std::ranges::find_if(drawing.glyphs, is_inside);
    if (glyph == drawing.glyphs.end()) return false;
    if (!is_mark(*glyph) ||
        (box.shape == Shape::kRound && std::ranges::count_if(drawing.glyphs, is_inside) > 1))
      return true;
    drawing.glyphs.erase(glyph);
    box.is_checked = true;
    return false;
  });
  // Circles are bullets unless one of their size has a mark, or some are filled and others empty.
  for (const CheckBox& box : boxes) {
    bool has_checked = false, has_filled = false, has_empty = false;
    for (const CheckBox& other : boxes) {
      if (other.shape != box.shape || !HaveSameSize(box.box, other.box)) continue;
      has_checked |= other.is_checked;
      const bool is_aligned =
          std::abs(other.box.left - box.box.left) < 1 || std::abs(other.box.top - box.box.top) < 1;
      has_filled |= is_aligned && other.is_filled;
      has_empty |= is_aligned && !other.is_filled;
    }
    if (box.shape == Shape::kSquare || has_checked || (has_filled && has_empty))
      AddCheckBox(drawing, box.box, box.is_checked || box.is_filled, angle_degrees);
  }
  AddIcons(drawing, all_boxes, angle_degrees);
}

}  // namespace seqsplit
