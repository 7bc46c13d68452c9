#include "tokenizer/jinja_interpreter.h"

#include <algorithm>
#include <utility>

#include "tokenizer/jinja_builtins.h"
#include "tokenizer/jinja_operators.h"
#include "tokenizer/jinja_serialization.h"

namespace seqsplit {
namespace {

using Kind = JinjaExpressionKind;

constexpr size_t kWorkBytesPerExpression = 16;
// Of nested statements and expressions, across macro calls.
constexpr int kMaxRecursionDepth = 4 * kMaxJinjaDepth;

enum class ControlFlow : uint8_t { kNext, kBreak, kContinue };

// The names of the template, of one loop iteration, of a block or of a macro call.
struct Scope {
  const Scope* parent = nullptr;
  JinjaVariables variables;
  std::map<std::string_view, const JinjaStatement*> macros;
  const JinjaStatement* current_statement = nullptr;
};

class Interpreter {
 public:
  explicit Interpreter(JinjaOptions options) : runtime_(options) {}

  PromptText RenderBlock(std::span<const JinjaStatement> statements, Scope& scope) {
    PromptText enclosing_output = std::exchange(output_, {});
    if (ExecuteBlock(statements, scope) != ControlFlow::kNext) {
      ThrowUnsupportedJinja("break or continue outside a loop");
    }
    return std::exchange(output_, std::move(enclosing_output));
  }

 private:
  // Calls `run`, which may recurse, under the depth and work limits.
  template <typename Run>
  auto RunNested(Run run) {
    runtime_.ChargeWork(kWorkBytesPerExpression);
    if (++depth_ > kMaxRecursionDepth) ThrowUnsupportedJinja("recursion this deep");
    auto result = run();
    --depth_;
    return result;
  }

  ControlFlow ExecuteBlock(std::span<const JinjaStatement> statements, Scope& scope) {
    for (const JinjaStatement& statement : statements) {
      const ControlFlow flow = RunNested([&] { return ExecuteStatement(statement, scope); });
      if (flow != ControlFlow::kNext) return flow;
    }
    return ControlFlow::kNext;
  }

  ControlFlow ExecuteStatement(const JinjaStatement& statement, Scope& scope) {
    scope.current_statement = &statement;
    const JinjaExpression& expression = statement.expression;
    switch (statement.kind) {
      case JinjaStatementKind::kOutput: {
        const JinjaText text = ConvertJinjaToText(Evaluate(expression, scope), runtime_);
        runtime_.ChargeWork(text->GetBytes().size());
        output_.Append(*text);
        break;
      }
      case JinjaStatementKind::kIf:
        return ExecuteBlock(
            IsJinjaTruthy(Evaluate(expression, scope)) ? statement.body : statement.else_body,
            scope);
      case JinjaStatementKind::kFor:
        return ExecuteLoop(statement, scope);
      case JinjaStatementKind::kSet:
        AssignTargets(statement, Evaluate(expression, scope), scope);
        break;
      case JinjaStatementKind::kMacro:
        scope.macros[expression.name] = &statement;
        scope.variables[expression.name] = true;  // For `is defined`.
        break;
      case JinjaStatementKind::kBreak:
        return ControlFlow::kBreak;
      case JinjaStatementKind::kContinue:
        return ControlFlow::kContinue;
    }
    return ControlFlow::kNext;
  }

