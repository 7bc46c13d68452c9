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

// Returns the readings of each date. "3/1/2027" has two.
std::vector<std::set<Date>> ListDates(std::vector<TextWord> words) {
  std::erase_if(words, [](const TextWord& word) {
    return word.key == U"/" || word.key == U"day" || word.key == U"of" || word.key == U"the";
  });
  std::vector<std::set<Date>> dates;
  for (size_t index = 0; index + 3 <= words.size(); ++index) {
    const auto parts = std::span(words).subspan(index, 3);
    std::set<Date> readings;
    const auto add_reading = [&](const TextWord& year, const TextWord& month, const TextWord& day) {
      if (year.key.size() == 4 && month.key.size() <= 2 && day.key.size() <= 2 && !IsMonthName(day))
        readings.insert({year.key, month.key, day.key});
    };
    if (!std::ranges::all_of(parts, IsNumber)) continue;
    add_reading(parts[0], parts[1], parts[2]);
    add_reading(parts[2], parts[0], parts[1]);
    add_reading(parts[2], parts[1], parts[0]);
    if (!readings.empty()) dates.push_back(std::move(readings));
  }
  return dates;
}

bool HasDateConflict(const std::vector<TextWord>& passage, const std::vector<TextWord>& value) {
  std::set<Date> passage_dates;
  std::set<std::u32string> passage_months;
  for (std::set<Date>& readings : ListDates(passage)) passage_dates.merge(readings);
  for (const Date& date : passage_dates) passage_months.insert(date[1]);
  for (const TextWord& word : passage) {
    if (IsMonthName(word)) passage_months.insert(word.key);
  }
  const auto is_absent_date = [&](const std::set<Date>& readings) {
    return std::ranges::find_first_of(readings, passage_dates) == readings.end();
  };
  const auto is_absent_month = [&](const TextWord& word) {
    return IsMonthName(word) && !passage_months.contains(word.key);
  };
  return std::ranges::any_of(ListDates(value), is_absent_date) ||
         std::ranges::any_of(value, is_absent_month);
}

// Returns each number with whether it is negative. One in parentheses can be either.
std::set<std::pair<std::u32string, bool>> ListSignedNumbers(std::string_view text,
                                                            const std::vector<TextWord>& words) {
  constexpr size_t kMaxPrefixByteCount = 12;
  static const TextPattern kMinus(R"((?<![\w%)])(?:-|−)(?:[$]|€|£)?\z)");
  static const TextPattern kParenthesis(R"(\((?:[$]|€|£)?\z)");
  std::set<std::pair<std::u32string, bool>> numbers;
  for (const TextWord& word : words) {
    if (!IsNumber(word)) continue;
    const size_t offset = word.source.data() - text.data();
    const std::string prefix = ReplaceInvalidUtf8(
        text.substr(0, offset).substr(offset - std::min(offset, kMaxPrefixByteCount)));
    numbers.emplace(word.key, kMinus.OccursIn(prefix));
    if (kParenthesis.OccursIn(prefix)) numbers.emplace(word.key, true);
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
