#include "documents/converter/formats.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "documents/converter/html/html_source.h"
#include "documents/converter/mail/mail_source.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxPdfHeaderOffset = 1024;
constexpr int kMaxNestingDepth = 8;
constexpr size_t kMaxWarningCount = 20;
constexpr size_t kMaxNameLength = 100;

bool StartsWithBullet(std::string_view text) {
  return std::ranges::any_of(
      std::array{"•"sv, "◦"sv, "▪"sv, "‣"sv, "⁃"sv, "-"sv, "*"sv}, [&](std::string_view bullet) {
        return text.starts_with(bullet) && text.find_first_of(" \t") == bullet.size();
      });
}

// Returns `text` with "\n" line ends, and without white space at the end of a line or around the
// text. An initial bullet keeps its indentation, which is its level.
std::string NormalizeLines(const std::string& text) {
  std::string normalized;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '\r' && text[index + 1] == '\n') continue;
    const bool ends_line = text[index] == '\n' || text[index] == '\r';
    if (ends_line) normalized.erase(normalized.find_last_not_of(" \t") + 1);
    normalized += ends_line ? '\n' : text[index];
  }
  normalized.erase(normalized.find_last_not_of(" \t\n\f") + 1);
  const size_t begin = std::min(normalized.find_first_not_of(" \t\n"), normalized.size());
  const bool keeps_indentation = StartsWithBullet(std::string_view(normalized).substr(begin));
  return normalized.erase(0, keeps_indentation ? normalized.rfind('\n', begin) + 1 : begin);
}

// Replaces each run of "\r" that no "\n" follows by as many "\n".
void ReplaceLoneCarriageReturns(std::string& text) {
  bool precedes_line_feed = false;
  for (char& code : std::views::reverse(text)) {
    if (code != '\r') {
      precedes_line_feed = code == '\n';
    } else if (!precedes_line_feed) {
      code = '\n';
    }
  }
}

// Office stores an encrypted DOCX in the old container format, as the stream EncryptedPackage.
Result<Document> ExtractCompoundFileText(std::string_view bytes) {
  const bool is_outlook_message = bytes.contains("_\0_\0s\0u\0b\0s\0t\0g\0"sv);
  if (!is_outlook_message && bytes.contains("W\0o\0r\0d\0D\0o\0c\0u\0m\0e\0n\0t"sv)) {
    return ExtractOfficeText(bytes, "doc");
  }
  return MakeError(ErrorCode::kUnsupported, "{}",
                   bytes.contains("E\0n\0c\0r\0y\0p\0t\0e\0d\0P\0a\0c\0k\0a\0g\0e"sv)
                       ? "The file is encrypted with a password. Save a copy without the password."
                       : "The file is in an Office format other than .doc and .docx, such as .xls "
                         "or .msg. Save it as PDF, or a message as .eml.");
}

// Word and LibreOffice can save a document as one XML file, which is mostly styles.
bool IsFlatOfficeXml(std::string_view text) {
  constexpr size_t kMaxRootOffset = 1024;
  const std::string_view prefix = text.substr(0, kMaxRootOffset);
  return prefix.starts_with("<?xml") &&
         (prefix.contains("<?mso-application ") || prefix.contains("<pkg:package") ||
          prefix.contains("<w:wordDocument") || prefix.contains("<office:document"));
}

// Decodes the mail that follows a banner in the text of `document`. Other text is unchanged, and
// gets a warning.
Result<Document> ExtractTextWithMailSource(Document document, const std::string& encoding) {
  const std::optional<size_t> mail_offset = FindMailAfterBanner(document.text);
  if (!mail_offset) {
    AddWarning(document,
               "The text contains the source of a mail, whose encoded parts are not decoded. Save "
               "that mail as an .eml file of its own.");
    return document;
  }
  SEQSPLIT_ASSIGN_OR_RETURN(Document mail,
                            ExtractMailText(document.text.substr(*mail_offset), encoding));
  mail.text.insert(0, document.text, 0, *mail_offset);
  return mail;
}

Result<Document> ExtractCharacterFileText(std::string_view bytes, const std::string& encoding) {
  const std::string label = IsHtml(bytes) ? FindHtmlCharset(bytes) : "";
  SEQSPLIT_ASSIGN_OR_RETURN(
      Document document,
      DecodePlainText(bytes, (label.empty() ? ResolveValidUtf8(bytes, encoding)
                                            : FindTextEncoding(bytes, label, encoding))
                                 .value_or(encoding)));
  if (IsFlatOfficeXml(document.text)) {
    return MakeError(ErrorCode::kUnsupported,
                     "The file is in a flat XML format of an office program, such as Word XML or "
                     ".fodt. Save it as .docx, .odt or PDF.");
  }
  if (IsMail(document.text)) return ExtractMailText(document.text, encoding);
  ReplaceLoneCarriageReturns(document.text);
  if (!IsHtml(document.text) && HasEncodedMailPart(document.text))
    return ExtractTextWithMailSource(std::move(document), encoding);
  const bool has_wrong_label = !label.empty() && IsMisdecoded(bytes, document.text);
  document.text = NormalizeLines(document.text);
  if (IsHtml(document.text)) document = ExtractHtmlFileText(document.text);
  if (has_wrong_label) AddWarning(document, std::string(kWrongCharsetWarning));
  return document;
}

