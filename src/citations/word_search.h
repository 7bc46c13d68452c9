#pragma once

// Finds whole words in any case and punctuation.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace seqsplit {

struct TextWord {
  std::u32string key;  // In lower case, with composed accents and without ligatures.
  std::string_view source;
  std::string_view sign_marker;   // The source of a number's SignMarker, unless it is an operator.
  bool is_parenthesized = false;  // A number as in "($5)", "(5%)" and "(5 days)".
  bool is_enclosed_amount = false;  // As the first two are.
  bool is_loss = false;             // Its parentheses make it negative.
  bool has_detached_minus = false;  // See HasDetachedMinus.
  bool adjoins_dash = false;
  bool has_negative_marker = false;  // See SignMarker::IsNegative.
  bool can_be_subtracted = false;    // As in "SOFR - 2%" and "the price − $5".
  bool follows_word = false;         // A number with only spaces after the previous word.
  // The filled and hollow marks on each side of it in its line, which in a form are the states of
  // radio buttons. Each has two bits, and the nearest has the lowest.
  uint16_t marks_before = 0;
  uint16_t marks_after = 0;
};

// A letter of a script without case is a word by itself, because some of those have no spaces. So
// is a sign that changes a number's meaning, such as a minus sign, "%" or "/". A typed check box,
// "[ ]" or "[X]", is the word "☐" or "☒".
std::vector<TextWord> ListTextWords(std::string_view text);

// Returns the parts of `quotation` between its omissions. A number in brackets is no omission.
std::vector<std::vector<TextWord>> ListFragments(std::string_view quotation);

// Returns the text of each match of `fragments`, which is a result of ListFragments, in `words`.
std::vector<std::string_view> FindFragments(std::span<const TextWord> words,
                                            std::span<const std::vector<TextWord>> fragments);

}  // namespace seqsplit
