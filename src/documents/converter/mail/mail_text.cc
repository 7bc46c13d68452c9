// Reads MIME messages with GMime. Its charset conversion deletes invalid bytes, and is not used.

#include <gmime/gmime.h>

#include <memory>
#include <regex>
#include <utility>

#include "documents/converter/ascii_text.h"
#include "documents/converter/formats.h"
#include "documents/converter/html/html_source.h"
#include "documents/converter/mail/mail_source.h"
#include "documents/converter/mail/quoted_lines.h"
#include "documents/converter/markup.h"

namespace seqsplit {
namespace {

template <typename Type>
auto AdoptObject(Type* object) {
  return std::unique_ptr<Type, void (*)(void*)>(object, g_object_unref);
}

bool HasType(GMimeObject* part, const char* type, const char* subtype) {
  return g_mime_content_type_is_type(g_mime_object_get_content_type(part), type, subtype);
}

std::string GetTypeParameter(GMimeObject* part, const char* name) {
  const char* value = g_mime_object_get_content_type_parameter(part, name);
  return ConvertToLowerCase(value ? value : "");
}

// Returns the absolute Content-Location of `part`, or else `base_url`.
std::string ResolveLocation(GMimeObject* part, const std::string& base_url) {
  GMimeHeader* header =
      g_mime_header_list_get_header(g_mime_object_get_header_list(part), "Content-Location");
  if (!header) return base_url;
  // A long URL is folded at any position (RFC 2557, 4.4.2).
  static const std::regex kFold(R"([\r\n][ \t]?)");
  const std::string raw_value = g_mime_header_get_raw_value(header);
  return ResolveUrl(base_url, raw_value.contains("=?") ? g_mime_header_get_value(header)
                                                       : std::regex_replace(raw_value, kFold, ""));
}

// Returns whether a page can link `part`, of a multipart/related, as its style sheet.
bool IsStyleSheet(GMimeObject* part) {
  return GMIME_IS_PART(part) && HasType(part, "text", "css") &&
         (g_mime_object_get_content_id(part) || g_mime_object_get_header(part, "Content-Location"));
}

std::string ReadStream(GMimeStream* source) {
  const auto stream = AdoptObject(g_mime_stream_mem_new());
  g_mime_stream_reset(source);
  g_mime_stream_write_to_stream(source, stream.get());
  const GByteArray* bytes = g_mime_stream_mem_get_byte_array(GMIME_STREAM_MEM(stream.get()));
  return {bytes->data, bytes->data + bytes->len};
}

std::string DecodeTransferEncoding(std::string_view encoded, GMimeContentEncoding encoding) {
  const auto source =
      AdoptObject(g_mime_stream_mem_new_with_buffer(encoded.data(), encoded.size()));
  const auto wrapper = AdoptObject(g_mime_data_wrapper_new_with_stream(source.get(), encoding));
  const auto decoded = AdoptObject(g_mime_stream_mem_new());
  g_mime_data_wrapper_write_to_stream(wrapper.get(), decoded.get());
  return ReadStream(decoded.get());
}

// Joins the lines of format=flowed text (RFC 3676). With `deletes_space`, a line can end inside a
// word or number.
std::string JoinFlowedLines(std::string_view text, bool deletes_space) {
  std::string result;
  std::optional<size_t> open_quote_depth;
  while (!text.empty()) {
    std::string_view line = TakeLine(text);
    line = line.substr(0, line.find_last_not_of("\r\n") + 1);
    const size_t quote_depth = std::min(line.size(), line.find_first_not_of('>'));
    line.remove_prefix(quote_depth);
    if (line.starts_with(' ')) line.remove_prefix(1);
    if (open_quote_depth != quote_depth) {
      if (open_quote_depth) result += '\n';
      if (quote_depth > 0) result += std::string(quote_depth, '>') + ' ';
    }
    const bool is_flowed = line.ends_with(' ') && line != "-- ";
    result += line.substr(0, line.size() - (is_flowed && deletes_space ? 1 : 0));
    if (!is_flowed) result += '\n';
    open_quote_depth = is_flowed ? std::optional(quote_depth) : std::nullopt;
  }
  return result;
}

class MailTextExtractor {
 public:
  explicit MailTextExtractor(std::string text_encoding)
      : text_encoding_(std::move(text_encoding)) {}

