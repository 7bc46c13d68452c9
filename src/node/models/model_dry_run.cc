#include "node/models/model_dry_run.h"

#include "cluster/planner/capacity.h"
#include "cluster/planner/node_capacity.h"
#include "kernels/thread_pool.h"
#include "plan/weight_agreement.h"

namespace seqsplit {
namespace {

using nlohmann::json;

json DescribeLimits(const Planner& planner, const ClusterView& idle_view) {
  const ModelShape& shape = planner.GetSettings().model;
  const Traffic traffic = LimitToContext({}, shape);
  json limits = {{"max_model_len", shape.max_position_count},
                 {"prompt_token_count", traffic.prompt_token_count}};
  if (const Result<Proposal> proposal = ProposeIdlePlan(planner, idle_view, traffic)) {
    limits["first_token_ms"] = proposal->predicted_first_token_time / std::chrono::milliseconds(1);
  }
  if (const auto agreement = FindWeightAgreement(shape)) {
    limits["weight_agreement"] = FormatWeightAgreement(*agreement);
  }
  return limits;
}

Result<json> CompareModels(const std::string& name, const LoadOptions& options,
                           const MemoryLimits& memory_limits, const Planner& planner,
                           ClusterView view) {
  LowerThreadPriority();
  PlannerSettings settings = planner.GetSettings();
  SEQSPLIT_ASSIGN_OR_RETURN(settings.model, CheckModelFiles(name, options, memory_limits));
  if (settings.calibration.model_hash != settings.model.model_hash) {
    settings.calibration =
        FindBuiltInCalibrationTable(settings.model.model_hash).value_or(CalibrationTable());
  }
  RemoveReservations(view);
  return json{{"current", DescribeLimits(planner, view)},
              {"new", DescribeLimits(Planner(settings), view)}};
}

}  // namespace

void ModelDryRun::RequestCheck(const wire::ModelChange& change, LoadOptions options,
                               const MemoryLimits& memory_limits, const NodeCore& core) {
  requested_change_ = change;
  if (change.change_id() == started_change_id_) return;
  std::exchange(stop_source_, {}).request_stop();
  if (IsRunning()) return;
  options.stop = stop_source_.get_token();
  started_change_id_ = change.change_id();
  result_ = std::async(std::launch::async, CompareModels, change.name(), options, memory_limits,
                       core.GetPlanner(), core.GetMembership().GetView());
}

json ModelDryRun::DescribeCheck() const {
  if (!result_.valid()) return nullptr;
  json description = {{"model", requested_change_.name()}, {"state", "preparing"}};
  if (IsRunning() || started_change_id_ != requested_change_.change_id()) return description;
  const Result<json>& result = result_.get();
  description["state"] = result ? "completed" : "failed";
  description.update(result ? *result : json{{"error", result.error().message}});
  return description;
}

bool ModelDryRun::IsRunning() const {
  return result_.valid() && result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

}  // namespace seqsplit
