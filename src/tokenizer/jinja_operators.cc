#include "tokenizer/jinja_operators.h"

#include <algorithm>
#include <limits>

namespace seqsplit {
namespace {

JinjaValue GetEntry(const JinjaMap& map, const JinjaValue& key) {
  const std::string_view name = GetJinjaText(key).GetBytes();
  if (const auto entry = map.entries.find(name); entry != map.entries.end()) return entry->second;
  // Jinja would find these attributes of a dictionary or of `loop`.
  for (const char* attribute : {"get", "items", "keys", "values", "depth", "depth0"}) {
    if (name == attribute) ThrowUnsupportedJinja(fmt::format("attribute \"{}\"", name));
  }
  return {};
}

JinjaValue GetItem(const JinjaValue& subject, const JinjaValue& key) {
  if (std::holds_alternative<JinjaNone>(subject)) return {};
  if (const auto* map = std::get_if<JinjaMap*>(&subject)) return GetEntry(**map, key);
  if (!std::holds_alternative<const JinjaList*>(subject)) {
    ThrowUnsupportedJinja("an attribute or index of a value that is neither a list nor a map");
  }
  const std::vector<JinjaValue>& elements = GetJinjaElements(subject);
  int64_t index = GetJinjaInteger(key);
  if (index < 0) index += std::ssize(elements);
  return index >= 0 && index < std::ssize(elements) ? elements[index] : JinjaValue{};
}

// `operands` are the list, the start, the stop and the step.
JinjaValue GetSlice(std::span<const JinjaValue> operands, JinjaRuntime& runtime) {
  const std::vector<JinjaValue>& elements = GetJinjaElements(operands[0]);
  const int64_t size = std::ssize(elements);
  const int64_t step =
      std::holds_alternative<JinjaNone>(operands[3]) ? 1 : GetJinjaInteger(operands[3]);
  if (step == 0) ThrowUnsupportedJinja("a slice step of 0");
  const int64_t lowest = step > 0 ? 0 : -1;
  const int64_t highest = lowest + size;
  const auto resolve_bound = [&](const JinjaValue& bound, int64_t default_index) {
    if (std::holds_alternative<JinjaNone>(bound)) return default_index;
    const int64_t index = GetJinjaInteger(bound);
    return std::clamp(index < 0 ? index + size : index, lowest, highest);
  };
  const int64_t stop = resolve_bound(operands[2], step > 0 ? highest : lowest);
  std::vector<JinjaValue> slice;
  for (int64_t index = resolve_bound(operands[1], step > 0 ? lowest : highest);
       step > 0 ? index < stop : index > stop; index += step) {
    slice.push_back(elements[index]);
  }
  return runtime.CreateList(std::move(slice));
}

bool ContainsValue(const JinjaValue& container, const JinjaValue& value, JinjaRuntime& runtime) {
  if (const auto* text = std::get_if<JinjaText>(&container)) {
    runtime.ChargeWork((*text)->GetBytes().size());
    return (*text)->GetBytes().contains(GetJinjaText(value).GetBytes());
  }
  if (const auto* map = std::get_if<JinjaMap*>(&container)) {
    return (*map)->entries.contains(GetJinjaText(value).GetBytes());
  }
  runtime.ChargeWork(GetJinjaElements(container).size());
  return std::ranges::any_of(GetJinjaElements(container), [&](const JinjaValue& element) {
    return AreJinjaValuesEqual(element, value);
  });
}

JinjaValue ConcatenateValues(const JinjaValue& left, const JinjaValue& right,
                             JinjaRuntime& runtime) {
  if (std::holds_alternative<JinjaText>(left)) {
    PromptText text = GetJinjaText(left);
    text.Append(GetJinjaText(right));
    return runtime.CreateText(std::move(text));
  }
  std::vector<JinjaValue> elements = GetJinjaElements(left);
  std::ranges::copy(GetJinjaElements(right), std::back_inserter(elements));
  return runtime.CreateList(std::move(elements));
}

// Results are limited to 32 bits, so that no 64-bit operation overflows.
int64_t ApplyArithmetic(std::string_view name, int64_t left, int64_t right) {
  int64_t result = 0;
  if (name == "+" || name == "-") {
    result = name == "+" ? left + right : left - right;
  } else if (name == "*") {
    result = left * right;
  } else if ((name == "%" || name == "//") && right != 0) {
    const int64_t remainder = (left % right + right) % right;  // Has the sign of the divisor.
    result = name == "%" ? remainder : (left - remainder) / right;
  } else {
    ThrowUnsupportedJinja(fmt::format("{} {} {}", left, name, right));
  }
  if (std::abs(result) > std::numeric_limits<int32_t>::max()) {
    ThrowUnsupportedJinja("an integer beyond 32 bits");
  }
  return result;
}

}  // namespace

JinjaValue ApplyJinjaOperator(std::string_view name, std::span<const JinjaValue> operands,
                              JinjaRuntime& runtime) {
  const JinjaValue& left = operands.front();
  const JinjaValue& right = operands.back();
  if (name == "not") return !IsJinjaTruthy(left);
  if (name == "." || name == "[]") return GetItem(left, right);
  if (name == "[:]") return GetSlice(operands, runtime);
  if (name == "==") return AreJinjaValuesEqual(left, right);
  if (name == "!=") return !AreJinjaValuesEqual(left, right);
  if (name == "in") return ContainsValue(right, left, runtime);
  if (name == "~") {
    return ConcatenateValues(ConvertJinjaToText(left), ConvertJinjaToText(right), runtime);
  }
  if (name == "+" &&
      (std::holds_alternative<JinjaText>(left) || std::holds_alternative<const JinjaList*>(left))) {
    return ConcatenateValues(left, right, runtime);
  }
  const int64_t left_integer = GetJinjaInteger(left);
  const int64_t right_integer = GetJinjaInteger(right);
  if (name == "<") return left_integer < right_integer;
  if (name == "<=") return left_integer <= right_integer;
  if (name == ">") return left_integer > right_integer;
  if (name == ">=") return left_integer >= right_integer;
  return ApplyArithmetic(name, left_integer, right_integer);
}

}  // namespace seqsplit
