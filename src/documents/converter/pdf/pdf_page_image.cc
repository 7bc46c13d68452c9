#include "documents/converter/pdf/pdf_page_image.h"

#include <PDFDoc.h>
#include <SplashOutputDev.h>
#include <TextOutputDev.h>
#include <allheaders.h>
#include <glib.h>
#include <splash/SplashBitmap.h>

#include <cmath>
#include <complex>
#include <numbers>

#include "documents/converter/pdf/pdf_text.h"

namespace seqsplit {
namespace {

constexpr double kLongSidePixelCount = 1800;
constexpr int kJpegQuality = 85;
constexpr size_t kMaxHeaderOffset = 1024;  // Poppler's limit.
constexpr double kDescentEm = 0.2;

void DisplayPage(PDFDoc& pdf, OutputDev& device, int page_number, double resolution) {
  pdf.displayPage(&device, page_number, resolution, resolution, /*rotate=*/0,
                  /*useMediaBox=*/false, /*crop=*/true, /*printing=*/false);
}

Image RenderColorImage(PDFDoc& pdf, int page_number, double resolution) {
  SplashColor white = {255, 255, 255};
  SplashOutputDev renderer(splashModeRGB8, /*bitmapRowPadA=*/1, /*reverseVideoA=*/false, white);
  renderer.startDoc(&pdf);
  DisplayPage(pdf, renderer, page_number, resolution);
  SplashBitmap& bitmap = *renderer.getBitmap();
  Image image(pixCreate(bitmap.getWidth(), bitmap.getHeight(), 32));
  if (!image) throw std::bad_alloc();
  const unsigned char* color = bitmap.getDataPtr();
  for (int index = 0; index < bitmap.getWidth() * bitmap.getHeight(); ++index, color += 3)
    composeRGBPixel(color[0], color[1], color[2], pixGetData(image.get()) + index);
  return image;
}

std::string EncodeJpegBase64(const Image& image) {
  l_uint8* data = nullptr;
  size_t byte_count = 0;
  if (pixWriteMemJpeg(&data, &byte_count, image.get(), kJpegQuality, /*progressive=*/0) != 0)
    throw std::bad_alloc();
  const std::unique_ptr<l_uint8, decltype(&lept_free)> jpeg(data, lept_free);
  return std::unique_ptr<char, decltype(&g_free)>(g_base64_encode(data, byte_count), g_free).get();
}

PageWord ScaleWord(const std::string& text, const Rectangle& box, double pixels_per_point) {
  const auto scale = [&](double points) {
    return static_cast<int>(std::lround(points * pixels_per_point));
  };
  return {text, scale(box.left), scale(box.top), scale(box.right), scale(box.bottom)};
}

std::vector<PageWord> ListTextWords(PDFDoc& pdf, int page_number, double pixels_per_point) {
  TextOutputDev device(nullptr, /*physLayoutA=*/false, /*fixedPitchA=*/0, /*rawOrderA=*/false,
                       /*append=*/false);
  DisplayPage(pdf, device, page_number, kPointsPerInch);
  const std::unique_ptr<TextWordList> word_list = device.makeWordList();
  std::vector<PageWord> words;
  for (int index = 0; index < word_list->getLength(); ++index) {
    const TextWord& word = *word_list->get(index);
    const std::unique_ptr<GooString> text(word.getText());
    Rectangle box;
    word.getBBox(&box.left, &box.top, &box.right, &box.bottom);
    words.push_back(ScaleWord(text->toStr(), box, pixels_per_point));
  }
  return words;
}

Result<std::vector<PageWord>> RecognizeWords(PDFDoc& pdf, int page_number,
                                             double pixels_per_point) {
  const int resolution = ChooseOcrResolution(pdf, page_number);
  const Image image(pixConvertRGBToLuminance(RenderColorImage(pdf, page_number, resolution).get()));
  if (!image) throw std::bad_alloc();
  pixSetResolution(image.get(), resolution, resolution);
  // RecognizePages would rotate the image in the same way, but does not return the angle.
  float skew_degrees = 0;
  Image deskewed(pixFindSkewAndDeskew(image.get(), /*redsearch=*/0, &skew_degrees, nullptr));
  const auto inverse_rotation =
      std::polar(1.0, deskewed == image ? 0 : -skew_degrees * std::numbers::pi / 180);
  const auto page_center =
      std::complex<double>(pixGetWidth(image.get()), pixGetHeight(image.get())) *
      (kPointsPerInch / resolution / 2);
  const auto take_image = [&](int) { return std::move(deskewed); };
  SEQSPLIT_ASSIGN_OR_RETURN(const std::vector<OcrPage> pages, RecognizePages(1, take_image));
  std::vector<PageWord> words;
  if (pages.front().is_rotated) return words;
  for (const Word& word : pages.front().content.words) {
    const auto offset = std::complex(word.box.GetCenterX(), word.box.GetCenterY()) - page_center;
    const auto shift = offset * inverse_rotation - offset;
    const Rectangle box{word.box.left + shift.real(), word.box.top + shift.imag(),
                        word.box.right + shift.real(),
                        word.box.bottom + shift.imag() + kDescentEm * word.font_size};
    words.push_back(ScaleWord(word.text, box, pixels_per_point));
  }
  return words;
}

}  // namespace

Result<PageImage> RenderPdfPageImage(std::string_view bytes, const PageRequest& request) {
  if (!bytes.substr(0, kMaxHeaderOffset).contains("%PDF-"))
    return MakeError(ErrorCode::kUnsupported, "Only the pages of a PDF can be rendered.");
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<PDFDoc> pdf, OpenReadablePdf(bytes));
  const int number = request.page_number;
  PageImage page{.page_count = pdf->getNumPages()};
  if (number < 1 || number > page.page_count) {
    return MakeError(ErrorCode::kNotFound, "The PDF has no page {}; its last page is {}.", number,
                     page.page_count);
  }
  if (pdf->getPage(number) == nullptr)
    return MakeError(ErrorCode::kDataCorrupt, "Page {} of the PDF is damaged.", number);
  const double pixels_per_point =
      kLongSidePixelCount /
      std::max({pdf->getPageCropWidth(number), pdf->getPageCropHeight(number), kPointsPerInch});
  page.jpeg_base64 =
      EncodeJpegBase64(RenderColorImage(*pdf, number, pixels_per_point * kPointsPerInch));
  if (request.uses_ocr) {
    SEQSPLIT_ASSIGN_OR_RETURN(page.words, RecognizeWords(*pdf, number, pixels_per_point));
  } else {
    page.words = ListTextWords(*pdf, number, pixels_per_point);
  }
  return page;
}

}  // namespace seqsplit
