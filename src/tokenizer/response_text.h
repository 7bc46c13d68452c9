#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "tokenizer/tokenizer.h"

namespace seqsplit {

struct StopConditions {
  std::vector<std::string> stop_strings;  // Valid UTF-8. Empty strings are ignored.
  // An end-of-sequence token or a stop string ends the response only at a token index (from 0) of
  // at least `min_tokens`.
  int min_tokens = 0;
  int max_tokens = std::numeric_limits<int>::max();
  // The response ends, also only after `min_tokens`, once its last `loop_token_count` tokens or
  // more are `loop_copy_count` copies or more of one token sequence. 0 copies disables this rule.
  int loop_token_count = 0;
  int loop_copy_count = 0;
  std::vector<TokenId> visible_control_tokens;  // The markers of the response's grammar.
};

// Converts a wire::SamplingSettings, which this module does not depend on.
template <typename SamplingSettings>
StopConditions GetStopConditions(const SamplingSettings& sampling) {
  const auto& marker_tokens = sampling.grammar().marker_tokens();
  return {.stop_strings = {sampling.stop_strings().begin(), sampling.stop_strings().end()},
          .min_tokens = sampling.min_tokens(),
          .max_tokens = sampling.max_tokens(),
          .loop_token_count = sampling.loop_token_count(),
          .loop_copy_count = sampling.loop_copy_count(),
          .visible_control_tokens = {marker_tokens.begin(), marker_tokens.end()}};
}

// kStop is an end-of-sequence token or a stop string. The values are those of wire::FinishReason.
enum class FinishReason : uint8_t { kNone = 0, kStop = 1, kLength = 2, kRepetition = 3 };

struct TokenText {
  std::string text;  // Valid UTF-8; may be empty.
  FinishReason finish_reason = FinishReason::kNone;
  // The last bytes of the tokens so far that a stop string has removed, or could still remove.
  size_t withheld_byte_count = 0;
};

// Converts a response's tokens to event text and decides where the response ends. Each result is a
// pure function of the tokens so far, so a resume replays them from index 0. Not thread-safe.
//
// Part of a character or of a stop string is held back until later tokens decide it, and the last
// token flushes it. A matched stop string and the text after it are dropped. Hidden control tokens,
// end-of-sequence tokens and IDs outside the vocabulary have no text. Invalid byte sequences become
// U+FFFD.
class ResponseText {
 public:
  ResponseText(Tokenizer tokenizer, StopConditions conditions);

  // After a finish reason, further calls return empty text and the same reason. `marker` is
  // released after the earlier tokens' text, and is no part of the text in which stop strings are
  // found.
  TokenText AppendToken(TokenId token_id, std::string_view marker = {});

  // Returns the bytes that the token adds to the text.
  std::string_view GetVisibleBytes(TokenId token_id) const;

 private:
  // Removes and returns the first `size` bytes of `pending_text_`, with the markers up to there.
  std::string ReleaseText(size_t size);

  // Records the token, and returns whether the tokens now end with a loop.
  bool DetectLoop(TokenId token_id);

  // Returns the offset of the first stop string in `pending_text_` that ends after
  // `previous_size`, or npos.
  size_t FindStopString(size_t previous_size) const;

  // Returns the size of the longest suffix of `pending_text_` that could begin a stop string.
  size_t MeasurePartialStopString() const;

  Tokenizer tokenizer_;
  StopConditions conditions_;
  int token_count_ = 0;
  FinishReason finish_reason_ = FinishReason::kNone;
  std::string partial_character_;
  std::string pending_text_;
  std::vector<std::pair<size_t, std::string>> pending_markers_;  // By offset in `pending_text_`.
  std::vector<TokenId> token_ids_;
  // Element i counts the latest consecutive tokens that equal the token i + 1 positions earlier.
  std::vector<int> match_counts_;
};

}  // namespace seqsplit
