#include <fmt/format.h>
#include <poppler-document.h>
#include <poppler-page.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <memory>

#include "documents/converter/formats.h"
#include "documents/converter/pdf_form_values.h"

namespace seqsplit {
namespace {

// A scan often has a line of real text on each page, such as a signing service's stamp.
constexpr size_t kMaxStampBytesPerPage = 100;
constexpr size_t kMinWrappedLineBytes = 40;
constexpr size_t kMaxListedPageCount = 20;

// Joins the lines of a sentence, because each line break costs a token. A break stays unless a long
// line ends inside a sentence and the next starts with a lower-case word, which no clause label is.
void JoinWrappedLines(std::string& text) {
  const auto is_lower = [&](size_t offset) { return text[offset] >= 'a' && text[offset] <= 'z'; };
  size_t line_begin = 0;
  for (size_t end = text.find('\n'); end != std::string::npos; end = text.find('\n', end + 1)) {
    if (end - line_begin >= kMinWrappedLineBytes && end + 2 < text.size() &&
        !std::string_view(".:;").contains(text[end - 1]) && is_lower(end + 1) &&
        is_lower(end + 2)) {
      text[end] = ' ';
    }
    line_begin = end + 1;
  }
}

// Content order keeps a clause's number with its text and a table's cells in rows, which Poppler's
// reading order does not; see journal/document-conversion.md.
std::string ExtractPageText(const poppler::document& pdf, int page_index) {
  const std::unique_ptr<poppler::page> page(pdf.create_page(page_index));
  if (!page) return {};
  const poppler::byte_array bytes = page->text({}, poppler::page::raw_order_layout).to_utf8();
  std::string text(bytes.begin(), bytes.end());
  std::erase(text, '\0');
  boost::trim(text);
  text = LabelFormValues(*page, text);
  for (const auto& [ligature, letters] :
       {std::pair{"ﬀ", "ff"}, {"ﬁ", "fi"}, {"ﬂ", "fl"}, {"ﬃ", "ffi"}, {"ﬄ", "ffl"}}) {
    boost::replace_all(text, ligature, letters);
  }
  JoinWrappedLines(text);
  return text;
}

std::string ListPageNumbers(std::vector<int> page_numbers) {
  const size_t unlisted_count =
      page_numbers.size() - std::min(page_numbers.size(), kMaxListedPageCount);
  page_numbers.resize(page_numbers.size() - unlisted_count);
  return fmt::format("{}{}.", fmt::join(page_numbers, ", "),
                     unlisted_count > 0 ? fmt::format(" and {} more", unlisted_count) : "");
}

}  // namespace

Result<Document> ExtractPdfText(std::string_view bytes) {
  const std::unique_ptr<poppler::document> pdf(
      poppler::document::load_from_raw_data(bytes.data(), static_cast<int>(bytes.size())));
  if (pdf && pdf->is_locked()) {
    return MakeError(ErrorCode::kUnsupported,
                     "The PDF is encrypted with a password. Save a copy without the password.");
  }
  if (!pdf || pdf->pages() == 0) {
    return MakeError(ErrorCode::kDataCorrupt, "The PDF is damaged or incomplete.");
  }
  Document document;
  std::vector<int> empty_page_numbers;
  std::vector<int> sparse_page_numbers;
  for (int index = 0; index < pdf->pages() && document.text.size() <= 2 * kMaxDocumentTextBytes;
       ++index) {
    const std::string text = ExtractPageText(*pdf, index);
    if (text.empty()) {
      empty_page_numbers.push_back(index + 1);
    } else {
      if (text.size() < kMaxStampBytesPerPage) sparse_page_numbers.push_back(index + 1);
      document.text += text + "\n";
    }
    document.text += kPageBreak;
  }
  if (document.text.find_first_not_of(kPageBreak) == std::string::npos) {
    return MakeError(ErrorCode::kUnsupported,
                     "The PDF is a scan and has no text. Run text recognition (OCR) on it first.");
  }
  const bool has_little_text = document.text.size() < kMaxStampBytesPerPage * pdf->pages();
  if (!empty_page_numbers.empty()) {
    document.warnings.push_back("These pages are blank or scanned, so answers do not cover them: " +
                                ListPageNumbers(std::move(empty_page_numbers)));
  } else if (has_little_text) {
    document.warnings.emplace_back(
        "The PDF has very little text. If it is a scan, run text recognition (OCR) on it first.");
  }
  if (!has_little_text && !sparse_page_numbers.empty()) {
    document.warnings.push_back(
        "These pages have very little text. If they are scans, answers do not cover them: " +
        ListPageNumbers(std::move(sparse_page_numbers)));
  }
  if (pdf->has_embedded_files()) {
    document.warnings.emplace_back(
        "The PDF has attached files, which answers do not cover. Open them one by one.");
  }
  return document;
}

}  // namespace seqsplit
