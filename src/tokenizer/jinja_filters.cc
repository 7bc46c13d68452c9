#include <charconv>

#include "tokenizer/jinja_builtins.h"
#include "tokenizer/jinja_operators.h"
#include "tokenizer/jinja_serialization.h"
#include "tokenizer/jinja_text.h"

namespace seqsplit {
namespace {

using Elements = std::vector<JinjaValue>;

JinjaValue CallMethod(const JinjaValue& subject, std::string_view name, Elements arguments,
                      JinjaRuntime& runtime) {
  const JinjaCall call{name, std::move(arguments)};
  return CallJinjaMethod(subject, call, runtime);
}

// `path` is none, an index, or names with dots between them.
JinjaValue GetAttribute(JinjaValue value, const JinjaValue& path, JinjaRuntime& runtime) {
  if (IsJinjaNone(path)) return value;
  if (!IsJinjaText(path)) return ApplyJinjaOperator("[]", value, path, runtime);
  for (const JinjaValue& name :
       runtime.ListElements(CallMethod(path, "split", {MakeJinjaText(".")}, runtime))) {
    value = ApplyJinjaOperator("[]", value, name, runtime);
  }
  return value;
}

// Returns the call that is named by the argument at `index` and has the arguments after it.
JinjaCall ExtractNestedCall(const JinjaCall& call, int index) {
  const Elements& arguments = call.positional_arguments;
  const std::string_view name = GetJinjaText(arguments[index]).GetBytes();
  return {name, Elements(arguments.begin() + index + 1, arguments.end()), call.keyword_arguments};
}

// select, reject, selectattr and rejectattr.
JinjaValue SelectElements(const JinjaValue& subject, const JinjaCall& call, JinjaRuntime& runtime) {
  const Elements& arguments = call.positional_arguments;
  const int test_index = call.name.ends_with("attr") ? 1 : 0;
  if (std::ssize(arguments) < test_index) ThrowUnsupportedJinja("a missing attribute name");
  Elements selected;
  for (const JinjaValue& element :
       runtime.ListElements(IsJinjaTruthy(subject) ? subject : JinjaValue{})) {
    runtime.ChargeWork(1);
    const JinjaValue value =
        test_index == 0 ? element : GetAttribute(element, arguments[0], runtime);
    const bool passes = std::ssize(arguments) == test_index
                            ? IsJinjaTruthy(value)
                            : ApplyJinjaTest(value, ExtractNestedCall(call, test_index), runtime);
    if (passes == call.name.starts_with("select")) selected.push_back(element);
  }
  return runtime.CreateList(std::move(selected), JinjaListKind::kIterator);
}

JinjaValue MapElements(const JinjaValue& subject, const JinjaCall& call, JinjaRuntime& runtime) {
  Elements elements = runtime.ListElements(IsJinjaTruthy(subject) ? subject : JinjaValue{});
  for (JinjaValue& element : elements) {
    if (call.positional_arguments.empty()) {
      const auto [path, default_value] = call.BindArguments({{"attribute"}, {"default"}});
      element = GetAttribute(element, path, runtime);
      if (IsJinjaUndefined(element) && !IsJinjaNone(default_value)) element = default_value;
    } else {
      const JinjaCall filter = ExtractNestedCall(call, 0);
      if (filter.name == "map") ThrowUnsupportedJinja("a nested \"map\"");
      element = ApplyJinjaFilter(element, filter, runtime);
    }
  }
  return runtime.CreateList(std::move(elements), JinjaListKind::kIterator);
}

// What sort, dictsort, unique, min and max compare.
struct ComparisonKey {
  JinjaValue case_sensitive;
  JinjaValue path;

