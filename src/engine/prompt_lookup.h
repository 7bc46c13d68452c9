#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/token_id.h"

namespace seqsplit {

// For match lengths 1, 2 to 3, 4 to 7, 8 to 15, and 16 or more.
inline constexpr int kMatchLengthClassCount = 5;

struct LookupMatch {
  TokenId token_id = 0;  // It followed the match.
  int length_class = 0;
  double hit_rate = 0;
};

// Predicts that a sequence continues as it did after the longest earlier match of its end. It
// learns how often that holds in this sequence from every token, proposed or not. Not thread-safe.
class PromptLookup {
 public:
  explicit PromptLookup(std::span<const TokenId> tokens) : tokens_(tokens.begin(), tokens.end()) {}

  std::span<const TokenId> GetTokens() const { return tokens_; }

  void AppendToken(TokenId token_id);

  // Predicts the token after the sequence and `continuation`, unless their last token is new. It
  // leaves the sequence unchanged, but invalidates the result of GetTokens.
  std::optional<LookupMatch> PredictToken(std::span<const TokenId> continuation = {});

 private:
  struct Outcomes {
    double hit_count = 0;
    double trial_count = 0;
  };

  std::vector<TokenId> tokens_;
  std::array<Outcomes, kMatchLengthClassCount> outcomes_{};
};

}  // namespace seqsplit
