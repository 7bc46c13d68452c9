#include "tokenizer/jinja_interpreter.h"

#include <algorithm>

#include "tokenizer/jinja_builtins.h"
#include "tokenizer/jinja_operators.h"

namespace seqsplit {
namespace {

using Kind = JinjaExpressionKind;

constexpr size_t kWorkBytesPerExpression = 16;

// Names that `transformers` can define and that have no value here. Reading one is an error, where
// any other unknown name is undefined.
constexpr std::string_view kUnavailableVariables[] = {
    "bos_token", "eos_token", "pad_token", "unk_token", "sep_token", "cls_token", "mask_token"};

enum class ControlFlow : uint8_t { kNext, kBreak, kContinue };

class Interpreter {
 public:
  Interpreter(JinjaVariables variables, JinjaOptions options) : runtime_(options) {
    // Templates test whether these functions are defined.
    for (const char* name : {"raise_exception", "strftime_now"}) variables[name] = true;
    scopes_.push_back(std::move(variables));
  }

  PromptText Render(std::span<const JinjaStatement> statements) {
    Execute(statements);
    return std::move(output_);
  }

 private:
  ControlFlow Execute(std::span<const JinjaStatement> statements) {
    for (const JinjaStatement& statement : statements) {
      const JinjaValue value = Evaluate(statement.expression);
      switch (statement.kind) {
        case JinjaStatementKind::kOutput: {
          const JinjaText text = ConvertJinjaToText(value);
          runtime_.ChargeWork(text->GetBytes().size());
          output_.Append(*text);
          break;
        }
        case JinjaStatementKind::kIf: {
          const auto flow = Execute(IsJinjaTruthy(value) ? statement.body : statement.else_body);
          if (flow != ControlFlow::kNext) return flow;
          break;
        }
        case JinjaStatementKind::kFor:
          ExecuteLoop(statement, GetJinjaElements(value));
          break;
        case JinjaStatementKind::kSet:
          Assign(statement, value);
          break;
        case JinjaStatementKind::kBreak:
          return ControlFlow::kBreak;
        case JinjaStatementKind::kContinue:
          return ControlFlow::kContinue;
      }
    }
    return ControlFlow::kNext;
  }

  void ExecuteLoop(const JinjaStatement& statement, const std::vector<JinjaValue>& elements) {
    if (statement.targets.size() > 1) ThrowUnsupportedJinja("tuple unpacking");
    const int64_t length = std::ssize(elements);
    ControlFlow flow = ControlFlow::kNext;
    for (int64_t index = 0; index < length && flow != ControlFlow::kBreak; ++index) {
      JinjaVariables loop{{"index", index + 1},
                          {"index0", index},
                          {"revindex", length - index},
                          {"revindex0", length - index - 1},
                          {"first", index == 0},
                          {"last", index == length - 1},
                          {"length", length},
                          {"previtem", index > 0 ? elements[index - 1] : JinjaValue{}},
                          {"nextitem", index < length - 1 ? elements[index + 1] : JinjaValue{}}};
      const JinjaValue loop_value = runtime_.CreateMap({std::move(loop), true});
      // Each iteration has its own scope.
      scopes_.push_back({{"loop", loop_value}, {statement.targets[0], elements[index]}});
      flow = Execute(statement.body);
      scopes_.pop_back();
    }
  }

  void Assign(const JinjaStatement& statement, const JinjaValue& value) {
    if (statement.attribute.empty()) {
      scopes_.back()[statement.targets[0]] = value;
      return;
    }
    const JinjaValue target = GetVariable(statement.targets[0]);
    const auto* map = std::get_if<JinjaMap*>(&target);
    if (map == nullptr || !(*map)->is_namespace) {
      ThrowUnsupportedJinja("assigning an attribute outside a namespace");
    }
    (*map)->entries[statement.attribute] = value;
  }

  JinjaValue GetVariable(std::string_view name) const {
    for (auto scope = scopes_.rbegin(); scope != scopes_.rend(); ++scope) {
      if (const auto entry = scope->find(name); entry != scope->end()) return entry->second;
    }
    if (std::ranges::count(kUnavailableVariables, name) > 0) {
      ThrowUnsupportedJinja(fmt::format("variable \"{}\"", name));
    }
    return {};
  }

  JinjaValue Evaluate(const JinjaExpression& expression) {
    runtime_.ChargeWork(kWorkBytesPerExpression);
    const auto& [kind, name, operands, literal, keyword, depth] = expression;
    if (kind == Kind::kLiteral) return literal;
    if (kind == Kind::kVariable) return GetVariable(name);
    if (kind == Kind::kConditional) {
      return Evaluate(operands[IsJinjaTruthy(Evaluate(operands[1])) ? 0 : 2]);
    }
    if (kind == Kind::kOperator && (name == "and" || name == "or")) {
      JinjaValue left = Evaluate(operands[0]);
      return IsJinjaTruthy(left) == (name == "or") ? left : Evaluate(operands[1]);
    }
    const bool is_namespace = kind == Kind::kFunction && name == "namespace";
    JinjaMap map{.is_namespace = is_namespace};
    std::vector<JinjaValue> values;
    for (const JinjaExpression& operand : operands) {
      if (operand.keyword.empty() == is_namespace) {
        ThrowUnsupportedJinja(fmt::format("\"{}\" with these arguments", name));
      }
      values.push_back(Evaluate(operand));
      if (is_namespace) map.entries[operand.keyword] = values.back();
    }
    if (kind == Kind::kMap) {
      for (size_t index = 0; index < values.size(); index += 2) {
        map.entries[std::string(GetJinjaText(values[index]).GetBytes())] = values[index + 1];
      }
    }
    if (kind == Kind::kMap || is_namespace) return runtime_.CreateMap(std::move(map));
    if (kind == Kind::kList) return runtime_.CreateList(std::move(values));
    if (kind == Kind::kOperator) return ApplyJinjaOperator(name, values, runtime_);
    if (kind == Kind::kFilter) return ApplyJinjaFilter(name, values, runtime_);
    if (kind == Kind::kTest) return ApplyJinjaTest(name, values);
    if (kind == Kind::kMethod) return CallJinjaMethod(name, values, runtime_);
    return CallJinjaFunction(name, values, runtime_);
  }

  JinjaRuntime runtime_;
  std::vector<JinjaVariables> scopes_;
  PromptText output_;
};

}  // namespace

Result<PromptText> RenderJinja(std::span<const JinjaStatement> statements, JinjaVariables variables,
                               JinjaOptions options) {
  try {
    return Interpreter(std::move(variables), options).Render(statements);
  } catch (const JinjaException& exception) {
    return std::unexpected(exception.error);
  }
}

}  // namespace seqsplit
