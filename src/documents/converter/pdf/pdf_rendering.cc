#include "documents/converter/pdf/pdf_rendering.h"

#include <GfxFont.h>
#include <GfxState.h>
#include <PDFDoc.h>
#include <Parser.h>
#include <SplashOutputDev.h>
#include <splash/Splash.h>
#include <splash/SplashBitmap.h>
#include <splash/SplashFont.h>
#include <splash/SplashPath.h>
#include <splash/SplashPattern.h>

#include <array>
#include <bit>
#include <cmath>
#include <map>

#include "documents/converter/pdf/pdf_annotations.h"

namespace seqsplit {
namespace {

constexpr double kPixelsPerInch = 96;
constexpr double kMaxPixelCount = 8e6, kMaxSidePixelCount = 20'000;
constexpr int kChannelCount = 3;
constexpr int kMinContrast = 15;  // Of 255, in any channel.
// A large glyph, as in a watermark, is legible with less contrast.
constexpr int kMinLargeGlyphContrast = 5;
constexpr double kMinLargeFontSize = 30;
// The sample points of a probe. The first and the last are its edges.
constexpr std::array kSampleAdvanceShares = {0.2, 0.5, 0.8};
constexpr std::array kSampleHeightsEm = {0.05, 0.2, 0.35, 0.5, 0.65};
constexpr int kMinVisibleSampleCount = 6;  // Two rows, which a thick strike-through leaves.
constexpr int kNoLayer = -1, kMaxLayerIndex = 7;

int ClampPixelIndex(double position, int pixel_count) {
  return position > 0 ? static_cast<int>(std::min(position, pixel_count - 1.0)) : 0;
}

// `x` and `y` are in pixels. A position outside `bitmap` gives the nearest pixel.
const uint8_t* GetPixel(SplashBitmap& bitmap, double x, double y) {
  return bitmap.getDataPtr() +
         ptrdiff_t{bitmap.getRowSize()} * ClampPixelIndex(y, bitmap.getHeight()) +
         ptrdiff_t{kChannelCount} * ClampPixelIndex(x, bitmap.getWidth());
}

bool HaveContrast(const uint8_t* first, const uint8_t* second, int min_contrast = kMinContrast) {
  return !std::equal(first, first + kChannelCount, second,
                     [&](int left, int right) { return std::abs(left - right) < min_contrast; });
}

// Returns a layer index for each of `probes`, such that probes of one layer do not overlap. A
// replacement on a white box would otherwise make the text under the box seem visible.
std::vector<int> AssignLayers(std::span<const GlyphProbe> probes, double pixels_per_point,
                              int width, int height) {
  std::vector<uint8_t> layer_masks(static_cast<size_t>(width) * height);
  std::vector<int> layer_indexes(probes.size(), kNoLayer);
  for (size_t index = 0; index < probes.size(); ++index) {
    if (probes[index].role != GlyphProbe::Role::kText) continue;
    const Rectangle box = probes[index].page_frame.GetProbeBounds();
    const int left = ClampPixelIndex(box.left * pixels_per_point + 0.5, width + 1);
    const int right = ClampPixelIndex(box.right * pixels_per_point + 0.5, width + 1);
    const int top = ClampPixelIndex(box.top * pixels_per_point + 0.5, height + 1);
    const int bottom = ClampPixelIndex(box.bottom * pixels_per_point + 0.5, height + 1);
    uint8_t used_layers = 0;
    for (int y = top; y < bottom; ++y) {
      for (int x = left; x < right; ++x) used_layers |= layer_masks[y * width + x];
    }
    layer_indexes[index] = std::min(std::countr_one(used_layers), kMaxLayerIndex);
    for (int y = top; y < bottom; ++y) {
      for (int x = left; x < right; ++x) layer_masks[y * width + x] |= 1 << layer_indexes[index];
    }
  }
  return layer_indexes;
}

void AppendQuadrilateral(SplashPath& path, const GlyphFrame& frame,
                         double bottom_em = kSampleHeightsEm.front(),
                         double top_em = kSampleHeightsEm.back(),
                         double margin_share = kSampleAdvanceShares.front()) {
  const Rectangle start = frame.GetPoint(margin_share, bottom_em);
  path.moveTo(start.left, start.top);
  for (const Rectangle& point :
       {frame.GetPoint(1 - margin_share, bottom_em), frame.GetPoint(1 - margin_share, top_em),
        frame.GetPoint(margin_share, top_em)}) {
    path.lineTo(point.left, point.top);
  }
  path.close();
}

void AppendSubpath(GfxState& state, const GfxSubpath& subpath) {
  state.moveTo(subpath.getX(0), subpath.getY(0));
  for (int index = 1; index < subpath.getNumPoints(); ++index) {
    if (subpath.getCurve(index)) {
      state.curveTo(subpath.getX(index), subpath.getY(index), subpath.getX(index + 1),
                    subpath.getY(index + 1), subpath.getX(index + 2), subpath.getY(index + 2));
      index += 2;
    } else {
      state.lineTo(subpath.getX(index), subpath.getY(index));
    }
  }
  if (subpath.isClosed()) state.closePath();
}

// Returns whether the procedure of a glyph only states its width.
bool IsType3GlyphBlank(Gfx8BitFont& font, CharCode code) {
  Object procedure = font.getCharProc(static_cast<int>(code));
  if (!procedure.isStream()) return false;
  Parser parser(nullptr, &procedure, /*allowStreamsA=*/false);
  for (Object token = parser.getObj(); !token.isEOF(); token = parser.getObj()) {
    if (token.isCmd() && !token.isCmd("d0") && !token.isCmd("d1")) return false;
  }
  return true;
}

// The objects that are filled with magenta, which shows where nothing covers them.
enum class MarkedObjects : uint8_t { kNone, kProbes, kImages };

// Renders a page with the probes of one layer in place of its text.
class ProbeRenderer : public SplashOutputDev {
 public:
  ProbeRenderer(SplashColorPtr paper_color, bool marks_probes)
      : SplashOutputDev(splashModeRGB8, 1, false, paper_color), marks_probes_(marks_probes) {}

