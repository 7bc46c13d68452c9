#pragma once

#include <vector>

#include "cluster/client_call.h"
#include "cluster/session.pb.h"

namespace seqsplit {

// The prompts that a new request may read, the longest first.
class PromptVariants {
 public:
  // The arguments are those of GenerateCall.
  PromptVariants(std::vector<PromptVariant> variants, std::vector<TokenRange> document_ranges);

  // Sets the fields of `request` that describe the prompts of `header`.
  void DescribePrompts(wire::ResponseHeader header, bool offers_shorter_prompts,
                       wire::PlanRequest& request) const;

  // Sets the plan and the prompt of `header`. The longer variants are dropped, so that a re-split
  // reads no more than the plan that it replaces.
  void ApplyProposal(const wire::PlanReply::Proposal& proposal, wire::ResponseHeader& header);
  bool HasShorterPrompts() const { return variants_.size() > 1; }

 private:
  std::vector<PromptVariant> variants_;
  std::vector<TokenRange> document_ranges_;
};

}  // namespace seqsplit
