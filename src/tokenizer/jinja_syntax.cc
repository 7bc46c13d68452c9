#include "tokenizer/jinja_syntax.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <optional>
#include <utility>

#include "tokenizer/jinja_lexer.h"

namespace seqsplit {
namespace {

using Kind = JinjaExpressionKind;

// The binary operators from lowest to highest precedence. Prefix `not` binds above `and`.
const std::vector<std::vector<std::string_view>>& GetOperatorLevels() {
  static const std::vector<std::vector<std::string_view>> kLevels = {
      {"or"},     {"and"}, {"==", "!=", "<", "<=", ">", ">=", "in", "not"},
      {"+", "-"}, {"~"},   {"*", "/", "//", "%"}};
  return kLevels;
}
constexpr size_t kComparisonLevel = 2;
// Nested chains of comparisons would otherwise grow the tree exponentially.
constexpr int kMaxCopiedDepth = 6;

JinjaExpression MakeLiteral(JinjaValue value) { return {.literal = std::move(value)}; }

void AddOperand(JinjaExpression& expression, JinjaExpression operand) {
  expression.depth = std::max(expression.depth, operand.depth + 1);
  if (expression.depth > kMaxJinjaDepth) ThrowUnsupportedJinja("an expression this deep");
  expression.operands.push_back(std::move(operand));
}

template <typename... Operands>
JinjaExpression MakeExpression(Kind kind, std::string name, Operands... operands) {
  JinjaExpression expression{.kind = kind, .name = std::move(name)};
  (AddOperand(expression, std::move(operands)), ...);
  return expression;
}

// A recursive-descent parser with the grammar and precedence of Jinja 3.
//
// No aggregate initializer calls a function that throws: g++ 12 would destroy members that it has
// not constructed.
class Parser {
 public:
  explicit Parser(std::vector<JinjaToken> tokens) : tokens_(std::move(tokens)) {}

  JinjaTemplate ParseTemplate() {
    std::vector<JinjaStatement> statements = ParseBody();
    if (Peek().kind != JinjaTokenKind::kEnd) ThrowUnexpectedToken();
    return {std::move(statements), std::move(used_names_)};
  }

 private:
  const JinjaToken& Peek(size_t distance = 0) const {
    return tokens_[std::min(index_ + distance, tokens_.size() - 1)];
  }
  bool IsNext(std::string_view symbol, size_t distance = 0) const {
    return Peek(distance).kind == JinjaTokenKind::kSymbol && Peek(distance).text == symbol;
  }
  bool IsNameNext() const {
    return Peek().kind == JinjaTokenKind::kSymbol &&
           (std::isalpha(static_cast<uint8_t>(Peek().text[0])) || Peek().text[0] == '_');
  }
  std::string TakeText() { return tokens_[index_++].text; }
  bool Skip(std::string_view symbol) { return IsNext(symbol) && !TakeText().empty(); }
  void Expect(std::string_view symbol) {
    if (!Skip(symbol)) ThrowUnexpectedToken();
  }
  std::string ExpectName() {
    if (!IsNameNext()) ThrowUnexpectedToken();
    return TakeText();
  }
  [[noreturn]] void ThrowUnexpectedToken() const {
    ThrowUnsupportedJinja(Peek().kind == JinjaTokenKind::kEnd
                              ? "an unterminated block"
                              : fmt::format("the syntax at \"{}\"", Peek().text));
  }

  // Calls `parse`, which may recurse, under the depth limit.
  template <typename Parse>
  auto ParseNested(Parse parse) {
    if (++depth_ > kMaxJinjaDepth) ThrowUnsupportedJinja("nesting this deep");
    auto result = parse();
    --depth_;
    return result;
  }