  ControlFlow ExecuteLoop(const JinjaStatement& statement, const Scope& scope) {
    std::vector<JinjaValue> elements = runtime_.ListElements(Evaluate(statement.expression, scope));
    runtime_.ChargeWork(elements.size());
    std::erase_if(elements, [&](const JinjaValue& element) {
      if (!statement.loop_condition) return false;
      Scope condition_scope{.parent = &scope};
      AssignTargets(statement, element, condition_scope);
      return !IsJinjaTruthy(Evaluate(*statement.loop_condition, condition_scope));
    });
    for (int64_t index = 0; index < std::ssize(elements); ++index) {
      Scope iteration_scope{.parent = &scope};
      iteration_scope.variables["loop"] = BuildLoopVariable(elements, index);
      AssignTargets(statement, elements[index], iteration_scope);
      if (ExecuteBlock(statement.body, iteration_scope) == ControlFlow::kBreak) break;
    }
    Scope else_scope{.parent = &scope};
    return elements.empty() ? ExecuteBlock(statement.else_body, else_scope) : ControlFlow::kNext;
  }

  JinjaValue BuildLoopVariable(const std::vector<JinjaValue>& elements, int64_t index) {
    const int64_t length = std::ssize(elements);
    const std::pair<std::string_view, JinjaValue> attributes[] = {
        {"index", index + 1},
        {"index0", index},
        {"first", index == 0},
        {"last", index == length - 1},
        {"revindex", length - index},
        {"revindex0", length - index - 1},
        {"length", length},
        {"depth", int64_t{1}},
        {"depth0", int64_t{0}},
        {"previtem", index > 0 ? elements[index - 1] : JinjaValue{}},
        {"nextitem", index < length - 1 ? elements[index + 1] : JinjaValue{}}};
    JinjaMap loop{.is_namespace = true};
    for (const auto& [name, value] : attributes) {
      JinjaText& key = loop_keys_[name];
      if (!key) key = MakeJinjaText(name);
      loop.entries.emplace_back(key, value);
    }
    return runtime_.CreateMap(std::move(loop));
  }

  void AssignTargets(const JinjaStatement& statement, const JinjaValue& value, Scope& scope) {
    const std::vector<std::string>& targets = statement.targets;
    if (!statement.attribute.empty()) {
      const JinjaValue target = GetVariable(targets[0], scope);
      const auto* map = std::get_if<JinjaMap*>(&target);
      if (map == nullptr || !(*map)->is_namespace) {
        ThrowUnsupportedJinja("assigning an attribute outside a namespace");
      }
      runtime_.SetEntry(**map, MakeJinjaText(statement.attribute), value);
    } else if (targets.size() == 1) {
      scope.variables[targets[0]] = value;
    } else {
      const std::vector<JinjaValue>& elements = runtime_.ListElements(value);
      if (elements.size() != targets.size()) {
        ThrowUnsupportedJinja(
            fmt::format("unpacking {} values into {} names", elements.size(), targets.size()));
      }
      for (size_t index = 0; index < targets.size(); ++index) {
        scope.variables[targets[index]] = elements[index];
      }
    }
  }

  static JinjaValue GetVariable(std::string_view name, const Scope& innermost_scope) {
    for (const Scope* scope = &innermost_scope; scope != nullptr; scope = scope->parent) {
      const auto entry = scope->variables.find(name);
      if (entry != scope->variables.end()) return entry->second;
    }
    return {};
  }

  JinjaValue CallFunction(const JinjaCall& call, const Scope& innermost_scope) {
    for (const Scope* scope = &innermost_scope; scope != nullptr; scope = scope->parent) {
      const auto entry = scope->macros.find(call.name);
      if (entry != scope->macros.end()) return CallMacro(*entry->second, call, *scope);
    }
    return CallJinjaFunction(call, runtime_);
  }

  JinjaValue CallMacro(const JinjaStatement& macro, const JinjaCall& call,
                       const Scope& defining_scope) {
    // A parameter with a default value has been parsed as a keyword argument.
    const std::vector<JinjaExpression>& parameters = macro.expression.operands;
    std::vector<std::string_view> names;
    names.reserve(parameters.size());
    for (const JinjaExpression& parameter : parameters) {
      names.emplace_back(parameter.keyword.empty() ? parameter.name : parameter.keyword);
    }
    const std::vector<std::optional<JinjaValue>> arguments = call.MatchArguments(names);
    Scope scope{.parent = &defining_scope};
    for (size_t index = 0; index < parameters.size(); ++index) {
      const bool uses_default = !arguments[index] && !parameters[index].keyword.empty();
      JinjaValue value = uses_default ? Evaluate(parameters[index], scope)
                                      : arguments[index].value_or(JinjaValue{});
      scope.variables.emplace(names[index], std::move(value));
    }
    return runtime_.CreateText(RenderBlock(macro.body, scope));
  }

