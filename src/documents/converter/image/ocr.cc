#include "documents/converter/image/ocr.h"

#include <allheaders.h>
#include <sched.h>
#include <sys/resource.h>
#include <tesseract/baseapi.h>

#include <atomic>
#include <boost/algorithm/string/trim.hpp>
#include <future>
#include <mutex>

#include "documents/converter/layout/page_text.h"
#include "documents/converter/layout/text_rows.h"
#include "documents/converter/symbol_fonts.h"

// <omp.h> belongs to the compiler, and clang-tidy cannot parse that of g++.
extern "C" void omp_set_max_active_levels(int level_count);
#include "documents/converter_tools.h"

namespace seqsplit {
namespace {

constexpr int kMaxThreadCount = 8;
constexpr int kNiceValue = 4;
constexpr float kMinWordConfidence = 70;
constexpr float kMinRegionConfidence = 90;  // To contradict the text of an earlier OCR.
constexpr std::string_view kMissingEngineMessage =
    "The file needs text recognition (OCR), but tesseract-ocr-eng is not installed.";

OcrProgress total_progress;
std::function<void(const OcrProgress&)> progress_callback = [](const OcrProgress&) {};

// Returns every installed language, such as "eng+deu".
std::string ListLanguages() {
  std::string languages = "eng";
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(kOcrDataDirectory, ignored)) {
    const std::string name = entry.path().stem();
    if (entry.path().extension() == ".traineddata" && name != "eng" && name != "osd")
      languages += "+" + name;
  }
  return languages;
}

// Also configures the calling thread.
bool InitializeEngine(tesseract::TessBaseAPI& engine) {
  // Tesseract's OpenMP threads spin, and pages in parallel use the cores better.
  omp_set_max_active_levels(0);
  setpriority(PRIO_PROCESS, 0, kNiceValue);  // Other people's answers take precedence.
  if (engine.Init(nullptr, ListLanguages().c_str(), tesseract::OEM_LSTM_ONLY) != 0) return false;
  engine.SetVariable("tessedit_char_blacklist",
                     "|");  // With the rules erased, it is a 1 or an I.
  return true;
}

Image BinarizeImage(Pix* gray) {
  Pix* binary = nullptr;
  pixOtsuAdaptiveThreshold(gray, std::max(pixGetWidth(gray), 16), std::max(pixGetHeight(gray), 16),
                           0, 0, 0, nullptr, &binary);
  return Image(binary);
}

bool IsBlank(Pix* gray) {
  constexpr int kMinInkContrast = 32;
  int darkest_value = 0, lightest_value = 0;
  pixGetRangeValues(gray, 2, L_SELECT_RED, &darkest_value, &lightest_value);
  return lightest_value - darkest_value < kMinInkContrast;
}

// Includes a margin for blurred edges.
void ErasePixels(Pix* gray, int x, int y, int width, int height) {
  pixRasterop(gray, x - 2, y - 2, width + 4, height + 4, PIX_SET, nullptr, 0, 0);
}

// Returns the long, thin lines of `gray` in points, and erases them, because Tesseract skips or
// misreads text that touches them.
std::vector<Rectangle> ExtractRules(Pix* gray, double points_per_pixel) {
  constexpr double kMinLength = 24;
  constexpr double kMaxBarThickness = 8;  // A thicker bar can have white text on it.
  const int length = std::max(static_cast<int>(kMinLength / points_per_pixel), 2);
  const Image binary = BinarizeImage(gray);
  std::vector<Rectangle> rules;
  for (const bool is_horizontal : {true, false}) {
    const Image lines(pixOpenCompBrick(nullptr, binary.get(), is_horizontal ? length : 1,
                                       is_horizontal ? 1 : length));
    Boxa* boxes = pixConnCompBB(lines.get(), 8);
    for (int index = 0; boxes && index < boxaGetCount(boxes); ++index) {
      int x = 0, y = 0, width = 0, height = 0;
      boxaGetBoxGeometry(boxes, index, &x, &y, &width, &height);
      const Rectangle box{x * points_per_pixel, y * points_per_pixel,
                          (x + width) * points_per_pixel, (y + height) * points_per_pixel};
      const double thickness = std::min(box.GetWidth(), box.GetHeight());
      if (thickness <= kMaxRuleThickness) rules.push_back(box);
      if (thickness <= (is_horizontal ? kMaxBarThickness : kMaxRuleThickness)) {
        ErasePixels(gray, x, y, width, height);
      }
    }
    boxaDestroy(&boxes);
  }
  return rules;
}

struct Recognition {
  OcrPage page;
  size_t confident_byte_count = 0;
  bool is_legible = false;
};

struct RecognizedWord {
  Word word;
  bool is_confident;
};

// Returns the words that Tesseract finds with the segmentation `mode`, and erases them from
// `image`.
std::vector<RecognizedWord> ExtractWords(tesseract::TessBaseAPI& engine, Pix* image,
                                         tesseract::PageSegMode mode, int resolution) {
  const double scale = kPointsPerInch / resolution;
  std::vector<RecognizedWord> words;
  engine.SetPageSegMode(mode);
  engine.SetImage(image);
  engine.SetSourceResolution(resolution);
  if (engine.Recognize(nullptr) != 0) return words;
  const std::unique_ptr<tesseract::ResultIterator> iterator(engine.GetIterator());
  for (bool has_word = iterator != nullptr; has_word;
       has_word = iterator->Next(tesseract::RIL_WORD)) {
    const std::unique_ptr<char[]> text(iterator->GetUTF8Text(tesseract::RIL_WORD));
    if (!text || text[0] == ' ' || text[0] == '\0') continue;
    int left = 0, right = 0, top = 0, bottom = 0, left_y = 0, right_y = 0;
    iterator->BoundingBox(tesseract::RIL_WORD, &left, &top, &right, &bottom);
    ErasePixels(image, left, top, right - left, bottom - top);
    float row_height = 0, descender_height = 0, ascender_height = 0;
    iterator->Baseline(tesseract::RIL_WORD, &left, &left_y, &right, &right_y);
    iterator->RowAttributes(&row_height, &descender_height, &ascender_height);
    const double font_size = std::max(row_height * scale, 1.0);
    const double baseline = (left_y + right_y) * scale / 2;
    std::u32string characters = ConvertToUtf32(text.get());
    // Tesseract gives both cases for a lone letter whose cases differ only in size.
    if (characters == U"Xx" || characters == U"xX") characters = U"X";
    if (IsRightToLeft(text.get())) std::ranges::reverse(characters);
    const bool is_horizontal = std::abs(right - left) >= std::abs(right_y - left_y);
    words.push_back(
        {{.text = ConvertToUtf8(characters),
          .box = {std::min(left, right) * scale, baseline - kCapitalHeightEm * font_size,
                  std::max(left, right) * scale, baseline},
          .font_size = font_size,
          .has_space_after = true},
         is_horizontal && iterator->Confidence(tesseract::RIL_WORD) >= kMinWordConfidence});
  }
  return words;
}

// Tesseract's word boxes can cut a letter, and the rest of it then resembles a 1 or an l.
bool IsLetterFragment(const Word& candidate, const std::vector<Word>& words) {
  return candidate.text.size() <= 3 && std::ranges::any_of(words, [&](const Word& word) {
           const Rectangle overlap = word.box.GetIntersection(candidate.box);
           return std::min(overlap.GetWidth(), 2 * overlap.GetHeight()) > -0.6 * word.font_size;
         });
}

Recognition RecognizeUprightImage(tesseract::TessBaseAPI& engine, Pix* source) {
  const int resolution = std::max(pixGetXRes(source), 1);
  const double scale = kPointsPerInch / resolution;
  const Image deskewed(pixDeskew(source, 0));
  const Image image(pixCopy(nullptr, deskewed ? deskewed.get() : source));
  Recognition result;
  PageContent& content = result.page.content;
  content.page_box = {0, 0, pixGetWidth(source) * scale, pixGetHeight(source) * scale};
  content.rules = ExtractRules(image.get(), scale);
  size_t byte_count = 0;
  // The first pass separates columns, but skips isolated words, such as an X in a table. The second
  // reads what is left, where only a confident word is not noise.
  for (const auto mode : {tesseract::PSM_AUTO, tesseract::PSM_SINGLE_BLOCK}) {
    if (IsBlank(image.get())) break;
    for (auto& [word, is_confident] : ExtractWords(engine, image.get(), mode, resolution)) {
      if (mode != tesseract::PSM_AUTO && IsLetterFragment(word, content.words)) continue;
      if (!is_confident && mode != tesseract::PSM_AUTO) {
        result.page.is_uncertain |= word.text.size() > 2;
        continue;
      }
      byte_count += word.text.size();
      if (is_confident) result.confident_byte_count += word.text.size();
      content.words.push_back(std::move(word));
    }
  }
  MarkStruckWords(content);
  result.page.is_uncertain |= 5 * result.confident_byte_count < 4 * byte_count;
  result.is_legible = 2 * result.confident_byte_count > byte_count;
  return result;
}

OcrPage RecognizeImage(tesseract::TessBaseAPI& engine, const Image& image) {
  if (!image) return {};
  if (IsBlank(image.get())) return {.is_blank = true};
  Recognition best = RecognizeUprightImage(engine, image.get());
  for (int quadrant_count = 1; quadrant_count < 4 && !best.is_legible; ++quadrant_count) {
    const Image rotated(pixRotateOrth(image.get(), quadrant_count));
    Recognition candidate = RecognizeUprightImage(engine, rotated.get());
    candidate.page.is_rotated = true;
    if (candidate.is_legible && candidate.confident_byte_count > best.confident_byte_count)
      best = std::move(candidate);
  }
  // The output for a photograph or handwriting is noise.
  return best.is_legible ? std::move(best.page) : OcrPage();
}

// Returns whether `words` are a few without a number, as those of a logo are.
bool CanBeLogo(const std::vector<Word>& words) {
  constexpr size_t kMaxLogoWordCount = 6;
  return !words.empty() && words.size() <= kMaxLogoWordCount &&
         std::ranges::all_of(words, [](const Word& word) {
           return word.text.find_first_of("0123456789") == std::string::npos;
         });
}

}  // namespace

