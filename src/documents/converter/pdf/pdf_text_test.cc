#include <dlfcn.h>
#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <thread>

#include "documents/converter/pdf/pdf_drawing.h"

namespace {
std::atomic<int> profile_count = 0;
}  // namespace

// Replaces the function of Little CMS that Poppler calls for its static profile. The delay lets
// every thread that can reach it do so.
// NOLINTNEXTLINE(readability-identifier-naming)
extern "C" void* cmsCreate_sRGBProfile() {
  ++profile_count;
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  return reinterpret_cast<void* (*)()>(dlsym(RTLD_NEXT, "cmsCreate_sRGBProfile"))();
}

namespace seqsplit {
namespace {

// Two threads that assign the profile's shared pointer at once can free it twice.
TEST(PdfTextTest, ReaderThreadsCreateOneColorProfile) {
  constexpr std::string_view kPdf = R"(%PDF-1.4
1 0 obj <</Type /Catalog /Pages 2 0 R>> endobj
2 0 obj <</Type /Pages /Kids [3 0 R 4 0 R] /Count 2 /MediaBox [0 0 72 72]>> endobj
3 0 obj <</Type /Page /Parent 2 0 R>> endobj
4 0 obj <</Type /Page /Parent 2 0 R>> endobj
trailer <</Root 1 0 R /Size 5>>
)";
  int page_count = 0;
  VisitPdfDrawings(kPdf, [&](const PdfDrawing&) { ++page_count; });
  EXPECT_EQ(page_count, 2);
  EXPECT_EQ(profile_count, 1);
}

}  // namespace
}  // namespace seqsplit
