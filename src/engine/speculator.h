#pragma once

#include <memory>
#include <span>
#include <vector>

#include "engine/draft_settings.h"
#include "engine/resumable.h"
#include "engine/speculation_policy.h"
#include "engine/token_proposer.h"

namespace seqsplit {

// Decides, from measured costs, how much of a decode step goes to the draft model and to proposed
// tokens, and runs the draft model. See journal/draft-model-speculation.md. Not thread-safe.
// `runtime` is that of the main model, and must outlive it.
class Speculator {
 public:
  using Proposers = std::span<TokenProposer* const>;

  explicit Speculator(Runtime& runtime) : runtime_(runtime) {}

  // Neither may be called while a result of DraftTokens is suspended.
  void SetDraftSettings(DraftSettings settings);
  // Gives the draft model to as many of all sessions' `proposers` as the settings allow.
  void AssignDraftModel(Proposers proposers);

  // Improves the proposals with the draft model, while that raises the sessions' expected rates.
  // Each stage needs every thread. It can be abandoned, and it fails for a memory error of the
  // draft model, which is then no longer assigned. `proposers` must outlive it.
  Resumable DraftTokens(Proposers proposers);

  // Returns the tokens that the step verifies for each proposer. `shares_threads` means that the
  // step runs beside a prefill.
  Proposals SelectProposals(Proposers proposers, bool shares_threads);

  // Records the main model's pass, and returns its estimated seconds without proposed tokens.
  double RecordStep(const ProposalCost::Step& step, bool shared_threads);

 private:
  struct DraftPass {
    std::vector<TokenProposer*> proposers;
    std::vector<TokenProposer::DraftRows> rows;
  };

  // Returns no proposers unless the pass pays. With `assumes_contexts`, it includes those that have
  // not read their context.
  DraftPass PlanDraftPass(Proposers proposers, bool assumes_contexts) const;
  Resumable ReadContexts(Proposers proposers);
  Resumable RunDraftPass(DraftPass plan);
  void RecordCost(DraftCost& cost, double seconds, double unit_count) const;

  Runtime& runtime_;
  DraftSettings settings_;
  std::shared_ptr<DraftRuntime> draft_;
  ProposalCost proposal_cost_;
  DraftCost pass_cost_{kPriorDraftPassCost};
  DraftCost read_cost_{kPriorDraftReadCost};
  double plain_step_seconds_ = 0;  // Of the last step that had every thread.
  double spent_cost_ = 0;          // Of the current step's draft passes, in such steps.
};

}  // namespace seqsplit
