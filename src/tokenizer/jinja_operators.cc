#include "tokenizer/jinja_operators.h"

#include <algorithm>

#include "tokenizer/jinja_text.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// Jinja would find these attributes, which have no value here.
bool IsPythonAttribute(const JinjaValue& subject, const JinjaValue& key) {
  const auto is_any_of = [&](std::initializer_list<std::string_view> names) {
    return IsJinjaText(key) && std::ranges::count(names, GetJinjaText(key).GetBytes()) > 0;
  };
  if (FindJinjaDictionary(subject) != nullptr) return is_any_of({"get", "items", "keys", "values"});
  if (FindJinjaList(subject) != nullptr) return is_any_of({"count", "index"});
  return IsJinjaText(subject) && is_any_of({"count", "index", "format", "split", "strip", "title"});
}

// Returns `count` characters from the character at `index`. The range must lie inside `text`.
JinjaValue GetCharacters(const PromptText& text, int64_t index, int64_t count,
                         JinjaRuntime& runtime) {
  const auto skip_characters = [&](size_t offset, int64_t skipped_count) {
    for (; skipped_count > 0; --skipped_count) {
      offset += DecodeCharacter(text.GetBytes().substr(offset)).byte_count;
    }
    return offset;
  };
  const size_t begin = skip_characters(0, index);
  return runtime.CreateText(text.GetSubstring(begin, skip_characters(begin, count) - begin));
}

JinjaValue GetItem(const JinjaValue& subject, const JinjaValue& key, bool prefers_attribute,
                   JinjaRuntime& runtime) {
  if (IsJinjaUndefined(subject)) ThrowUnsupportedJinja("an attribute of an undefined value");
  const auto* map = std::get_if<JinjaMap*>(&subject);
  const JinjaValue* entry = map != nullptr ? runtime.FindEntry(**map, key) : nullptr;
  if ((entry == nullptr || prefers_attribute) && IsPythonAttribute(subject, key)) {
    ThrowUnsupportedJinja(fmt::format("attribute \"{}\"", GetJinjaText(key).GetBytes()));
  }
  if (entry != nullptr) return *entry;
  const JinjaList* list = FindJinjaList(subject);
  if (!FindJinjaInteger(key) || (list == nullptr && !IsJinjaText(subject))) return {};
  const int64_t length = MeasureJinjaLength(subject, runtime);
  int64_t index = GetJinjaInteger(key);
  if (index < 0) index += length;
  if (index < 0 || index >= length) return {};
  return list != nullptr ? list->elements[index]
                         : GetCharacters(GetJinjaText(subject), index, 1, runtime);
}

bool ContainsValue(const JinjaValue& container, const JinjaValue& value, JinjaRuntime& runtime) {
  if (const auto* text = std::get_if<JinjaText>(&container)) {
    runtime.ChargeWork((*text)->GetBytes().size());
    return (*text)->GetBytes().contains(GetJinjaText(value).GetBytes());
  }
  return std::ranges::any_of(runtime.ListElements(container), [&](const JinjaValue& element) {
    return runtime.AreEqual(element, value);
  });
}

JinjaValue ConcatenateLists(const JinjaList& left, const JinjaList& right, JinjaRuntime& runtime) {
  std::vector<JinjaValue> elements = left.elements;
  std::ranges::copy(right.elements, std::back_inserter(elements));
  return runtime.CreateList(std::move(elements), left.kind);
}

JinjaValue RepeatText(const JinjaValue& text, const JinjaValue& count, JinjaRuntime& runtime) {
  const size_t copy_count = std::max<int64_t>(0, GetJinjaInteger(count));
  runtime.ChargeWork(copy_count * sizeof(JinjaValue));
  return JoinJinjaValues(std::vector(copy_count, text), {}, runtime);
}

bool IsLess(const JinjaValue& first, const JinjaValue& second) {
  return IsJinjaText(first) ? GetJinjaText(first).GetBytes() < GetJinjaText(second).GetBytes()
                            : GetJinjaNumber(first) < GetJinjaNumber(second);
}

