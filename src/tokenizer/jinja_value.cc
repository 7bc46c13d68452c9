#include "tokenizer/jinja_value.h"

#include <optional>

namespace seqsplit {
namespace {

// A Python bool is an integer.
std::optional<int64_t> FindInteger(const JinjaValue& value) {
  if (const auto* flag = std::get_if<bool>(&value)) return *flag;
  if (const auto* integer = std::get_if<int64_t>(&value)) return *integer;
  return std::nullopt;
}

}  // namespace

void ThrowUnsupportedJinja(std::string_view feature) {
  throw JinjaException{
      MakeError(ErrorCode::kUnsupported,
                "the model's chat template cannot be reproduced exactly: {} is not supported",
                feature)
          .error()};
}

void JinjaRuntime::ChargeWork(size_t byte_count) {
  work_bytes_ += byte_count;
  if (work_bytes_ > options_.work_limit_bytes) {
    ThrowUnsupportedJinja(fmt::format("more than {} bytes of work", options_.work_limit_bytes));
  }
}

JinjaValue JinjaRuntime::CreateText(PromptText text) {
  ChargeWork(sizeof(PromptText) + text.GetBytes().size());
  return MakeJinjaText(std::move(text));
}

JinjaValue JinjaRuntime::CreateList(std::vector<JinjaValue> elements) {
  ChargeWork(sizeof(JinjaValue) * (elements.size() + 1));
  return &lists_.emplace_back(std::move(elements));
}

JinjaValue JinjaRuntime::CreateMap(JinjaMap map) {
  ChargeWork(sizeof(JinjaVariables::value_type) * (map.entries.size() + 1));
  return &maps_.emplace_back(std::move(map));
}

JinjaText MakeJinjaText(PromptText text) {
  return std::make_shared<const PromptText>(std::move(text));
}

JinjaText MakeJinjaText(std::string_view template_text) {
  return MakeJinjaText(PromptText::FromTemplate(template_text));
}

int64_t GetJinjaInteger(const JinjaValue& value) {
  if (const auto integer = FindInteger(value)) return *integer;
  ThrowUnsupportedJinja("a non-integer operand of an integer operation");
}

const PromptText& GetJinjaText(const JinjaValue& value) {
  if (const auto* text = std::get_if<JinjaText>(&value)) return **text;
  ThrowUnsupportedJinja("a non-string operand of a string operation");
}

const std::vector<JinjaValue>& GetJinjaElements(const JinjaValue& value) {
  static const std::vector<JinjaValue> kNoElements;
  if (std::holds_alternative<JinjaUndefined>(value)) return kNoElements;
  if (const auto* list = std::get_if<const JinjaList*>(&value)) return (*list)->elements;
  ThrowUnsupportedJinja("a non-list operand of a list operation");
}

bool IsJinjaTruthy(const JinjaValue& value) {
  if (const auto integer = FindInteger(value)) return *integer != 0;
  if (const auto* text = std::get_if<JinjaText>(&value)) return !(*text)->GetBytes().empty();
  if (const auto* list = std::get_if<const JinjaList*>(&value)) return !(*list)->elements.empty();
  const auto* map = std::get_if<JinjaMap*>(&value);
  return map != nullptr && ((*map)->is_namespace || !(*map)->entries.empty());
}

bool AreJinjaValuesEqual(const JinjaValue& left, const JinjaValue& right) {
  if (FindInteger(left) || FindInteger(right)) return FindInteger(left) == FindInteger(right);
  if (left.index() != right.index()) return false;
  if (std::holds_alternative<JinjaText>(left)) {
    return GetJinjaText(left).GetBytes() == GetJinjaText(right).GetBytes();
  }
  if (std::holds_alternative<JinjaUndefined>(left) || std::holds_alternative<JinjaNone>(left)) {
    return true;
  }
  ThrowUnsupportedJinja("comparing lists or maps");
}

JinjaText ConvertJinjaToText(const JinjaValue& value) {
  if (const auto* text = std::get_if<JinjaText>(&value)) return *text;
  if (const auto* flag = std::get_if<bool>(&value)) return MakeJinjaText(*flag ? "True" : "False");
  if (const auto integer = FindInteger(value)) return MakeJinjaText(std::to_string(*integer));
  if (std::holds_alternative<JinjaUndefined>(value)) return MakeJinjaText("");
  if (std::holds_alternative<JinjaNone>(value)) return MakeJinjaText("None");
  ThrowUnsupportedJinja("printing a list or a map");
}

}  // namespace seqsplit
