#pragma once

#include <vector>

#include "cluster/client_call.h"
#include "cluster/session.pb.h"

namespace seqsplit {

// The prompts that a new request may read, until the scheduler has chosen one.
class PromptVariants {
 public:
  // The arguments are those of GenerateCall.
  PromptVariants(std::vector<PromptVariant> variants, std::vector<TokenRange> document_ranges);

  // Sets the fields of `request` that describe the prompts of `header`.
  void DescribePrompts(wire::ResponseHeader header, wire::PlanRequest& request) const;

  // Sets the plan and the prompt of `header`. Only that variant remains, so that a re-split reads
  // as much as the plan that it replaces.
  void ApplyProposal(const wire::PlanReply::Proposal& proposal, wire::ResponseHeader& header);

 private:
  std::vector<PromptVariant> variants_;
  std::vector<TokenRange> document_ranges_;
};

}  // namespace seqsplit
