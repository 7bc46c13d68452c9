#include "grammar/schema_pattern.h"

#include <cpp/grammar_functor.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>
#include <unordered_set>
#include <vector>

#include "grammar/escaped_pattern.h"
#include "grammar/library_call.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// The library's compile time is quadratic in this.
constexpr int kMaxAtomCount = 320;
// The library recurses once for each quantifier.
constexpr size_t kMaxPatternBytes = 512;
// Above this count, the library keeps a parser state for each of that many copies of a group.
constexpr int kMaxGroupRepeatCount = 128;
// A larger bound on a string's length is lowered to this, unless no answer can reach it.
constexpr int64_t kMaxLength = (1 << 20) - 1;
constexpr int64_t kUnreachableLength = 1 << 30;

// Removes an escape sequence, a class or a character from the start of non-empty `pattern`.
std::string_view TakeAtom(std::string_view& pattern) {
  size_t size = DecodeCharacter(pattern).byte_count;
  if (pattern.starts_with("\\u{")) {
    size = std::min(pattern.find('}'), pattern.size()) + 1;
  } else if (pattern[0] == '\\') {
    size = pattern.starts_with("\\u")   ? 6
           : pattern.starts_with("\\x") ? 4
           : pattern.starts_with("\\c") ? 3
                                        : 2;
  } else if (pattern[0] == '[') {
    while (size < pattern.size() && pattern[size] != ']') size += pattern[size] == '\\' ? 2 : 1;
    ++size;
  }
  const std::string_view atom = pattern.substr(0, size);
  pattern.remove_prefix(atom.size());
  return atom;
}

// Removes a quantifier such as "{2,5}" from the start of `pattern`, and returns its largest number.
int TakeRepeatCount(std::string_view& pattern) {
  int max_count = 1;
  for (int count = 0; !pattern.empty() && pattern[0] != '}'; pattern.remove_prefix(1)) {
    const bool is_digit = pattern[0] >= '0' && pattern[0] <= '9';
    count = is_digit ? std::min(count * 10 + (pattern[0] - '0'), kMaxAtomCount + 1) : 0;
    max_count = std::max(max_count, count);
  }
  if (!pattern.empty()) pattern.remove_prefix(1);
  return max_count;
}

// The library lets a pattern with other bytes than printable ASCII match a bare quotation mark. One
// of its two pattern parsers also rejects an escaped mark that needs no escape, such as "\\@".
std::string EscapeNonAscii(std::string_view pattern) {
  std::string escaped;
  while (!pattern.empty()) {
    const bool has_backslash = pattern[0] == '\\' && pattern.size() > 1;
    const auto [code_point, byte_count] = DecodeCharacter(pattern.substr(has_backslash));
    const size_t size = has_backslash + byte_count;
    const bool is_needless_escape =
        has_backslash && std::string_view(" !\"#%&',:;<=>@_`~").contains(pattern[1]);
    if (code_point >= ' ' && code_point <= '~' && !is_needless_escape) {
      escaped += pattern.substr(0, size);
    } else {
      escaped += fmt::format("\\u{{{:x}}}", code_point);
    }
    pattern.remove_prefix(size);
  }
  return escaped;
}

// The library's dot also matches line terminators.
std::string ReplaceDots(std::string_view pattern) {
  std::string replaced;
  while (!pattern.empty()) {
    const std::string_view atom = TakeAtom(pattern);
    replaced += atom == "." ? R"([^\n\r\u{2028}\u{2029}])" : atom;
  }
  return replaced;
}

// For "X?" and "X{2,}", the library adds a transition into one of the end states of X. If that
// state can continue, the pattern matches too much: "(ab+)?" matches "b". So "X?" becomes "X{0,1}",
// and a counted group gets an empty group as its only end state.
std::string RewriteQuantifiers(std::string_view pattern) {
  std::string rewritten;
  std::vector<size_t> group_offsets;
  for (char previous = '('; !pattern.empty();) {
    const std::string_view atom = TakeAtom(pattern);
    if (atom == "(") group_offsets.push_back(rewritten.size());
    const bool is_optional = atom == "?" && !std::string_view("(*+?}").contains(previous);
    rewritten += is_optional ? "{0,1}" : atom;
    previous = atom[0];
    if (atom != ")" || group_offsets.empty()) continue;
    if (pattern.starts_with('{')) rewritten.insert(group_offsets.back(), "(").append("())");
    group_offsets.pop_back();
  }
  return rewritten;
}

// Throws unless the library can parse `pattern`. Returns whether it matches any text that a JSON
// string holds without escapes.
bool MatchesUnescapedText(const std::string& pattern) {
  auto result = xgrammar::GrammarFSMBuilder::Regex(pattern, /*json_string=*/true);
  if (result.IsErr()) throw std::move(result).UnwrapErr();
  const auto automaton = std::move(result).Unwrap();
  std::unordered_set<int> states;
  automaton.GetReachableStates(&states);
  return std::ranges::any_of(states, [&](int state) { return automaton.IsEndState(state); });
}