  // Call this for every glyph of the page, in the order of drawing.
  void AddProbe(const GlyphProbe& probe, bool is_rendered) {
    probes_by_key_.emplace(probe.key, is_rendered ? &probe : nullptr);
  }

  bool interpretType3Chars() override { return false; }

  void drawChar(GfxState* state, double x, double y, double, double, double, double, CharCode code,
                int, const Unicode*, int) override {
    enum RenderMode : uint8_t { kFill, kStroke, kFillAndStroke, kInvisible, kFirstClipMode };
    const bool is_clip_path = state->getRender() >= kFirstClipMode;
    if (is_clip_path && !clip_path_) clip_path_ = std::make_unique<SplashPath>();
    const auto entry = probes_by_key_.lower_bound({x, y, code});
    if (entry == probes_by_key_.end() || entry->first != GlyphProbe::Key(x, y, code)) return;
    const GlyphProbe* probe = probes_by_key_.extract(entry).mapped();
    if (!probe || (probe->needs_outline && IsGlyphBlank(*state, code))) return;
    if (is_clip_path) AppendQuadrilateral(*clip_path_, probe->user_frame);
    Splash& rasterizer = *getSplash();
    // A probe fills every pixel that it touches.
    const bool has_antialiasing = rasterizer.getVectorAntialias();
    rasterizer.setVectorAntialias(false);
    const bool has_stroke_adjustment = rasterizer.getStrokeAdjust();
    rasterizer.setStrokeAdjust(false);
    const auto fill_quadrilateral = [&](auto... extents) {
      SplashPath path;
      AppendQuadrilateral(path, probe->user_frame, extents...);
      if (marks_probes_ && probe->role == GlyphProbe::Role::kText) {
        FillWithMagenta(path);
      } else {
        rasterizer.fill(&path, false);
      }
    };
    const int mode = state->getRender() % kFirstClipMode;
    if (probe->role == GlyphProbe::Role::kBackground) fill_quadrilateral(-0.2, 0.8, 0.0);
    if (mode == kFill || mode == kFillAndStroke) fill_quadrilateral();
    if (mode == kStroke || mode == kFillAndStroke) {
      rasterizer.saveState();
      rasterizer.setFillPattern(rasterizer.getStrokePattern()->copy());
      rasterizer.setFillAlpha(state->getStrokeOpacity());
      // With two colors, each has enough sample points to make the glyph visible.
      fill_quadrilateral(mode == kStroke ? kSampleHeightsEm.front() : kSampleHeightsEm[3]);
      rasterizer.restoreState();
    }
    rasterizer.setStrokeAdjust(has_stroke_adjustment);
    rasterizer.setVectorAntialias(has_antialiasing);
  }

