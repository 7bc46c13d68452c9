#include "documents/converter/pdf/pdf_text.h"

#include <Annot.h>
#include <ErrorCodes.h>
#include <FileSpec.h>
#include <FontInfo.h>
#include <GfxFont.h>
#include <GlobalParams.h>
#include <PDFDoc.h>
#include <SplashOutputDev.h>
#include <allheaders.h>
#include <malloc.h>
#include <splash/SplashBitmap.h>
#include <unicode/uchar.h>

#include <chrono>
#include <cmath>
#include <future>
#include <regex>

#include "documents/converter/equations.h"
#include "documents/converter/formats.h"
#include "documents/converter/image/ocr.h"
#include "documents/converter/layout/page_text.h"
#include "documents/converter/pdf/pdf_annotations.h"
#include "documents/converter/pdf/pdf_lettering.h"
#include "documents/converter/pdf/pdf_ocr_layer.h"
#include "documents/converter/pdf/pdf_words.h"
#include "documents/converter/symbol_fonts.h"

namespace seqsplit {
namespace {

// A scan often has some real text on each page, such as a signing service's stamp.
constexpr size_t kMaxStampGlyphCount = 300;
constexpr double kMinLegibleHeight = 6;
constexpr int kMinOutlineSegmentCount = 150;  // About ten letters.
// Each thread parses the file again, and holds two bitmaps and a decoded picture.
constexpr int kMaxReaderThreadCount = 4;
// Progress reports replace the caller's timeout by one for each page.
constexpr std::chrono::seconds kProgressInterval(3), kRenderingTimeout(300);
constexpr char kHiddenTextWarning[] =
    "Text that is too faint, covered or invisible was left out on these pages";

thread_local int syntax_error_count = 0;

// Errors without a file offset concern fonts and metadata, and lose no text.
void CountSyntaxError(ErrorCategory category, Goffset offset, const char*) {
  syntax_error_count += category == errSyntaxError && offset >= 0;
}

std::unique_ptr<PDFDoc> OpenPdf(std::string_view bytes) {
  static const GlobalParamsIniter initializer(CountSyntaxError);
  const char* data = bytes.data();
  return std::make_unique<PDFDoc>(new MemStream(data, 0, std::ssize(bytes), Object(objNull)));
}

struct OcrRequest {
  int page_number;
  std::set<int> font_ids;  // Of the text that needs OCR.
  bool can_be_decoration;  // See OcrPage.
  bool has_outline_text;
  bool has_inline_picture;
};

// Renders a page without the text that is known already.
class OcrRenderer : public SplashOutputDev {
 public:
  OcrRenderer(SplashColorPtr paper_color, const std::set<int>& font_ids)
      : SplashOutputDev(splashModeMono8, 4, false, paper_color), font_ids_(font_ids) {}

  void drawChar(GfxState* state, double x, double y, double dx, double dy, double origin_x,
                double origin_y, CharCode code, int byte_count, const Unicode* characters,
                int character_count) override {
    if (!font_ids_.contains(state->getFont()->getID()->num)) return;
    SplashOutputDev::drawChar(state, x, y, dx, dy, origin_x, origin_y, code, byte_count, characters,
                              character_count);
  }

  bool beginType3Char(GfxState* state, double x, double y, double dx, double dy, CharCode code,
                      const Unicode* characters, int character_count) override {
    return !font_ids_.contains(state->getFont()->getID()->num) ||
           SplashOutputDev::beginType3Char(state, x, y, dx, dy, code, characters, character_count);
  }