// Returns `atom` as TranslateCharacter requires it. A hyphen after "\w" or its like is literal.
std::string SeparateClassMembers(std::string_view atom) {
  if (!atom.starts_with('[')) return std::string(atom);
  std::string separated = atom.starts_with("[^") ? "[^" : "[";
  std::string_view members = atom.substr(separated.size(), atom.size() - separated.size() - 1);
  const auto take_member = [&]() -> std::string {
    if (members[0] == '\\') return std::string(TakeAtom(members));
    const char character = members[0];
    members.remove_prefix(1);
    return character == '-' ? "\\-" : std::string(1, character);
  };
  while (!members.empty()) {
    const std::string member = take_member();
    separated.append(kMemberSeparator).append(member);
    const bool is_set = member.size() == 2 && std::string_view("dDsSwW").contains(member[1]);
    if (is_set || members.size() < 2 || members[0] != '-') continue;
    members.remove_prefix(1);
    separated += "-" + take_member();
  }
  return separated + "]";
}

bool StartsWithQuantifier(std::string_view pattern) {
  return !pattern.empty() && std::string_view("*+?{").contains(pattern[0]);
}

// Removes any quantifier from the start of `pattern`, and returns it without spaces.
std::string TakeQuantifier(std::string_view& pattern) {
  if (!StartsWithQuantifier(pattern)) return "";
  const size_t size = pattern[0] == '{' ? std::min(pattern.find('}'), pattern.size() - 1) + 1 : 1;
  std::string quantifier(pattern.substr(0, size));
  std::erase(quantifier, ' ');
  pattern.remove_prefix(size);
  if (pattern.starts_with('?')) pattern.remove_prefix(1);  // Laziness changes no match.
  return quantifier;
}

std::string ApplyQuantifier(const std::string& operand, std::string_view quantifier) {
  if (quantifier.size() <= 1) return operand + std::string(quantifier);
  int64_t min_count = 0;
  const char* separator = std::from_chars(&quantifier[1], quantifier.end(), min_count).ptr;
  if (*separator != ',') return BuildRepetition(operand, min_count, min_count);
  int64_t max_count = 0;
  const bool is_bounded =
      std::from_chars(separator + 1, quantifier.end(), max_count).ec == std::errc();
  return BuildRepetition(operand, min_count, is_bounded ? std::optional(max_count) : std::nullopt);
}

// Returns a pattern for the JSON text of the strings that ASCII `pattern` matches, or nothing if it
// matches no character that JSON writers escape. Requires that MatchesUnescapedText does not throw.
std::optional<std::string> TranslateToEscapedPattern(std::string_view pattern) {
  std::string translated;
  bool has_escape = false;
  while (!pattern.empty()) {
    // Only the library's automaton implements consecutive quantifiers.
    if (StartsWithQuantifier(pattern)) return std::nullopt;
    const std::string_view atom = TakeAtom(pattern);
    if (atom == "^" || atom == "$") continue;
    if (atom == "(" && pattern.starts_with('?')) {
      // Only the library's automaton implements flags, such as "(?i)".
      if (!pattern.starts_with("?:") && !pattern.starts_with("?<")) return std::nullopt;
      pattern.remove_prefix(std::min(pattern.find_first_of(":>"), pattern.size() - 1) + 1);
    }
    if (atom == "(" || atom == "|") {
      translated += atom;
    } else if (atom == ")") {
      translated += ")" + TakeQuantifier(pattern);
    } else {
      const EscapedCharacter character = TranslateCharacter(SeparateClassMembers(atom));
      has_escape = has_escape || character.has_escape;
      translated += ApplyQuantifier(character.pattern, TakeQuantifier(pattern));
    }
  }
  return has_escape ? std::optional(MarkAsEscapedPattern(translated)) : std::nullopt;
}

std::string BuildHostnamePattern() {
  const auto build_label = [](int max_length) {
    return fmt::format("[a-z0-9]([a-z0-9-]{{0,{}}}[a-z0-9])?", max_length - 2);
  };
  // Each alternative has at most 253 characters.
  return MarkAsEscapedPattern(fmt::format(R"({0}((\.{0}){{0,2}}|(\.{1}){{3,5}}|(\.{2}){{6,11}}))",
                                          build_label(63), build_label(37), build_label(16)));
}

std::string BuildIpv6Pattern(std::string_view ipv4_pattern) {
  constexpr std::string_view kGroup = "[0-9a-fA-F]{1,4}";
  std::string pattern = fmt::format("({0}:){{7}}{0}|({0}:){{1,7}}:|:((:{0}){{1,7}}|:)", kGroup);
  for (int count = 1; count <= 6; ++count) {
    pattern += fmt::format("|({0}:){{{1}}}(:{0}){{1,{2}}}", kGroup, count, 7 - count);
  }
  pattern += fmt::format("|(::({0}:)?|({0}:){{1,4}}:){1}", kGroup, ipv4_pattern);
  return MarkAsEscapedPattern(pattern);
}

}  // namespace

