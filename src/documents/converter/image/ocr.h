#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "documents/converter/layout/page_content.h"
#include "documents/document.h"

struct Pix;

namespace seqsplit {

inline constexpr int kOcrPixelsPerInch = 300;
inline constexpr double kMaxOcrPixelCount = 18e6;  // A3 at kOcrPixelsPerInch.
// In points. A narrower picture can be a logo, a signature or a stamp, and is no scan.
inline constexpr double kMinLargePictureWidth = 180;
// In points. A picture of at most this width and height can be a check box or a tick.
inline constexpr double kMaxIconPictureSide = 24;
inline constexpr std::string_view kSmallPictureWarning =
    "Answers do not cover small pictures within the text, such as check marks";

struct ImageDeleter {
  void operator()(Pix* image) const;
};
using Image = std::unique_ptr<Pix, ImageDeleter>;

struct OcrPage {
  PageContent content;
  bool is_rotated = false;    // `content` is turned by a multiple of 90 degrees from the image.
  bool is_uncertain = false;  // Words were skipped, or many have low confidence.
  bool is_blank = false;
  bool can_be_decoration = false;  // Set by the caller if the lack of text needs no warning.
};

// `callback` gets the totals of this process, from one thread at a time.
void SetOcrProgressCallback(std::function<void(const OcrProgress&)> callback);

// Passes the progress of slow work other than OCR to that callback.
void ReportPageProgress(const OcrProgress& progress);

int CountAvailableCpus();

// Counts a small picture, or a page with some, that can have text. Returns false once this process
// has had so many that OCR is not worth its time. The caller then gives kSmallPictureWarning.
bool ReserveSmallPictureOcr();

// Runs Tesseract on `page_count` images, on several threads. `load_image` must be thread-safe, and
// returns the 8-bit gray image with that index and its resolution, or null. Fails with
// kLimitExceeded, before any work, if this process would exceed kMaxOcrPageCount.
Result<std::vector<OcrPage>> RecognizePages(int page_count,
                                            const std::function<Image(int)>& load_image);

struct ImageRegion {
  Rectangle box;           // In points.
  int quadrant_count = 0;  // The clockwise rotation that makes its text upright.
  bool erases_rules = false;
  bool has_non_latin_text = false;  // It is not recognized if English is the only language.
};
struct RegionText {
  std::string text;
  bool is_confident = false;
};
using RegionRecognizer = std::function<RegionText(const ImageRegion&)>;

// Returns a function that runs Tesseract on one line of text in `image`, which is 8-bit gray and
// has a resolution. Lowers the priority of the calling thread, which alone may use the function.
Result<RegionRecognizer> CreateRegionRecognizer(Image image);

// Adds the warnings that name the pages that came from OCR, and those that it could not read.
void AddOcrWarnings(Document& document, const std::vector<OcrPage>& pages,
                    const std::vector<int>& page_numbers);

}  // namespace seqsplit