 private:
  const std::set<int>& font_ids_;
};

// Opens the file again, so that threads share no PDFDoc.
Image RenderPage(std::string_view bytes, const OcrRequest& request) {
  const std::unique_ptr<PDFDoc> pdf = OpenPdf(bytes);
  const int resolution = ChooseOcrResolution(*pdf, request.page_number);
  SplashColor white = {255};
  OcrRenderer renderer(white, request.font_ids);
  renderer.startDoc(pdf.get());
  pdf->displayPage(&renderer, request.page_number, resolution, resolution, /*rotate=*/0,
                   /*useMediaBox=*/false, /*crop=*/true, /*printing=*/false, nullptr, nullptr,
                   ShouldRenderAnnotation);
  SplashBitmap& bitmap = *renderer.getBitmap();
  Image image(pixCreate(bitmap.getWidth(), bitmap.getHeight(), 8));
  if (!image) throw std::bad_alloc();
  // Both libraries pad rows to 4 bytes, and Leptonica orders pixels from a word's high byte.
  memcpy(pixGetData(image.get()), bitmap.getDataPtr(),
         static_cast<size_t>(bitmap.getRowSize()) * bitmap.getHeight());
  pixEndianByteSwap(image.get());
  pixSetResolution(image.get(), resolution, resolution);
  return image;
}

struct PdfPage {
  PdfDrawing drawing;
  bool is_damaged = false;
  Status ocr_layer_status;
};

// Reads the pages of a file in order, with one page of read-ahead for each thread.
class PageReader {
 public:
  PageReader(std::string_view bytes, int page_count)
      : bytes_(bytes),
        page_count_(page_count),
        workers_(std::min({CountAvailableCpus(), page_count, kMaxReaderThreadCount})) {
    // Keeps freed bitmaps in the heap. Page faults otherwise take a third of the time.
    mallopt(M_MMAP_THRESHOLD, 32 << 20);
    mallopt(M_TRIM_THRESHOLD, 64 << 20);
    for (Worker& worker : workers_) worker.pdf = OpenPdf(bytes);
    // The first GfxState initializes the static GfxState::sRGBProfile without a lock.
    const PDFRectangle page_box(0, 0, 1, 1);
    const GfxState first_state(kPointsPerInch, kPointsPerInch, &page_box, 0, false);
    for (int number = 1; number <= std::ssize(workers_); ++number) StartPage(number);
  }

  void WaitForPage(int page_number, std::chrono::steady_clock::time_point deadline) const {
    workers_[page_number % workers_.size()].page.wait_until(deadline);
  }

  // `page_number` counts up from 1.
  PdfPage TakePage(int page_number) {
    PdfPage page = workers_[page_number % workers_.size()].page.get();
    StartPage(page_number + static_cast<int>(workers_.size()));
    return page;
  }

 private:
  struct Worker {
    std::unique_ptr<PDFDoc> pdf;
    std::future<PdfPage> page;
  };

  void StartPage(int page_number) {
    if (page_number > page_count_) return;
    Worker& worker = workers_[page_number % workers_.size()];
    worker.page = std::async(std::launch::async, [&pdf = *worker.pdf, bytes = bytes_, page_number] {
      syntax_error_count = 0;
      if (!pdf.getPage(page_number)) return PdfPage{.is_damaged = true};
      PdfPage page{ReadPdfDrawing(pdf, page_number), syntax_error_count > 0};
      if (page.drawing.has_ocr_layer) {
        page.ocr_layer_status =
            VerifyOcrLayer(RenderPage(bytes, {.page_number = page_number}), page.drawing);
        DeskewOcrLayer(page.drawing);
      }
      return page;
    });
  }

