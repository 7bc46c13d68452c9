#include "tokenizer/jinja_builtins.h"

#include <utf8proc.h>

#include <algorithm>
#include <functional>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

bool IsContinuationByte(char byte) { return (byte & 0xC0) == 0x80; }

bool ShouldStrip(std::string_view character, std::optional<std::string_view> characters) {
  if (characters) return characters->contains(character);
  // Python's definition of str.isspace.
  const utf8proc_property_t* property =
      utf8proc_get_property(DecodeCharacter(character).code_point);
  return property->category == UTF8PROC_CATEGORY_ZS ||
         property->bidi_class == UTF8PROC_BIDI_CLASS_WS ||
         property->bidi_class == UTF8PROC_BIDI_CLASS_B ||
         property->bidi_class == UTF8PROC_BIDI_CLASS_S;
}

// `name` is "strip", "lstrip" or "rstrip".
JinjaValue StripText(std::string_view name, const PromptText& text, JinjaArguments parameters,
                     JinjaRuntime& runtime) {
  std::optional<std::string_view> characters;
  if (!parameters.empty()) characters = GetJinjaText(parameters[0]).GetBytes();
  std::string_view bytes = text.GetBytes();
  if (name != "rstrip") bytes = StripStart(bytes, characters);
  if (name != "lstrip") bytes = StripEnd(bytes, characters);
  return runtime.CreateText(text.GetSubstring(bytes.data() - text.GetBytes().data(), bytes.size()));
}

std::vector<JinjaValue> SplitText(const PromptText& text, std::string_view separator,
                                  JinjaRuntime& runtime) {
  if (separator.empty()) ThrowUnsupportedJinja("an empty separator");
  std::vector<JinjaValue> parts;
  for (size_t begin = 0; begin <= text.GetBytes().size();) {
    const size_t end = std::min(text.GetBytes().find(separator, begin), text.GetBytes().size());
    parts.push_back(runtime.CreateText(text.GetSubstring(begin, end - begin)));
    begin = end + separator.size();
  }
  return parts;
}

JinjaValue JoinValues(const std::vector<JinjaValue>& values, const PromptText& separator,
                      JinjaRuntime& runtime) {
  PromptText text;
  for (size_t index = 0; index < values.size(); ++index) {
    const JinjaText part = ConvertJinjaToText(values[index]);
    runtime.ChargeWork(separator.GetBytes().size() + part->GetBytes().size());
    if (index > 0) text.Append(separator);
    text.Append(*part);
  }
  return MakeJinjaText(std::move(text));
}

int64_t MeasureLength(const JinjaValue& value) {
  if (const auto* text = std::get_if<JinjaText>(&value)) {
    return std::ranges::count_if((*text)->GetBytes(), std::not_fn(IsContinuationByte));
  }
  if (const auto* map = std::get_if<JinjaMap*>(&value); map != nullptr && !(*map)->is_namespace) {
    return std::ssize((*map)->entries);
  }
  return std::ssize(GetJinjaElements(value));
}

JinjaValue BuildRange(JinjaArguments arguments, JinjaRuntime& runtime) {
  const int64_t start = arguments.size() > 1 ? GetJinjaInteger(arguments[0]) : 0;
  const int64_t stop = GetJinjaInteger(arguments[arguments.size() > 1 ? 1 : 0]);
  const int64_t step = arguments.size() > 2 ? GetJinjaInteger(arguments[2]) : 1;
  if (step == 0) ThrowUnsupportedJinja("a range step of 0");
  std::vector<JinjaValue> elements;
  for (int64_t value = start; step > 0 ? value < stop : value > stop; value += step) {
    runtime.ChargeWork(sizeof(JinjaValue));
    elements.emplace_back(value);
  }
  return runtime.CreateList(std::move(elements));
}

JinjaValue FormatTime(std::string_view format, std::time_t unix_time_s) {
  std::tm local_time{};
  localtime_r(&unix_time_s, &local_time);
  char text[256];
  const size_t size = std::strftime(text, sizeof(text), std::string(format).c_str(), &local_time);
  if (size == 0 || format.contains("%f") || format.contains("%z") || format.contains("%Z")) {
    ThrowUnsupportedJinja(fmt::format("strftime_now(\"{}\")", format));
  }
  return MakeJinjaText(std::string_view(text, size));
}

}  // namespace

std::string_view StripStart(std::string_view text, std::optional<std::string_view> characters) {
  while (!text.empty()) {
    const size_t size = DecodeCharacter(text).byte_count;
    if (!ShouldStrip(text.substr(0, size), characters)) break;
    text.remove_prefix(size);
  }
  return text;
}

std::string_view StripEnd(std::string_view text, std::optional<std::string_view> characters) {
  while (!text.empty()) {
    size_t begin = text.size() - 1;
    while (begin > 0 && IsContinuationByte(text[begin])) --begin;
    if (!ShouldStrip(text.substr(begin), characters)) break;
    text = text.substr(0, begin);
  }
  return text;
}