  JinjaValue Evaluate(const JinjaExpression& expression, const Scope& scope) {
    return RunNested([&]() -> JinjaValue {
      const auto& [kind, name, operands, literal, keyword, depth] = expression;
      if (kind == Kind::kLiteral) return literal;
      if (kind == Kind::kVariable) return GetVariable(name, scope);
      if (kind == Kind::kBlockText) {
        Scope block_scope{.parent = &scope};
        return runtime_.CreateText(RenderBlock(scope.current_statement->body, block_scope));
      }
      if (kind == Kind::kConditional) {
        return Evaluate(operands[IsJinjaTruthy(Evaluate(operands[1], scope)) ? 0 : 2], scope);
      }
      if (kind == Kind::kOperator && (name == "and" || name == "or")) {
        JinjaValue left = Evaluate(operands[0], scope);
        return IsJinjaTruthy(left) == (name == "or") ? left : Evaluate(operands[1], scope);
      }
      return EvaluateCall(expression, scope);
    });
  }

  // Evaluates an expression that needs the values of all its operands.
  JinjaValue EvaluateCall(const JinjaExpression& expression, const Scope& scope) {
    const Kind kind = expression.kind;
    JinjaCall call{.name = expression.name};
    std::vector<JinjaValue>& values = call.positional_arguments;
    for (const JinjaExpression& operand : expression.operands) {
      if (operand.keyword.empty()) {
        values.push_back(Evaluate(operand, scope));
      } else {
        call.keyword_arguments.emplace_back(operand.keyword, Evaluate(operand, scope));
      }
    }
    if (kind == Kind::kFunction) return CallFunction(call, scope);
    if (kind == Kind::kList) return runtime_.CreateList(std::move(values));
    if (kind == Kind::kTuple) return runtime_.CreateList(std::move(values), JinjaListKind::kTuple);
    if (kind == Kind::kMap) {
      JinjaMap map;
      for (size_t index = 0; index < values.size(); index += 2) {
        runtime_.SetEntry(map, values[index], values[index + 1]);
      }
      return runtime_.CreateMap(std::move(map));
    }
    const JinjaValue subject = values.front();
    values.erase(values.begin());
    if (kind == Kind::kFilter) return ApplyJinjaFilter(subject, call, runtime_);
    if (kind == Kind::kTest) return ApplyJinjaTest(subject, call, runtime_);
    if (kind == Kind::kMethod) return CallJinjaMethod(subject, call, runtime_);
    if (call.name == "not") return !IsJinjaTruthy(subject);
    if (call.name == "[:]") return SliceJinjaValue(subject, values, runtime_);
    return ApplyJinjaOperator(call.name, subject, values.front(), runtime_);
  }

  JinjaRuntime runtime_;
  PromptText output_;
  std::map<std::string_view, JinjaText> loop_keys_;  // Shared by every `loop` value.
  int depth_ = 0;
};

}  // namespace

Result<PromptText> RenderJinja(std::span<const JinjaStatement> statements, JinjaVariables variables,
                               JinjaOptions options) {
  Scope scope{.variables = std::move(variables)};
  // Templates test whether these functions are defined.
  for (const char* name : {"raise_exception", "strftime_now"}) scope.variables[name] = true;
  try {
    return Interpreter(options).RenderBlock(statements, scope);
  } catch (const JinjaException& exception) {
    return std::unexpected(exception.error);
  }
}

}  // namespace seqsplit