  // Stops at the end of the template, or at the keyword of a tag that starts no statement.
  std::vector<JinjaStatement> ParseBody() {
    std::vector<JinjaStatement> statements;
    while (Peek().kind != JinjaTokenKind::kEnd) {
      if (Peek().kind == JinjaTokenKind::kText) {
        statements.emplace_back().expression = MakeLiteral(MakeJinjaText(TakeText()));
      } else if (Skip("{{")) {
        statements.emplace_back().expression = ParseExpression();
        Expect("}}");
      } else {
        Expect("{%");
        std::optional<JinjaStatement> statement = ParseNested([&] { return ParseStatement(); });
        if (!statement) break;
        statements.push_back(*std::move(statement));
        Expect("%}");
      }
    }
    return statements;
  }

  std::optional<JinjaStatement> ParseStatement() {
    if (Skip("if")) return ParseIf();
    if (Skip("break")) return JinjaStatement{.kind = JinjaStatementKind::kBreak};
    if (Skip("continue")) return JinjaStatement{.kind = JinjaStatementKind::kContinue};
    if (Skip("set")) return ParseSet();
    if (Skip("for")) return ParseFor();
    JinjaStatement statement;
    statement.expression.kind = Kind::kBlockText;
    if (Skip("macro")) {
      statement.kind = JinjaStatementKind::kMacro;
      statement.expression = ParseArguments(MakeExpression(Kind::kFunction, ExpectName()));
      statement.body = ParseBlock("endmacro");
    } else if (Skip("filter")) {
      statement.expression = ParseFilters(ParseFilter(std::move(statement.expression)));
      statement.body = ParseBlock("endfilter");
    } else if (Skip("generation")) {  // `transformers` marks the assistant's text for training.
      statement.body = ParseBlock("endgeneration");
    } else {
      return std::nullopt;
    }
    return statement;
  }

  std::vector<JinjaStatement> ParseBlock(std::string_view end_keyword) {
    Expect("%}");
    std::vector<JinjaStatement> body = ParseBody();
    Expect(end_keyword);
    return body;
  }

  std::vector<std::string> ParseTargets() {
    const bool has_parentheses = Skip("(");
    std::vector<std::string> targets;
    do {
      targets.push_back(ExpectName());
    } while (Skip(","));
    if (has_parentheses) Expect(")");
    return targets;
  }

  JinjaStatement ParseSet() {
    JinjaStatement statement{.kind = JinjaStatementKind::kSet};
    statement.targets = ParseTargets();
    if (statement.targets.size() == 1 && Skip(".")) statement.attribute = ExpectName();
    if (Skip("=")) {
      statement.expression = ParseTuple("%}");
    } else {
      statement.expression = ParseFilters(MakeExpression(Kind::kBlockText, ""));
      statement.body = ParseBlock("endset");
    }
    return statement;
  }

  JinjaStatement ParseFor() {
    JinjaStatement statement{.kind = JinjaStatementKind::kFor};
    statement.targets = ParseTargets();
    Expect("in");
    statement.expression = ParseBinary(0);
    if (Skip("if")) statement.loop_condition = ParseExpression();
    Expect("%}");
    statement.body = ParseBody();
    if (Skip("else")) {
      statement.else_body = ParseBlock("endfor");
    } else {
      Expect("endfor");
    }
    return statement;
  }

  // Parses one expression, or several with commas. Stops before `closing`.
  JinjaExpression ParseTuple(std::string_view closing) {
    JinjaExpression tuple{.kind = Kind::kTuple};
    while (!IsNext(closing)) {
      JinjaExpression element = ParseExpression();
      if (tuple.operands.empty() && IsNext(closing)) return element;
      AddOperand(tuple, std::move(element));
      if (!IsNext(closing)) Expect(",");
    }
    return tuple;
  }

  JinjaStatement ParseIf() {
    JinjaStatement statement{.kind = JinjaStatementKind::kIf};
    statement.expression = ParseBinary(0);
    Expect("%}");
    statement.body = ParseBody();
    if (Skip("elif")) {
      statement.else_body.push_back(ParseNested([&] { return ParseIf(); }));
      return statement;
    }
    if (Skip("else")) {
      statement.else_body = ParseBlock("endif");
    } else {
      Expect("endif");
    }
    return statement;
  }

