#include "tokenizer/jinja_serialization.h"

#include <utf8proc.h>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// The default is Python's repr().
struct Notation {
  bool is_json = false;
  bool escapes_non_ascii = false;
  bool sorts_keys = false;
  std::optional<size_t> indent_width;
  PromptText item_separator = PromptText::FromTemplate(", ");
  PromptText key_separator = PromptText::FromTemplate(": ");
};

std::string EscapeForJson(int32_t code_point, bool escapes_non_ascii) {
  if (code_point == '\b') return "\\b";
  if (code_point == '\f') return "\\f";
  if (code_point >= ' ' && (code_point < 0x7F || !escapes_non_ascii)) {
    return EncodeCharacter(code_point);
  }
  if (code_point <= 0xFFFF) return fmt::format("\\u{:04x}", code_point);
  return fmt::format("\\u{:04x}\\u{:04x}", 0xD7C0 + (code_point >> 10),
                     0xDC00 + code_point % 0x400);
}

std::string EscapeForPython(int32_t code_point) {
  const char major_category = utf8proc_category_string(code_point)[0];
  if (code_point == ' ' || (major_category != 'C' && major_category != 'Z')) {
    return EncodeCharacter(code_point);
  }
  if (code_point <= 0xFF) return fmt::format("\\x{:02x}", code_point);
  if (code_point <= 0xFFFF) return fmt::format("\\u{:04x}", code_point);
  return fmt::format("\\U{:08x}", code_point);
}

class Serializer {
 public:
  Serializer(Notation notation, JinjaRuntime& runtime)
      : notation_(std::move(notation)), runtime_(runtime) {}

  JinjaText SerializeValue(const JinjaValue& value) {
    WriteValue(value, 0);
    return MakeJinjaText(std::move(output_));
  }

 private:
  void WriteText(const PromptText& text) {
    runtime_.ChargeWork(text.GetBytes().size());
    output_.Append(text);
  }
  void WriteSyntax(std::string_view text) { WriteText(PromptText::FromTemplate(text)); }

  void WriteValue(const JinjaValue& value, int depth) {
    if (depth > kMaxJinjaDepth) ThrowUnsupportedJinja("printing a value this deep");
    const bool is_json = notation_.is_json;
    const JinjaList* list = FindJinjaList(value);
    if (IsJinjaNone(value)) {
      WriteSyntax(is_json ? "null" : "None");
    } else if (const auto* flag = std::get_if<bool>(&value)) {
      WriteSyntax(*flag ? (is_json ? "true" : "True") : (is_json ? "false" : "False"));
    } else if (const auto* integer = std::get_if<int64_t>(&value)) {
      WriteSyntax(std::to_string(*integer));
    } else if (const auto* number = std::get_if<double>(&value)) {
      const std::string digits = fmt::format("{}", *number);
      WriteSyntax(digits.find_first_of(".en") == std::string::npos ? digits + ".0" : digits);
    } else if (IsJinjaText(value)) {
      WriteString(GetJinjaText(value));
    } else if (list != nullptr && list->kind != JinjaListKind::kIterator) {
      WriteList(*list, depth);
    } else if (const JinjaMap* map = FindJinjaDictionary(value)) {
      WriteMap(*map, depth);
    } else {
      ThrowUnsupportedJinja("serializing a namespace, an iterator or an undefined value");
    }
  }

  void WriteString(const PromptText& text) {
    const std::string_view bytes = text.GetBytes();
    const std::string quote =
        notation_.is_json || (bytes.contains('\'') && !bytes.contains('"')) ? "\"" : "'";
    const std::string escaped_characters = "\n\r\t\\" + quote;
    const std::string escape_letters = "nrt\\" + quote;
    runtime_.ChargeWork(bytes.size());
    WriteSyntax(quote);
    for (size_t offset = 0; offset < bytes.size();) {
      const auto [code_point, byte_count] = DecodeCharacter(bytes.substr(offset));
      std::string character = notation_.is_json
                                  ? EscapeForJson(code_point, notation_.escapes_non_ascii)
                                  : EscapeForPython(code_point);
      if (const size_t index = escaped_characters.find(bytes[offset]); index != std::string::npos) {
        character = {'\\', escape_letters[index]};
      }
      output_.AppendDerived(character, text, offset);
      offset += byte_count;
    }
    WriteSyntax(quote);
  }

