#pragma once

#include <vector>

#include "base/token_id.h"

namespace seqsplit {

struct ProposedToken {
  TokenId token_id = 0;
  double probability = 0;  // That this token and all its ancestors are generated.
  int parent_row = 0;      // 0 for the sequence's last token, and i + 1 for proposed token i.
};

// For each session, its tokens in descending order of probability.
using Proposals = std::vector<std::vector<ProposedToken>>;

// Estimates the time that a proposed token adds to a decode step, from the differences between
// consecutive steps. It reads no clock. Not thread-safe.
class ProposalCost {
 public:
  struct Step {
    int session_count = 0;
    int proposed_count = 0;
    double seconds = 0;
  };

  void RecordStep(const Step& step);

  // Returns that time as a fraction of a step without proposed tokens.
  double EstimateRelativeCost(int session_count) const;
  // The same for a step beside a prefill.
  double EstimateSharedCost(int session_count) const;

 private:
  Step last_step_;
  // The decaying sums of a least-squares fit of the cost, as a multiple of its prior.
  double product_sum_ = 0;
  double square_sum_ = 0;
};

// For a draft pass of one row, and for one token of the draft model's prefill.
inline constexpr double kPriorDraftPassCost = 0.07;
inline constexpr double kPriorDraftReadCost = 1.0 / 300;

// Estimates the time of a unit of the draft model's work, as a fraction of a step without proposed
// tokens. Not thread-safe.
class DraftCost {
 public:
  explicit DraftCost(double prior_cost) : prior_cost_(prior_cost), unit_cost_(prior_cost) {}

  double GetUnitCost() const { return unit_cost_; }
  void RecordSample(double unit_cost);
  // Call it in each step. Otherwise one slow period would end drafting permanently.
  void DecayToPrior();

 private:
  double prior_cost_;
  double unit_cost_;
};

// Both are fractions of a step without proposed tokens.
struct StepCosts {
  double proposed_token = 0;
  double drafting = 0;
};

struct ProposalSelection {
  std::vector<int> lengths;  // By session.
  // The geometric mean of the sessions' expected token rates, relative to plain decoding.
  double speedup = 1;
};

// Returns how many tokens of each session's proposal the next step verifies. It adds tokens while
// the speedup rises, up to a bound on the sessions' delay.
ProposalSelection SelectProposalLengths(const Proposals& proposals, const StepCosts& costs);

}  // namespace seqsplit
