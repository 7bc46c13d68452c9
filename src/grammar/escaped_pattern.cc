#include "grammar/escaped_pattern.h"

#include <cpp/grammar_impl.h>
#include <cpp/regex_converter.h>
#include <fmt/format.h>

#include <boost/icl/interval_set.hpp>
#include <stdexcept>
#include <vector>

#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using CodePointSet = boost::icl::interval_set<int32_t>;
using CodePointRange = CodePointSet::interval_type;

constexpr int32_t kMaxCodePoint = 0x10FFFF;
constexpr int32_t kFirstSurrogate = 0xD800;
constexpr int32_t kLastSurrogate = 0xDFFF;
constexpr int32_t kFirstSupplementary = 0x10000;
// The first member of a placeholder class. No valid text has it.
constexpr int32_t kPlaceholderMember = kFirstSurrogate;
// The library unrolls a repetition up to this count. Above it, it keeps 128 states for each byte.
constexpr int64_t kMaxUnrolledCount = 128;
// A larger count is split into its digits in this base.
constexpr int64_t kCountBase = 16;

struct JsonEscape {
  int32_t code_point;
  std::string_view letter;  // As a pattern.
};

constexpr JsonEscape kJsonEscapes[] = {{'"', "\""}, {'\\', "\\\\"}, {'/', "/"},  {'\b', "b"},
                                       {'\f', "f"}, {'\n', "n"},    {'\r', "r"}, {'\t', "t"}};

// `expression` is a flag for negation, and then pairs of bounds.
CodePointSet DecodeClass(std::span<const int32_t> expression) {
  CodePointSet members;
  for (size_t index = 1; index + 1 < expression.size(); index += 2) {
    members += CodePointRange::closed(expression[index], expression[index + 1]);
  }
  if (expression[0] != 0)
    members = CodePointSet(CodePointRange::closed(0, kMaxCodePoint)) - members;
  return members - CodePointRange::closed(kFirstSurrogate, kLastSurrogate);
}

// `separator` precedes each range.
std::string FormatRanges(const CodePointSet& members, std::string_view separator) {
  std::string text;
  for (const CodePointRange& range : members) {
    text += fmt::format(R"({}\u{{{:x}}}-\u{{{:x}}})", separator, boost::icl::first(range),
                        boost::icl::last(range));
  }
  return text;
}

// Returns one atom for `members`, which are not empty and have no control character. They ascend,
// so no hexadecimal digit follows a member that the library prints as "\xNN".
std::string FormatClass(const CodePointSet& members) {
  if (boost::icl::first(members) != '^') return fmt::format("[{}]", FormatRanges(members, ""));
  const CodePointSet other_members = members - int32_t{'^'};
  return other_members.empty() ? R"(\^)" : fmt::format(R"((\^|{}))", FormatClass(other_members));
}

// Returns the characters that a JSON string can hold without an escape.
CodePointSet RemoveEscapedMembers(const CodePointSet& members) {
  return members - CodePointRange::right_open(0, ' ') - int32_t{'"'} - int32_t{'\\'};
}

// Appends patterns for the numbers from `first` to `last` as four hexadecimal digits.
void AppendHexRange(int32_t first, int32_t last, std::vector<std::string>& patterns) {
  while (first <= last) {
    int shift = 12;
    while (first % (1 << shift) != 0 || first + (1 << shift) - 1 > last) shift -= 4;
    std::string pattern;
    for (int prefix_shift = 12; prefix_shift > shift; prefix_shift -= 4) {
      pattern += fmt::format("[{0:x}{0:X}]", (first >> prefix_shift) & 15);
    }
    pattern += '[';
    do {
      pattern += fmt::format("{0:x}{0:X}", (first >> shift) & 15);
      first += 1 << shift;
    } while (((first >> shift) & 15) != 0 && first + (1 << shift) - 1 <= last);
    pattern += ']';
    for (; shift > 0; shift -= 4) pattern += "[0-9a-fA-F]";
    patterns.push_back(std::move(pattern));
  }
}

CodePointSet ListCodePoints(std::string atom) {
  // Only in a class does the library keep the code point of a surrogate.
  if (atom.starts_with("\\u")) atom = fmt::format("[{}{}]", kMemberSeparator, atom);
  const xgrammar::Grammar grammar = xgrammar::Grammar::FromEBNF(xgrammar::RegexToEBNF(atom));
  using ExpressionType = xgrammar::Grammar::Impl::GrammarExprType;
  auto expression = grammar->GetGrammarExpr(grammar->GetRootRule().body_expr_id);
  while (expression.type == ExpressionType::kChoices ||
         expression.type == ExpressionType::kSequence) {
    expression = grammar->GetGrammarExpr(expression[0]);
  }
  if (expression.type == ExpressionType::kByteString) {
    return CodePointSet(
        DecodeCharacter(std::string(expression.begin(), expression.end())).code_point);
  }
  if (expression.type != ExpressionType::kCharacterClass) return {};
  return DecodeClass({expression.begin(), expression.end()});
}