  void WriteLineBreak(int depth) {
    if (!notation_.indent_width) return;
    runtime_.ChargeWork(*notation_.indent_width * depth);
    WriteSyntax("\n" + std::string(*notation_.indent_width * depth, ' '));
  }

  void WriteList(const JinjaList& list, int depth) {
    const bool is_tuple = list.kind == JinjaListKind::kTuple && !notation_.is_json;
    WriteSyntax(is_tuple ? "(" : "[");
    for (size_t index = 0; index < list.elements.size(); ++index) {
      if (index > 0) WriteText(notation_.item_separator);
      WriteLineBreak(depth + 1);
      WriteValue(list.elements[index], depth + 1);
    }
    if (!list.elements.empty()) WriteLineBreak(depth);
    if (is_tuple && list.elements.size() == 1) WriteSyntax(",");
    WriteSyntax(is_tuple ? ")" : "]");
  }

  void WriteMap(JinjaMap map, int depth) {
    if (notation_.sorts_keys) {
      std::ranges::sort(map.entries, {},
                        [](const auto& entry) { return GetJinjaText(entry.first).GetBytes(); });
    }
    WriteSyntax("{");
    for (size_t index = 0; index < map.entries.size(); ++index) {
      const auto& [key, value] = map.entries[index];
      if (index > 0) WriteText(notation_.item_separator);
      WriteLineBreak(depth + 1);
      const char* key_quote = notation_.is_json && !IsJinjaText(key) ? "\"" : "";
      WriteSyntax(key_quote);
      WriteValue(key, depth + 1);
      WriteSyntax(key_quote);
      WriteText(notation_.key_separator);
      WriteValue(value, depth + 1);
    }
    if (!map.entries.empty()) WriteLineBreak(depth);
    WriteSyntax("}");
  }

  Notation notation_;
  JinjaRuntime& runtime_;
  PromptText output_;
};

}  // namespace

JinjaText ConvertJinjaToText(const JinjaValue& value, JinjaRuntime& runtime) {
  if (const auto* text = std::get_if<JinjaText>(&value)) return *text;
  if (IsJinjaUndefined(value)) return MakeJinjaText("");
  return Serializer({}, runtime).SerializeValue(value);
}

JinjaText ConvertJinjaToJson(const JinjaValue& value, const JinjaCall& call,
                             JinjaRuntime& runtime) {
  const auto [ensure_ascii, indent, separators, sort_keys] =
      call.BindArguments({{"ensure_ascii"}, {"indent"}, {"separators"}, {"sort_keys"}});
  Notation notation{.is_json = true,
                    .escapes_non_ascii = IsJinjaTruthy(ensure_ascii),
                    .sorts_keys = IsJinjaTruthy(sort_keys)};
  if (!IsJinjaNone(indent)) {
    notation.indent_width = std::max<int64_t>(0, GetJinjaInteger(indent));
    notation.item_separator = PromptText::FromTemplate(",");
  }
  if (!IsJinjaNone(separators)) {
    const std::vector<JinjaValue>& pair = runtime.ListElements(separators);
    if (pair.size() != 2) ThrowUnsupportedJinja("\"tojson\" with separators that are not a pair");
    notation.item_separator = GetJinjaText(pair[0]);
    notation.key_separator = GetJinjaText(pair[1]);
  }
  return Serializer(std::move(notation), runtime).SerializeValue(value);
}

}  // namespace seqsplit