JinjaValue ApplyJinjaFilter(std::string_view name, JinjaArguments arguments,
                            JinjaRuntime& runtime) {
  const JinjaValue& subject = arguments[0];
  const JinjaArguments parameters = arguments.subspan(1);
  if (name == "trim" && parameters.size() <= 1) {
    return StripText("strip", *ConvertJinjaToText(subject), parameters, runtime);
  }
  if (name == "default" && parameters.size() == 1) {
    return std::holds_alternative<JinjaUndefined>(subject) ? parameters[0] : subject;
  }
  if (name == "join" && parameters.size() == 1) {
    return JoinValues(GetJinjaElements(subject), GetJinjaText(parameters[0]), runtime);
  }
  if (parameters.empty()) {
    if (name == "length") return MeasureLength(subject);
    if (name == "string") return ConvertJinjaToText(subject);
    if (name == "first" || name == "last") {
      const std::vector<JinjaValue>& elements = GetJinjaElements(subject);
      if (elements.empty()) return {};
      return name == "first" ? elements.front() : elements.back();
    }
  }
  ThrowUnsupportedJinja(fmt::format("filter \"{}\"", name));
}

JinjaValue CallJinjaMethod(std::string_view name, JinjaArguments arguments, JinjaRuntime& runtime) {
  const JinjaArguments parameters = arguments.subspan(1);
  if (const auto* subject = std::get_if<JinjaText>(&arguments[0])) {
    const PromptText& text = **subject;
    if ((name == "strip" || name == "lstrip" || name == "rstrip") && parameters.size() <= 1) {
      return StripText(name, text, parameters, runtime);
    }
    if (parameters.size() == 1) {
      const std::string_view parameter = GetJinjaText(parameters[0]).GetBytes();
      if (name == "startswith") return text.GetBytes().starts_with(parameter);
      if (name == "endswith") return text.GetBytes().ends_with(parameter);
      if (name == "split") return runtime.CreateList(SplitText(text, parameter, runtime));
    }
    if (name == "replace" && parameters.size() == 2) {
      return JoinValues(SplitText(text, GetJinjaText(parameters[0]).GetBytes(), runtime),
                        GetJinjaText(parameters[1]), runtime);
    }
  }
  const auto* map = std::get_if<JinjaMap*>(&arguments[0]);
  if (map != nullptr && name == "get" && (parameters.size() == 1 || parameters.size() == 2)) {
    const auto entry = (*map)->entries.find(GetJinjaText(parameters[0]).GetBytes());
    if (entry != (*map)->entries.end()) return entry->second;
    return parameters.size() == 2 ? parameters[1] : JinjaNone{};
  }
  ThrowUnsupportedJinja(fmt::format("method \"{}\"", name));
}

bool ApplyJinjaTest(std::string_view name, JinjaArguments arguments) {
  const JinjaValue& subject = arguments[0];
  const auto* map = std::get_if<JinjaMap*>(&subject);
  const auto* flag = std::get_if<bool>(&subject);
  const bool is_mapping = map != nullptr && !(*map)->is_namespace;
  const bool is_undefined = std::holds_alternative<JinjaUndefined>(subject);
  const bool is_string = std::holds_alternative<JinjaText>(subject);
  if (name == "defined") return !is_undefined;
  if (name == "undefined") return is_undefined;
  if (name == "none") return std::holds_alternative<JinjaNone>(subject);
  if (name == "string") return is_string;
  if (name == "mapping") return is_mapping;
  if (name == "true" || name == "false") return flag != nullptr && *flag == (name == "true");
  if (name == "iterable" || name == "sequence") {
    return is_undefined || is_string || is_mapping ||
           std::holds_alternative<const JinjaList*>(subject);
  }
  ThrowUnsupportedJinja(fmt::format("test \"{}\"", name));
}

JinjaValue CallJinjaFunction(std::string_view name, JinjaArguments arguments,
                             JinjaRuntime& runtime) {
  if (name == "range" && !arguments.empty() && arguments.size() <= 3) {
    return BuildRange(arguments, runtime);
  }
  if (name == "strftime_now" && arguments.size() == 1) {
    return FormatTime(GetJinjaText(arguments[0]).GetBytes(), runtime.GetUnixTime());
  }
  if (name == "raise_exception" && arguments.size() == 1) {
    const PromptText& reason = GetJinjaText(arguments[0]);
    const bool quotes_message = !reason.IsFromTemplate(0, reason.GetBytes().size());
    throw JinjaException{
        {ErrorCode::kInvalidArgument,
         fmt::format("the model's chat template rejects these messages{}{}",
                     quotes_message ? "" : ": ", quotes_message ? "" : reason.GetBytes())}};
  }
  ThrowUnsupportedJinja(fmt::format("function \"{}\"", name));
}

}  // namespace seqsplit