Result<int> CountPatternAtoms(std::string_view pattern) {
  if (pattern.size() > kMaxPatternBytes) {
    return MakeError(ErrorCode::kUnsupported, "it has more than {} bytes", kMaxPatternBytes);
  }
  int atom_count = 0;
  int operand_atom_count = 0;           // Of what a quantifier would repeat.
  std::vector<int> group_start_counts;  // The atom_count at the start of each open group.
  bool is_operand_group = false;
  while (!pattern.empty() && atom_count <= kMaxAtomCount) {
    if (pattern[0] == '{') {
      const int repeat_count = TakeRepeatCount(pattern);
      if (is_operand_group && repeat_count > kMaxGroupRepeatCount) {
        return MakeError(ErrorCode::kUnsupported, "it repeats a group more than {} times",
                         kMaxGroupRepeatCount);
      }
      atom_count += operand_atom_count * (repeat_count - 1);
      operand_atom_count *= repeat_count;
      continue;
    }
    if (pattern[0] == '(') group_start_counts.push_back(atom_count);
    if (pattern[0] == ')' && !group_start_counts.empty()) {
      operand_atom_count = atom_count - group_start_counts.back();
      group_start_counts.pop_back();
      is_operand_group = true;
    } else if (!std::string_view("*+?").contains(pattern[0])) {
      ++atom_count;
      operand_atom_count = 1;
      is_operand_group = false;
    }
    TakeAtom(pattern);
  }
  if (atom_count <= kMaxAtomCount) return atom_count;
  return MakeError(ErrorCode::kUnsupported,
                   "it has more than {} characters when its repetitions are expanded",
                   kMaxAtomCount);
}

Result<std::string> NormalizePattern(std::string_view pattern, ValueNotation notation) {
  const std::string ascii_pattern = ReplaceDots(EscapeNonAscii(pattern));
  std::string normalized = RewriteQuantifiers(ascii_pattern);
  const auto warnings = CallGrammarLibrary([&] {
    const bool matches_unescaped_text = MatchesUnescapedText(normalized);
    std::optional<std::string> escaped;
    if (notation == ValueNotation::kJson) escaped = TranslateToEscapedPattern(ascii_pattern);
    if (escaped) {
      normalized = *std::move(escaped);
    } else if (!matches_unescaped_text) {
      // The library would fall back to matching the escaped text, and generate invalid JSON.
      throw std::runtime_error("it requires a quotation mark, a backslash or a control character");
    }
  });
  if (warnings && warnings->empty()) return normalized;
  return MakeError(ErrorCode::kUnsupported, "{}",
                   warnings ? warnings->front() : warnings.error().message);
}

// The library's own rule for lengths allows control characters, which are invalid JSON, and no
// escapes.
Result<std::string> BuildLengthPattern(int64_t min_length, std::optional<int64_t> max_length) {
  if (min_length < 0 || min_length > std::min(max_length.value_or(kMaxLength), kMaxLength)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "'minLength' must be from 0 to 'maxLength', and at most {}", kMaxLength);
  }
  if (max_length >= kUnreachableLength) max_length.reset();
  if (max_length) max_length = std::min(*max_length, kMaxLength);
  static const std::string kAnyCharacter =
      TranslateCharacter(SeparateClassMembers(R"([\s\S])")).pattern;
  return MarkAsEscapedPattern(BuildRepetition(kAnyCharacter, min_length, max_length));
}

std::optional<std::string> FindFormatPattern(std::string_view format) {
  constexpr std::string_view kDate =
      R"(([1-9]\d{3}-((0[1-9]|1[0-2])-(0[1-9]|1\d|2[0-8])|(0[13-9]|1[0-2])-(29|30))"
      R"(|(0[13578]|1[02])-31))"
      R"(|([1-9]\d(0[48]|[2468][048]|[13579][26])|([2468][048]|[13579][26])00)-02-29))";
  constexpr std::string_view kTime =
      R"(([01]\d|2[0-3]):[0-5]\d:[0-5]\d(\.\d{1,9}){0,1}(Z|[+-]([01]\d|2[0-3]):[0-5]\d))";
  constexpr std::string_view kOctet = R"((25[0-5]|2[0-4]\d|1\d\d|[1-9]\d|\d))";
  if (format == "ipv4") return fmt::format(R"(({0}\.){{3}}{0})", kOctet);
  if (format == "ipv6") return BuildIpv6Pattern(*FindFormatPattern("ipv4"));
  if (format == "hostname") return BuildHostnamePattern();
  if (format == "time") return std::string(kTime);
  if (format == "date") return std::string(kDate);
  if (format == "date-time") return fmt::format("{}T{}", kDate, kTime);
  return std::nullopt;
}

}  // namespace seqsplit
