#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "engine/prompt_lookup.h"
#include "engine/sampling.h"

namespace seqsplit {

// Merges a draft model's logits and a lookup match into probabilities of the main model's next
// token. It is a multinomial logistic regression, which continues to learn from one response. See
// journal/draft-model-speculation.md. Const methods may run on several threads at once.
class CandidateRanker {
 public:
  enum Feature : uint8_t {
    kBias,
    kLogProbability,  // In the draft model.
    kProbability,
    kIsSampled,  // From the draft model's logits, with the main model's random draw.
    kFirstMatchLengthClass,
    kFeatureCount = kFirstMatchLengthClass + kMatchLengthClassCount,
  };
  using FeatureVector = std::array<double, kFeatureCount>;

  struct Candidate {
    TokenId token_id = 0;
    double probability = 0;
    FeatureVector features{};
  };

  // The position and the excluded tokens of `sampling` are ignored.
  explicit CandidateRanker(const SamplingRequest& sampling);

  // Call it whenever the draft model gets a new context.
  void ResetWeights(bool has_whole_context);

  // Returns the candidates for the token at `position`, the most probable first.
  std::vector<Candidate> RankCandidates(std::span<const float> draft_logits,
                                        const std::optional<LookupMatch>& match,
                                        int position) const;

  // `candidates` is the result of RankCandidates for the token, or empty if there was none.
  void RecordToken(std::span<const Candidate> candidates, TokenId token_id);

  // Returns how often the token is among the first two candidates. Without candidates it returns to
  // its prior, so that a draft model that has stopped paying is tried again.
  double EstimateHitRate() const;

 private:
  SamplingRequest sampling_;
  FeatureVector weights_{};
  double hit_count_ = 0;
  double trial_count_ = 0;
};

}  // namespace seqsplit