  Result<Document> ExtractDocument(std::string_view bytes) {
    const std::vector<std::string> messages = SplitMailMessages(bytes);
    for (const std::string& message : messages) {
      if (!ParseMessage(message)) {
        return MakeError(ErrorCode::kDataCorrupt, "The mail is damaged or incomplete.");
      }
    }
    // Some senders omit the last boundary of a complete message, but not its last line end.
    if (is_truncated_ && messages.size() == 1 && !bytes.ends_with('\n') && !bytes.ends_with('\r')) {
      return MakeError(ErrorCode::kDataCorrupt,
                       "The mail is damaged or incomplete: it ends inside a part. Save it again.");
    }
    if (is_truncated_) {
      AddWarning(document_, "A part of the mail has no end marker, so the mail may be incomplete.");
    }
    if (has_unterminated_body_ && !is_truncated_) {
      AddWarning(
          document_,
          "The mail ends inside a line, a sentence or an HTML page, so it may be incomplete.");
    }
    document_.text = ReplaceC1Controls(document_.text);
    return std::move(document_);
  }

 private:
  static void RecordParserWarning(gint64 /*offset*/, GMimeParserWarning code, const gchar* /*item*/,
                                  gpointer context) {
    auto& extractor = *static_cast<MailTextExtractor*>(context);
    if (code == GMIME_WARN_TRUNCATED_MESSAGE || code == GMIME_WARN_MALFORMED_MULTIPART) {
      extractor.is_truncated_ = true;
    } else if (code == GMIME_CRIT_INVALID_HEADER_NAME || code == GMIME_CRIT_NESTING_OVERFLOW) {
      AddWarning(extractor.document_,
                 "A part of the mail has a damaged header, so answers may not cover that part.");
    }
  }

  bool ParseMessage(std::string_view bytes) {
    const std::unique_ptr<GMimeParserOptions, void (*)(GMimeParserOptions*)> options(
        g_mime_parser_options_new(), g_mime_parser_options_free);
    const char* file_name_charsets[] = {"utf-8", text_encoding_.c_str(), "windows-1252", nullptr};
    g_mime_parser_options_set_fallback_charsets(options.get(), file_name_charsets);
    g_mime_parser_options_set_warning_callback(options.get(), RecordParserWarning, this);
    const auto stream = AdoptObject(g_mime_stream_mem_new_with_buffer(bytes.data(), bytes.size()));
    const auto parser = AdoptObject(g_mime_parser_new_with_stream(stream.get()));
    const auto message = AdoptObject(g_mime_parser_construct_message(parser.get(), options.get()));
    if (!document_.text.empty()) document_.text += '\n';
    AppendMessage(message.get());
    if (GMimeObject* body = message ? g_mime_message_get_mime_part(message.get()) : nullptr;
        body && !GMIME_IS_MULTIPART(body)) {
      const char* length = g_mime_object_get_header(body, "Content-Length");
      if (length && IsShorterThanContentLength(bytes, std::strtoul(length, nullptr, 10)))
        AddWarning(document_,
                   "The mail is shorter than its Content-Length, so it may be incomplete.");
    }
    has_unterminated_body_ = message && IsUnterminated(message.get(), bytes);
    return message != nullptr;
  }

  // A message of one part has no end marker, but a mail server ends its last line. `source` is the
  // text of `message`.
  bool IsUnterminated(GMimeMessage* message, std::string_view source) {
    GMimeObject* body = g_mime_message_get_mime_part(message);
    if (!body || !GMIME_IS_PART(body) || !HasType(body, "text", "*")) return false;
    const std::string bytes = DecodeContent(GMIME_PART(body)), content = ConvertToLowerCase(bytes);
    if (HasType(body, "text", "plain") && EndsInsideSentence(bytes)) return true;
    if (HasType(body, "text", "html") && content.contains("<html"))
      return !content.contains("</html") && !content.contains("</body");
    // A program that writes a file can omit the line end after a complete sentence or element.
    const bool is_complete =
        content.ends_with('>') ||
        (content.size() >= 2 && std::string_view(".!?").contains(content.back()) &&
         !g_ascii_isdigit(content[content.size() - 2]));
    return !is_complete && !source.ends_with('\n') && !source.ends_with('\r');
  }

