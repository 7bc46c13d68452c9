#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "tokenizer/jinja_value.h"

namespace seqsplit {

enum class JinjaExpressionKind : uint8_t {
  kLiteral,
  kVariable,
  kList,
  kTuple,
  kBlockText,    // The output of the body of the statement that has this expression.
  kMap,          // Operands: keys and values, alternating.
  kConditional,  // Operands: the value if true, the condition, the value if false.
  kOperator,     // Includes "." (attribute), "[]" (index) and "[:]" (slice).
  kFunction,
  kFilter,  // For this and the next two, the first operand is the subject.
  kTest,
  kMethod,
};

struct JinjaExpression {
  JinjaExpressionKind kind = JinjaExpressionKind::kLiteral;
  std::string name;
  std::vector<JinjaExpression> operands;
  JinjaValue literal;
  std::string keyword;  // Set if this expression is a keyword argument.
  int depth = 0;        // Of this subtree. It is bounded, so that recursion is safe.
};

enum class JinjaStatementKind : uint8_t {
  kOutput,
  kIf,
  kFor,
  kSet,
  kMacro,  // The expression is its signature, parsed as a call.
  kBreak,
  kContinue,
};

struct JinjaStatement {
  JinjaStatementKind kind = JinjaStatementKind::kOutput;
  JinjaExpression expression;
  std::optional<JinjaExpression> loop_condition;
  std::vector<std::string> targets;  // The variables of kFor or kSet.
  std::string attribute;             // Set if kSet assigns to a namespace.
  std::vector<JinjaStatement> body;
  std::vector<JinjaStatement> else_body;
};

struct JinjaTemplate {
  std::vector<JinjaStatement> statements;
  std::set<std::string, std::less<>> used_names;  // Of the variables read and the functions called.
};

// Fails with kUnsupported and names the syntax. Filters, tests and methods are resolved when they
// are evaluated, so a branch that is never taken can use any of them.
Result<JinjaTemplate> ParseJinja(std::string_view source);

}  // namespace seqsplit
