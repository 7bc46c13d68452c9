#pragma once

// The values of the Jinja subset that chat templates use. Operations follow Python's semantics or
// throw JinjaException; none approximates.

#include <array>
#include <cstdint>
#include <ctime>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "tokenizer/prompt_text.h"

namespace seqsplit {

// Never escapes ParseJinja or RenderJinja.
struct JinjaException {
  Error error;
};

[[noreturn]] void ThrowUnsupportedJinja(std::string_view feature);

// Bounds the recursion over syntax trees and over nested values.
inline constexpr int kMaxJinjaDepth = 100;

struct JinjaUndefined {};
struct JinjaNone {};
struct JinjaList;
struct JinjaMap;
using JinjaText = std::shared_ptr<const PromptText>;

// Lists and maps are owned by the JinjaRuntime or by the caller of RenderJinja, so cycles and deep
// nesting need no recursion to free.
using JinjaValue = std::variant<JinjaUndefined, JinjaNone, bool, int64_t, double, JinjaText,
                                const JinjaList*, JinjaMap*>;
using JinjaVariables = std::map<std::string, JinjaValue, std::less<>>;

enum class JinjaListKind : uint8_t { kList, kTuple, kIterator };

struct JinjaList {
  std::vector<JinjaValue> elements;
  JinjaListKind kind = JinjaListKind::kList;
};

struct JinjaMap {
  std::vector<std::pair<JinjaValue, JinjaValue>> entries;  // In insertion order.
  bool is_namespace = false;  // Only a namespace is mutable. `loop` is one too.
};

struct JinjaOptions {
  size_t work_limit_bytes = 0;  // Bytes created or scanned, plus a constant for each expression.
  std::time_t unix_time_s = 0;  // For strftime_now.
};

// The memory and the work limit of one rendering, and the operations that consume them.
class JinjaRuntime {
 public:
  explicit JinjaRuntime(JinjaOptions options) : options_(options) {}

  void ChargeWork(size_t byte_count);
  JinjaValue CreateText(PromptText text);
  JinjaValue CreateList(std::vector<JinjaValue> elements,
                        JinjaListKind kind = JinjaListKind::kList);
  JinjaValue CreateMap(JinjaMap map);
  std::time_t GetUnixTime() const { return options_.unix_time_s; }

  // Returns what iteration yields: a list's elements, a map's keys, a string's characters, and
  // nothing for undefined.
  const std::vector<JinjaValue>& ListElements(const JinjaValue& value);

  bool AreEqual(const JinjaValue& left, const JinjaValue& right, int depth = 0);

  // Returns null if `map` has no such key.
  JinjaValue* FindEntry(JinjaMap& map, const JinjaValue& key);
  void SetEntry(JinjaMap& map, const JinjaValue& key, JinjaValue value);

 private:
  JinjaOptions options_;
  size_t work_bytes_ = 0;
  std::deque<JinjaList> lists_;
  std::deque<JinjaMap> maps_;
};

struct JinjaParameter {
  std::string_view name;
  JinjaValue default_value = JinjaNone{};
};

// A call of a filter, test, method, function or macro, without its subject.
struct JinjaCall {
  std::string_view name;
  std::vector<JinjaValue> positional_arguments;
  std::vector<std::pair<std::string_view, JinjaValue>> keyword_arguments;

  // Returns the argument for each of `names`, if any. Throws if an argument matches none of them.
  std::vector<std::optional<JinjaValue>> MatchArguments(
      std::span<const std::string_view> names) const;

  template <size_t kCount>
  std::array<JinjaValue, kCount> BindArguments(const JinjaParameter (&parameters)[kCount]) const {
    std::array<std::string_view, kCount> names;
    std::ranges::transform(parameters, names.begin(), &JinjaParameter::name);
    const auto arguments = MatchArguments(names);
    std::array<JinjaValue, kCount> values;
    for (size_t index = 0; index < kCount; ++index) {
      values[index] = arguments[index].value_or(parameters[index].default_value);
    }
    return values;
  }

  bool HasArguments() const { return !positional_arguments.empty() || !keyword_arguments.empty(); }
};

JinjaText MakeJinjaText(PromptText text);
JinjaText MakeJinjaText(std::string_view template_text);

inline bool IsJinjaNone(const JinjaValue& value) {
  return std::holds_alternative<JinjaNone>(value);
}
inline bool IsJinjaText(const JinjaValue& value) {
  return std::holds_alternative<JinjaText>(value);
}
inline bool IsJinjaUndefined(const JinjaValue& value) {
  return std::holds_alternative<JinjaUndefined>(value);
}
bool IsJinjaTruthy(const JinjaValue& value);

// Each returns nothing if `value` has another type. A bool is an integer, an integer is a number,
// and a namespace is not a dictionary.
std::optional<int64_t> FindJinjaInteger(const JinjaValue& value);
std::optional<double> FindJinjaNumber(const JinjaValue& value);
const JinjaList* FindJinjaList(const JinjaValue& value);
JinjaMap* FindJinjaDictionary(const JinjaValue& value);

// Each throws if `value` has another type.
int64_t GetJinjaInteger(const JinjaValue& value);
double GetJinjaNumber(const JinjaValue& value);
const PromptText& GetJinjaText(const JinjaValue& value);

}  // namespace seqsplit
