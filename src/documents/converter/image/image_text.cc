// Reads JPEG, PNG and TIFF files with OCR.

#include <allheaders.h>

#include <atomic>
#include <cmath>
#include <numeric>

#include "documents/converter/formats.h"
#include "documents/converter/image/ocr.h"
#include "documents/converter/layout/page_text.h"

namespace seqsplit {
namespace {

constexpr size_t kSignatureBytes = 12;  // Leptonica reads this many.
constexpr double kPageWidthInches = 8.5;
constexpr double kScreenPixelsPerInch = 96;

// Returns `source` in gray at about kOcrPixelsPerInch. The resolution in a file is often a default,
// so it gives only the aspect ratio of a fax's pixels, and the image counts as a page or a
// screenshot.
Image NormalizeImage(const Image& source) {
  if (!source) return nullptr;
  const Image opaque(pixRemoveAlpha(source.get()));
  const Image gray(pixConvertTo8(opaque.get(), 0));
  if (!gray) return nullptr;
  const double x_resolution = pixGetXRes(gray.get()), y_resolution = pixGetYRes(gray.get());
  const double aspect_ratio =
      x_resolution > 0 && y_resolution > 0 ? x_resolution / y_resolution : 1;
  const double width = pixGetWidth(gray.get()), height = pixGetHeight(gray.get()) * aspect_ratio;
  const double resolution = std::max(width / kPageWidthInches, kScreenPixelsPerInch);
  const double scale =
      std::min(kOcrPixelsPerInch / resolution, std::sqrt(kMaxOcrPixelCount / (width * height)));
  Image image(
      pixScale(gray.get(), static_cast<float>(scale), static_cast<float>(scale * aspect_ratio)));
  const auto scaled_resolution = static_cast<int>(resolution * scale);
  pixSetResolution(image.get(), scaled_resolution, scaled_resolution);
  return image;
}

// Returns whether the chain of image file directories has a link to a directory outside `bytes`.
// Leptonica counts the pages before it, and reports no error.
bool IsTiffTruncated(std::string_view bytes, int page_count) {
  constexpr size_t kEntryBytes = 12;
  const auto read_integer = [&](size_t offset, size_t byte_count) {
    size_t value = 0;
    for (size_t index = 0; index < byte_count; ++index) {
      const size_t position = offset + (bytes[0] == 'M' ? index : byte_count - 1 - index);
      value = value << 8 | (position < bytes.size() ? static_cast<uint8_t>(bytes[position]) : 0xFF);
    }
    return value;
  };
  size_t offset = read_integer(4, 4);
  for (int index = 0; index < page_count && offset != 0; ++index)
    offset = read_integer(offset + 2 + kEntryBytes * read_integer(offset, 2), 4);
  return offset != 0;
}

}  // namespace

bool IsSmallPicture(std::string_view bytes) {
  constexpr int64_t kMaxPixelCount = 100'000;
  int width = 0, height = 0;
  return bytes.size() >= kSignatureBytes &&
         pixReadHeaderMem(reinterpret_cast<const l_uint8*>(bytes.data()), bytes.size(), nullptr,
                          &width, &height, nullptr, nullptr, nullptr) == 0 &&
         int64_t{width} * height <= kMaxPixelCount;
}

Result<Document> ExtractImageText(std::string_view bytes) {
  const auto* data = reinterpret_cast<const l_uint8*>(bytes.data());
  const bool is_tiff = bytes.starts_with("II") || bytes.starts_with("MM");
  if (bytes.size() < kSignatureBytes || pixReadHeaderMem(data, bytes.size(), nullptr, nullptr,
                                                         nullptr, nullptr, nullptr, nullptr) != 0) {
    return MakeError(ErrorCode::kDataCorrupt, "The image is damaged or incomplete.");
  }
  int page_count = 1;
  if (is_tiff) {
    const std::unique_ptr<FILE, int (*)(FILE*)> stream(fopenReadFromMemory(data, bytes.size()),
                                                       fclose);
    tiffGetCount(stream.get(), &page_count);
  }
  std::atomic<bool> has_damaged_page = false;
  const auto load_image = [&](int index) {
    Image image = NormalizeImage(Image(is_tiff ? pixReadMemTiff(data, bytes.size(), index)
                                               : pixReadMem(data, bytes.size())));
    if (!image) has_damaged_page = true;
    return image;
  };
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<OcrPage> recognized_pages,
                            RecognizePages(page_count, load_image));
  std::vector<int> page_numbers(page_count);
  std::iota(page_numbers.begin(), page_numbers.end(), 1);
  Document document;
  if (is_tiff && IsTiffTruncated(bytes, page_count)) {
    AddWarning(document, fmt::format("The image is damaged or incomplete. Answers do not cover the "
                                     "pages after page {}.",
                                     page_count));
  }
  AddOcrWarnings(document, recognized_pages, page_numbers);
  std::vector<std::vector<PageContent>> pages(page_count);
  for (int index = 0; index < page_count; ++index)
    pages[index].push_back(std::move(recognized_pages[index].content));
  document.text = FormatPages(std::move(pages), document);
  RenderDocumentMarks(document);
  if (document.text.empty() && !has_damaged_page)
    return MakeError(ErrorCode::kDataCorrupt, "OCR found no legible text in the picture.");
  if (document.text.empty())
    return MakeError(ErrorCode::kDataCorrupt, "The image is damaged or incomplete.");
  return document;
}

}  // namespace seqsplit