  JinjaExpression ParseExpression() {
    return ParseNested([&] {
      JinjaExpression expression = ParseBinary(0);
      while (Skip("if")) {
        expression = MakeExpression(Kind::kConditional, "", std::move(expression), ParseBinary(0));
        AddOperand(expression, Skip("else") ? ParseExpression() : JinjaExpression{});
      }
      return expression;
    });
  }

  JinjaExpression ParseBinary(size_t level) {
    if (level == GetOperatorLevels().size()) return ParseFilters(ParseUnary());
    if (level == kComparisonLevel && Skip("not")) {
      return MakeExpression(Kind::kOperator, "not",
                            ParseNested([&] { return ParseBinary(level); }));
    }
    JinjaExpression left = ParseBinary(level + 1);
    std::optional<JinjaExpression> chain;  // a < b < c becomes a < b and b < c.
    const auto is_operator_next = [&] {
      return std::ranges::any_of(GetOperatorLevels()[level],
                                 [&](std::string_view symbol) { return IsNext(symbol); });
    };
    while (is_operator_next()) {
      const bool is_negated = Skip("not");
      if (is_negated && !IsNext("in")) ThrowUnexpectedToken();
      std::string name = TakeText();
      JinjaExpression right = ParseBinary(level + 1);
      const bool continues_chain = level == kComparisonLevel && is_operator_next();
      if (continues_chain && right.depth > kMaxCopiedDepth) ThrowUnexpectedToken();
      JinjaExpression shared_operand = continues_chain ? right : JinjaExpression{};
      left = MakeExpression(Kind::kOperator, std::move(name), std::move(left), std::move(right));
      if (is_negated) left = MakeExpression(Kind::kOperator, "not", std::move(left));
      if (chain)
        left = MakeExpression(Kind::kOperator, "and", *std::exchange(chain, {}), std::move(left));
      if (continues_chain) chain = std::exchange(left, std::move(shared_operand));
    }
    return left;
  }

  JinjaExpression ParseUnary() {
    if (Skip("-")) {
      return MakeExpression(Kind::kOperator, "-", MakeLiteral(int64_t{0}),
                            ParseNested([&] { return ParseUnary(); }));
    }
    JinjaExpression expression = ParsePrimary();
    while (IsNext(".") || IsNext("[")) {
      if (Skip("[")) {
        expression = ParseSubscript(std::move(expression));
        continue;
      }
      Expect(".");
      if (Peek().kind == JinjaTokenKind::kInteger) {
        expression = MakeExpression(Kind::kOperator, "[]", std::move(expression), ParsePrimary());
        continue;
      }
      const std::string name = ExpectName();
      expression = IsNext("(")
                       ? ParseArguments(MakeExpression(Kind::kMethod, name, std::move(expression)))
                       : MakeExpression(Kind::kOperator, ".", std::move(expression),
                                        MakeLiteral(MakeJinjaText(name)));
    }
    return expression;
  }

  JinjaExpression ParseSubscript(JinjaExpression subject) {
    JinjaExpression expression = MakeExpression(Kind::kOperator, "[]", std::move(subject));
    do {
      AddOperand(expression,
                 IsNext(":") || IsNext("]") ? MakeLiteral(JinjaNone{}) : ParseExpression());
    } while (expression.operands.size() < 4 && Skip(":"));
    Expect("]");
    if (expression.operands.size() > 2) {
      expression.name = "[:]";
      expression.operands.resize(4, MakeLiteral(JinjaNone{}));
    }
    return expression;
  }

  JinjaExpression ParseFilters(JinjaExpression expression) {
    while (IsNext("|") || IsNext("is")) {
      expression =
          TakeText() == "|" ? ParseFilter(std::move(expression)) : ParseTest(std::move(expression));
    }
    return expression;
  }

