#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/token_id.h"

namespace seqsplit {

struct ProposedToken {
  TokenId token_id = 0;
  double probability = 0;  // That this token and all proposed before it are generated.
};

// Predicts that a sequence continues as it did after the longest earlier match of its end. It
// learns how often that holds in this sequence from every token, proposed or not. Not thread-safe.
class PromptLookup {
 public:
  explicit PromptLookup(std::span<const TokenId> tokens);

  void AppendToken(TokenId token_id);

  // Returns `max_count` tokens, or none if the last token has not occurred before.
  std::vector<ProposedToken> ProposeTokens(int max_count) const;

 private:
  static constexpr int kMaxMatchLength = 16;
  // Match lengths 1, 2 to 3, 4 to 7, 8 to 15, and 16.
  static constexpr int kLengthClassCount = 5;

  struct Outcomes {
    double hit_count = 0;
    double trial_count = 0;
  };

  void ExtendMatches(TokenId token_id);
  double EstimateHitRate(int match_length) const;

  std::vector<TokenId> tokens_;
  // Element i is the length of the common suffix of tokens_ and its first i tokens.
  std::vector<uint8_t> match_lengths_;
  int match_length_ = 0;
  int match_end_ = 0;  // The index of the predicted token, if match_length_ > 0.
  std::array<Outcomes, kLengthClassCount> outcomes_{};
};

}  // namespace seqsplit
