#include "grammar/number_separator.h"

#include <algorithm>
#include <array>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace seqsplit {
namespace {

constexpr std::string_view kDigits = "0123456789";
constexpr size_t kGroupDigitCount = 3;
// A date has at most eight digits, and an integer can be its year.
constexpr size_t kMinIdentifierDigitCount = 9;
constexpr size_t kMaxIdentifierByteCount = 64;
// Unlike "," and ".", these are never decimal separators.
constexpr std::string_view kGroupSeparators[] = {"'", "’", "_", " ", "\u00A0", "\u2009", "\u202F"};

bool IsLetter(char byte) { return (byte >= 'a' && byte <= 'z') || (byte >= 'A' && byte <= 'Z'); }

// Returns views of the runs of digits, "," and "." that start and end with a digit.
std::vector<std::string_view> ListNumbers(std::string_view prompt) {
  std::vector<std::string_view> numbers;
  for (size_t begin = prompt.find_first_of(kDigits); begin != std::string_view::npos;) {
    std::string_view number = prompt.substr(begin);
    number = number.substr(0, number.find_first_not_of("0123456789,."));
    numbers.push_back(number.substr(0, number.find_last_of(kDigits) + 1));
    begin = prompt.find_first_of(kDigits, begin + number.size());
  }
  return numbers;
}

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
bool IsGroupSeparatorInVersion0(std::string_view prompt, std::string_view number, size_t offset) {
  const size_t last_offset = number.rfind(number[offset]);
  const size_t group_end = std::min(number.find_first_of(",.", last_offset + 1), number.size());
  if (group_end - last_offset - 1 != kGroupDigitCount) return false;
  const bool is_only_separator = number.find_first_of(",.") == number.find_last_of(",.");
  return number[offset] == ',' || !is_only_separator || IsEuroAmount(prompt, number);
}

// Returns whether `number`, a view of `prompt`, adjoins a comma that delimits fields, as in the CSV
// row "Acme,4.125,36".
bool IsInDelimitedRow(std::string_view prompt, std::string_view number) {
  const std::string_view before(prompt.begin(), number.begin());
  const std::string_view after(number.end(), prompt.end());
  return before.ends_with(',') || (after.size() > 1 && after[0] == ',' && IsLetter(after[1]));
}

// Returns whether `number` has the form of 1.250, 1.250.000 or 1.250,50.
bool HasPointGroups(std::string_view number) {
  std::string_view groups = number.substr(0, number.find(','));
  const size_t point_offset = groups.find('.');
  if (number[0] == '0' || point_offset > kGroupDigitCount ||
      number.find_first_of(",.", groups.size() + 1) != std::string_view::npos)
    return false;
  for (groups.remove_prefix(point_offset); groups.rfind('.', kGroupDigitCount) == 0;) {
    if (groups.size() <= kGroupDigitCount) return false;
    groups.remove_prefix(kGroupDigitCount + 1);
  }
  return groups.empty();
}

// Returns the sentence or line around `number`, a view of `text`, within a fixed distance. A
// control token, such as "<|end_of_role|>", ends it too.
std::string_view FindSentence(std::string_view text, std::string_view number) {
  constexpr size_t kMaxContextByteCount = 120;
  std::string_view before(text.begin(), number.begin());
  before.remove_prefix(before.size() - std::min(before.size(), kMaxContextByteCount));
  std::string_view after =
      std::string_view(number.end(), text.end()).substr(0, kMaxContextByteCount);
  for (const std::string_view terminator : {"\n", ". ", "? ", "|>", "<|"}) {
    if (const size_t offset = before.rfind(terminator); offset != std::string_view::npos)
      before.remove_prefix(offset + terminator.size());
    after = after.substr(0, after.find(terminator));
  }
  return {before.begin(), after.end()};
}

// Returns whether `sentence` has no English function word, but an accented letter or a function
// word of German, Dutch, Danish, Spanish, Portuguese or Italian. Uses no Unicode table, whose
// version would decide tokens.
bool IsInDecimalCommaLanguage(std::string_view sentence) {
  static const std::set<std::string_view> kEnglishWords = {
      "The",   "the",  "and",   "are",  "at",   "by", "from", "has", "of",
      "which", "will", "shall", "that", "this", "to", "with", "What"};
  // Omits the particles of names, such as "de" and "von", and English homographs such as "die".
  static const std::set<std::string_view> kOtherWords = {
      "Das", "Der", "Het",   "af",    "auf", "che", "das",   "dem", "een",  "ein",  "eine",
      "er",  "es",  "hatte", "tiene", "è",   "é",   "heeft", "het", "il",   "ist",  "mit",
      "og",  "por", "sind",  "sono",  "tem", "uma", "una",   "und", "voor", "wird", "zijn"};
  bool has_other_word = false;
  for (std::string_view rest = sentence; !rest.empty();) {
    const std::string_view word = rest.substr(0, rest.find_first_of(" \t\"(>"));
    rest.remove_prefix(std::min(word.size() + 1, rest.size()));
    if (kEnglishWords.contains(word)) return false;
    // A capitalized word can be a name beside a decimal number, as in "Nestlé 98.125".
    const bool is_lower_case = word >= "a" && (word < "{" || word >= "à");
    // English has loanwords with the other accents, such as "façade" and "café".
    constexpr std::string_view kAccentedLetters[] = {"ä", "ö", "ü", "ß", "á", "í", "ó",
                                                     "ú", "ã", "õ", "å", "ø", "æ"};
    const bool has_accent = std::ranges::any_of(
        kAccentedLetters, [&](std::string_view letter) { return word.contains(letter); });
    has_other_word |=
        (has_accent && (is_lower_case || sentence.contains("m²"))) || kOtherWords.contains(word);
  }
  return has_other_word;
}

// Returns whether the number between `before` and `after` is a part of an identifier, such as
// "CH-1.250/7" or "Nr. 4.100", or an amount in a currency with a decimal point.
bool IsIdentifierOrDollarAmount(std::string_view before, std::string_view after) {
  constexpr std::string_view kPrefixes[] = {"-", "/", "$", "£", "Nr. ", "No. ", "nº ", "§ "};
  return (!before.empty() && IsLetter(before.back())) ||
         std::ranges::any_of(kPrefixes,
                             [&](std::string_view prefix) { return before.ends_with(prefix); }) ||
         ((after.starts_with('-') || after.starts_with('/')) &&
          StartsWithAsciiDigit(after.substr(1)));
}

// Returns whether `prompt` has a number such as 12.500,00 or 1.250.000, or an amount such as
// 80,50 € or 1.250 €.
bool UsesPointGroups(std::string_view prompt) {
  return std::ranges::any_of(ListNumbers(prompt), [&](std::string_view number) {
    if (IsInDelimitedRow(prompt, number)) return false;
    if (HasPointGroups(number))
      return number.find('.') != number.find_last_of(",.") || IsEuroAmount(prompt, number);
    return number.size() > 3 && number[number.size() - 3] == ',' && IsEuroAmount(prompt, number);
  });
}

// Returns views of the numbers in `text` whose points can separate groups. Either their form shows
// it, as for 1.975,50, or their sentence is in a language with a decimal comma, as for "1.250 m²".
std::vector<std::string_view> ListContinuableNumbers(std::string_view text) {
  std::vector<std::string_view> numbers = ListNumbers(text);
  // Swiss German has a decimal point, and so has Mexican Spanish, as in 1,250.75.
  const bool has_decimal_points =
      text.contains("CHF") || std::ranges::any_of(numbers, [&](std::string_view number) {
        const size_t offset = number.find('.');
        return offset != std::string_view::npos && offset > kGroupDigitCount &&
               number[offset - kGroupDigitCount - 1] == ',' && !IsInDelimitedRow(text, number);
      });
  std::erase_if(numbers, [&](std::string_view number) {
    const std::string_view before(text.begin(), number.begin()), after(number.end(), text.end());
    if (!HasPointGroups(number) || IsInDelimitedRow(text, number) || after.starts_with('%') ||
        after.starts_with(" %") || after.starts_with("\u00A0%"))
      return true;
    if (IsEuroAmount(text, number) && number.find('.') != number.find_last_of(",.")) return false;
    const bool has_several_points = number.find('.') != number.rfind('.');
    // "4.125,36" can be the first two fields of a row or an array.
    const bool can_be_fields =
        !has_several_points && (before.empty() || std::string_view("\n[(").contains(before.back()));
    if (number.contains(',') && !can_be_fields) return false;
    // Without a currency or decimals, several points can be those of an identifier or an address.
    return has_several_points || has_decimal_points || IsIdentifierOrDollarAmount(before, after) ||
           !IsInDecimalCommaLanguage(FindSentence(text, number));
  });
  return numbers;
}

// `number` is a view of `prompt`, and has a "," or "." at `offset`.
bool IsGroupSeparator(std::string_view prompt, std::string_view number, size_t offset,
                      bool uses_point_groups) {
  if (number[offset] == ',') {
    // After a point, it is a decimal separator or ends a field.
    return !number.substr(0, offset).contains('.') &&
           IsGroupSeparatorInVersion0(prompt, number, offset);
  }
  const std::string_view after(number.end(), prompt.end());
  return uses_point_groups && HasPointGroups(number) && !IsInDelimitedRow(prompt, number) &&
         !after.starts_with('%') && !after.starts_with(" %");
}

// Returns whether `separator` is a decimal separator in any number of `prompt` that starts with
// `digits` and `separator`, or no value if there is no such number.
std::optional<bool> IsDecimalInPrompt(std::string_view prompt, std::string_view digits,
                                      char separator, int rule_version) {
  std::optional<bool> is_decimal;
  const bool uses_point_groups = UsesPointGroups(prompt);
  std::set<std::string_view> grouped_numbers;
  if (rule_version >= 2 && separator == '.') {
    for (const std::string_view number : ListContinuableNumbers(prompt))
      grouped_numbers.insert(number);
  }
  for (const std::string_view number : ListNumbers(prompt)) {
    std::string leading_digits;
    for (size_t offset = 0; offset < number.size() && digits.starts_with(leading_digits);
         ++offset) {
      if (kDigits.contains(number[offset])) {
        leading_digits += number[offset];
      } else if (number[offset] == separator && leading_digits == digits) {
        if (rule_version == 0 ? !IsGroupSeparatorInVersion0(prompt, number, offset)
                              : !grouped_numbers.contains(number) &&
                                    !IsGroupSeparator(prompt, number, offset, uses_point_groups))
          return true;
        is_decimal = false;
        break;
      }
    }
  }
  return is_decimal;
}

// Returns whether `prompt` continues `digits` and `separator` as an identifier such as
// 415-555-0142, which is neither a decimal number, a range nor a fraction.
bool IsIdentifierInPrompt(std::string_view prompt, std::string_view digits, char separator,
                          size_t min_digit_count) {
  const std::string run_bytes = std::string(kDigits) + separator;
  for (size_t offset = prompt.find(separator); offset != std::string_view::npos;
       offset = prompt.find(separator, offset + 1)) {
    std::string_view group = prompt.substr(0, offset);
    group.remove_prefix(group.find_last_not_of(kDigits) + 1);
    if (group.empty() || !digits.ends_with(group)) continue;
    std::string_view rest = prompt.substr(offset + 1, kMaxIdentifierByteCount);
    rest = rest.substr(0, rest.find_first_not_of(run_bytes));
    rest = rest.substr(0, rest.find_last_of(kDigits) + 1);
    const std::string_view before = prompt.substr(0, offset - group.size());
    const bool is_later_group = group.size() < digits.size();
    // The second condition excludes 90,000-120,000.
    if (!StartsWithAsciiDigit(rest) || (is_later_group && before.ends_with(','))) continue;
    const bool follows_letter = !before.empty() && IsLetter(before.back());
    const bool is_upper_bound = !follows_letter && rest[0] != '0' &&
                                rest.size() <= digits.size() + 2 &&
                                std::pair(rest.size(), rest) > std::pair(digits.size(), digits);
    const size_t separator_count = std::ranges::count(rest, separator);
    const bool has_two_groups = separator_count == 0 && !before.ends_with(separator);
    if (has_two_groups && (separator == '.' || is_upper_bound)) return false;
    if (digits.size() + rest.size() - separator_count >= min_digit_count) return true;
  }
  return false;
}

}  // namespace

