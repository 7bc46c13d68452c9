#include "tokenizer/jinja_lexer.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>

#include "tokenizer/jinja_text.h"
#include "tokenizer/jinja_value.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kNameCharacters =
    "0123456789_abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ";

class Lexer {
 public:
  explicit Lexer(std::string_view source) : rest_(source) {}

  std::vector<JinjaToken> Tokenize() {
    while (!rest_.empty()) {
      ScanText();
      if (rest_.empty()) break;
      const std::string opening(Take(2));
      if (!Skip("-")) Skip("+");
      if (opening == "{#") {
        const size_t end = rest_.find("#}");
        if (end == std::string_view::npos) ThrowUnsupportedJinja("an unterminated comment");
        rest_.remove_prefix(end - (end > 0 && (rest_[end - 1] == '-' || rest_[end - 1] == '+')));
        SkipClosing("#}");
      } else {
        ScanTag(opening, opening == "{{" ? "}}" : "%}");
      }
    }
    tokens_.emplace_back();
    return std::move(tokens_);
  }

 private:
  std::string_view Take(size_t size) {
    const std::string_view taken = rest_.substr(0, size);
    rest_.remove_prefix(taken.size());
    return taken;
  }

  bool Skip(std::string_view prefix) {
    return rest_.starts_with(prefix) && !Take(prefix.size()).empty();
  }

  // Scans up to the next tag and applies that tag's white space control.
  void ScanText() {
    size_t size = rest_.find('{');
    while (size < rest_.size() - 1 && !std::string_view("{%#").contains(rest_[size + 1])) {
      size = rest_.find('{', size + 1);
    }
    std::string_view text = Take(size < rest_.size() - 1 ? size : rest_.size());
    const std::string_view modifier = rest_.empty() ? "+" : rest_.substr(2, 1);
    if (modifier == "-") {
      text = StripEnd(text);
    } else if (modifier != "+" && !rest_.starts_with("{{")) {
      const size_t line_begin = text.rfind('\n') + 1;
      if ((line_begin > 0 || is_at_line_start_) && StripStart(text.substr(line_begin)).empty()) {
        text = text.substr(0, line_begin);
      }
    }
    if (!text.empty()) tokens_.push_back({JinjaTokenKind::kText, std::string(text)});
  }

  // Skips `closing` with its white space control, if it is next.
  bool SkipClosing(const std::string& closing) {
    const bool is_block = closing != "}}";
    if (Skip("-" + closing)) {
      rest_ = StripStart(rest_);
    } else if (Skip(closing)) {
      if (is_block) Skip("\n");
    } else if (!is_block || !Skip("+" + closing)) {
      return false;
    }
    is_at_line_start_ = *(rest_.data() - 1) == '\n';
    return true;
  }

  void ScanTag(const std::string& opening, const std::string& closing) {
    tokens_.push_back({JinjaTokenKind::kSymbol, opening});
    int brace_depth = 0;
    for (rest_ = StripStart(rest_); brace_depth > 0 || !SkipClosing(closing);
         rest_ = StripStart(rest_)) {
      if (rest_.empty()) ThrowUnsupportedJinja("an unterminated tag");
      brace_depth += (rest_[0] == '{') - (rest_[0] == '}');
      tokens_.push_back(ScanToken());
    }
    tokens_.push_back({JinjaTokenKind::kSymbol, closing});
  }

  JinjaToken ScanToken() {
    if (rest_[0] == '\'' || rest_[0] == '"') {
      std::string text = ScanString();
      return {JinjaTokenKind::kString, std::move(text)};
    }
    // In `pairs.0.1`, the digits are two indices.
    const size_t point = rest_.find_first_not_of(kDigits);
    if (point > 0 && point < rest_.size() - 1 && rest_[point] == '.' &&
        kDigits.contains(rest_[point + 1]) && tokens_.back().text != ".") {
      return {JinjaTokenKind::kFloat,
              std::string(Take(rest_.find_first_not_of(kDigits, point + 1)))};
    }
    if (kNameCharacters.contains(rest_[0])) {
      const auto kind =
          kDigits.contains(rest_[0]) ? JinjaTokenKind::kInteger : JinjaTokenKind::kSymbol;
      return {kind, std::string(Take(rest_.find_first_not_of(kNameCharacters)))};
    }
    for (const char* symbol : {"==", "!=", "<=", ">=", "//", "**"}) {
      if (Skip(symbol)) return {JinjaTokenKind::kSymbol, symbol};
    }
    return {JinjaTokenKind::kSymbol, std::string(Take(DecodeCharacter(rest_).byte_count))};
  }

  std::string ScanString() {
    const std::string_view quote = Take(1);
    std::string text;
    while (!Skip(quote)) {
      if (rest_.size() < 2) ThrowUnsupportedJinja("an unterminated string");
      text += Skip("\\") ? ScanEscape() : std::string(Take(1));
    }
    return text;
  }

  std::string ScanEscape() {
    const char letter = Take(1)[0];
    if (letter == '\n') return "";
    if (const size_t index = std::string_view("\\'\"abfnrtv").find(letter);
        index != std::string_view::npos) {
      return {"\\'\"\a\b\f\n\r\t\v"[index]};
    }
    const size_t digit_count = letter == 'x' ? 2 : letter == 'u' ? 4 : letter == 'U' ? 8 : 0;
    // Python keeps the backslash of an unknown escape sequence.
    if (digit_count == 0 && letter != 'N' && !kDigits.contains(letter) && (letter & 0x80) == 0) {
      return {'\\', letter};
    }
    const std::string_view digits = Take(digit_count);
    uint32_t code_point = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), code_point, 16);
    if (error != std::errc() || end != digits.end() || code_point > 0x10FFFF ||
        (code_point >= 0xD800 && code_point <= 0xDFFF)) {
      ThrowUnsupportedJinja("an escape sequence in a string");
    }
    return EncodeCharacter(static_cast<int32_t>(code_point));
  }

  std::string_view rest_;
  bool is_at_line_start_ = true;
  std::vector<JinjaToken> tokens_;
};

}  // namespace

std::vector<JinjaToken> TokenizeJinja(std::string_view source) {
  if (!IsValidUtf8(source)) ThrowUnsupportedJinja("invalid UTF-8");
  // Jinja normalizes line endings and removes one trailing newline.
  std::string normalized = boost::replace_all_copy(std::string(source), "\r\n", "\n");
  std::ranges::replace(normalized, '\r', '\n');
  if (normalized.ends_with('\n')) normalized.pop_back();
  return Lexer(normalized).Tokenize();
}

}  // namespace seqsplit