// Returns the largest power of kCountBase that is at most `count`, which is positive.
int64_t FindLeadingUnit(int64_t count) {
  int64_t unit = 1;
  while (unit * kCountBase <= count) unit *= kCountBase;
  return unit;
}

// Returns one atom that matches `unit` copies of `atom`. `unit` is a power of kCountBase.
std::string BuildBlock(const std::string& atom, int64_t unit) {
  if (unit == 1) return atom;
  return fmt::format("({}{{{}}})", BuildBlock(atom, unit / kCountBase), kCountBase);
}

std::string RepeatExactly(const std::string& atom, int64_t count) {
  if (count == 0) return "";
  const int64_t unit = count <= kMaxUnrolledCount ? 1 : FindLeadingUnit(count);
  return fmt::format("{}{{{}}}{}", BuildBlock(atom, unit), count / unit,
                     RepeatExactly(atom, count % unit));
}

// Either fewer blocks than the leading digit and any remainder, or that many and the lower digits.
std::string RepeatAtMost(const std::string& atom, int64_t count) {
  if (count == 0) return "";
  if (count < kCountBase) return fmt::format("{}{{0,{}}}", atom, count);
  const int64_t unit = FindLeadingUnit(count);
  const std::string block = BuildBlock(atom, unit);
  std::string shorter = count / unit > 1 ? fmt::format("{}{{0,{}}}", block, count / unit - 1) : "";
  for (int64_t lower_unit = unit / kCountBase; lower_unit > 0; lower_unit /= kCountBase) {
    shorter += fmt::format("{}{{0,{}}}", BuildBlock(atom, lower_unit), kCountBase - 1);
  }
  return fmt::format("({}|{}{{{}}}{})", shorter, block, count / unit,
                     RepeatAtMost(atom, count % unit));
}

}  // namespace

// The library chooses that mode for a pattern with a byte that is not ASCII.
std::string MarkAsEscapedPattern(std::string_view pattern) {
  return fmt::format("({})\u00e9{{0}}", pattern);
}

EscapedCharacter TranslateCharacter(const std::string& atom) {
  const CodePointSet members = ListCodePoints(atom);
  if (members.empty()) throw std::runtime_error("it has a class without a character");
  if (RemoveEscapedMembers(members) == members && boost::icl::last(members) < 0x80) {
    return {FormatClass(members)};
  }
  // Without the group, the library would merge a following star into the class.
  return {
      fmt::format(R"(([\u{:x}{}]))", kPlaceholderMember, FormatRanges(members, kMemberSeparator)),
      true};
}

std::optional<std::string> ExpandPlaceholderClass(std::span<const int32_t> expression) {
  if (expression.size() < 5 || expression[1] != kPlaceholderMember ||
      expression[2] != kPlaceholderMember) {
    return std::nullopt;
  }
  const CodePointSet members = DecodeClass(expression);
  const auto supplementary_range = CodePointRange::closed(kFirstSupplementary, kMaxCodePoint);
  std::vector<std::string> hex_patterns;
  for (const CodePointRange& range : members - supplementary_range) {
    AppendHexRange(boost::icl::first(range), boost::icl::last(range), hex_patterns);
  }
  if (boost::icl::contains(members, supplementary_range)) {
    hex_patterns.emplace_back(R"([dD][89abAB][0-9a-fA-F]{2}\\u[dD][c-fC-F][0-9a-fA-F]{2})");
  }
  std::vector<std::string> patterns;
  if (const CodePointSet unescaped = RemoveEscapedMembers(members); !unescaped.empty()) {
    patterns.push_back(FormatClass(unescaped));
  }
  for (const auto& [code_point, letter] : kJsonEscapes) {
    if (boost::icl::contains(members, code_point))
      patterns.push_back(fmt::format(R"(\\{})", letter));
  }
  if (!hex_patterns.empty())
    patterns.push_back(fmt::format(R"(\\u({}))", fmt::join(hex_patterns, "|")));
  return fmt::to_string(fmt::join(patterns, "|"));
}

std::string BuildRepetition(const std::string& atom, int64_t min_count,
                            std::optional<int64_t> max_count) {
  if (max_count && *max_count <= kMaxUnrolledCount) {
    return fmt::format("{}{{{},{}}}", atom, min_count, *max_count);
  }
  return RepeatExactly(atom, min_count) +
         (max_count ? RepeatAtMost(atom, *max_count - min_count) : atom + "*");
}

}  // namespace seqsplit
