#include "cluster/worker_nodes/synthetic_job.h"

#include <random>

#include "cluster/prefill_order.h"
#include "cluster/spans/holding_set.h"
#include "cluster/worker/worker.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

constexpr int kMaxPromptTokenCount = 4 * kBlockTokenCount;

Plan BuildOneSlicePlan(const Plan& plan, int token_count) {
  Plan result{
      .model_hash = plan.model_hash, .slices = {{0, token_count}}, .compression = plan.compression};
  if (!plan.seven_bit_ranges.empty() && token_count > kBlockTokenCount)
    result.seven_bit_ranges = {GetSevenBitBounds(token_count)};
  return result;
}

}  // namespace

std::optional<wire::JobAssignment> BuildSyntheticJob(SessionContext& context, const NodeId& worker,
                                                     const Plan& plan, int answer_token_count) {
  const ModelShape& model = context.GetModel();
  const ClusterView own_view{.self = context.view.self,
                             .nodes = {{context.view.self, context.GetSelf()}}};
  for (int token_count = kMaxPromptTokenCount; token_count >= kBlockTokenCount; token_count /= 2) {
    const PlacementRequest request{.plan = BuildOneSlicePlan(plan, token_count),
                                   .token_count = token_count,
                                   .max_token_count = token_count + answer_token_count};
    if (request.max_token_count > model.max_position_count) continue;
    const Result<Placement> placement = context.planner.PlaceResponse(own_view, request);
    if (!placement || placement->tasks.size() != 1) continue;

    wire::JobAssignment assignment;
    assignment.set_job_id(context.CreateId());
    SetDueTime(wire::WORK_CLASS_LONG_DEADLINE, context.CreateDueTime(context.default_deadline),
               assignment);
    *assignment.mutable_tasks() = HoldingSet(request.plan, "").EncodePlacement(*placement).tasks();
    assignment.mutable_tasks(0)->set_node(worker);
    assignment.mutable_tasks(0)->set_is_urgent(false);
    wire::ResponseHeader& header = *assignment.mutable_header();
    header.set_response_id(fmt::format("{}{}", kAuditIdPrefix, assignment.job_id()));
    header.set_principal(header.response_id());
    header.set_is_temporary(true);
    *header.mutable_plan() = EncodePlan(request.plan);
    std::mt19937_64 random(assignment.job_id());
    for (int position = 0; position < token_count; ++position)
      header.add_prompt_tokens(static_cast<TokenId>(random() % model.vocabulary_size));
    header.mutable_sampling()->set_top_p(1);
    header.mutable_sampling()->set_min_tokens(answer_token_count);
    header.mutable_sampling()->set_max_tokens(answer_token_count);
    return assignment;
  }
  return std::nullopt;
}

}  // namespace seqsplit
