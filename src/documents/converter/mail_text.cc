// Reads a MIME message with GMime.

#include <gmime/gmime.h>

#include <memory>

#include "documents/converter/formats.h"

namespace seqsplit {
namespace {

template <typename Type>
auto AdoptObject(Type* object) {
  return std::unique_ptr<Type, void (*)(void*)>(object, g_object_unref);
}

std::string DecodeContent(GMimePart* part) {
  GMimeDataWrapper* content = g_mime_part_get_content(part);
  if (!content) return {};
  const auto stream = AdoptObject(g_mime_stream_mem_new());
  g_mime_data_wrapper_write_to_stream(content, stream.get());
  const GByteArray* bytes = g_mime_stream_mem_get_byte_array(GMIME_STREAM_MEM(stream.get()));
  return {bytes->data, bytes->data + bytes->len};
}

void AppendLeafPart(Document& document, GMimeObject* object) {
  GMimePart* part = GMIME_PART(object);
  GMimeContentType* type = g_mime_object_get_content_type(object);
  const char* name = g_mime_part_get_filename(part);
  const char* charset = g_mime_content_type_get_parameter(type, "charset");
  const bool is_html = g_mime_content_type_is_type(type, "text", "html");
  if (name || !GMIME_IS_TEXT_PART(object)) {
    AppendAttachment(document, name ? name : g_mime_content_type_get_media_subtype(type),
                     DecodeContent(part), charset ? g_mime_charset_iconv_name(charset) : "UTF-8");
    return;
  }
  const std::unique_ptr<char, void (*)(void*)> text(
      g_mime_text_part_get_text(GMIME_TEXT_PART(object)), g_free);
  if (DecodeContent(part).contains('\0')) {
    AddWarning(document, "The mail's body has a zero byte, so answers may not cover its end.");
  }
  if (!text) return;
  const std::unique_ptr<char, void (*)(void*)> valid_text(g_utf8_make_valid(text.get(), -1),
                                                          g_free);
  const Document body = is_html ? ExtractHtmlText(valid_text.get()) : Document{valid_text.get()};
  document.text += body.text + "\n";
  for (const std::string& warning : body.warnings) AddWarning(document, warning);
}

void AppendMessage(Document& document, GMimeMessage* message);

void AppendPart(Document& document, GMimeObject* object) {
  if (GMIME_IS_MESSAGE_PART(object)) {
    document.text += "\n[attachment: message]\n";
    AppendMessage(document, g_mime_message_part_get_message(GMIME_MESSAGE_PART(object)));
  } else if (GMIME_IS_PART(object)) {
    AppendLeafPart(document, object);
  } else if (GMIME_IS_MULTIPART(object)) {
    const auto has_type = [](GMimeObject* part, const char* type, const char* subtype) {
      return g_mime_content_type_is_type(g_mime_object_get_content_type(part), type, subtype);
    };
    GMimeMultipart* multipart = GMIME_MULTIPART(object);
    GMimeObject* preferred_body = nullptr;  // The last alternative (RFC 2046, 5.1.4).
    for (int index = 0; index < g_mime_multipart_get_count(multipart); ++index) {
      GMimeObject* part = g_mime_multipart_get_part(multipart, index);
      if (has_type(object, "multipart", "alternative") &&
          (has_type(part, "text", "plain") || has_type(part, "text", "html") ||
           has_type(part, "multipart", "*"))) {
        preferred_body = part;
      } else {
        AppendPart(document, part);
      }
    }
    if (preferred_body) AppendPart(document, preferred_body);
  }
}

void AppendMessage(Document& document, GMimeMessage* message) {
  if (!message) return;
  for (const char* name : {"From", "To", "Cc", "Bcc", "Date", "Subject"}) {
    if (const char* value = g_mime_object_get_header(GMIME_OBJECT(message), name)) {
      document.text += fmt::format("{}: {}\n", name, value);
    }
  }
  document.text += '\n';
  AppendPart(document, g_mime_message_get_mime_part(message));
}

}  // namespace

Result<Document> ExtractMailText(std::string_view bytes) {
  g_mime_init();
  const auto stream = AdoptObject(g_mime_stream_mem_new_with_buffer(bytes.data(), bytes.size()));
  const auto parser = AdoptObject(g_mime_parser_new_with_stream(stream.get()));
  const auto message = AdoptObject(g_mime_parser_construct_message(parser.get(), nullptr));
  if (!message) return MakeError(ErrorCode::kDataCorrupt, "The mail is damaged or incomplete.");
  Document document;
  AppendMessage(document, message.get());
  return document;
}

}  // namespace seqsplit
