#pragma once

// The values of the Jinja subset that chat templates use. Operations follow Python's semantics or
// throw JinjaException; none approximates.

#include <cstdint>
#include <ctime>
#include <deque>
#include <map>
#include <memory>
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

struct JinjaUndefined {};
struct JinjaNone {};
struct JinjaList;
struct JinjaMap;
using JinjaText = std::shared_ptr<const PromptText>;

// Lists and maps are owned by the JinjaRuntime or by the caller of RenderJinja, so cycles and deep
// nesting need no recursion to free.
using JinjaValue =
    std::variant<JinjaUndefined, JinjaNone, bool, int64_t, JinjaText, const JinjaList*, JinjaMap*>;
using JinjaVariables = std::map<std::string, JinjaValue, std::less<>>;

struct JinjaList {
  std::vector<JinjaValue> elements;
};

struct JinjaMap {
  JinjaVariables entries;
  bool is_namespace = false;  // Only a namespace is mutable. `loop` is one too.
};

struct JinjaOptions {
  size_t work_limit_bytes = 0;  // Bytes created or scanned, plus a constant for each expression.
  std::time_t unix_time_s = 0;  // For strftime_now.
};

// The memory and the work limit of one rendering.
class JinjaRuntime {
 public:
  explicit JinjaRuntime(JinjaOptions options) : options_(options) {}

  void ChargeWork(size_t byte_count);
  JinjaValue CreateText(PromptText text);
  JinjaValue CreateList(std::vector<JinjaValue> elements);
  JinjaValue CreateMap(JinjaMap map);
  std::time_t GetUnixTime() const { return options_.unix_time_s; }

 private:
  JinjaOptions options_;
  size_t work_bytes_ = 0;
  std::deque<JinjaList> lists_;
  std::deque<JinjaMap> maps_;
};

JinjaText MakeJinjaText(PromptText text);
JinjaText MakeJinjaText(std::string_view template_text);

// Each throws if `value` has another type. GetJinjaElements treats undefined as empty.
int64_t GetJinjaInteger(const JinjaValue& value);
const PromptText& GetJinjaText(const JinjaValue& value);
const std::vector<JinjaValue>& GetJinjaElements(const JinjaValue& value);

bool IsJinjaTruthy(const JinjaValue& value);
bool AreJinjaValuesEqual(const JinjaValue& left, const JinjaValue& right);

// Python's str(). Lists and maps are not supported.
JinjaText ConvertJinjaToText(const JinjaValue& value);

}  // namespace seqsplit
