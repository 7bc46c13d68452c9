#pragma once

#include <cstdint>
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

enum class JinjaStatementKind : uint8_t { kOutput, kIf, kFor, kSet, kBreak, kContinue };

struct JinjaStatement {
  JinjaStatementKind kind = JinjaStatementKind::kOutput;
  JinjaExpression expression;
  std::vector<std::string> targets;  // The variables of kFor, or the variable of kSet.
  std::string attribute;             // Set if kSet assigns to a namespace.
  std::vector<JinjaStatement> body;
  std::vector<JinjaStatement> else_body;
};

// Fails with kUnsupported and names the syntax. Filters, tests and methods are resolved when they
// are evaluated, so a branch that is never taken can use any of them.
Result<std::vector<JinjaStatement>> ParseJinja(std::string_view source);

}  // namespace seqsplit
