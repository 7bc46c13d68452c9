#include "documents/converter/office/odt_condition.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>
#include <regex>
#include <vector>

namespace seqsplit {
namespace {

constexpr size_t kMaxConditionBytes = 500;  // Bounds the recursion.

class ConditionParser {
 public:
  ConditionParser(const std::string& formula, const OdtVariables& variables)
      : variables_(variables) {
    static const std::regex kToken(R"("[^"]*"|[=!<>]=|<>|&&|\|\||[^\s"=!<>&|()]+|\S)");
    tokens_.assign(std::sregex_token_iterator(formula.begin(), formula.end(), kToken), {});
  }

  std::optional<bool> EvaluateCondition() {
    const bool result = IsTrue(ParseDisjunction());
    return is_valid_ && index_ == tokens_.size() ? std::optional(result) : std::nullopt;
  }

 private:
  static bool IsTrue(const OdtValue& value) {
    return value != OdtValue(0.0) && value != OdtValue("");
  }
  static OdtValue MakeValue(bool value) { return value ? 1.0 : 0.0; }

  bool ConsumeToken(std::initializer_list<std::string_view> spellings) {
    if (index_ == tokens_.size() ||
        std::ranges::count(spellings, boost::to_lower_copy(tokens_[index_])) == 0) {
      return false;
    }
    ++index_;
    return true;
  }

  OdtValue ParseDisjunction() {
    OdtValue value = ParseConjunction();
    while (ConsumeToken({"or", "||"}))
      value = MakeValue(IsTrue(ParseConjunction()) || IsTrue(value));
    return value;
  }

  OdtValue ParseConjunction() {
    OdtValue value = ParseComparison();
    while (ConsumeToken({"and", "&&"}))
      value = MakeValue(IsTrue(ParseComparison()) && IsTrue(value));
    return value;
  }

  OdtValue ParseComparison() {
    OdtValue left = ParseOperand();
    const auto parse_right = [&] {
      OdtValue right = ParseOperand();
      is_valid_ &= right.index() == left.index();
      return right;
    };
    if (ConsumeToken({"==", "eq"})) return MakeValue(left == parse_right());
    if (ConsumeToken({"!=", "<>", "neq"})) return MakeValue(left != parse_right());
    if (ConsumeToken({"<=", "leq"})) return MakeValue(left <= parse_right());
    if (ConsumeToken({">=", "geq"})) return MakeValue(left >= parse_right());
    if (ConsumeToken({"<", "l"})) return MakeValue(left < parse_right());
    if (ConsumeToken({">", "g"})) return MakeValue(left > parse_right());
    return left;
  }

  OdtValue ParseOperand() {
    if (ConsumeToken({"not", "!"})) return MakeValue(!IsTrue(ParseOperand()));
    if (ConsumeToken({"true"})) return 1.0;
    if (ConsumeToken({"false"})) return 0.0;
    if (ConsumeToken({"("})) {
      OdtValue value = ParseDisjunction();
      is_valid_ &= ConsumeToken({")"});
      return value;
    }
    const std::string token = index_ < tokens_.size() ? tokens_[index_++] : "";
    if (token.size() >= 2 && token[0] == '"') return token.substr(1, token.size() - 2);
    const auto variable = variables_.find(boost::to_lower_copy(token));
    if (variable != variables_.end()) return variable->second;
    double number = 0;
    const char* end = token.data() + token.size();
    is_valid_ &= !token.empty() && std::from_chars(token.data(), end, number).ptr == end;
    return number;
  }

  const OdtVariables& variables_;
  std::vector<std::string> tokens_;
  size_t index_ = 0;
  bool is_valid_ = true;
};

}  // namespace

std::optional<bool> EvaluateOdtCondition(std::string_view condition,
                                         const OdtVariables& variables) {
  if (condition.starts_with("ooow:")) condition.remove_prefix(condition.find(':') + 1);
  if (condition.empty()) return false;
  if (condition.size() > kMaxConditionBytes) return std::nullopt;
  return ConditionParser(std::string(condition), variables).EvaluateCondition();
}

}  // namespace seqsplit
