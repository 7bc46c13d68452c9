#include "tokenizer/jinja_value.h"

#include <utility>

#include "tokenizer/utf8.h"

namespace seqsplit {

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

JinjaValue JinjaRuntime::CreateList(std::vector<JinjaValue> elements, JinjaListKind kind) {
  ChargeWork(sizeof(JinjaValue) * (elements.size() + 1));
  return &lists_.emplace_back(std::move(elements), kind);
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

const std::vector<JinjaValue>& JinjaRuntime::ListElements(const JinjaValue& value) {
  if (const JinjaList* list = FindJinjaList(value)) return list->elements;
  std::vector<JinjaValue> elements;
  if (const JinjaMap* map = FindJinjaDictionary(value)) {
    for (const auto& entry : map->entries) elements.push_back(entry.first);
  } else if (IsJinjaText(value)) {
    const PromptText& text = GetJinjaText(value);
    for (size_t offset = 0; offset < text.GetBytes().size();) {
      const size_t size = DecodeCharacter(text.GetBytes().substr(offset)).byte_count;
      elements.push_back(CreateText(text.GetSubstring(offset, size)));
      offset += size;
    }
  } else if (!IsJinjaUndefined(value)) {
    ThrowUnsupportedJinja("iteration over a value that is not a list, a map or a string");
  }
  return FindJinjaList(CreateList(std::move(elements)))->elements;
}

bool JinjaRuntime::AreEqual(const JinjaValue& left, const JinjaValue& right, int depth) {
  ChargeWork(1);
  if (depth > kMaxJinjaDepth) ThrowUnsupportedJinja("comparing values this deep");
  if (FindJinjaNumber(left)) return FindJinjaNumber(left) == FindJinjaNumber(right);
  if (left.index() != right.index()) return false;
  if (IsJinjaText(left)) return GetJinjaText(left).GetBytes() == GetJinjaText(right).GetBytes();
  if (const JinjaList* list = FindJinjaList(left)) {
    return list->kind == FindJinjaList(right)->kind &&
           std::ranges::equal(list->elements, FindJinjaList(right)->elements,
                              [&](const JinjaValue& first, const JinjaValue& second) {
                                return AreEqual(first, second, depth + 1);
                              });
  }
  if (!std::holds_alternative<JinjaMap*>(left)) return true;
  const JinjaMap* left_map = std::get<JinjaMap*>(left);
  JinjaMap* right_map = std::get<JinjaMap*>(right);
  if (left_map->is_namespace || right_map->is_namespace) return left_map == right_map;
  return left_map->entries.size() == right_map->entries.size() &&
         std::ranges::all_of(left_map->entries, [&](const auto& entry) {
           const JinjaValue* other = FindEntry(*right_map, entry.first);
           return other != nullptr && AreEqual(entry.second, *other, depth + 1);
         });
}

JinjaValue* JinjaRuntime::FindEntry(JinjaMap& map, const JinjaValue& key) {
  for (auto& [entry_key, value] : map.entries) {
    if (AreEqual(entry_key, key)) return &value;
  }
  return nullptr;
}

void JinjaRuntime::SetEntry(JinjaMap& map, const JinjaValue& key, JinjaValue value) {
  if (FindJinjaList(key) != nullptr || std::holds_alternative<JinjaMap*>(key)) {
    ThrowUnsupportedJinja("a list or a map as a key");
  }
  if (JinjaValue* entry = FindEntry(map, key)) {
    *entry = std::move(value);
  } else {
    map.entries.emplace_back(key, std::move(value));
  }
}

std::vector<std::optional<JinjaValue>> JinjaCall::MatchArguments(
    std::span<const std::string_view> names) const {
  if (positional_arguments.size() > names.size()) {
    ThrowUnsupportedJinja(
        fmt::format("\"{}\" with {} arguments", name, positional_arguments.size()));
  }
  std::vector<std::optional<JinjaValue>> arguments(names.size());
  std::ranges::copy(positional_arguments, arguments.begin());
  for (const auto& [keyword, value] : keyword_arguments) {
    const size_t index = std::ranges::find(names, keyword) - names.begin();
    if (index == names.size() || arguments[index]) {
      ThrowUnsupportedJinja(fmt::format("\"{}\" with the argument \"{}\"", name, keyword));
    }
    arguments[index] = value;
  }
  return arguments;
}

bool IsJinjaTruthy(const JinjaValue& value) {
  if (const auto number = FindJinjaNumber(value)) return *number != 0;
  if (IsJinjaText(value)) return !GetJinjaText(value).GetBytes().empty();
  if (const JinjaList* list = FindJinjaList(value)) {
    return list->kind == JinjaListKind::kIterator || !list->elements.empty();
  }
  const auto* map = std::get_if<JinjaMap*>(&value);
  return map != nullptr && ((*map)->is_namespace || !(*map)->entries.empty());
}

std::optional<int64_t> FindJinjaInteger(const JinjaValue& value) {
  if (const auto* flag = std::get_if<bool>(&value)) return *flag;
  if (const auto* integer = std::get_if<int64_t>(&value)) return *integer;
  return std::nullopt;
}

std::optional<double> FindJinjaNumber(const JinjaValue& value) {
  if (const auto* number = std::get_if<double>(&value)) return *number;
  return FindJinjaInteger(value);
}

const JinjaList* FindJinjaList(const JinjaValue& value) {
  const auto* list = std::get_if<const JinjaList*>(&value);
  return list == nullptr ? nullptr : *list;
}

JinjaMap* FindJinjaDictionary(const JinjaValue& value) {
  const auto* map = std::get_if<JinjaMap*>(&value);
  return map == nullptr || (*map)->is_namespace ? nullptr : *map;
}

int64_t GetJinjaInteger(const JinjaValue& value) {
  // The limit keeps every 64-bit operation on two such integers from overflowing.
  const auto integer = FindJinjaInteger(value);
  if (integer && std::in_range<int32_t>(*integer)) return *integer;
  ThrowUnsupportedJinja("an operand of an integer operation that is not a 32-bit integer");
}

double GetJinjaNumber(const JinjaValue& value) {
  if (const auto number = FindJinjaNumber(value)) return *number;
  ThrowUnsupportedJinja("a non-numeric operand of an arithmetic operation");
}

const PromptText& GetJinjaText(const JinjaValue& value) {
  if (const auto* text = std::get_if<JinjaText>(&value)) return **text;
  ThrowUnsupportedJinja("a non-string operand of a string operation");
}

}  // namespace seqsplit
