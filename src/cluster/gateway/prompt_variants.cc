#include "cluster/gateway/prompt_variants.h"

#include <algorithm>
#include <utility>

#include "cluster/spans/span_identity.h"
#include "plan/kept_ranges.h"

namespace seqsplit {

PromptVariants::PromptVariants(std::vector<PromptVariant> variants,
                               std::vector<TokenRange> document_ranges)
    : variants_(std::move(variants)), document_ranges_(std::move(document_ranges)) {
  if (variants_.empty()) variants_.emplace_back();
}

void PromptVariants::DescribePrompts(wire::ResponseHeader header, bool offers_shorter_prompts,
                                     wire::PlanRequest& request) const {
  const auto describe_prompt = [&](const PromptVariant& variant, auto& prompt) {
    SetKeptRanges(header, variant.kept_ranges, variant.gap_tokens, variant.excerpt_note);
    prompt.set_prompt_token_count(header.prompt_tokens_size());
    prompt.set_block_keys(BlockKeyChain(header).GetKeys());
    prompt.set_selection_step(variant.selection_step);
    *prompt.mutable_document_ranges() = EncodeRanges(
        variant.kept_ranges.empty()
            ? document_ranges_
            : MapToKeptPositions(document_ranges_, variant.kept_ranges,
                                 std::ssize(variant.gap_tokens), variant.excerpt_note));
  };
  describe_prompt(variants_.front(), request);
  request.clear_shorter_prompts();
  if (!offers_shorter_prompts) return;
  for (const PromptVariant& variant : std::span(variants_).subspan(1)) {
    describe_prompt(variant, *request.add_shorter_prompts());
  }
}

void PromptVariants::ApplyProposal(const wire::PlanReply::Proposal& proposal,
                                   wire::ResponseHeader& header) {
  // Workers refuse a plan that does not cover its prompt, so a wrong index computes nothing.
  const auto index = std::clamp<ptrdiff_t>(proposal.prompt_index(), 0, std::ssize(variants_) - 1);
  variants_.erase(variants_.begin(), variants_.begin() + index);
  *header.mutable_plan() = proposal.plan();
  SetKeptRanges(header, variants_.front().kept_ranges, variants_.front().gap_tokens,
                variants_.front().excerpt_note);
  header.set_calibrated_accuracy(proposal.calibrated_accuracy());
  header.set_selection_score(
      std::min(proposal.selection_score(), variants_.front().max_selection_score));
}

}  // namespace seqsplit