  JinjaExpression ParseFilter(JinjaExpression subject) {
    JinjaExpression filter = MakeExpression(Kind::kFilter, ExpectName(), std::move(subject));
    if (IsNext("(")) return ParseArguments(std::move(filter));
    return filter;
  }

  JinjaExpression ParseTest(JinjaExpression subject) {
    const bool is_negated = Skip("not");
    JinjaExpression test = MakeExpression(Kind::kTest, ExpectName(), std::move(subject));
    const bool is_operand_next =
        Peek().kind != JinjaTokenKind::kSymbol || IsNext("[") || IsNext("{") ||
        (IsNameNext() && !IsNext("else") && !IsNext("or") && !IsNext("and"));
    if (IsNext("(")) {
      test = ParseArguments(std::move(test));
    } else if (is_operand_next) {
      AddOperand(test, ParseUnary());
    }
    if (is_negated) return MakeExpression(Kind::kOperator, "not", std::move(test));
    return test;
  }

  JinjaExpression ParseArguments(JinjaExpression call) {
    Expect("(");
    while (!Skip(")")) {
      const std::string keyword = IsNext("=", 1) ? ExpectName() : "";
      if (!keyword.empty()) Expect("=");
      // No filter has this name, so unpacking fails only if it is evaluated.
      const bool is_unpacked = Skip("*") || Skip("**");
      AddOperand(call, is_unpacked
                           ? MakeExpression(Kind::kFilter, "argument unpacking", ParseExpression())
                           : ParseExpression());
      call.operands.back().keyword = keyword;
      if (!IsNext(")")) Expect(",");
    }
    return call;
  }

  JinjaExpression ParseCollection(Kind kind, std::string_view closing) {
    JinjaExpression collection{.kind = kind};
    while (!Skip(closing)) {
      AddOperand(collection, ParseExpression());
      if (kind == Kind::kMap) {
        Expect(":");
        AddOperand(collection, ParseExpression());
      }
      if (!IsNext(closing)) Expect(",");
    }
    return collection;
  }

  JinjaExpression ParsePrimary() {
    if (Peek().kind == JinjaTokenKind::kString) {
      std::string text;
      while (Peek().kind == JinjaTokenKind::kString) text += TakeText();
      return MakeLiteral(MakeJinjaText(text));
    }
    if (Peek().kind == JinjaTokenKind::kInteger) {
      const std::string_view digits = Peek().text;
      int32_t integer = 0;
      const auto [end, error] = std::from_chars(digits.begin(), digits.end(), integer);
      if (error != std::errc() || end != digits.end()) ThrowUnexpectedToken();
      ++index_;
      return MakeLiteral(int64_t{integer});
    }
    if (Peek().kind == JinjaTokenKind::kFloat) {
      return MakeLiteral(std::strtod(TakeText().c_str(), nullptr));
    }
    if (Skip("[")) return ParseCollection(Kind::kList, "]");
    if (Skip("{")) return ParseCollection(Kind::kMap, "}");
    if (Skip("(")) {
      JinjaExpression expression = ParseTuple(")");
      Expect(")");
      return expression;
    }
    if (Skip("true") || Skip("True")) return MakeLiteral(true);
    if (Skip("false") || Skip("False")) return MakeLiteral(false);
    if (Skip("none") || Skip("None")) return MakeLiteral(JinjaNone{});
    const std::string name = ExpectName();
    used_names_.insert(name);
    return IsNext("(") ? ParseArguments(MakeExpression(Kind::kFunction, name))
                       : MakeExpression(Kind::kVariable, name);
  }

  std::vector<JinjaToken> tokens_;
  std::set<std::string, std::less<>> used_names_;
  size_t index_ = 0;
  int depth_ = 0;
};

}  // namespace

Result<JinjaTemplate> ParseJinja(std::string_view source) {
  try {
    return Parser(TokenizeJinja(source)).ParseTemplate();
  } catch (const JinjaException& exception) {
    return std::unexpected(exception.error);
  }
}

}  // namespace seqsplit
