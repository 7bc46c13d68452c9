#include "extraction/value_conflicts.h"

#include <algorithm>
#include <array>
#include <set>

#include "citations/number_words.h"
#include "selection/text_pattern.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

using Date = std::array<std::u32string, 3>;  // The year, the month and the day.

// Returns whether three consecutive numbers can be one date: one of them is a month's name, or both
// gaps have the same separator. Otherwise the first can be an amount, as in "$1,500 | 03/01/2027".
bool HasDateSeparators(std::span<const TextWord, 3> numbers) {
  static const TextPattern kDate(
      R"(^\d++(?:\s*+([-./]|‐|‑|–|⁄)\s*+\d++\s*+\1\s*+| \d++ |\s*+年\s*+\d++\s*+月\s*+)\z)");
  return std::ranges::any_of(numbers, IsMonthName) ||
         kDate.OccursIn({numbers[0].source.begin(), numbers[2].source.begin()});
}

// Returns the readings of each date. "3/1/2027" has two. "March 2027" and "March 1" have an empty
// part.
std::vector<std::set<Date>> ListDates(std::vector<TextWord> words) {
  std::erase_if(words, [](const TextWord& word) {
    return word.key == U"/" || word.key == U"day" || word.key == U"of" || word.key == U"the" ||
           word.key == U"⁄" || word.key == U"年" || word.key == U"月";
  });
  const auto is_number = [&](size_t index) {
    return index < words.size() && IsNumber(words[index]);
  };
  const auto is_year = [&](size_t index) {
    return is_number(index) && words[index].key.size() == 4;
  };
  const auto is_month = [&](size_t index) {
    return is_number(index) && words[index].key.size() <= 2;
  };
  const auto is_day = [&](size_t index) { return is_month(index) && !IsMonthName(words[index]); };
  std::vector<std::set<Date>> dates;
  for (size_t index = 0; index < words.size(); ++index) {
    std::set<Date> readings;
    const auto add_reading = [&](size_t year, size_t month, size_t day) {
      if (is_year(year) && is_month(month) && is_day(day) &&
          HasDateSeparators(std::span(words).subspan(index).first<3>()))
        readings.insert({words[year].key, words[month].key, words[day].key});
    };
    add_reading(index + 2, index, index + 1);
    add_reading(index + 2, index + 1, index);
    if (is_day(index + 1)) add_reading(index, index + 1, index + 2);
    if (!readings.empty()) {
      ++index;  // The third number can start the next date, as in "4 12 2027-03-01".
    } else if (IsMonthName(words[index])) {
      const size_t day = is_day(index + 1) ? index + 1 : index - 1;
      readings.insert({is_year(index + 1) ? words[index + 1].key : U"", words[index].key,
                       is_day(day) && !is_year(index + 1) ? words[day].key : U""});
    }
    if (!readings.empty()) dates.push_back(std::move(readings));
  }
  return dates;
}

bool HasDateConflict(const std::vector<TextWord>& passage, const std::vector<TextWord>& value) {
  std::set<Date> stated_dates;
  for (const std::set<Date>& readings : ListDates(passage)) {
    for (const auto& [year, month, day] : readings)
      stated_dates.insert(
          {{year, month, day}, {year, month, U""}, {U"", month, day}, {U"", month, U""}});
  }
  return std::ranges::any_of(ListDates(value), [&](const std::set<Date>& readings) {
    return std::ranges::find_first_of(readings, stated_dates) == readings.end();
  });
}

// Returns each number with whether it is negative. One in parentheses can be either, unless it is
// a table's loss.
std::set<std::pair<std::u32string, bool>> ListSignedNumbers(std::string_view text,
                                                            const std::vector<TextWord>& words) {
  constexpr size_t kMaxPrefixByteCount = 24;
  static const TextPattern kMinus(
      R"((?<![\w%)])(?:-|−|–|(?i:minus|negative) )(?:[$]|€|£|¥|₹|[A-Z]{3} ?)?\.?\z)");
  static const TextPattern kParenthesis(R"(\((?:[$]|€|£)?\z)");
  std::set<std::pair<std::u32string, bool>> numbers;
  for (const TextWord& word : words) {
    if (!IsNumber(word) && word.key[0] != '.') continue;
    const size_t offset = word.source.data() - text.data();
    const std::string prefix = ReplaceInvalidUtf8(
        text.substr(0, offset).substr(offset - std::min(offset, kMaxPrefixByteCount)));
    // A leading point is a part of its word, except after a minus sign.
    const std::u32string key = word.key.substr(word.key[0] == '.');
    numbers.emplace(key, word.is_loss || word.has_detached_minus || word.has_negative_marker ||
                             kMinus.OccursIn(prefix));
    if (kParenthesis.OccursIn(prefix)) numbers.emplace(key, true);
  }
  return numbers;
}

}  // namespace

bool HasDateOrSignConflict(std::string_view passage, std::string_view value) {
  const std::vector<TextWord> passage_words = ListNormalizedWords(passage);
  const std::vector<TextWord> value_words = ListNormalizedWords(value);
  const auto passage_numbers = ListSignedNumbers(passage, passage_words);
  const auto value_numbers = ListSignedNumbers(value, value_words);
  const auto has_only_opposite_sign = [&](const auto& number) {
    const std::pair opposite(number.first, !number.second);
    return !passage_numbers.contains(number) && passage_numbers.contains(opposite) &&
           !value_numbers.contains(opposite);
  };
  return HasDateConflict(passage_words, value_words) ||
         std::ranges::any_of(value_numbers, has_only_opposite_sign);
}

}  // namespace seqsplit
