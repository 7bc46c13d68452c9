#include "node/calibration/probe_calibration.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "calibration/routing/probe_fitting.h"

namespace seqsplit {

SpareResources ProbeCalibration::ClaimResources(const SpareResources& resources) {
  if (!IsRunning()) return resources;
  const bool has_memory = resources.free_bytes >= required_bytes_;
  task_->SetResources({resources.is_idle && has_memory, resources.free_bytes});
  return has_memory ? SpareResources{false, resources.free_bytes - required_bytes_} : resources;
}

void ProbeCalibration::UpdateTask(bool is_model_plausible) {
  const std::shared_ptr<const ClusterSettings> settings = core_.GetSettings();
  const ClusterView& view = core_.GetMembership().GetView();
  const bool needs_probe = is_model_plausible && !settings->calibration.routing_probe &&
                           !settings->calibration.selection_steps.empty();
  if (!needs_probe) {
    if (task_) task_->RequestCancellation();
    // The task's destructor would block the event loop until its thread has ended.
    if (!IsRunning()) task_.reset();
    return;
  }
  const std::optional<Status> result = task_ ? task_->GetResult() : std::nullopt;
  if (!task_ || (result && !*result && result->error().code == ErrorCode::kCancelled)) {
    spdlog::info("fitting the routing probe in idle time");
    required_bytes_ = EstimateProbeFittingBytes(model_.config.shape);
    task_.emplace([this, thread_count = view.nodes.at(view.self).thread_count](IdleTask& task) {
      return FitProbe(task, thread_count);
    });
  }
  // A pending change would keep a draining node from exiting.
  if (!result || !*result || is_writing_ || !view.AcceptsTasks(view.self)) return;
  is_writing_ = true;
  service_.StartCall(WriteRegistryCall{BuildRoutingProbeKey(model_.config.shape.model_hash),
                                       EncodeRoutingProbe(probe_).dump()},
                     [this](const ClientEvent&) { is_writing_ = false; });
}

nlohmann::json ProbeCalibration::DescribeProbe() const {
  const ModelShape& shape = model_.config.shape;
  if (const auto probe = core_.GetSettings()->calibration.routing_probe) {
    if (model_.files.empty()) return nullptr;
    return {{"state", probe->IsUsable(shape) ? "ready" : "rejected"},
            {"summary", DescribeRoutingProbe(*probe, shape)}};
  }
  if (!task_) return nullptr;
  if (const std::optional<Status> result = task_->GetResult(); result && !*result) {
    return {{"state", "failed"},
            {"summary", "This node could not fit the routing probe: " + result->error().message}};
  }
  return {
      {"state", "fitting"},
      {"summary",
       fmt::format(
           R"(Fitting the routing probe in idle time, with {} MiB of the memory budget. Until then, only requests with "scope": "passages" are selected.)",
           required_bytes_ >> 20)}};
}

Status ProbeCalibration::FitProbe(IdleTask& task, int thread_count) {
  SEQSPLIT_RETURN_IF_ERROR(task.WaitUntilRunnable());
  if (!task.TryReserveMemory(required_bytes_))
    return MakeError(ErrorCode::kBusy, "{} bytes are not free", required_bytes_);
  Runtime runtime(model_, thread_count);
  task.AttachRuntime(runtime);
  SEQSPLIT_ASSIGN_OR_RETURN(probe_, FitRoutingProbe(runtime));
  spdlog::info("{}", DescribeRoutingProbe(probe_, model_.config.shape));
  return {};
}

}  // namespace seqsplit
