#include "grammar/number_separator.h"

#include <algorithm>
#include <optional>
#include <string>

namespace seqsplit {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kGroupDigitCount = 3;
// Unlike "," and ".", these are never decimal separators.
constexpr std::string_view kGroupSeparators[] = {"'", "’", "_", " ", "\u00A0", "\u2009", "\u202F"};

bool IsLetter(char byte) { return (byte >= 'a' && byte <= 'z') || (byte >= 'A' && byte <= 'Z'); }

// `number` is a view of `prompt`.
bool IsEuroAmount(std::string_view prompt, std::string_view number) {
  const std::string_view before(prompt.begin(), number.begin());
  const std::string_view after(number.end(), prompt.end());
  for (const std::string currency : {"€", "EUR", "Euro", "euro"}) {
    for (const char* space : {"", " ", "\u00A0"}) {
      if (before.ends_with(currency + space) || after.starts_with(space + currency)) return true;
    }
  }
  return false;
}

// `number` is a view of `prompt`, and has a "," or "." at `offset`.
bool IsGroupSeparator(std::string_view prompt, std::string_view number, size_t offset) {
  const size_t last_offset = number.rfind(number[offset]);
  const size_t group_end = std::min(number.find_first_of(",.", last_offset + 1), number.size());
  if (group_end - last_offset - 1 != kGroupDigitCount) return false;
  const bool is_only_separator = number.find_first_of(",.") == number.find_last_of(",.");
  return number[offset] == ',' || !is_only_separator || IsEuroAmount(prompt, number);
}

// Returns whether `separator` is a decimal separator in any number of `prompt` that starts with
// `digits` and `separator`, or no value if there is no such number.
std::optional<bool> IsDecimalInPrompt(std::string_view prompt, std::string_view digits,
                                      char separator) {
  std::optional<bool> is_decimal;
  for (size_t begin = prompt.find_first_of(kDigits); begin != std::string_view::npos;) {
    std::string_view number = prompt.substr(begin);
    number = number.substr(0, number.find_first_not_of("0123456789,."));
    number = number.substr(0, number.find_last_of(kDigits) + 1);
    std::string leading_digits;
    for (size_t offset = 0; offset < number.size() && digits.starts_with(leading_digits);
         ++offset) {
      if (kDigits.contains(number[offset])) {
        leading_digits += number[offset];
      } else if (number[offset] == separator && leading_digits == digits) {
        if (!IsGroupSeparator(prompt, number, offset)) return true;
        is_decimal = false;
        break;
      }
    }
    begin = prompt.find_first_of(kDigits, begin + number.size());
  }
  return is_decimal;
}

}  // namespace

bool IsNumberTerminator(std::string_view digits, std::string_view token, std::string_view prompt) {
  if (StartsWithAsciiDigit(token) || std::ranges::count(kGroupSeparators, token) > 0) return false;
  if (token == "," || token == ".")
    return IsDecimalInPrompt(prompt, digits, token[0]).value_or(token == ".");
  // After a rejected magnitude, the model writes its zeros.
  std::string word;
  for (const char byte : token) {
    if (byte != ' ') word += IsLetter(byte) ? static_cast<char>(byte | 0x20) : byte;
  }
  constexpr std::string_view kMagnitudes[] = {"k", "m", "bn", "thousand", "million", "billion"};
  return std::ranges::count(kMagnitudes, word) == 0;
}

}  // namespace seqsplit
