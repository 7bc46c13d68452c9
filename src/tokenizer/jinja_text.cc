#include "tokenizer/jinja_text.h"

#include <utf8proc.h>

#include <algorithm>
#include <cctype>
#include <functional>

#include "tokenizer/jinja_serialization.h"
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

// `call.name` is "strip", "lstrip" or "rstrip".
JinjaValue StripText(const PromptText& text, const JinjaCall& call, JinjaRuntime& runtime) {
  const auto [argument] = call.BindArguments({{"chars"}});
  std::optional<std::string_view> characters;
  if (!IsJinjaNone(argument)) characters = GetJinjaText(argument).GetBytes();
  std::string_view bytes = text.GetBytes();
  if (call.name != "rstrip") bytes = StripStart(bytes, characters);
  if (call.name != "lstrip") bytes = StripEnd(bytes, characters);
  return runtime.CreateText(text.GetSubstring(bytes.data() - text.GetBytes().data(), bytes.size()));
}

// A negative `max_split_count` is no limit.
std::vector<JinjaValue> SplitAtSeparator(const PromptText& text, std::string_view separator,
                                         int64_t max_split_count, JinjaRuntime& runtime) {
  if (separator.empty()) ThrowUnsupportedJinja("an empty separator");
  const std::string_view bytes = text.GetBytes();
  std::vector<JinjaValue> parts;
  for (size_t begin = 0; begin <= bytes.size();) {
    const size_t end = std::ssize(parts) == max_split_count
                           ? bytes.size()
                           : std::min(bytes.find(separator, begin), bytes.size());
    parts.push_back(runtime.CreateText(text.GetSubstring(begin, end - begin)));
    begin = end + separator.size();
  }
  return parts;
}

std::vector<JinjaValue> SplitAtWhiteSpace(const PromptText& text, int64_t max_split_count,
                                          JinjaRuntime& runtime) {
  std::vector<JinjaValue> parts;
  for (std::string_view rest = StripStart(text.GetBytes()); !rest.empty();) {
    size_t size = std::ssize(parts) == max_split_count ? rest.size() : 0;
    while (size < rest.size() && !ShouldStrip(rest.substr(size), std::nullopt)) {
      size += DecodeCharacter(rest.substr(size)).byte_count;
    }
    parts.push_back(
        runtime.CreateText(text.GetSubstring(rest.data() - text.GetBytes().data(), size)));
    rest = StripStart(rest.substr(size));
  }
  return parts;
}

// `name` is "upper", "lower", "capitalize" or "title".
PromptText ChangeCase(const PromptText& text, std::string_view name) {
  PromptText result;
  bool follows_letter = false;
  for (size_t offset = 0; offset < text.GetBytes().size();) {
    const auto [code_point, byte_count] = DecodeCharacter(text.GetBytes().substr(offset));
    const bool is_upper = name == "upper" || (name == "capitalize" && offset == 0) ||
                          (name == "title" && !follows_letter);
    const int32_t mapped = is_upper ? utf8proc_toupper(code_point) : utf8proc_tolower(code_point);
    // Python maps such a letter to several, which utf8proc cannot.
    if (is_upper && utf8proc_islower(code_point) && (mapped == code_point || code_point == U'ß')) {
      ThrowUnsupportedJinja("the upper case of a letter without a one-letter mapping");
    }
    result.AppendDerived(EncodeCharacter(mapped), text, offset);
    follows_letter = utf8proc_islower(code_point) || utf8proc_isupper(code_point);
    offset += byte_count;
  }
  return result;
}

bool HasAffix(std::string_view bytes, const JinjaCall& call) {
  const auto [affix] = call.BindArguments({{"affix"}});
  const auto is_match = [&](const JinjaValue& value) {
    const std::string_view text = GetJinjaText(value).GetBytes();
    return call.name == "startswith" ? bytes.starts_with(text) : bytes.ends_with(text);
  };
  const JinjaList* affixes = FindJinjaList(affix);
  return affixes != nullptr ? std::ranges::any_of(affixes->elements, is_match) : is_match(affix);
}

