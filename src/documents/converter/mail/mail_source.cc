#include "documents/converter/mail/mail_source.h"

#include <glib.h>

#include <regex>
#include <set>

#include "documents/converter/ascii_text.h"
#include "documents/converter/formats.h"

namespace seqsplit {
namespace {

constexpr size_t kMaxHeaderBytes = size_t{1} << 20;
constexpr size_t kMaxEnvelopeLineBytes = 998;

// Returns the lower-case name of the header field that `line` starts, or an empty string.
std::string GetFieldName(std::string_view line) {
  if (!line.contains(':') || line.starts_with("--")) return {};
  std::string_view name = line.substr(0, line.find(':'));
  name = name.substr(0, name.find_last_not_of(" \t") + 1);
  const bool is_valid =
      std::ranges::all_of(name, [](char code) { return code > ' ' && code < 127; });
  return is_valid ? ConvertToLowerCase(name) : "";
}

// An mbox has "From SENDER DATE" and a header field at the start of each message. A sentence of a
// body can start with "From " too, so GMime's mbox parser would split that body.
bool StartsWithEnvelope(std::string_view text) {
  static const std::regex kDate(
      R"(^From (\S*|\S+ at \S+|"[^"]*"@\S+) +)"
      R"((Mon|Tue|Wed|Thu|Fri|Sat|Sun),? (.*\d:\d\d.* \d{4}|.*\d{4} \d\d?:\d\d)|)"
      R"(^From (- *)?\r?\n)");
  if (!text.starts_with("From ")) return false;
  const std::string line(TakeLine(text).substr(0, kMaxEnvelopeLineBytes));
  return std::regex_search(line, kDate) && !GetFieldName(TakeLine(text)).empty();
}

// A typed memo can have the line "Received: 3 March", but names no host in it.
bool IsTransportField(const std::string& name, std::string_view line) {
  static const std::set<std::string_view> kNames = {"content-class",
                                                    "content-disposition",
                                                    "content-language",
                                                    "content-length",
                                                    "content-transfer-encoding",
                                                    "content-type",
                                                    "message-id",
                                                    "mime-version"};
  return kNames.contains(name) ||
         (name == "received" &&
          (line.contains(" from ") || line.contains(" by ") || line.contains('(')) &&
          line.find_first_of(".;[") != std::string_view::npos);
}

bool HasEmptyLine(std::string_view text) {
  return text.contains("\n\n") || text.contains("\n\r\n");
}

// Normalizes line ends only where the parser would find no end of the header, because white space
// at the end of a line is content in an attachment.
std::string RepairLineEnds(std::string_view bytes) {
  std::string text(bytes.substr(std::min(bytes.size(), bytes.find_first_not_of(kAsciiWhiteSpace))));
  if (!HasEmptyLine(text) && !text.contains("\r\n")) std::ranges::replace(text, '\r', '\n');
  return HasEmptyLine(text) ? text : RemoveLinePadding(text);
}

std::string RepairHeader(std::string_view message) {
  if (message.starts_with("From ") && GetFieldName(message.substr(0, message.find('\n'))).empty()) {
    TakeLine(message);
  }
  const bool has_separator = HasEmptyLine(message);
  std::string header;
  bool is_displayed_field = false;
  while (!message.empty()) {
    std::string_view remainder = message;
    const std::string_view line = TakeLine(remainder);
    const std::string name = GetFieldName(line);
    if (TrimWhiteSpace(line).empty()) {
      // A line of white space is a continuation if a field follows it.
      std::string_view next_lines = remainder;
      if (line[0] != ' ' && line[0] != '\t') return header += message;
      if (GetFieldName(TakeLine(next_lines)).empty()) return (header += '\n') += remainder;
    } else if (!name.empty()) {
      is_displayed_field = std::ranges::count(kDisplayedMailFields, name, ConvertToLowerCase) > 0;
    } else if (line[0] != ' ' && line[0] != '\t') {
      if (!has_separator || line.starts_with("--")) return (header += '\n') += message;
      const bool is_continuation = is_displayed_field || TrimWhiteSpace(header).ends_with(';');
      header += is_continuation ? " " : fmt::format("{}: ", kInvalidLineField);
    }
    header += line;
    message = remainder;
  }
  return header;
}

// Returns whether `text` has, after its greeting, a short line that neither ends a sentence nor is
// a numbered heading. The notices below a signature often lack a full stop.
bool HasSignature(std::string_view text) {
  constexpr size_t kMaxSignatureLineBytes = 40;
  TakeLine(text);
  while (!text.empty()) {
    const std::string_view line = TrimWhiteSpace(TakeLine(text));
    if (!line.empty() && line.size() <= kMaxSignatureLineBytes && !g_ascii_isdigit(line[0]) &&
        !std::string_view(".:;?!)\"").contains(line.back()))
      return true;
  }
  return false;
}

}  // namespace