template <typename Number>
JinjaValue ApplyArithmetic(std::string_view name, Number left, Number right) {
  if (name == "+") return left + right;
  if (name == "-") return left - right;
  if (name == "*") return left * right;
  if (right == 0) ThrowUnsupportedJinja("division by 0");
  if (name == "/") return static_cast<double>(left) / static_cast<double>(right);
  if constexpr (std::integral<Number>) {
    const int64_t remainder = (left % right + right) % right;  // Has the sign of the divisor.
    return name == "%" ? remainder : (left - remainder) / right;
  }
  ThrowUnsupportedJinja(fmt::format("operator {} on floating-point numbers", name));
}

}  // namespace

JinjaValue ApplyJinjaOperator(std::string_view name, const JinjaValue& left,
                              const JinjaValue& right, JinjaRuntime& runtime) {
  if (name == "." || name == "[]") return GetItem(left, right, name == ".", runtime);
  if (name == "==") return runtime.AreEqual(left, right);
  if (name == "!=") return !runtime.AreEqual(left, right);
  if (name == "<" || name == ">=") return IsLess(left, right) == (name == "<");
  if (name == ">" || name == "<=") return IsLess(right, left) == (name == ">");
  if (name == "in") return ContainsValue(right, left, runtime);
  if (name == "~" || (name == "+" && IsJinjaText(left) && IsJinjaText(right))) {
    return JoinJinjaValues({left, right}, {}, runtime);
  }
  if (name == "+" && FindJinjaList(left) != nullptr && FindJinjaList(right) != nullptr) {
    return ConcatenateLists(*FindJinjaList(left), *FindJinjaList(right), runtime);
  }
  if (name == "*" && IsJinjaText(left)) return RepeatText(left, right, runtime);
  if (name == "*" && IsJinjaText(right)) return RepeatText(right, left, runtime);
  if (FindJinjaInteger(left) && FindJinjaInteger(right)) {
    return ApplyArithmetic(name, GetJinjaInteger(left), GetJinjaInteger(right));
  }
  return ApplyArithmetic(name, GetJinjaNumber(left), GetJinjaNumber(right));
}

int64_t MeasureJinjaLength(const JinjaValue& value, JinjaRuntime& runtime) {
  if (!IsJinjaText(value)) return std::ssize(runtime.ListElements(value));
  runtime.ChargeWork(GetJinjaText(value).GetBytes().size());
  return CountCharacters(GetJinjaText(value).GetBytes());
}

JinjaValue SliceJinjaValue(const JinjaValue& subject, std::span<const JinjaValue> bounds,
                           JinjaRuntime& runtime) {
  const int64_t size = MeasureJinjaLength(subject, runtime);
  const int64_t step = IsJinjaNone(bounds[2]) ? 1 : GetJinjaInteger(bounds[2]);
  if (step == 0) ThrowUnsupportedJinja("a slice step of 0");
  const int64_t lowest = step > 0 ? 0 : -1;
  const int64_t highest = lowest + size;
  const auto resolve_bound = [&](const JinjaValue& bound, int64_t default_index) {
    if (IsJinjaNone(bound)) return default_index;
    const int64_t index = GetJinjaInteger(bound);
    return std::clamp(index < 0 ? index + size : index, lowest, highest);
  };
  const int64_t start = resolve_bound(bounds[0], step > 0 ? lowest : highest);
  const int64_t stop = resolve_bound(bounds[1], step > 0 ? highest : lowest);
  if (IsJinjaText(subject) && step == 1) {
    return GetCharacters(GetJinjaText(subject), start, stop - start, runtime);
  }
  const std::vector<JinjaValue>& elements = runtime.ListElements(subject);
  std::vector<JinjaValue> slice;
  for (int64_t index = start; step > 0 ? index < stop : index > stop; index += step) {
    slice.push_back(elements[index]);
  }
  if (IsJinjaText(subject)) return JoinJinjaValues(slice, {}, runtime);
  return runtime.CreateList(std::move(slice));
}

}  // namespace seqsplit