  JinjaValue Extract(const JinjaValue& element, JinjaRuntime& runtime) const {
    const JinjaValue key = GetAttribute(element, path, runtime);
    const bool folds_case = IsJinjaText(key) && !IsJinjaTruthy(case_sensitive);
    return folds_case ? CallMethod(key, "lower", {}, runtime) : key;
  }
};

Elements SortElements(const JinjaValue& subject, const ComparisonKey& key, bool is_descending,
                      JinjaRuntime& runtime) {
  Elements elements = runtime.ListElements(subject);
  std::ranges::stable_sort(elements, [&](const JinjaValue& left, const JinjaValue& right) {
    runtime.ChargeWork(sizeof(JinjaValue));
    return IsJinjaTruthy(ApplyJinjaOperator(is_descending ? ">" : "<", key.Extract(left, runtime),
                                            key.Extract(right, runtime), runtime));
  });
  return elements;
}

JinjaValue RemoveDuplicates(const JinjaValue& subject, const ComparisonKey& key,
                            JinjaRuntime& runtime) {
  JinjaMap seen_keys;
  Elements unique;
  for (const JinjaValue& element : runtime.ListElements(subject)) {
    runtime.SetEntry(seen_keys, key.Extract(element, runtime), true);
    if (seen_keys.entries.size() > unique.size()) unique.push_back(element);
  }
  return runtime.CreateList(std::move(unique), JinjaListKind::kIterator);
}

std::optional<JinjaValue> ApplySequenceFilter(const JinjaValue& subject, const JinjaCall& call,
                                              JinjaRuntime& runtime) {
  const std::string_view name = call.name;
  if (name == "select" || name == "reject" || name == "selectattr" || name == "rejectattr") {
    return SelectElements(subject, call, runtime);
  }
  if (name == "map") return MapElements(subject, call, runtime);
  if (name == "join") {
    const auto [separator, path] = call.BindArguments({{"d", JinjaUndefined{}}, {"attribute"}});
    Elements elements = runtime.ListElements(subject);
    for (JinjaValue& element : elements) element = GetAttribute(element, path, runtime);
    return JoinJinjaValues(elements, *ConvertJinjaToText(separator, runtime), runtime);
  }
  if (name == "sort") {
    const auto [reverse, case_sensitive, path] =
        call.BindArguments({{"reverse"}, {"case_sensitive"}, {"attribute"}});
    const ComparisonKey key{case_sensitive, path};
    return runtime.CreateList(SortElements(subject, key, IsJinjaTruthy(reverse), runtime));
  }
  if (name == "unique" || name == "min" || name == "max") {
    const auto [case_sensitive, path] = call.BindArguments({{"case_sensitive"}, {"attribute"}});
    const ComparisonKey key{case_sensitive, path};
    if (name == "unique") return RemoveDuplicates(subject, key, runtime);
    const Elements sorted = SortElements(subject, key, name == "max", runtime);
    return sorted.empty() ? JinjaValue{} : sorted.front();
  }
  if (call.HasArguments()) return std::nullopt;
  if (name == "length" || name == "count") return MeasureJinjaLength(subject, runtime);
  if (name == "list") return runtime.CreateList(runtime.ListElements(subject));
  if (name == "items") {
    const JinjaValue items =
        IsJinjaUndefined(subject) ? subject : CallMethod(subject, "items", {}, runtime);
    return runtime.CreateList(runtime.ListElements(items), JinjaListKind::kIterator);
  }
  if (name == "dictsort") {
    const ComparisonKey key{false, int64_t{0}};
    return runtime.CreateList(
        SortElements(CallMethod(subject, "items", {}, runtime), key, false, runtime));
  }
  if (name == "first" || name == "last") {
    const Elements& elements = runtime.ListElements(subject);
    if (elements.empty()) return JinjaValue{};
    return name == "first" ? elements.front() : elements.back();
  }
  if (name == "reverse") {
    Elements elements = runtime.ListElements(subject);
    std::ranges::reverse(elements);
    if (IsJinjaText(subject)) return JoinJinjaValues(elements, {}, runtime);
    return runtime.CreateList(std::move(elements), JinjaListKind::kIterator);
  }
  return std::nullopt;
}

JinjaValue IndentLines(const JinjaValue& subject, const JinjaCall& call, JinjaRuntime& runtime) {
  const auto [width, first, blank] =
      call.BindArguments({{"width", int64_t{4}}, {"first"}, {"blank"}});
  const JinjaValue indentation =
      IsJinjaText(width) ? width : ApplyJinjaOperator("*", MakeJinjaText(" "), width, runtime);
  const JinjaText newline = MakeJinjaText("\n");
  JinjaValue text = subject;
  // The other line boundaries of Python's splitlines.
  for (const char* boundary :
       {"\r\n", "\r", "\v", "\f", "\x1c", "\x1d", "\x1e", "\u0085", "\u2028", "\u2029"}) {
    if (!GetJinjaText(text).GetBytes().contains(boundary)) continue;
    text = CallMethod(text, "replace", {MakeJinjaText(boundary), newline}, runtime);
  }
  Elements lines = runtime.ListElements(CallMethod(text, "split", {newline}, runtime));
  for (size_t index = 0; index < lines.size(); ++index) {
    if (index == 0 ? IsJinjaTruthy(first) : IsJinjaTruthy(blank) || IsJinjaTruthy(lines[index])) {
      lines[index] = JoinJinjaValues({indentation, lines[index]}, {}, runtime);
    }
  }
  return JoinJinjaValues(lines, *newline, runtime);
}

// `call.name` is "int" or "float".
JinjaValue ConvertToNumber(const JinjaValue& subject, const JinjaCall& call) {
  const JinjaValue zero = call.name == "int" ? JinjaValue(int64_t{0}) : JinjaValue(0.0);
  const auto [default_value] = call.BindArguments({{"default", zero}});
  std::optional<double> number = FindJinjaNumber(subject);
  if (IsJinjaText(subject)) {
    const std::string_view digits = StripEnd(StripStart(GetJinjaText(subject).GetBytes()));
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number.emplace());
    if (error != std::errc() || end != digits.end()) number.reset();
  }
  if (!number) return default_value;
  if (call.name == "float") return *number;
  if (!(std::abs(*number) < 0x1p53)) ThrowUnsupportedJinja("\"int\" of a number beyond 53 bits");
  return static_cast<int64_t>(*number);
}

}  // namespace