std::vector<PointGroupedNumber> ListPointGroupedNumbers(std::string_view text) {
  std::vector<PointGroupedNumber> numbers;
  for (const std::string_view number : ListNumbers(text)) {
    if (!HasPointGroups(number) || IsInDelimitedRow(text, number)) continue;
    const std::string_view before(text.begin(), number.begin()), after(number.end(), text.end());
    const bool is_ambiguous = number.find('.') == number.find_last_of(",.");
    const bool has_unit =
        IsEuroAmount(text, number) ||
        std::ranges::any_of(
            std::array{"m²", " m²", "\u00A0m²", " m^2", " m2", " qm", " Quadratmeter"},
            [&](std::string_view unit) { return after.starts_with(unit); });
    // "4.125,36" can be the first two fields of a row or an array, and "1.234.567" an identifier.
    const bool can_be_fields = number.find('.') == number.rfind('.') &&
                               (before.empty() || std::string_view("\n[(").contains(before.back()));
    if (has_unit || (number.contains(',') && !can_be_fields))
      numbers.push_back({number, is_ambiguous});
  }
  return numbers;
}

bool IsNumberTerminator(std::string_view digits, std::string_view token, std::string_view prompt,
                        bool is_in_string, int rule_version) {
  if (StartsWithAsciiDigit(token) || std::ranges::count(kGroupSeparators, token) > 0) return false;
  if (token == "-" || token == "/" || token == ".") {
    // Section numbers such as 5.1.2 precede amounts such as 5.25 in many prompts.
    const size_t min_digit_count = is_in_string && token != "." ? 0 : kMinIdentifierDigitCount;
    if (IsIdentifierInPrompt(prompt, digits, token[0], min_digit_count)) return false;
  }
  if (token == "," || token == ".")
    return IsDecimalInPrompt(prompt, digits, token[0], rule_version).value_or(token == ".");
  // After a rejected magnitude, the model writes its zeros.
  std::string word;
  for (const char byte : token) {
    if (byte != ' ') word += IsLetter(byte) ? static_cast<char>(byte | 0x20) : byte;
  }
  constexpr std::string_view kMagnitudes[] = {"k", "m", "bn", "thousand", "million", "billion"};
  return std::ranges::count(kMagnitudes, word) == 0;
}

