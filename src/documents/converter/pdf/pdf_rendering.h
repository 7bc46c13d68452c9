#pragma once

// Visibility on a PDF page, from renderings with and without its text. Each glyph is rendered as a
// solid quadrilateral, its probe, so the result depends on neither its shape nor installed fonts.
// A letter or digit whose embedded glyph is blank has no probe.

#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "documents/converter/layout/page_content.h"

class PDFDoc;
class SplashBitmap;

namespace seqsplit {

// The origin, advance vector and upward em vector of a glyph.
struct GlyphFrame {
  double x = 0, y = 0, advance_x = 0, advance_y = 0, em_x = 0, em_y = 0;

  Rectangle GetPoint(double advance_share, double height_em) const {
    return Rectangle::MakePoint(x + advance_share * advance_x + height_em * em_x,
                                y + advance_share * advance_y + height_em * em_y);
  }
  Rectangle GetProbeBounds() const;
};

struct GlyphProbe {
  using Key = std::tuple<double, double, unsigned>;  // x, y and code of OutputDev::drawChar.
  // kBackground is for a solid glyph, which is in every rendering because it can cover others.
  enum class Role : uint8_t { kUnpainted, kText, kBackground };

  Key key;
  GlyphFrame user_frame, page_frame;
  Role role = Role::kText;
  bool needs_outline =
      false;  // It is a letter or digit with an advance, so a blank glyph hides it.
};

class PageRendering {
 public:
  // Renders the page once without text, and once for each set of `probes` that do not overlap.
  // `has_paint_after_image` adds a rendering for the probes with Role::kUnpainted.
  PageRendering(PDFDoc& pdf, int page_number, std::span<const GlyphProbe> probes,
                bool has_paint_after_image);
  ~PageRendering();

  // Returns false if the probe has Role::kText and leaves most of its pixels unchanged, or has
  // Role::kUnpainted and a path or an annotation covers the image at its position.
  bool IsProbeVisible(size_t probe_index) const { return is_probe_visible_[probe_index]; }

  // Both describe the rendering without text. `area` is in points.
  bool HasUniformColor(const Rectangle& area) const;
  bool HasDarkCenter(const Rectangle& area) const;

 private:
  bool HasGlyphLikeBackground(const GlyphFrame& frame) const;

  double pixels_per_point_;
  std::unique_ptr<SplashBitmap> background_;
  std::vector<bool> is_probe_visible_;
};

}  // namespace seqsplit