bool IsShorterThanContentLength(std::string_view message, size_t content_length) {
  while (!message.empty() && !TrimWhiteSpace(TakeLine(message)).empty()) {
  }
  const size_t size = message.size();
  size_t transport_size = size, tolerance = 2;  // Programs differ on the last line end.
  while (!message.empty()) {
    const std::string_view line = TakeLine(message);
    transport_size += !line.ends_with("\r\n");
    tolerance += line.starts_with("From ");  // SplitMailMessages removes the ">" before it.
  }
  // An empty line follows each message of an mbox.
  return content_length > size + tolerance &&
         (content_length > transport_size + tolerance || content_length + 4 < transport_size);
}

bool EndsInsideSentence(std::string_view text) {
  constexpr size_t kMinWordCount = 4, kMinWrappedLineBytes = 60, kMaxWrappedLineBytes = 80;
  const bool has_line_end = text.ends_with('\n');
  text = TrimWhiteSpace(text);
  if (HasSignature(text)) return false;
  const size_t line_begin = text.rfind('\n') + 1;
  const std::string_view line = text.substr(line_begin);
  // A short line after other text can be a signature, such as "Sent from my phone".
  if (line.empty() || (line_begin > 0 && line.size() < kMinWrappedLineBytes) ||
      (has_line_end && line.size() > kMaxWrappedLineBytes) || line.starts_with("Sent from ") ||
      line.starts_with("- ") || line.starts_with("* ") ||
      line.find_first_of("@|\t") != std::string_view::npos || line.contains("://") ||
      line.contains("www.") || !(g_ascii_isalnum(line.back()) || line.back() == ',')) {
    return false;
  }
  size_t word_count = 1, lower_case_count = g_ascii_islower(line[0]);
  for (size_t index = 1; index < line.size(); ++index) {
    if (line[index - 1] != ' ' || line[index] == ' ') continue;
    ++word_count;
    lower_case_count += g_ascii_islower(line[index]);
  }
  return word_count >= kMinWordCount && 2 * lower_case_count >= word_count;
}

std::string RemoveLinePadding(std::string_view text) {
  std::string result;
  while (!text.empty()) {
    const std::string_view line = TakeLine(text);
    result += line.substr(0, line.find_last_not_of(" \t\r\n") + 1);
    if (line.ends_with('\n')) result += '\n';
  }
  return result;
}

// A mail starts with header fields, among them MIME-Version, or From and one that a typed memo does
// not have. A header with an invalid line needs two such fields.
bool IsMail(std::string_view bytes) {
  const std::string prefix = RepairLineEnds(bytes.substr(0, kMaxHeaderBytes));
  std::string_view text = prefix;
  bool has_sender = false, has_version = false, has_invalid_line = false;
  int transport_field_count = StartsWithEnvelope(text) ? 1 : 0;
  if (text.starts_with("From ")) TakeLine(text);
  if (GetFieldName(text.substr(0, text.find('\n'))).empty()) return false;
  while (!text.empty() && text[0] != '\r' && text[0] != '\n') {
    const std::string_view line = TakeLine(text);
    if (line[0] == ' ' || line[0] == '\t') continue;
    const std::string name = GetFieldName(line);
    has_invalid_line |= name.empty();
    has_sender |= name == "from";
    has_version |= name == "mime-version";
    transport_field_count += IsTransportField(name, line);
    if ((has_sender || has_version) && transport_field_count > (has_invalid_line ? 1 : 0)) {
      return true;
    }
  }
  return false;
}

bool HasEncodedMailPart(std::string_view text) {
  while (!text.empty()) {
    const std::string_view line = TakeLine(text);
    if (GetFieldName(line) != "content-transfer-encoding") continue;
    const std::string value = ConvertToLowerCase(TrimWhiteSpace(line.substr(line.find(':') + 1)));
    if (value == "base64" || value == "quoted-printable") return true;
  }
  return false;
}

std::optional<size_t> FindMailAfterBanner(std::string_view text) {
  constexpr int kMaxBannerLineCount = 8;
  std::string_view remainder = text;
  for (int line_count = 0; line_count < kMaxBannerLineCount && !remainder.empty(); ++line_count) {
    TakeLine(remainder);
    if (IsMail(remainder)) return text.size() - remainder.size();
  }
  return std::nullopt;
}

std::vector<std::string> SplitMailMessages(std::string_view bytes) {
  const std::string repaired = RepairLineEnds(bytes);
  std::string_view text = repaired;
  const bool is_mbox = text.starts_with("From ");
  std::vector<std::string> messages(1);
  while (!text.empty()) {
    if (!messages.back().empty() && StartsWithEnvelope(text) && (is_mbox || IsMail(text))) {
      messages.emplace_back();
    }
    const std::string_view line = TakeLine(text);
    messages.back() += line.substr(is_mbox && line.starts_with(">From ") ? 1 : 0);
  }
  for (std::string& message : messages) message = RepairHeader(message);
  return messages;
}

}  // namespace seqsplit
