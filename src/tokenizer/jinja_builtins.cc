#include "tokenizer/jinja_builtins.h"

#include "tokenizer/jinja_operators.h"
#include "tokenizer/jinja_text.h"

namespace seqsplit {
namespace {

// The tests that apply an operator.
constexpr std::pair<std::string_view, std::string_view> kOperatorTests[] = {
    {"equalto", "=="}, {"eq", "=="}, {"==", "=="}, {"ne", "!="}, {"!=", "!="}, {"lt", "<"},
    {"lessthan", "<"}, {"<", "<"},   {"le", "<="}, {"<=", "<="}, {"gt", ">"},  {"greaterthan", ">"},
    {">", ">"},        {"ge", ">="}, {">=", ">="}, {"in", "in"}};

JinjaValue BuildRange(std::span<const JinjaValue> arguments, JinjaRuntime& runtime) {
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

JinjaValue FormatTime(const PromptText& format_text, std::time_t unix_time_s) {
  const std::string format(format_text.GetBytes());
  if (!format_text.IsFromTemplate(0, format.size())) {
    ThrowUnsupportedJinja("strftime_now with a format from the request");
  }
  std::tm time{};
  gmtime_r(&unix_time_s, &time);
  char text[256];
  const size_t size = std::strftime(text, sizeof(text), format.c_str(), &time);
  if (size == 0 || format.contains("%f") || format.contains("%z") || format.contains("%Z")) {
    ThrowUnsupportedJinja(fmt::format("strftime_now(\"{}\")", format));
  }
  return MakeJinjaText(std::string_view(text, size));
}

}  // namespace

JinjaValue CallJinjaMethod(const JinjaValue& subject, const JinjaCall& call,
                           JinjaRuntime& runtime) {
  if (IsJinjaText(subject)) return CallJinjaTextMethod(GetJinjaText(subject), call, runtime);
  JinjaMap* map = FindJinjaDictionary(subject);
  if (map != nullptr && call.name == "get") {
    const auto [key, default_value] = call.BindArguments({{"key"}, {"default"}});
    const JinjaValue* value = runtime.FindEntry(*map, key);
    return value != nullptr ? *value : default_value;
  }
  if (map != nullptr && call.name == "keys") return runtime.CreateList(runtime.ListElements(map));
  if (map != nullptr && (call.name == "items" || call.name == "values")) {
    std::vector<JinjaValue> elements;
    elements.reserve(map->entries.size());
    for (const auto& [key, value] : map->entries) {
      elements.push_back(
          call.name == "values" ? value : runtime.CreateList({key, value}, JinjaListKind::kTuple));
    }
    return runtime.CreateList(std::move(elements));
  }
  ThrowUnsupportedJinja(fmt::format("method \"{}\"", call.name));
}

bool ApplyJinjaTest(const JinjaValue& subject, const JinjaCall& call, JinjaRuntime& runtime) {
  const std::string_view name = call.name;
  const auto [operand] = call.BindArguments({{"other"}});
  const auto* flag = std::get_if<bool>(&subject);
  const JinjaList* list = FindJinjaList(subject);
  if (name == "defined") return !IsJinjaUndefined(subject);
  if (name == "undefined") return IsJinjaUndefined(subject);
  if (name == "none") return IsJinjaNone(subject);
  if (name == "string") return IsJinjaText(subject);
  if (name == "mapping") return FindJinjaDictionary(subject) != nullptr;
  if (name == "boolean") return flag != nullptr;
  if (name == "integer") return std::holds_alternative<int64_t>(subject);
  if (name == "float") return std::holds_alternative<double>(subject);
  if (name == "number") return FindJinjaNumber(subject).has_value();
  if (name == "true" || name == "false") return flag != nullptr && *flag == (name == "true");
  if (name == "odd" || name == "even")
    return (GetJinjaInteger(subject) % 2 == 0) == (name == "even");
  if (name == "iterable" || name == "sequence") {
    if (list != nullptr) return name == "iterable" || list->kind != JinjaListKind::kIterator;
    return IsJinjaUndefined(subject) || IsJinjaText(subject) ||
           FindJinjaDictionary(subject) != nullptr;
  }
  if (name == "sameas" && (IsJinjaNone(operand) || std::holds_alternative<bool>(operand))) {
    return subject.index() == operand.index() && runtime.AreEqual(subject, operand);
  }
  for (const auto& [test_name, operator_name] : kOperatorTests) {
    if (name != test_name) continue;
    return IsJinjaTruthy(ApplyJinjaOperator(operator_name, subject, operand, runtime));
  }
  ThrowUnsupportedJinja(fmt::format("test \"{}\"", name));
}

JinjaValue CallJinjaFunction(const JinjaCall& call, JinjaRuntime& runtime) {
  const std::string_view name = call.name;
  const std::vector<JinjaValue>& arguments = call.positional_arguments;
  const JinjaMap* source = arguments.size() == 1 ? FindJinjaDictionary(arguments[0]) : nullptr;
  if ((name == "namespace" || name == "dict") && (arguments.empty() || source != nullptr)) {
    JinjaMap map{.is_namespace = name == "namespace"};
    if (source != nullptr) map.entries = source->entries;
    for (const auto& [keyword, value] : call.keyword_arguments) {
      runtime.SetEntry(map, MakeJinjaText(keyword), value);
    }
    return runtime.CreateMap(std::move(map));
  }
  if (name == "range" && !arguments.empty() && arguments.size() <= 3) {
    return BuildRange(arguments, runtime);
  }
  if (name == "strftime_now" && arguments.size() == 1) {
    return FormatTime(GetJinjaText(arguments[0]), runtime.GetUnixTime());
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