bool IsPicture(std::string_view bytes) {
  return std::ranges::any_of(
      std::array{"\xFF\xD8\xFF"sv, "\x89PNG"sv, "II*\0"sv, "MM\0*"sv},
      [&](std::string_view signature) { return bytes.starts_with(signature); });
}

Result<Document> RunReader(std::string_view bytes, const std::string& text_encoding) {
  if (bytes.starts_with("\xD0\xCF\x11\xE0\xA1\xB1\x1A\xE1")) return ExtractCompoundFileText(bytes);
  if (bytes.starts_with("{\\rtf")) return ExtractOfficeText(bytes, "rtf");
  if (IsPicture(bytes)) return ExtractImageText(bytes);
  if (bytes.starts_with("PK\x03\x04")) {
    // The first entry of an OpenDocument file is its media type, uncompressed.
    return bytes.substr(0, 128).contains("application/vnd.oasis.opendocument.text")
               ? ExtractOfficeText(bytes, "odt")
               : ExtractDocxText(bytes);
  }
  if (IsMail(bytes)) return ExtractMailText(bytes, text_encoding);
  const size_t pdf_offset = bytes.substr(0, kMaxPdfHeaderOffset).find("%PDF-");
  if (pdf_offset == 0 || (pdf_offset != std::string_view::npos && bytes.contains("%%EOF"))) {
    return ExtractPdfText(bytes);
  }
  return ExtractCharacterFileText(bytes, text_encoding);
}

}  // namespace

Result<Document> ExtractText(std::string_view bytes, const std::string& text_encoding) {
  static int nesting_depth = 0;
  if (nesting_depth > kMaxNestingDepth) {
    return MakeError(ErrorCode::kLimitExceeded, "Files are nested more than {} levels deep.",
                     kMaxNestingDepth);
  }
  ++nesting_depth;
  Result<Document> document = RunReader(bytes, text_encoding);
  --nesting_depth;
  if (!document) return document;
  document->text = NormalizeLines(document->text);
  if (nesting_depth == 0) document->text = FinishNotation(document->text);
  if (document->text.empty()) {
    return MakeError(ErrorCode::kDataCorrupt, "The file has no text.{}",
                     document->warnings.empty() ? "" : " " + document->warnings.front());
  }
  if (document->text.size() > kMaxDocumentTextBytes) {
    return MakeError(ErrorCode::kLimitExceeded, "The file has more than {} MiB of text.",
                     kMaxDocumentTextBytes >> 20);
  }
  if (document->text.contains("\uFFFD")) {
    AddWarning(*document, "Some symbols could not be identified. The text has U+FFFD for each.");
  }
  return document;
}

std::string ExtractNestedFile(Document& parent, std::string_view name, std::string_view bytes,
                              const std::string& text_encoding) {
  const std::string label = fmt::format("\"{:.{}}\"", JoinLines(name), kMaxNameLength);
  Result<Document> nested = ExtractText(bytes, text_encoding);
  if (!nested) {
    if (IsPicture(bytes) && IsSmallPicture(bytes)) return {};
    AddWarning(parent, fmt::format("Answers do not cover {}. {}", label, nested.error().message));
    return {};
  }
  for (const std::string& warning : nested->warnings) {
    AddWarning(parent, fmt::format("{}: {}", label, warning));
  }
  return std::move(nested->text);
}

void AppendAttachment(Document& parent, std::string_view name, std::string_view bytes,
                      const std::string& text_encoding) {
  const std::string text = ExtractNestedFile(parent, name, bytes, text_encoding);
  parent.text += fmt::format(
      "\n{}\n{}\n", FormatAnnotation(text.empty() ? "not read" : "attachment", name), text);
}

void AddWarning(Document& document, std::string warning) {
  if (std::ranges::count(document.warnings, warning) > 0) return;
  if (document.warnings.size() < kMaxWarningCount) {
    document.warnings.push_back(std::move(warning));
  } else if (document.warnings.size() == kMaxWarningCount) {
    document.warnings.emplace_back("Further warnings are omitted. Check the extracted text.");
  }
}

void RenderDocumentMarks(Document& document) {
  const bool has_deletion = HasMark(Mark::kDeleted, document.text);
  document.text = RenderMarks(document.text);
  // Deleted white space has no notation.
  if (has_deletion && HasRenderedDeletion(document.text)) {
    AddWarning(
        document,
        "The file is a redline. Text that is deleted or struck through is marked as deleted.");
  }
}

}  // namespace seqsplit