void ImageDeleter::operator()(Pix* image) const { pixDestroy(&image); }

void SetOcrProgressCallback(std::function<void(const OcrProgress&)> callback) {
  progress_callback = std::move(callback);
}

void ReportPageProgress(const OcrProgress& progress) { progress_callback(progress); }

bool ReserveSmallPictureOcr() {
  constexpr int kMaxSmallPictureCount = 10;
  static int picture_count = 0;
  return ++picture_count <= kMaxSmallPictureCount;
}

int CountAvailableCpus() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof cpus, &cpus);
  return std::max(CPU_COUNT(&cpus), 1);
}

Result<std::vector<OcrPage>> RecognizePages(int page_count,
                                            const std::function<Image(int)>& load_image) {
  if (page_count == 0) return {};
  if (total_progress.page_count + page_count > kMaxOcrPageCount) {
    return MakeError(ErrorCode::kLimitExceeded,
                     "The file has {} pages that need text recognition (OCR); the limit is {}.",
                     total_progress.page_count + page_count, kMaxOcrPageCount);
  }
  total_progress.page_count += page_count;
  progress_callback(total_progress);
  setMsgSeverity(L_SEVERITY_NONE);
  std::vector<OcrPage> pages(page_count);
  std::atomic<int> next_index = 0;
  std::mutex progress_mutex;
  const auto recognize_remaining_pages = [&] {
    tesseract::TessBaseAPI engine;
    if (!InitializeEngine(engine)) return false;
    for (int index = next_index++; index < page_count; index = next_index++) {
      pages[index] = RecognizeImage(engine, load_image(index));
      const std::lock_guard lock(progress_mutex);
      ++total_progress.completed_page_count;
      progress_callback(total_progress);
    }
    return true;
  };
  std::vector<std::future<bool>> workers(
      std::min({CountAvailableCpus(), page_count, kMaxThreadCount}));
  for (auto& worker : workers) worker = std::async(std::launch::async, recognize_remaining_pages);
  if (!std::ranges::all_of(workers, &std::future<bool>::get)) {
    return MakeError(ErrorCode::kUnsupported, "{}", kMissingEngineMessage);
  }
  return pages;
}