  // Splash needs over 3 KB for each subpath of a stroke, so a large path is stroked in batches.
  void stroke(GfxState* state) override {
    constexpr int kBatchSubpathCount = 1000;
    if (state->getPath()->getNumSubpaths() <= kBatchSubpathCount) {
      SplashOutputDev::stroke(state);
      return;
    }
    const std::unique_ptr<const GfxPath> path(state->getPath()->copy());
    state->clearPath();
    for (int index = 0; index < path->getNumSubpaths(); ++index) {
      AppendSubpath(*state, *path->getSubpath(index));
      if ((index + 1) % kBatchSubpathCount != 0 && index + 1 < path->getNumSubpaths()) continue;
      SplashOutputDev::stroke(state);
      state->clearPath();
    }
    state->setPath(path->copy());  // It can also be a clip path.
  }

  void endTextObject(GfxState*) override {
    if (clip_path_) getSplash()->clipToPath(clip_path_.get(), false);
    clip_path_.reset();
  }

 protected:
  void FillWithMagenta(SplashPath& path) {
    SplashColor magenta = {255, 0, 255};
    getSplash()->saveState();
    getSplash()->setFillPattern(new SplashSolidColor(magenta));
    getSplash()->fill(&path, false);
    getSplash()->restoreState();
  }

 private:
  // Returns false for a font that is not embedded, or that cannot be loaded.
  bool IsGlyphBlank(GfxState& state, CharCode code) {
    GfxFont& font = *state.getFont();
    const auto [entry, is_new] = is_blank_by_glyph_.try_emplace({*font.getID(), code});
    if (!is_new) return entry->second;
    if (font.getType() == fontType3) {
      entry->second = IsType3GlyphBlank(static_cast<Gfx8BitFont&>(font), code);
    } else if (Ref file_id{}; font.getEmbeddedFontID(&file_id)) {
      doUpdateFont(&state);
      SplashFont* rasterizer_font = getCurrentFont();
      const std::unique_ptr<SplashPath> outline(
          rasterizer_font ? rasterizer_font->getGlyphPath(static_cast<int>(code)) : nullptr);
      entry->second = outline && outline->getLength() == 0;
    }
    return entry->second;
  }

  bool marks_probes_;
  std::map<std::pair<Ref, CharCode>, bool> is_blank_by_glyph_;
  // A counter would not identify a glyph, because Splash draws the cell of a pattern only once.
  std::multimap<GlyphProbe::Key, const GlyphProbe*> probes_by_key_;
  std::unique_ptr<SplashPath> clip_path_;
};

// Renders a page with a magenta rectangle in place of each image.
class ImageAreaRenderer : public ProbeRenderer {
 public:
  explicit ImageAreaRenderer(SplashColorPtr paper_color) : ProbeRenderer(paper_color, false) {}

  // The methods of OutputDev skip the data of an inline image.
  void drawImageMask(GfxState* state, Object* reference, Stream* stream, int width, int height,
                     bool inverts, bool interpolates, bool is_inline) override {
    FillImageArea();
    // NOLINTNEXTLINE(bugprone-parent-virtual-call)
    OutputDev::drawImageMask(state, reference, stream, width, height, inverts, interpolates,
                             is_inline);
  }