JinjaValue ApplyJinjaFilter(const JinjaValue& subject, const JinjaCall& call,
                            JinjaRuntime& runtime) {
  const std::string_view name = call.name;
  if (name == "default" || name == "d") {
    const auto [default_value, replaces_falsy] =
        call.BindArguments({{"default_value", MakeJinjaText("")}, {"boolean"}});
    const bool is_missing =
        IsJinjaTruthy(replaces_falsy) ? !IsJinjaTruthy(subject) : IsJinjaUndefined(subject);
    return is_missing ? default_value : subject;
  }
  if (name == "tojson") return ConvertJinjaToJson(subject, call, runtime);
  if (name == "string" || name == "safe") return ConvertJinjaToText(subject, runtime);
  if (name == "int" || name == "float") return ConvertToNumber(subject, call);
  if (name == "indent") return IndentLines(subject, call, runtime);
  if (name == "trim" || name == "upper" || name == "lower" || name == "capitalize" ||
      name == "replace") {
    JinjaCall method = call;
    if (name == "trim") method.name = "strip";
    return CallJinjaTextMethod(*ConvertJinjaToText(subject, runtime), method, runtime);
  }
  if (name == "title") {
    // Unlike the method, the filter starts a word only after white space or one of these
    // characters.
    Elements characters = runtime.ListElements(subject);
    bool starts_word = true;
    for (JinjaValue& character : characters) {
      character = CallMethod(character, starts_word ? "upper" : "lower", {}, runtime);
      starts_word = StripStart(StripStart(GetJinjaText(character).GetBytes()), "-({[<").empty();
    }
    return JoinJinjaValues(characters, {}, runtime);
  }
  if (auto result = ApplySequenceFilter(subject, call, runtime)) return *std::move(result);
  ThrowUnsupportedJinja(fmt::format("filter \"{}\"", name));
}

}  // namespace seqsplit
