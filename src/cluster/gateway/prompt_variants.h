#pragma once

#include <vector>

#include "cluster/client_call.h"
#include "cluster/session.pb.h"

namespace seqsplit {

// The prompts that a new request may read, until the scheduler has chosen one.
class PromptVariants {
 public:
  // `variants` are those of GenerateCall.
  explicit PromptVariants(std::vector<PromptVariant> variants);

  // Sets the fields of `request` that describe the prompts of `header`.
  void DescribePrompts(wire::ResponseHeader header, wire::PlanRequest& request) const;

  // Sets the plan and the prompt of `header`. Only that variant remains, so that a re-split reads
  // as much as the plan that it replaces.
  void ApplyProposal(const wire::PlanReply::Proposal& proposal, wire::ResponseHeader& header);

 private:
  std::vector<PromptVariant> variants_;
};

}  // namespace seqsplit
