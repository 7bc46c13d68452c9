#pragma once

// Finds whole words in any case and punctuation.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

struct TextWord {
  std::u32string key;  // In lower case.
  std::string_view source;
  bool is_parenthesized = false;  // A number as in "($5)" and "(5%)".
  bool is_loss = false;           // Its parentheses make it negative.
  // Whether a filled or a hollow bullet precedes it. In a form, that is a radio button's state.
  std::optional<bool> follows_filled_mark;
};

// A letter of a script without case is a word by itself, because some of those have no spaces. So
// is a sign that changes a number's meaning, such as a minus sign, "%" or "/".
std::vector<TextWord> ListTextWords(std::string_view text);

// Returns the parts of `quotation` between its omissions. A number in brackets is no omission.
std::vector<std::vector<TextWord>> ListFragments(std::string_view quotation);

// Returns the text of each match of `fragments`, which is a result of ListFragments, in `words`.
std::vector<std::string_view> FindFragments(std::span<const TextWord> words,
                                            std::span<const std::vector<TextWord>> fragments);

}  // namespace seqsplit