  void drawImage(GfxState* state, Object* reference, Stream* stream, int width, int height,
                 GfxImageColorMap* colors, bool interpolates, const int* mask_colors,
                 bool is_inline) override {
    FillImageArea();
    // NOLINTNEXTLINE(bugprone-parent-virtual-call)
    OutputDev::drawImage(state, reference, stream, width, height, colors, interpolates, mask_colors,
                         is_inline);
  }

  void drawMaskedImage(GfxState*, Object*, Stream*, int, int, GfxImageColorMap*, bool, Stream*, int,
                       int, bool, bool) override {
    FillImageArea();
  }

  void drawSoftMaskedImage(GfxState*, Object*, Stream*, int, int, GfxImageColorMap*, bool, Stream*,
                           int, int, GfxImageColorMap*, bool) override {
    FillImageArea();
  }

 private:
  void FillImageArea() {
    SplashPath unit_square;
    AppendQuadrilateral(unit_square, {.advance_x = 1, .em_y = 1}, 0, 1, 0);
    FillWithMagenta(unit_square);
  }
};

}  // namespace

Rectangle GlyphFrame::GetProbeBounds() const {
  const double left = kSampleAdvanceShares.front(), right = kSampleAdvanceShares.back();
  const double bottom = kSampleHeightsEm.front(), top = kSampleHeightsEm.back();
  return GetPoint(left, bottom)
      .GetUnion(GetPoint(right, bottom))
      .GetUnion(GetPoint(left, top))
      .GetUnion(GetPoint(right, top));
}

PageRendering::PageRendering(PDFDoc& pdf, int page_number, std::span<const GlyphProbe> probes,
                             bool has_paint_after_image)
    : is_probe_visible_(probes.size(), true) {
  const double width = pdf.getPageCropWidth(page_number),
               height = pdf.getPageCropHeight(page_number);
  pixels_per_point_ =
      std::min({kPixelsPerInch / kPointsPerInch, std::sqrt(kMaxPixelCount / (width * height)),
                kMaxSidePixelCount / std::max(width, height)});
  const auto render_page = [&](const auto& is_in_layer, MarkedObjects marked_objects) {
    SplashColor white = {255, 255, 255};
    const std::unique_ptr<ProbeRenderer> renderer =
        marked_objects == MarkedObjects::kImages
            ? std::make_unique<ImageAreaRenderer>(white)
            : std::make_unique<ProbeRenderer>(white, marked_objects == MarkedObjects::kProbes);
    for (size_t index = 0; index < probes.size(); ++index) {
      const GlyphProbe::Role role = probes[index].role;
      renderer->AddProbe(probes[index],
                         role == GlyphProbe::Role::kBackground ||
                             (role == GlyphProbe::Role::kText && is_in_layer(index)));
    }
    renderer->startDoc(&pdf);
    const double resolution = pixels_per_point_ * kPointsPerInch;
    pdf.displayPage(renderer.get(), page_number, resolution, resolution, /*rotate=*/0,
                    /*useMediaBox=*/false, /*crop=*/true, /*printing=*/false, nullptr, nullptr,
                    ShouldRenderAnnotation);
    return std::unique_ptr<SplashBitmap>(renderer->takeBitmap());
  };
  background_ = render_page([](size_t) { return false; }, MarkedObjects::kNone);
  const int column_count = background_->getWidth(), row_count = background_->getHeight();
  const auto update_visibility = [&](const auto& is_in_layer, MarkedObjects marked_objects) {
    std::unique_ptr<SplashBitmap> bitmap;
    for (size_t index = 0; index < probes.size(); ++index) {
      if (!is_in_layer(index)) continue;
      if (!bitmap) bitmap = render_page(is_in_layer, marked_objects);
      const GlyphFrame& frame = probes[index].page_frame;
      const int min_contrast = std::hypot(frame.em_x, frame.em_y) >= kMinLargeFontSize
                                   ? kMinLargeGlyphContrast
                                   : kMinContrast;
      int visible_count = 0;
      for (const double advance_share : kSampleAdvanceShares) {
        for (const double height_em : kSampleHeightsEm) {
          const Rectangle point = frame.GetPoint(advance_share, height_em);
          const double x = point.left * pixels_per_point_, y = point.top * pixels_per_point_;
          visible_count +=
              x >= 0 && x < column_count && y >= 0 && y < row_count &&
              HaveContrast(GetPixel(*bitmap, x, y), GetPixel(*background_, x, y), min_contrast);
        }
      }
      is_probe_visible_[index] = visible_count >= kMinVisibleSampleCount;
    }
  };
  const std::vector<int> layer_indexes =
      AssignLayers(probes, pixels_per_point_, column_count, row_count);
  for (int layer_index = 0; std::ranges::count(layer_indexes, layer_index) > 0; ++layer_index) {
    const auto is_in_layer = [&](size_t index) { return layer_indexes[index] == layer_index; };
    update_visibility(is_in_layer, MarkedObjects::kNone);
    // A glyph over an image of itself changes few pixels, although it is legible.
    const auto can_be_on_own_image = [&](size_t index) {
      const GlyphFrame& frame = probes[index].page_frame;
      if (!is_in_layer(index) || is_probe_visible_[index] || !HasGlyphLikeBackground(frame))
        return false;
      // A box behind one narrow glyph resembles a stem, so a neighbor must be on an image too.
      const auto neighbors = probes.first(std::min(index + 3, probes.size()))
                                 .subspan(index - std::min<size_t>(index, 2));
      return std::ranges::any_of(neighbors, [&](const GlyphProbe& neighbor) {
        const GlyphFrame& other = neighbor.page_frame;
        return &other != &frame && HasGlyphLikeBackground(other) &&
               std::hypot(other.x - frame.x, other.y - frame.y) <
                   std::hypot(frame.em_x, frame.em_y);
      });
    };
    update_visibility(can_be_on_own_image, MarkedObjects::kProbes);
  }
  if (!has_paint_after_image) return;
  update_visibility(
      [&](size_t index) { return probes[index].role == GlyphProbe::Role::kUnpainted; },
      MarkedObjects::kImages);
}

// Returns whether the color changes along both the left and the right half of the glyph. The edge
// of a box changes it in at most one.
bool PageRendering::HasGlyphLikeBackground(const GlyphFrame& frame) const {
  constexpr double kMaxNarrowAdvanceEm = 0.4;
  const bool is_narrow = std::hypot(frame.advance_x, frame.advance_y) <
                         kMaxNarrowAdvanceEm * std::hypot(frame.em_x, frame.em_y);
  const double margin_share = is_narrow ? 0 : kSampleAdvanceShares.front();
  return std::ranges::any_of(kSampleHeightsEm, [&](double height_em) {
    const Rectangle center = frame.GetPoint(0.5, height_em);
    return !HasUniformColor(center.GetUnion(frame.GetPoint(margin_share, height_em))) &&
           !HasUniformColor(center.GetUnion(frame.GetPoint(1 - margin_share, height_em)));
  });
}

PageRendering::~PageRendering() = default;

bool PageRendering::HasUniformColor(const Rectangle& area) const {
  const int left = ClampPixelIndex(area.left * pixels_per_point_, background_->getWidth());
  const int right = ClampPixelIndex(area.right * pixels_per_point_, background_->getWidth());
  const int top = ClampPixelIndex(area.top * pixels_per_point_, background_->getHeight());
  const int bottom = ClampPixelIndex(area.bottom * pixels_per_point_, background_->getHeight());
  const uint8_t* first_pixel = GetPixel(*background_, left, top);
  for (int y = top; y <= bottom; ++y) {
    for (int x = left; x <= right; ++x) {
      if (HaveContrast(first_pixel, GetPixel(*background_, x, y))) return false;
    }
  }
  return true;
}

bool PageRendering::HasDarkCenter(const Rectangle& area) const {
  const uint8_t* pixel = GetPixel(*background_, area.GetCenterX() * pixels_per_point_,
                                  area.GetCenterY() * pixels_per_point_);
  return *std::min_element(pixel, pixel + kChannelCount) < 128;
}

}  // namespace seqsplit
