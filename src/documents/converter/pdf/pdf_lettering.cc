#include "documents/converter/pdf/pdf_lettering.h"

#include <allheaders.h>

#include <algorithm>
#include <complex>
#include <future>
#include <numbers>
#include <ranges>

#include "documents/converter/image/ocr.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxShapeCount = 5;  // Of a file. Further ones are a chart's or a map's.
constexpr int kLetterHeight = 48, kPolygonWidth = 32, kMargin = 16, kMaxWidth = 4000;  // In pixels.

std::complex<double> RotatePoint(const Rectangle& point, std::complex<double> rotation) {
  return std::complex(point.left, point.top) * rotation;
}

std::complex<double> GetRotation(int degrees) {
  return std::polar(1.0, degrees * std::numbers::pi / 180);
}

Rectangle GetRotatedBounds(const PdfLettering& lettering, int degrees) {
  const std::complex rotation = GetRotation(degrees);
  Rectangle bounds{HUGE_VAL, HUGE_VAL, -HUGE_VAL, -HUGE_VAL};
  for (const Rectangle& point : lettering.polygons | std::views::join) {
    const std::complex rotated = RotatePoint(point, rotation);
    bounds = bounds.GetUnion(Rectangle::MakePoint(rotated.real(), rotated.imag()));
  }
  return bounds;
}

// Returns `lettering` as a horizontal line of black text, or null if it is too long.
Image RenderLettering(const PdfLettering& lettering) {
  const int degrees = std::ranges::min(std::views::iota(-89, 91), {}, [&](int candidate) {
    return GetRotatedBounds(lettering, candidate).GetHeight();
  });
  const Rectangle bounds = GetRotatedBounds(lettering, degrees);
  const double scale = kLetterHeight / bounds.GetHeight();
  // A watermark is stretched to fill its box, whatever the number of its letters.
  const double text_width = kPolygonWidth * static_cast<double>(lettering.polygons.size());
  if (text_width > kMaxWidth || !(bounds.GetHeight() > 0)) return nullptr;
  const double x_scale = text_width / bounds.GetWidth();
  const int width = static_cast<int>(text_width) + 2 * kMargin;
  Image image(pixCreate(width, kLetterHeight + 2 * kMargin, 8));
  if (!image) throw std::bad_alloc();
  pixSetAll(image.get());
  pixSetResolution(image.get(), kOcrPixelsPerInch, kOcrPixelsPerInch);
  // The even-odd rule: each pair of crossings of a pixel row encloses ink.
  const std::complex rotation = GetRotation(degrees);
  for (int row = 0; row < kLetterHeight; ++row) {
    const double y = bounds.top + (row + 0.5) / scale;
    std::vector<int> columns;
    for (const std::vector<Rectangle>& polygon : lettering.polygons) {
      for (size_t index = 0; index < polygon.size(); ++index) {
        const std::complex start = RotatePoint(polygon[index], rotation);
        const std::complex end = RotatePoint(polygon[(index + 1) % polygon.size()], rotation);
        if ((start.imag() < y) == (end.imag() < y)) continue;
        const std::complex step = end - start;
        const double x = start.real() + step.real() * (y - start.imag()) / step.imag();
        columns.push_back(static_cast<int>(std::lround(x_scale * (x - bounds.left))));
      }
    }
    std::ranges::sort(columns);
    for (size_t index = 1; index < columns.size(); index += 2) {
      pixRasterop(image.get(), kMargin + columns[index - 1], kMargin + row,
                  columns[index] - columns[index - 1], 1, PIX_CLR, nullptr, 0, 0);
    }
  }
  return image;
}

std::optional<std::string> RecognizeLettering(const PdfLettering& lettering) {
  Image image = RenderLettering(lettering);
  if (!image) return std::nullopt;
  constexpr double kPointsPerPixel = kPointsPerInch / kOcrPixelsPerInch;
  const Rectangle box{0, 0, kPointsPerPixel * pixGetWidth(image.get()),
                      kPointsPerPixel * pixGetHeight(image.get())};
  const Result<RegionRecognizer> recognize_region = CreateRegionRecognizer(std::move(image));
  if (!recognize_region) return std::nullopt;
  const RegionText result = (*recognize_region)({.box = box});
  // Equal shapes, as in a chart or an ornament, can resemble one letter.
  if (!result.is_confident ||
      result.text.find_first_not_of({result.text[0], ' '}) == std::string::npos)
    return std::nullopt;
  return result.text;
}

}  // namespace

std::optional<std::string> LetteringReader::ReadText(const PdfLettering& lettering,
                                                     const PdfDrawing& drawing) {
  constexpr double kMaxCoveredShare = 0.02;
  const Rectangle bounds = GetRotatedBounds(lettering, 0);
  const auto can_cover = [&](const std::pair<Rectangle, size_t>& area) {
    return area.first.GetIntersection(bounds).GetArea() > kMaxCoveredShare * bounds.GetArea();
  };
  if (lettering.is_white || !drawing.page_box.ContainsCenter(bounds) ||
      std::ranges::any_of(drawing.painted_areas | std::views::drop(lettering.painted_area_count),
                          can_cover))
    return std::nullopt;
  std::vector<size_t> shape(lettering.polygons.size());
  std::ranges::transform(lettering.polygons, shape.begin(), std::ranges::size);
  if (!texts_by_shape_.contains(shape)) {
    if (texts_by_shape_.size() == kMaxShapeCount) return std::nullopt;
    // The recognizer lowers the priority of its thread.
    texts_by_shape_[shape] =
        std::async(std::launch::async, RecognizeLettering, std::cref(lettering)).get();
  }
  return texts_by_shape_[shape];
}

}  // namespace seqsplit