  std::string DecodeText(std::string_view bytes, std::string_view label) {
    if (const auto encoding = FindTextEncoding(bytes, label, text_encoding_)) {
      std::string text = DecodePlainText(bytes, *encoding)->text;
      if (IsMisdecoded(bytes, text)) AddWarning(document_, std::string(kWrongCharsetWarning));
      return text;
    }
    AddWarning(document_,
               "The mail has text with a wrong or missing charset label, so characters outside "
               "ASCII may be misread. Name its encoding if it is not windows-1252.");
    return DecodeInvalidText(bytes, label);
  }

  // Decodes the words of RFC 2047. Adjacent words can share a multibyte character.
  std::string DecodeField(std::string_view raw_value, std::string_view body_label) {
    constexpr size_t kMaxWordBytes = 2000;
    static const std::regex kWord(R"(=\?([^?*]+)[^?]*\?([bBqQ])\?([^?]*)\?=)");
    const std::string value = JoinLines(raw_value);
    std::vector<std::pair<std::string, std::string>> runs;  // Labels and bytes.
    const auto append_run = [&](std::string_view label, std::string_view bytes) {
      if (runs.empty() || runs.back().first != label) runs.emplace_back(label, "");
      runs.back().second += bytes;
    };
    for (size_t index = 0, word_end = std::string::npos; index < value.size();) {
      std::cmatch word;
      const char* begin = &value[index];
      if (*begin == '=' &&
          std::regex_search(begin, begin + std::min(kMaxWordBytes, value.size() - index), word,
                            kWord, std::regex_constants::match_continuous)) {
        if (index > 0 && word_end == index - 1 && begin[-1] == ' ') runs.back().second.pop_back();
        if (!runs.empty() && runs.back().second.empty()) runs.pop_back();
        const bool is_base64 = ConvertToLowerCase(word.str(2)) == "b";
        std::string encoded = word.str(3);
        if (is_base64) encoded.append((4 - encoded.size() % 4) % 4, '=');
        if (!is_base64) std::ranges::replace(encoded, '_', ' ');
        append_run(word.str(1), DecodeTransferEncoding(
                                    encoded, is_base64 ? GMIME_CONTENT_ENCODING_BASE64
                                                       : GMIME_CONTENT_ENCODING_QUOTEDPRINTABLE));
        word_end = index += word.length();
      } else {
        append_run("", {&value[index++], 1});
      }
    }
    std::string text;
    for (const auto& [label, bytes] : runs) {
      const bool is_ascii = g_str_is_ascii(bytes.c_str()) && !bytes.contains('\x1B');
      text +=
          label.empty() && is_ascii ? bytes : DecodeText(bytes, label.empty() ? body_label : label);
    }
    return JoinLines(text);
  }

  std::string DecodeContent(GMimePart* part) {
    GMimeDataWrapper* content = g_mime_part_get_content(part);
    if (!content) return {};
    const GMimeContentEncoding encoding = g_mime_data_wrapper_get_encoding(content);
    std::string encoded = ReadStream(g_mime_data_wrapper_get_stream(content));
    // GMime keeps the white space that a relay adds to quoted-printable lines.
    if (encoding == GMIME_CONTENT_ENCODING_QUOTEDPRINTABLE) encoded = RemoveLinePadding(encoded);
    std::string footer;
    if (encoding == GMIME_CONTENT_ENCODING_BASE64) {
      // A relay appends its footer unencoded, after an empty line.
      encoded = RemoveLinePadding(encoded);
      const size_t invalid_index = encoded.find_first_of(" -_.:");
      if (const size_t end = encoded.rfind("\n\n", invalid_index);
          invalid_index != std::string::npos && end != std::string::npos) {
        if (HasType(GMIME_OBJECT(part), "text", "plain")) footer = encoded.substr(end);
        encoded.resize(end);
      }
      const auto length = std::ranges::count_if(encoded, [](char code) {
        return g_ascii_isalnum(code) || code == '+' || code == '/' || code == '=';
      });
      // Without padding, GMime drops the last one or two bytes.
      if (length % 4 != 0) {
        encoded.append(4 - length % 4, '=');
        is_truncated_ = true;
      }
    }
    return DecodeTransferEncoding(encoded, encoding) + footer;
  }

