#pragma once

// The reader of each format. They fail as ConvertDocument does, and their text is not normalized.

#include <optional>
#include <string>
#include <string_view>

#include "documents/converter/html/style_sheet_archive.h"
#include "documents/document.h"

namespace seqsplit {

// Selects the reader by the contents of `bytes`, and normalizes its text. Not thread-safe.
Result<Document> ExtractText(std::string_view bytes, const std::string& text_encoding);

// Returns the text of the file `name` that `parent` contains, and adds its warnings to `parent`. If
// the file cannot be read, returns an empty string and adds a warning with the cause, except for a
// small picture.
std::string ExtractNestedFile(Document& parent, std::string_view name, std::string_view bytes,
                              const std::string& text_encoding = "UTF-8");

// Appends the result of ExtractNestedFile to the text of `parent`, under `name`.
void AppendAttachment(Document& parent, std::string_view name, std::string_view bytes,
                      const std::string& text_encoding = "UTF-8");

// Adds `warning` unless `document` has it already.
void AddWarning(Document& document, std::string warning);

// Applies RenderMarks to the text of `document`, and adds a warning if it has deletions.
void RenderDocumentMarks(Document& document);

Result<Document> ExtractPdfText(std::string_view bytes);
Result<Document> ExtractDocxText(std::string_view bytes);
Result<Document> ExtractImageText(std::string_view bytes);

// Returns whether `bytes`, a JPEG, PNG or TIFF file, has the size of a logo.
bool IsSmallPicture(std::string_view bytes);

bool IsMail(std::string_view bytes);

// Reads one message or an mbox. `text_encoding` applies where a charset label is absent or wrong.
Result<Document> ExtractMailText(std::string_view bytes, const std::string& text_encoding);

// `html` is UTF-8. Its links to style sheets are relative to `base_url`.
Document ExtractHtmlText(std::string_view html, const StyleSheetArchive& archive = {},
                         const std::string& base_url = kDefaultBaseUrl);

// Converts the file to DOCX with LibreOffice. `extension` is "doc", "odt" or "rtf".
Result<Document> ExtractOfficeText(std::string_view bytes, std::string_view extension);

// A byte order mark takes precedence over `encoding`.
Result<Document> DecodePlainText(std::string_view bytes, std::string encoding);

// Returns the iconv name of an encoding in which all of `bytes` is valid: UTF-8 if it has multibyte
// sequences, or else that of the charset `label` as browsers define it, or else `text_encoding`,
// which also replaces a label whose text IsMisdecoded.
std::optional<std::string> FindTextEncoding(std::string_view bytes, std::string_view label,
                                            const std::string& text_encoding);

// If `bytes` are valid UTF-8 and not ASCII, returns the more probable of "UTF-8" and `encoding`.
std::optional<std::string> ResolveValidUtf8(std::string_view bytes, const std::string& encoding);

// Returns whether `text`, which is the decoded `bytes`, results from a wrong single-byte encoding:
// most of its words with characters outside ASCII are impossible in any language, or they fit a
// language only in another Latin code page.
bool IsMisdecoded(std::string_view bytes, const std::string& text);

inline constexpr std::string_view kWrongCharsetWarning =
    "The file has text whose charset label seems wrong, so characters outside ASCII may be "
    "misread. "
    "Name its encoding.";

// Replaces U+0080 to U+009F in the UTF-8 `text` by the characters that windows-1252 has there. They
// result from an ISO 8859 label on Windows text, and are invisible.
std::string ReplaceC1Controls(std::string_view text);

// Decodes `bytes` for which FindTextEncoding has no result. An invalid byte is read as windows-1252
// if `label` is UTF-8, ASCII or unknown, and otherwise as U+FFFD.
std::string DecodeInvalidText(std::string_view bytes, std::string_view label);

}  // namespace seqsplit
