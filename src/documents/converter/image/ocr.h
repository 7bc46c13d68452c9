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

struct ImageDeleter {
  void operator()(Pix* image) const;
};
using Image = std::unique_ptr<Pix, ImageDeleter>;

struct OcrPage {
  PageContent content;
  bool is_rotated = false;    // `content` is turned by a multiple of 90 degrees from the image.
  bool is_uncertain = false;  // Words were skipped, or many have low confidence.
  bool is_blank = false;
};

// `callback` gets the totals of this process, from one thread at a time.
void SetOcrProgressCallback(std::function<void(const OcrProgress&)> callback);

// Passes the progress of slow work other than OCR to that callback.
void ReportPageProgress(const OcrProgress& progress);

int CountAvailableCpus();

// Runs Tesseract on `page_count` images, on several threads. `load_image` must be thread-safe, and
// returns the 8-bit gray image with that index and its resolution, or null. Fails with
// kLimitExceeded, before any work, if this process would exceed kMaxOcrPageCount.
Result<std::vector<OcrPage>> RecognizePages(int page_count,
                                            const std::function<Image(int)>& load_image);

// Adds the warnings that name the pages that came from OCR, and those that it could not read.
void AddOcrWarnings(Document& document, const std::vector<OcrPage>& pages,
                    const std::vector<int>& page_numbers);

}  // namespace seqsplit
