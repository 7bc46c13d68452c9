#include "cluster/gateway/job_supervisor.h"

#include <fmt/ranges.h>

#include <utility>

#include "cluster/listed_metadata.h"

namespace seqsplit {
namespace {

constexpr int kMaxRefusedGrantCount = 3;
constexpr int kMaxFailureCount = 8;

Status CheckContinuation(const wire::ResponseHeader& header, const ModelShape& model) {
  SEQSPLIT_RETURN_IF_ERROR(CheckKnownFields(header));
  const wire::Plan& plan = header.plan();
  if (plan.model_hash() == model.model_hash && plan.numerics_version() == kNumericsVersion)
    return {};
  return MakeError(ErrorCode::kConflict,
                   "the response was started with model {} at numerics version {}, and cannot "
                   "be continued with model {} at version {}",
                   plan.model_hash(), plan.numerics_version(), model.model_hash, kNumericsVersion);
}

}  // namespace

JobSupervisor::JobSupervisor(SessionContext& context, RequestStatus& status,
                             PlanNegotiation& negotiation)
    : context_(context),
      status_(status),
      replacement_(Replacement{ReplacementReason::kAdmission}),
      negotiation_(&negotiation) {
  AdvanceState();
}

JobSupervisor::JobSupervisor(SessionContext& context, RequestStatus& status, SharedHeader header,
                             const std::vector<wire::Token>& tokens)
    : context_(context),
      status_(status),
      replacement_(Replacement{ReplacementReason::kResume}),
      header_(std::move(header)),
      is_flex_(IsFlexResponse(*header_)),
      is_resuming_(true) {
  tokens_.emplace(*header_, tokens, context.GetTime());
  if (const Status result = CheckContinuation(*header_, context.GetModel());
      !result && !tokens_->IsFinished()) {
    failure_ = CallFailed{{ErrorCode::kConflict, result.error().message}};
  }
  AdvanceState();
}

GatewayJob* JobSupervisor::FindJob(uint64_t job_id) {
  if (job_ && job_->GetId() == job_id) return job_.get();
  const Candidate* candidate = GetStep<Candidate>();
  return candidate != nullptr && (*candidate)->GetId() == job_id ? candidate->get() : nullptr;
}

bool JobSupervisor::HandleMessage(const NodeId& sender, const wire::SessionMessage& message) {
  if (message.has_token_delivery()) {
    const GatewayJob* job = FindJob(message.token_delivery().job_id());
    if (job == nullptr) return false;
    HandleTokens(*job, message.token_delivery());
  } else if (message.has_job_report()) {
    GatewayJob* job = FindJob(message.job_report().job_id());
    if (job == nullptr) return false;
    job->HandleReport(sender, message.job_report(), tokens_ ? tokens_->CountReceived() : 0);
    if (job == job_.get()) status_.RecordProgress(*job);
  } else if (message.has_holdings_reply() && GetStep<HoldingsSearch>() != nullptr) {
    GetStep<HoldingsSearch>()->HandleReply(sender, message.holdings_reply());
  } else if (message.has_plan_reply() && GetStep<AwaitsPlan>() != nullptr &&
             message.plan_reply().request_id() == negotiation_->GetRequest().request_id()) {
    HandlePlanReply(message.plan_reply());
  } else if (job_ && job_->GetId() == message.move_advice_for_gateway().job_id()) {
    StartReplacement({.reason = ReplacementReason::kLoad,
                      .move_target = message.move_advice_for_gateway().target()});
  } else {
    return false;
  }
  AdvanceState();
  return true;
}

void JobSupervisor::FixPlan() {
  CancelReplacement();
  is_flex_ = negotiation_->GetRequest().work_class() == wire::WORK_CLASS_FLEX;
  negotiation_ = nullptr;
  hedge_count_ = 0;
  excluded_nodes_.clear();
  header_ = std::make_shared<const wire::ResponseHeader>(job_->GetAssignment().header());
  tokens_.emplace(*header_, std::vector<wire::Token>(), context_.GetTime());
  first_owner_and_standby_ = {job_->GetOwner(), job_->GetStandby()};
}

void JobSupervisor::HandleTokens(const GatewayJob& job, const wire::TokenDelivery& delivery) {
  if (!header_) {
    if (&job != job_.get()) PromoteCandidate();
    FixPlan();
  }
  is_resuming_ = false;
  staged_end_ = stall_count_ = 0;
  recovery_progress_time_ = context_.GetTime();
  for (const wire::Token& token : delivery.tokens()) {
    if (token.index() < 0 || token.index() > tokens_->CountReceived()) continue;
    if (!tokens_->AddToken(token)) {
      return HandleFailure({JobFailure::Kind::kFailed,
                            {job.GetOwner()},
                            fmt::format("the logits hash of token {} differs", token.index())});
    }
    if (&job != job_.get() && token.index() + 1 >= tokens_->CountReleased()) PromoteCandidate();
    // While a candidate runs, the old owner's tokens are released slowly, so that it can catch up.
    // Once the last token has arrived, no handover is left to hide.
    if (GetStep<Candidate>() != nullptr && token.finish_reason() == wire::FINISH_REASON_NONE)
      continue;
    tokens_->ReleaseThrough(token.index(), context_.GetTime());
  }
}

void JobSupervisor::HandleTick() {
  const Candidate* candidate = GetStep<Candidate>();
  if (candidate != nullptr) (*candidate)->HandleTick();
  // The withheld tokens also cover the time in which a promoted candidate repeats them.
  if (tokens_ && tokens_->CountReceived() > tokens_->CountReleased()) {
    const GatewayJob* successor = candidate != nullptr ? candidate->get() : job_.get();
    const bool has_owner = successor != nullptr && context_.view.IsReachable(successor->GetOwner());
    tokens_->ReleaseOverdueToken(
        context_.GetTime(),
        ComputeHandoverInterval(
            context_.planner, context_.timing,
            has_owner ? context_.view.nodes.at(successor->GetOwner()) : context_.GetSelf()));
  }
  if (job_) job_->HandleTick();
  job_ && !job_->IsInPrefill() ? kept_tasks_.ReleaseTasksAfter(0) : kept_tasks_.HandleTick();
  if (job_ && !replacement_ && !job_->FindFailure()) {
    if (const auto cause = FindReplacementCause(context_.view, *job_, mismatched_nodes_))
      StartReplacement(*cause);
    if (!replacement_ && is_flex_ && tokens_) {
      if (const auto move =
              FindFlexMove(context_.planner, context_.view, *job_, tokens_->CountReceived()))
        StartReplacement(*move);
    }
    if (!replacement_ && IsRebuildOutdated())
      replacement_.emplace(Replacement{ReplacementReason::kNewNode});
  }
  AdvanceState();
}

void JobSupervisor::AdvanceState() {
  const bool is_finished = tokens_ && tokens_->IsFinished();
  if (!is_finished && !failure_ && job_) CheckJob();
  if (!is_finished && !failure_ && replacement_) AdvanceReplacement();
  if (!is_finished && !failure_ && header_) FailIfUnplaceable();
  if (is_finished || failure_) ReleaseJobs();
  if (failure_ && failure_->error.code == ErrorCode::kBusy) RequeueFlexRequest();
}

// Only its deadline ends the wait of a flex request.
void JobSupervisor::RequeueFlexRequest() {
  if (negotiation_ == nullptr || negotiation_->GetRequest().work_class() != wire::WORK_CLASS_FLEX ||
      negotiation_->GetRemainingTime() <= kRetryAfter) {
    return;
  }
  failure_.reset();
  failure_count_ = 0;
  excluded_nodes_.clear();
  replacement_.emplace(Replacement{ReplacementReason::kAdmission});
  retry_time_ = context_.GetTime() + kRetryAfter;
}

void JobSupervisor::CheckJob() {
  const wire::PlacedTask& last_task = job_->GetProgress().GetGeneratingTask();
  const bool is_stage = header_ && !last_task.generates();
  if (job_->IsGranted()) {
    awaits_memory_ = false;
    if (!header_) negotiation_->MarkAdmitted();
    // A stage that repeats an earlier one is no progress.
    if (!is_stage || last_task.range().end() > staged_end_)
      recovery_progress_time_ = context_.GetTime();
  }
  if (const std::optional<JobFailure> failure = job_->FindFailure()) return HandleFailure(*failure);
  if (!header_ && job_->IsGranted() && job_->GetAssignment().header().is_background()) FixPlan();
  if (is_stage && !job_->IsInPrefill()) FinishRebuildStage();
}

void JobSupervisor::FinishRebuildStage() {
  staged_end_ = std::max(staged_end_, job_->GetProgress().GetGeneratingTask().range().end());
  placement_obstacle_ = "the nodes cannot keep the parts of its context that they rebuild";
  CancelReplacement();
  RetireJob({});
  replacement_.emplace(
      Replacement{is_resuming_ ? ReplacementReason::kResume : ReplacementReason::kFailure});
  retry_time_ = context_.GetTime();
}

// The record stays, so a later resume tries again.
void JobSupervisor::FailIfUnplaceable() {
  if (job_ || (stall_count_ < kMaxFailureCount &&
               context_.GetTime() - recovery_progress_time_ < context_.timing.placement_timeout))
    return;
  failure_ = {MakeError(ErrorCode::kUnavailable,
                        "response {} cannot continue on the reachable nodes: {}; resume it when "
                        "more of them run",
                        header_->response_id(), placement_obstacle_)
                  .error(),
              kRetryAfter};
  context_.AddLogEntry(LogEntry::Level::kWarning, "{}", failure_->error.message);
}

void JobSupervisor::HandleFailure(const JobFailure& failure) {
  using enum JobFailure::Kind;
  context_.AddLogEntry(LogEntry::Level::kWarning, "response {} needs a new {}: node {}: {}",
                       job_->GetAssignment().header().response_id(), header_ ? "placement" : "plan",
                       fmt::join(failure.nodes, " and "), failure.cause);
  placement_obstacle_ = failure.cause;
  if (failure.kind == kLost && GetStep<Candidate>() != nullptr) return PromoteCandidate();
  CancelReplacement();
  replacement_.emplace(Replacement{.reason = ReplacementReason::kFailure,
                                   .avoided_nodes = excluded_nodes_,
                                   .ready_standbys = job_->ListReadyStandbys()});
  retry_time_ = context_.GetTime();
  // The plan came from an outdated report of the node's cache, so the next one recomputes the span.
  if (!header_ && failure.lacks_input && negotiation_->IgnoreCache(*failure.nodes.begin())) {
    negotiation_->DescribeReplacedJob(*job_, failure.nodes);
    return RetireJob(failure.nodes);
  }
  // A node whose lease ended still has the spans of a fixed plan.
  if (!header_ || failure.kind != kLost)
    replacement_->avoided_nodes.insert(failure.nodes.begin(), failure.nodes.end());

  if (!header_) {
    negotiation_->DescribeReplacedJob(*job_, replacement_->avoided_nodes);
    if (failure.kind != kRefused) negotiation_->MarkAdmitted();
    const wire::PlanRequest& request = negotiation_->GetRequest();
    ++failure_count_;
    if (failure_count_ >= kMaxFailureCount && request.is_admitted()) {
      failure_ = {
          MakeError(ErrorCode::kUnavailable, "the prefill failed {} times; the last time: {}",
                    failure_count_, failure.cause)
              .error(),
          kRetryAfter};
    } else if (failure_count_ >= kMaxRefusedGrantCount && !request.is_admitted()) {
      failure_ = MakeBusyRefusal(failure.cause);
    }
  } else if (failure.kind == kStalled) {
    ++stall_count_;
  } else if (failure.kind == kFailed) {
    mismatched_nodes_.insert(failure.nodes.begin(), failure.nodes.end());
    mismatch_cause_ = failure.cause;
  } else if (failure.kind == kRefused) {
    excluded_nodes_ = std::exchange(replacement_->avoided_nodes, {});  // Its spans stay usable.
    retry_time_ += context_.timing.progress_interval;
  }
  RetireJob(replacement_->avoided_nodes);
}

void JobSupervisor::RetireJob(const std::set<NodeId>& failed_nodes) {
  if (!header_) job_->KeepUnaffectedTasks(failed_nodes, kept_tasks_);
  std::exchange(job_, nullptr)->ReleaseTasks();
}

void JobSupervisor::ReleaseJobs(bool keeps_owner) {
  CancelReplacement();
  if (job_ && keeps_owner && header_ && !job_->IsInPrefill()) job_->AbandonOwner();
  if (job_) RetireJob({});
  kept_tasks_.ReleaseTasksAfter(0);
  awaits_memory_ = false;
}

}  // namespace seqsplit