// Supports only the replacement field "{}".
JinjaValue FormatText(const PromptText& format, const JinjaCall& call, JinjaRuntime& runtime) {
  const std::vector<JinjaValue> literals = SplitAtSeparator(format, "{}", -1, runtime);
  std::vector<JinjaValue> parts;
  for (size_t index = 0; index < literals.size(); ++index) {
    if (index > call.positional_arguments.size() ||
        GetJinjaText(literals[index]).GetBytes().find_first_of("{}") != std::string::npos) {
      ThrowUnsupportedJinja("this replacement field of \"format\"");
    }
    if (index > 0) parts.push_back(call.positional_arguments[index - 1]);
    parts.push_back(literals[index]);
  }
  return JoinJinjaValues(parts, {}, runtime);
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

int64_t CountCharacters(std::string_view text) {
  return std::ranges::count_if(text, std::not_fn(IsContinuationByte));
}

JinjaValue JoinJinjaValues(const std::vector<JinjaValue>& values, const PromptText& separator,
                           JinjaRuntime& runtime) {
  PromptText text;
  for (size_t index = 0; index < values.size(); ++index) {
    const JinjaText part = ConvertJinjaToText(values[index], runtime);
    runtime.ChargeWork(1 + separator.GetBytes().size() + part->GetBytes().size());
    if (index > 0) text.Append(separator);
    text.Append(*part);
  }
  return MakeJinjaText(std::move(text));
}

JinjaValue CallJinjaTextMethod(const PromptText& text, const JinjaCall& call,
                               JinjaRuntime& runtime) {
  const std::string_view name = call.name;
  const std::string_view bytes = text.GetBytes();
  if (name == "strip" || name == "lstrip" || name == "rstrip")
    return StripText(text, call, runtime);
  if (name == "startswith" || name == "endswith") return HasAffix(bytes, call);
  if (name == "format") return FormatText(text, call, runtime);
  if ((name == "upper" || name == "lower" || name == "capitalize" || name == "title") &&
      !call.HasArguments()) {
    return runtime.CreateText(ChangeCase(text, name));
  }
  if (name == "split") {
    const auto [separator, limit] = call.BindArguments({{"sep"}, {"maxsplit", int64_t{-1}}});
    const int64_t count = GetJinjaInteger(limit);
    return runtime.CreateList(
        IsJinjaNone(separator)
            ? SplitAtWhiteSpace(text, count, runtime)
            : SplitAtSeparator(text, GetJinjaText(separator).GetBytes(), count, runtime));
  }
  if (name == "replace") {
    const auto [old_text, new_text, count] =
        call.BindArguments({{"old"}, {"new"}, {"count", int64_t{-1}}});
    return JoinJinjaValues(
        SplitAtSeparator(text, GetJinjaText(old_text).GetBytes(), GetJinjaInteger(count), runtime),
        GetJinjaText(new_text), runtime);
  }
  if (name == "join") {
    const auto [values] = call.BindArguments({{"iterable"}});
    return JoinJinjaValues(runtime.ListElements(values), text, runtime);
  }
  if (name == "find" || name == "rfind" || name == "count") {
    const auto [argument] = call.BindArguments({{"sub"}});
    const std::string_view pattern = GetJinjaText(argument).GetBytes();
    if (name == "count") return std::ssize(SplitAtSeparator(text, pattern, -1, runtime)) - 1;
    runtime.ChargeWork(bytes.size());
    const size_t offset = name == "find" ? bytes.find(pattern) : bytes.rfind(pattern);
    return offset == std::string::npos ? -1 : CountCharacters(bytes.substr(0, offset));
  }
  ThrowUnsupportedJinja(fmt::format("method \"{}\"", name));
}

}  // namespace seqsplit
