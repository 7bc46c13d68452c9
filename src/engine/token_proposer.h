#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/candidate_ranker.h"
#include "engine/draft_context.h"
#include "engine/prompt_lookup.h"
#include "engine/speculation_policy.h"

namespace seqsplit {

// Predicts a tree of continuations of one response. Prompt lookup gives each node one child; a pass
// of the draft model, if there is one, replaces that with several. Not thread-safe.
class TokenProposer {
 public:
  struct StepLimits {
    int max_proposed_count = 0;
    bool allows_branches = false;
    int remaining_token_count = 0;  // Of the response, at most.
  };

  // The nodes that the next draft pass would compute.
  struct DraftRows {
    std::vector<int> node_indices;
    // The probabilities that ProposeTokens is expected to return after the pass.
    std::vector<ProposedToken> expected_proposal;
  };

  // `tokens` are the prompt and the response so far, of which the response has `response_count`.
  TokenProposer(std::span<const TokenId> tokens, int response_count,
                const SamplingRequest& sampling)
      : lookup_(tokens), ranker_(sampling), response_count_(response_count) {}

  // `draft` can be null. A change frees the draft contexts, so no draft pass may be suspended.
  void SetDraftRuntime(const std::shared_ptr<DraftRuntime>& draft);
  bool HasDraftRuntime() const { return draft_ != nullptr; }

  void AppendToken(TokenId token_id);

  // Starts a tree whose root is the last token. The methods below require it.
  void StartStep(const StepLimits& limits);

  // Returns the most probable nodes below the root, in descending order of probability.
  std::vector<ProposedToken> ProposeTokens();

  // Returns the context whose reading should continue, or null. It starts one if the response is
  // long enough to repay `token_cost`, the delay that reading one token causes, in decode steps.
  DraftContext* SelectContextToRead(double token_cost);
  bool CanDraft() const { return context_ && context_->IsReady(); }

  // Selects among the root and the first `verified_count` tokens of `proposal`, which is the last
  // result of ProposeTokens.
  DraftRows SelectDraftRows(std::span<const ProposedToken> proposal, int verified_count) const;

  // A draft pass: run this sequence on the draft runtime, and pass its logits to AcceptDraftLogits.
  // It requires CanDraft(). A pass may be abandoned, if the step starts no other.
  PassSequence StartDraftPass(const DraftRows& rows);
  // May run on any pool thread, for different positions at once.
  void AcceptDraftLogits(int position, std::span<const float> logits);

 private:
  struct Node {
    int parent_index = -1;
    std::vector<TokenId> continuation;  // The tokens after the root.
    double probability = 1;             // Of `continuation`, as of the last ProposeTokens.
    std::optional<LookupMatch> match;
    std::vector<CandidateRanker::Candidate> candidates;  // For the next token.
    std::map<TokenId, int> child_indices;
    int draft_index = -1;  // In context_.
    bool has_draft_logits = false;
  };

  void SetContext(std::unique_ptr<DraftContext> context, bool is_long);
  int GetMaxProposedCount() const;
  void AddNode(int parent_index, std::vector<TokenId> continuation);
  int FindOrAddChild(int parent_index, TokenId token_id);

  PromptLookup lookup_;
  CandidateRanker ranker_;
  int response_count_;

  std::shared_ptr<DraftRuntime> draft_;
  std::unique_ptr<DraftContext> context_;
  bool has_long_context_ = false;
  std::unique_ptr<DraftContext>
      next_context_;  // A long one. It replaces context_ once it is ready.

  StepLimits limits_;
  std::vector<Node> nodes_;
  std::vector<int> proposed_indices_;  // The root, then the nodes of the last ProposeTokens.
  int last_token_index_ = -1;          // The node of the sequence's last token, or -1.
  int accepted_draft_index_ = -1;      // Of the last node before it that has draft logits, or -1.
};

}  // namespace seqsplit
