#include "documents/document.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include "base/file.h"

namespace seqsplit {
namespace {

using testing::HasSubstr;

// Runs a shell script in place of the converter.
Result<Document> ConvertWithScript(std::string_view script, ConversionOptions options = {}) {
  options.converter_path = fmt::format("{}converter_{}", testing::TempDir(), getpid());
  SEQSPLIT_RETURN_IF_ERROR(
      WriteFileAtomically(options.converter_path, fmt::format("#!/bin/sh\n{}\n", script)));
  std::filesystem::permissions(options.converter_path, std::filesystem::perms::owner_all);
  Result<Document> document = ConvertDocument("text", options);
  std::filesystem::remove(options.converter_path);
  return document;
}

TEST(ConvertDocumentTest, FindsTheConverterBesideThisExecutable) {
  EXPECT_EQ(ConvertDocument("a\r\nb\r\n").value().text, "a\nb");
}

TEST(ConvertDocumentTest, EndsAConverterAtTheTimeout) {
  const Error error =
      ConvertWithScript("exec /bin/sleep 1000", {.timeout = std::chrono::milliseconds(100)})
          .error();
  EXPECT_EQ(error.code, ErrorCode::kLimitExceeded);
  EXPECT_THAT(error.message, HasSubstr("0.1 s"));
}

TEST(ConvertDocumentTest, EndsAConverterOnAStopRequest) {
  std::stop_source stop_source;
  stop_source.request_stop();
  EXPECT_EQ(ConvertWithScript("exec /bin/sleep 1000", {.stop_token = stop_source.get_token()})
                .error()
                .code,
            ErrorCode::kCancelled);
}

TEST(ConvertDocumentTest, DoesNotBlameTheFileForAConverterThatCannotLoad) {
  // The dynamic loader exits with status 127 if a library is missing.
  const Error error = ConvertWithScript("exit 127").error();
  EXPECT_EQ(error.code, ErrorCode::kIoFailure);
  EXPECT_THAT(error.message, HasSubstr("exit status 127"));
  EXPECT_EQ(ConvertWithScript("kill -ILL $$").error().code, ErrorCode::kIoFailure);
}

TEST(ConvertDocumentTest, ReportsProgressAndThenAppliesThePageTimeout) {
  std::vector<OcrProgress> reports;
  const Error error =
      ConvertWithScript(
          R"(echo '{"completed_page_count":1,"page_count":3}'; exec /bin/sleep 1000)",
          {.ocr_page_timeout = std::chrono::milliseconds(200),
           .report_progress = [&](const OcrProgress& progress) { reports.push_back(progress); }})
          .error();
  EXPECT_THAT(reports, testing::ElementsAre(OcrProgress{1, 3}));
  EXPECT_THAT(error.message, HasSubstr("0.2 s"));
}

TEST(ConvertDocumentTest, NamesAMissingConverter) {
  EXPECT_THAT(ConvertDocument("text", {.converter_path = "/nonexistent"}).error().message,
              HasSubstr("/nonexistent"));
}

}  // namespace
}  // namespace seqsplit