Result<RegionRecognizer> CreateRegionRecognizer(Image image) {
  static std::once_flag severity_flag;
  std::call_once(severity_flag, setMsgSeverity, L_SEVERITY_NONE);
  const auto engine = std::make_shared<tesseract::TessBaseAPI>();
  if (!InitializeEngine(*engine))
    return MakeError(ErrorCode::kUnsupported, "{}", kMissingEngineMessage);
  engine->SetPageSegMode(tesseract::PSM_SINGLE_LINE);
  const std::shared_ptr<Pix> page = std::move(image);
  const int resolution = std::max(pixGetXRes(page.get()), 1);
  const auto page_without_rules = std::make_shared<Image>();
  const bool has_only_english = ListLanguages() == "eng";
  return [=](const ImageRegion& region) -> RegionText {
    if (region.has_non_latin_text && has_only_english) return {};
    if (region.erases_rules && !*page_without_rules) {
      page_without_rules->reset(pixCopy(nullptr, page.get()));
      if (!*page_without_rules) throw std::bad_alloc();
      ExtractRules(page_without_rules->get(), kPointsPerInch / resolution);
    }
    const auto convert_to_pixels = [&](double points) {
      return static_cast<int>(
          std::clamp(points * resolution / kPointsPerInch, 0.0, kMaxOcrPixelCount));
    };
    const int left = convert_to_pixels(region.box.left), top = convert_to_pixels(region.box.top);
    Box* box = boxCreate(left, top, convert_to_pixels(region.box.right) - left,
                         convert_to_pixels(region.box.bottom) - top);
    const Image cropped(pixClipRectangle(
        region.erases_rules ? page_without_rules->get() : page.get(), box, nullptr));
    boxDestroy(&box);
    if (!cropped) return {};
    const Image upright(pixRotateOrth(cropped.get(), region.quadrant_count));
    if (!upright) throw std::bad_alloc();
    engine->SetImage(upright.get());
    engine->SetSourceResolution(resolution);
    const std::unique_ptr<char[]> text(engine->GetUTF8Text());
    if (!text) return {};
    return {boost::trim_copy(std::string(text.get())),
            static_cast<float>(engine->MeanTextConf()) >= kMinRegionConfidence};
  };
}

void AddOcrWarnings(Document& document, const std::vector<OcrPage>& pages,
                    const std::vector<int>& page_numbers) {
  std::vector<int> recognized, uncertain, illegible;
  for (size_t index = 0; index < pages.size(); ++index) {
    const OcrPage& page = pages[index];
    if (page.is_blank || (page.can_be_decoration && page.content.words.empty()) ||
        (CanBeLogo(page.content.words) && (page.can_be_decoration || !page.is_uncertain)))
      continue;
    (pages[index].content.words.empty() ? illegible : recognized).push_back(page_numbers[index]);
    if (pages[index].is_uncertain) uncertain.push_back(page_numbers[index]);
  }
  AddPageWarning(document,
                 "Text recognition (OCR) can misread numbers, check boxes and handwriting. Text "
                 "came from it on these pages",
                 recognized);
  AddPageWarning(document, "OCR could not read some words on these pages", uncertain);
  AddPageWarning(
      document,
      "Answers do not cover the pictures on these pages, in which OCR found no legible text",
      illegible);
}

}  // namespace seqsplit