  void AppendLeafPart(GMimeObject* object, bool includes_body) {
    const char* name = g_mime_part_get_filename(GMIME_PART(object));
    const bool is_html = HasType(object, "text", "html");
    const bool is_body = !name && (is_html || HasType(object, "text", "plain"));
    if (is_body && !includes_body) return;
    const std::string bytes = DecodeContent(GMIME_PART(object));
    std::string label = GetTypeParameter(object, "charset");
    if (is_html && (label.empty() || !FindTextEncoding(bytes, label, "UTF-8"))) {
      if (std::string meta_label = FindHtmlCharset(bytes); !meta_label.empty()) label = meta_label;
    }
    if (!is_body) {
      if (!name)
        name = g_mime_content_type_get_media_subtype(g_mime_object_get_content_type(object));
      // Senders give binary files a text type too.
      const bool is_text = HasType(object, "text", "*") && !bytes.contains('\0') &&
                           !bytes.contains("%PDF-") && !bytes.starts_with("{\\rtf") &&
                           !IsMail(bytes);
      const std::optional<std::string> encoding = FindTextEncoding(bytes, label, text_encoding_);
      // The media type identifies HTML that does not start with a tag.
      const bool is_fragment = is_html && !IsHtml(bytes) && bytes.contains("</");
      if (is_text && (is_fragment || !encoding ||
                      IsMisdecoded(bytes, DecodePlainText(bytes, *encoding)->text))) {
        AppendAttachment(document_, name, (is_fragment ? "<html>" : "") + DecodeText(bytes, label));
      } else {
        AppendAttachment(document_, name, bytes, encoding.value_or(text_encoding_));
      }
      return;
    }
    Document body{DecodeText(bytes, label)};
    if (is_html) {
      body = ExtractHtmlText(body.text, archive_, ResolveLocation(object, base_url_));
    } else if (GetTypeParameter(object, "format") == "flowed") {
      body.text = JoinFlowedLines(body.text, GetTypeParameter(object, "delsp") == "yes");
    }
    // An empty editor leaves no-break and zero-width spaces.
    for (const char* code = body.text.c_str(); *code; code = g_utf8_next_char(code)) {
      const gunichar character = g_utf8_get_char(code);
      if (g_unichar_isspace(character) || g_unichar_iszerowidth(character)) continue;
      ++body_count_;
      break;
    }
    document_.text += WrapQuotedLines(body.text) + "\n";
    for (const std::string& warning : body.warnings) AddWarning(document_, warning);
  }

  void AddStyleSheet(GMimeObject* part) {
    const std::string bytes = DecodeContent(GMIME_PART(part));
    const std::string label = GetTypeParameter(part, "charset");
    const std::optional<std::string> encoding = FindTextEncoding(bytes, label, text_encoding_);
    const ArchivedStyleSheet sheet{
        encoding ? DecodePlainText(bytes, *encoding)->text : DecodeInvalidText(bytes, label),
        ResolveLocation(part, base_url_)};
    if (sheet.base_url != base_url_) archive_.emplace(sheet.base_url, sheet);
    if (const char* id = g_mime_object_get_content_id(part))
      archive_.emplace(ResolveUrl(base_url_, std::string("cid:") + id), sheet);
  }

  // The style sheets of `multipart` apply to its pages, and are attachments only by disposition.
  void AppendRelatedParts(GMimeMultipart* multipart, bool includes_body) {
    StyleSheetArchive parent_archive = std::exchange(archive_, {});
    std::string parent_url =
        std::exchange(base_url_, ResolveLocation(GMIME_OBJECT(multipart), base_url_));
    std::vector<GMimeObject*> other_parts;
    for (int index = 0; index < g_mime_multipart_get_count(multipart); ++index) {
      GMimeObject* part = g_mime_multipart_get_part(multipart, index);
      const bool is_sheet = IsStyleSheet(part);
      if (is_sheet) AddStyleSheet(part);
      if (!is_sheet || g_mime_part_is_attachment(GMIME_PART(part))) other_parts.push_back(part);
    }
    for (GMimeObject* part : other_parts) AppendPart(part, includes_body);
    archive_ = std::move(parent_archive);
    base_url_ = std::move(parent_url);
  }