std::set<std::string> ListNumberCompletions(std::string_view text, std::string_view token,
                                            std::string_view prompt) {
  const size_t point_offset = text.find('.');
  if (point_offset > kGroupDigitCount || text[0] == '0') return {};
  const size_t head_size = point_offset + 1 + kGroupDigitCount;
  if (text.size() < head_size) return {};
  const std::vector<std::string_view> numbers = ListNumbers(prompt);
  const bool has_decimal_comma = std::ranges::any_of(numbers, [&](std::string_view number) {
    return number.size() > 3 && number[number.size() - 3] == ',' && IsEuroAmount(prompt, number);
  });
  std::set<std::string> completions;
  for (const std::string_view number : numbers) {
    if (!number.starts_with(text.substr(0, head_size))) continue;
    // Alone, "EUR 1.085" can be an exchange rate.
    if (!IsGroupSeparatorInVersion0(prompt, number, point_offset) ||
        (number.size() == head_size && !has_decimal_comma))
      return {};
    // A model that ends the value after the 1.975 of 1.975.000 states it in millions.
    if (text.size() == head_size && number.substr(head_size).starts_with('.') && token != ".")
      continue;
    std::string spelling(number.substr(point_offset + 1));
    std::erase_if(spelling, [](char byte) { return !kDigits.contains(byte); });
    spelling.insert(0, number.substr(0, point_offset + 1));
    spelling += 'e' + std::to_string(kGroupDigitCount * std::ranges::count(number, '.'));
    if (spelling.starts_with(text) && spelling != text)
      completions.insert(spelling.substr(text.size()));
  }
  return completions;
}

}  // namespace seqsplit