  std::string_view bytes_;
  int page_count_;
  std::vector<Worker> workers_;
};

struct PagePictures {
  bool has_large = false;
  bool has_small = false;  // In the body of the page, where it can be a stamp or a pasted amount.
  bool has_icon = false;   // In a line of text, where it can be a check mark.
  bool has_inline =
      false;  // A small one is a part of a sentence or a field, such as a handwritten amount.
};

// Returns whether `box` is between two words of a line, or beside a currency sign.
bool IsInsideSentence(const Rectangle& box, std::span<const PdfGlyph> glyphs) {
  constexpr double kMaxGapEm = 2;
  bool follows_word = false, precedes_word = false;
  for (const PdfGlyph& glyph : glyphs) {
    const double gap = std::max(box.left - glyph.x - glyph.advance, glyph.x - box.right);
    if (glyph.y < box.top || glyph.y > box.bottom + glyph.font_size / 2 || gap < -glyph.advance ||
        gap > kMaxGapEm * glyph.font_size)
      continue;
    const auto code = static_cast<UChar32>(glyph.text[0]);
    if (u_charType(code) == U_CURRENCY_SYMBOL) return true;
    (glyph.x < box.left ? follows_word : precedes_word) |= u_isalnum(code) != 0;
  }
  return follows_word && precedes_word;
}

// Returns whether `box` follows a label with a colon, other than that of a signature.
bool IsFieldValue(const Rectangle& box, std::span<const PdfGlyph> glyphs) {
  constexpr double kMaxGapEm = 10;
  constexpr size_t kMaxLabelLength = 40;
  static const std::regex kSignatureLabel("sign|initials|witness|seal|(by|per):$",
                                          std::regex::icase);
  std::u32string label;
  double gap_em = HUGE_VAL;
  for (const PdfGlyph& glyph : glyphs) {
    if (glyph.y < box.top || glyph.y > box.bottom + glyph.font_size / 2 || glyph.x > box.left ||
        glyph.text == U" " || glyph.text == U"_")
      continue;
    label += glyph.text;
    gap_em = (box.left - glyph.x) / glyph.font_size;
  }
  label.erase(0, label.size() - std::min(label.size(), kMaxLabelLength));
  return gap_em < kMaxGapEm && label.ends_with(U':') &&
         !std::regex_search(ConvertToUtf8(label), kSignatureLabel);
}

// On a page of text, a picture that an earlier page had is a letterhead, as is a small one near the
// top or the bottom. Those do not count.
PagePictures ClassifyPictures(const PdfDrawing& drawing, std::set<int>& seen_image_ids) {
  constexpr double kHeaderShare = 0.2, kFooterShare = 0.1;
  PagePictures pictures;
  double total_area = 0;  // A scanner can store a page as many strips or tiles.
  for (const auto& [id, box] : drawing.images) {
    if (id >= 0 && !seen_image_ids.insert(id).second && drawing.glyphs.size() > kMaxStampGlyphCount)
      continue;
    total_area += box.GetArea();
    const auto [shorter_side, longer_side] = std::minmax({box.GetWidth(), box.GetHeight()});
    if (shorter_side < kMinLegibleHeight) continue;
    const double y_share = box.GetCenterY() / drawing.page_box.bottom;
    const bool is_in_body = y_share > kHeaderShare && y_share < 1 - kFooterShare;
    const auto is_in_line = [&](const PdfGlyph& glyph) {
      return glyph.y > box.top && glyph.y < box.bottom + glyph.font_size / 2 &&
             box.GetHeight() < 2 * glyph.font_size &&
             (is_in_body || std::abs(box.left - glyph.x) < 2 * glyph.font_size) &&
             glyph.text != U" ";
    };
    if (longer_side >= kMinLargePictureWidth) {
      pictures.has_large = true;
    } else if (longer_side > kMaxIconPictureSide) {
      pictures.has_small =
          pictures.has_small || is_in_body || std::ranges::any_of(drawing.glyphs, is_in_line);
      pictures.has_inline =
          pictures.has_inline || (is_in_body && (IsInsideSentence(box, drawing.glyphs) ||
                                                 IsFieldValue(box, drawing.glyphs)));
    } else {
      pictures.has_icon = pictures.has_icon || std::ranges::any_of(drawing.glyphs, is_in_line);
    }
  }
  pictures.has_large |= total_area > kMinLargePictureWidth * kMinLargePictureWidth;
  return pictures;
}

void MergeRecognizedText(std::vector<PageContent>& contents, OcrPage recognized) {
  PageContent& content = recognized.content;
  const bool has_upright_text =
      !contents.empty() && contents[0].page_box.left == 0 && contents[0].page_box.top == 0;
  if (has_upright_text && !recognized.is_rotated) {
    // Real text can lie over an image of itself.
    std::erase_if(content.words, [&](const Word& word) {
      return std::ranges::any_of(contents[0].words, [&](const Word& real_word) {
        return real_word.box.ContainsCenter(word.box) && real_word.text == word.text;
      });
    });
    std::ranges::move(content.words, std::back_inserter(contents[0].words));
    std::ranges::move(content.rules, std::back_inserter(contents[0].rules));
  } else {
    const bool is_main = contents.empty() || content.words.size() > contents[0].words.size();
    contents.insert(is_main ? contents.begin() : contents.end(), std::move(content));
  }
}

void AppendEmbeddedFile(Document& document, FileSpec& file) {
  std::string bytes;
  EmbFile* embedded = file.isOk() ? file.getEmbeddedFile() : nullptr;
  if (Stream* stream = embedded ? embedded->stream() : nullptr) {
    stream->reset();
    for (int byte = stream->getChar(); byte != EOF; byte = stream->getChar())
      bytes += static_cast<char>(byte);
  }
  const std::string name = DecodePdfString(file.getFileName());
  // Factur-X, ZUGFeRD and XRechnung embed the printed invoice again, at ten times its tokens.
  constexpr size_t kMaxRootOffset = 16'384;
  const std::string_view prefix = std::string_view(bytes).substr(0, kMaxRootOffset);
  if (document.text.size() > kMaxStampGlyphCount &&
      (prefix.contains(":CrossIndustryInvoice") || prefix.contains(":CrossIndustryDocument") ||
       prefix.contains(":ubl:schema:xsd:Invoice-2"))) {
    document.text += "\n" + FormatAnnotation("not read", name) + "\n";
    return;
  }
  AppendAttachment(document, name, bytes);
}

void AppendEmbeddedFiles(Document& document, PDFDoc& pdf) {
  for (int index = 0; index < pdf.getCatalog()->numEmbeddedFiles(); ++index) {
    AppendEmbeddedFile(document, *pdf.getCatalog()->embeddedFile(index));
  }
  for (int number = 1; number <= pdf.getNumPages(); ++number) {
    if (!pdf.getPage(number)) continue;
    for (Annot* annotation : pdf.getPage(number)->getAnnots()->getAnnots()) {
      if (annotation->getType() != Annot::typeFileAttachment) continue;
      FileSpec file(static_cast<AnnotFileAttachment*>(annotation)->getFile());
      AppendEmbeddedFile(document, file);
    }
  }
}

}  // namespace

void VisitPdfDrawings(std::string_view bytes, const std::function<void(PdfDrawing)>& visit_page) {
  const std::unique_ptr<PDFDoc> pdf = OpenPdf(bytes);
  if (!pdf->isOk() || pdf->getNumPages() > kMaxPdfPageCount) return;
  PageReader reader(bytes, pdf->getNumPages());
  for (int number = 1; number <= pdf->getNumPages(); ++number) {
    visit_page(reader.TakePage(number).drawing);
    ReportPageProgress({number, pdf->getNumPages()});
  }
}

std::map<int, std::string> ListPdfFontFamilies(std::string_view bytes) {
  const std::unique_ptr<PDFDoc> pdf = OpenPdf(bytes);
  if (!pdf->isOk()) return {};
  std::map<int, std::string> families;
  for (FontInfo* pointer : FontInfoScanner(pdf.get()).scan(pdf->getNumPages())) {
    const std::unique_ptr<FontInfo> font(pointer);
    std::string name = font->getName().value_or("");
    name.erase(0, name.find('+') + 1);
    families[font->getRef().num] = name.substr(0, name.find('-'));
  }
  return families;
}

int ChooseOcrResolution(PDFDoc& pdf, int page_number) {
  const double area = pdf.getPageCropWidth(page_number) * pdf.getPageCropHeight(page_number);
  return static_cast<int>(
      std::min<double>(kOcrPixelsPerInch, kPointsPerInch * std::sqrt(kMaxOcrPixelCount / area)));
}

Result<std::unique_ptr<PDFDoc>> OpenReadablePdf(std::string_view bytes) {
  std::unique_ptr<PDFDoc> pdf = OpenPdf(bytes);
  if (pdf->getErrorCode() == errEncrypted) {
    return MakeError(ErrorCode::kUnsupported,
                     "The PDF is encrypted with a password. Save a copy without the password.");
  }
  if (!pdf->isOk() || pdf->getNumPages() == 0) {
    return MakeError(ErrorCode::kDataCorrupt, "The PDF is damaged or incomplete.");
  }
  if (pdf->getNumPages() > kMaxPdfPageCount) {
    return MakeError(ErrorCode::kLimitExceeded, "The PDF has {} pages; the limit is {}.",
                     pdf->getNumPages(), kMaxPdfPageCount);
  }
  return pdf;
}

Result<Document> ExtractPdfText(std::string_view bytes) {
  SEQSPLIT_ASSIGN_OR_RETURN(const std::unique_ptr<PDFDoc> pdf, OpenReadablePdf(bytes));
  std::vector<std::vector<PageContent>> pages(pdf->getNumPages());
  std::map<std::string, std::vector<int>> page_numbers_by_warning;
  std::vector<OcrRequest> requests;
  std::vector<int> ocr_page_numbers;
  std::set<int> seen_image_ids, seen_outline_sizes;
  LetteringReader lettering_reader;
  std::vector<std::pair<int, std::string>> watermarks;  // With their page numbers.
  PageReader reader(bytes, pdf->getNumPages());
  std::chrono::steady_clock::duration rendering_time{};  // Excludes pages with an OCR layer.
  auto next_report_time = std::chrono::steady_clock::now() + kProgressInterval;
  for (int number = 1; number <= pdf->getNumPages(); ++number) {
    const auto add_warning = [&](const std::string& sentence) {
      page_numbers_by_warning[sentence].push_back(number);
    };
    const auto start_time = std::chrono::steady_clock::now();
    reader.WaitForPage(number, next_report_time);
    if (const auto now = std::chrono::steady_clock::now(); now >= next_report_time) {
      ReportPageProgress({number - 1, pdf->getNumPages()});
      next_report_time = now + kProgressInterval;
    }
    const auto [drawing, is_damaged, ocr_layer_status] = reader.TakePage(number);
    if (!ocr_layer_status) return std::unexpected(ocr_layer_status.error());
    if (!drawing.has_ocr_layer) rendering_time += std::chrono::steady_clock::now() - start_time;
    if (rendering_time > kRenderingTimeout) {
      return MakeError(
          ErrorCode::kLimitExceeded,
          "Rendering the PDF takes more than {} s. Split it into files of fewer than {} pages.",
          kRenderingTimeout.count(), number);
    }
    if (is_damaged)
      add_warning("These pages are damaged, so answers may not cover all of their text");
    if (drawing.has_hidden_text) add_warning(kHiddenTextWarning);
    if (drawing.has_ambiguous_line)
      add_warning("A line crosses text that is read as current, on these pages");
    if (drawing.has_circled_text)
      add_warning("A circle around text, which may select an option, is not read, on these pages");
    if (drawing.has_ocr_layer)
      add_warning(
          "These pages are scans with the text of an earlier OCR, which can misread numbers");
    pages[number - 1] = BuildPdfWords(drawing);
    if (!pages[number - 1].empty() && !drawing.has_ocr_layer) {
      PageContent& content = pages[number - 1].front();
      if (content.has_ambiguous_digits)
        add_warning("Closely spaced digits may be one number or several, on these pages");
      if (content.has_ambiguous_initial)
        add_warning("A large letter may be a label or the start of the next word, on these pages");
      FormatStackedFractions(content);
      if (HasUnreadEquation(content)) add_warning("Equations may be misread on these pages");
      const std::vector<ColoredText> texts = ListColoredTexts(content.words);
      if (HasUnexplainedColor(texts)) add_warning(fmt::format("{}, on these pages", kColorWarning));
      // The color warning describes such a page, so its marks do not make the file a redline.
      for (const auto& [index, mark] : FindReplacedNumbers(texts))
        content.words[index].text = RenderMarks(MarkText(mark, content.words[index].text));
    }
    const PagePictures pictures =
        drawing.has_ocr_layer ? PagePictures() : ClassifyPictures(drawing, seen_image_ids);
    const bool has_outline_text =
        drawing.outline_segment_count >= kMinOutlineSegmentCount &&
        (seen_outline_sizes.insert(drawing.outline_segment_count).second ||
         drawing.glyphs.size() <= kMaxStampGlyphCount);
    if (drawing.outline_segment_count < kMinOutlineSegmentCount) {
      bool has_unread_lettering = false;
      for (const PdfLettering& lettering : drawing.letterings) {
        const std::optional<std::string> text = lettering_reader.ReadText(lettering, drawing);
        has_unread_lettering |= !text;
        if (text) watermarks.emplace_back(number, *text);
      }
      if (has_unread_lettering)
        add_warning("Answers do not cover a large drawing, such as a watermark, on these pages");
    }
    const bool can_be_decoration =
        !pictures.has_large && drawing.unmapped_font_ids.empty() && !pages[number - 1].empty();
    const bool needs_ocr = pictures.has_large || has_outline_text ||
                           !drawing.unmapped_font_ids.empty() ||
                           (pictures.has_small && ReserveSmallPictureOcr());
    if (needs_ocr) {
      requests.push_back({number, drawing.unmapped_font_ids, can_be_decoration, has_outline_text,
                          pictures.has_inline});
      ocr_page_numbers.push_back(number);
    } else if (pages[number - 1].empty()) {
      add_warning("These pages have no text");
    }
    if ((pictures.has_small && !needs_ocr) || pictures.has_icon ||
        (drawing.has_unread_icon && !has_outline_text))
      add_warning(fmt::format("{}, on these pages", kSmallPictureWarning));
  }
  const auto render_page = [&](int index) { return RenderPage(bytes, requests[index]); };
  SEQSPLIT_ASSIGN_OR_RETURN(std::vector<OcrPage> recognized_pages,
                            RecognizePages(static_cast<int>(requests.size()), render_page));
  for (size_t index = 0; index < requests.size(); ++index) {
    const OcrRequest& request = requests[index];
    OcrPage& page = recognized_pages[index];
    // The result for a signature is noise.
    if (request.can_be_decoration && !request.has_outline_text && page.is_uncertain) page = {};
    page.can_be_decoration = request.can_be_decoration && !request.has_inline_picture;
    if (request.has_inline_picture) page.is_blank = false;
  }
  Document document;
  AddOcrWarnings(document, recognized_pages, ocr_page_numbers);
  for (size_t index = 0; index < requests.size(); ++index) {
    MergeRecognizedText(pages[requests[index].page_number - 1], std::move(recognized_pages[index]));
  }
  for (auto& [number, text] : watermarks) {
    // The first content of a page is its body.
    std::vector<PageContent>& contents = pages[number - 1];
    contents.resize(std::max<size_t>(contents.size(), 1) + 1);
    contents.back().words.push_back({.text = std::move(text), .font_size = 1});
  }
  for (const auto& [sentence, numbers] : page_numbers_by_warning)
    AddPageWarning(document, sentence, numbers);
  if (pdf->getCatalog()->getFormType() == Catalog::XfaForm) {
    AddWarning(document,
               "The PDF is an XFA form, whose values answers may not cover. Print it to PDF.");
  }
  document.text = FormatPages(std::move(pages), document) + "\n";
  RenderDocumentMarks(document);
  AppendEmbeddedFiles(document, *pdf);
  if (document.text == "\n") {
    return MakeError(
        ErrorCode::kUnsupported, "{}",
        page_numbers_by_warning.contains(kHiddenTextWarning)
            ? "The PDF has no legible text: its text is too faint, covered or invisible."
            : "The PDF is a scan without legible text, or is blank.");
  }
  return document;
}

}  // namespace seqsplit