  void AppendMultipart(GMimeObject* object, bool includes_body) {
    GMimeMultipart* multipart = GMIME_MULTIPART(object);
    const int part_count = g_mime_multipart_get_count(multipart);
    if (HasType(object, "multipart", "encrypted")) {
      AddWarning(document_, "Answers do not cover the encrypted content of the mail.");
      return;
    }
    if (const char* prologue = g_mime_multipart_get_prologue(multipart);
        part_count == 0 && prologue && includes_body) {
      AddWarning(document_,
                 "The mail's boundary is missing or wrong, so its parts are not decoded.");
      document_.text += DecodeText(prologue, "") + "\n";
    }
    // The last alternative that has text is the body (RFC 2046, 5.1.4). Each can have attachments.
    const bool is_alternative = HasType(object, "multipart", "alternative");
    const int initial_body_count = body_count_;
    const bool is_related = HasType(object, "multipart", "related");
    if (is_related) AppendRelatedParts(multipart, includes_body);
    for (int index = 0; !is_related && index < part_count; ++index) {
      AppendPart(
          g_mime_multipart_get_part(multipart, is_alternative ? part_count - 1 - index : index),
          includes_body && !(is_alternative && body_count_ > initial_body_count));
    }
    // Concatenated files have the next message after the last boundary.
    if (const char* epilogue = g_mime_multipart_get_epilogue(multipart);
        epilogue && IsMail(epilogue)) {
      AppendAttachment(document_, "message", std::string(epilogue) + "\n", text_encoding_);
    }
  }

  void AppendPart(GMimeObject* object, bool includes_body) {
    if (GMIME_IS_MESSAGE_PART(object)) {
      document_.text += "\n[attachment: message]\n";
      AppendMessage(g_mime_message_part_get_message(GMIME_MESSAGE_PART(object)));
    } else if (GMIME_IS_PART(object)) {
      AppendLeafPart(object, includes_body);
    } else if (GMIME_IS_MULTIPART(object)) {
      AppendMultipart(object, includes_body);
    }
  }

  void AppendMessage(GMimeMessage* message) {
    if (!message) return;
    GMimeObject* body = g_mime_message_get_mime_part(message);
    GMimeHeaderList* headers = g_mime_object_get_header_list(GMIME_OBJECT(message));
    const auto append_fields = [&](std::string_view name, const std::string& prefix) {
      for (int index = 0; index < g_mime_header_list_get_count(headers); ++index) {
        GMimeHeader* header = g_mime_header_list_get_header_at(headers, index);
        const char* value = g_mime_header_get_raw_value(header);
        if (value &&
            ConvertToLowerCase(g_mime_header_get_name(header)) == ConvertToLowerCase(name)) {
          document_.text +=
              prefix + DecodeField(value, body ? GetTypeParameter(body, "charset") : "") + "\n";
        }
      }
    };
    for (const std::string_view name : kDisplayedMailFields) {
      append_fields(name, fmt::format("{}: ", name));
    }
    append_fields(kInvalidLineField, "");
    document_.text += '\n';
    AppendPart(body, /*includes_body=*/true);
  }

  const std::string text_encoding_;
  Document document_;
  StyleSheetArchive archive_;  // Of the innermost multipart/related.
  std::string base_url_ = kDefaultBaseUrl;
  int body_count_ = 0;  // Of the bodies that have text.
  bool is_truncated_ = false;
  bool has_unterminated_body_ = false;  // Of the last message.
};

}  // namespace

Result<Document> ExtractMailText(std::string_view bytes, const std::string& text_encoding) {
  g_mime_init();
  return MailTextExtractor(text_encoding).ExtractDocument(bytes);
}

}  // namespace seqsplit
