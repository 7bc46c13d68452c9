#include "simulator/scenarios/message_trace.h"

#include <fmt/format.h>

#include <algorithm>

#include "plan/plan.h"

namespace seqsplit::simulator {

void MessageTrace::AddMessage(const NodeId& sender, const NodeId& receiver,
                              const wire::SessionMessage& message) {
  // A parent starts the audit of a worker's job without a message.
  const uint64_t job_id = message.job_report().job_id() | message.token_delivery().job_id();
  if (job_id != 0 && sender == receiver && !jobs_.contains(job_id)) return;
  if (message.has_plan_request()) {
    AddPlanRequest(message.plan_request());
  } else if (message.has_plan_reply()) {
    const wire::PlanReply& reply = message.plan_reply();
    AddLine(
        request_principals_.at(reply.request_id()),
        fmt::format("plan_reply {}{}",
                    wire::PlanReply::descriptor()->FindFieldByNumber(reply.outcome_case())->name(),
                    reply.proposal().cached_token_count() > 0 ? " reuses_spans" : ""));
  } else if (message.has_job_assignment()) {
    AddAssignment(receiver, message.job_assignment());
  } else if (message.has_job_report()) {
    AddReport(sender, message.job_report());
  } else if (message.has_token_delivery()) {
    Job& job = jobs_.at(message.token_delivery().job_id());
    if (std::exchange(job.has_delivered, true)) return;
    roles_[job.principal].owner = sender;
    roles_[job.principal].ready_standby.clear();
    AddLine(job.principal, fmt::format("token_delivery job={}", job.number));
  } else if (message.has_job_release()) {
    const Job& job = jobs_.at(message.job_release().job_id());
    if (receiver == job.owner)
      AddLine(job.principal, fmt::format("job_release job={}", job.number));
  } else if (const auto& summary = message.request_summary(); summary.first_token_us() > 0) {
    roles_[summary.principal()].prediction_ratio =
        static_cast<double>(summary.first_token_us()) /
        static_cast<double>(summary.predicted_first_token_us());
  } else if (message.has_holdings_query()) {
    // The repetition in an audit has no principal.
    AddLine(response_principals_[message.holdings_query().response_id()], "holdings_query");
  } else if (!message.lease_renewal().move_target().empty()) {
    AddLine(jobs_.at(message.lease_renewal().job_id()).principal,
            "lease_renewal move_target=" + GetAlias(message.lease_renewal().move_target()));
  }
}

void MessageTrace::AddPlanRequest(const wire::PlanRequest& request) {
  request_principals_[request.request_id()] = request.principal();
  std::string text = request.is_admitted() ? "plan_request is_admitted" : "plan_request";
  for (const NodeId& node : request.excluded_nodes()) text += " excludes=" + GetAlias(node);
  AddLine(request.principal(), text);
}

void MessageTrace::AddAssignment(const NodeId& receiver, const wire::JobAssignment& assignment) {
  const wire::ResponseHeader& header = assignment.header();
  // The assignment of a worker has no principal.
  std::string& principal = response_principals_[header.response_id()];
  if (!header.principal().empty()) principal = header.principal();
  Job& job = jobs_[assignment.job_id()];
  if (job.number == 0) {
    job = {principal, ++job_counts_[principal]};
    roles_[principal].task_nodes.clear();
  }
  for (const wire::PlacedTask& task : assignment.tasks()) {
    roles_[principal].task_nodes[task.range().begin()] = receiver;
    if (!task.generates()) continue;
    job.owner = receiver;
    const bool computes_prompt =
        task.range().begin() + kBlockTokenCount < header.prompt_tokens_size();
    AddLine(principal, fmt::format("job_assignment job={} {} owner={} computes={}", job.number,
                                   wire::WorkClass_Name(assignment.work_class()),
                                   computes_prompt ? "any" : GetAlias(receiver),
                                   computes_prompt ? "prompt" : "answer"));
  }
}

void MessageTrace::AddReport(const NodeId& sender, const wire::JobReport& report) {
  const Job& job = jobs_.at(report.job_id());
  if (report.state() == wire::JobReport::STATE_REFUSED ||
      report.state() == wire::JobReport::STATE_FAILED) {
    AddLine(job.principal, fmt::format("job_report job={} {}", job.number,
                                       wire::JobReport::State_Name(report.state())));
  }
  if (Roles& roles = roles_[job.principal]; sender == roles.owner) {
    roles.ready_standby = report.is_standby_ready() ? report.standby() : NodeId();
  }
}

void MessageTrace::AddLine(const std::string& principal, const std::string& text) {
  std::string line = fmt::format("{}: {}", principal, text);
  if (traced_principals_.contains(principal) && std::ranges::count(lines_, line) == 0) {
    lines_.push_back(std::move(line));
  }
}

NodeId MessageTrace::ResolveAlias(const std::string& name) const {
  const auto found =
      std::ranges::find(aliases_, name, [](const auto& entry) { return entry.second; });
  return found == aliases_.end() ? name : found->first;
}

std::string MessageTrace::GetAlias(const NodeId& node) const {
  return aliases_.contains(node) ? aliases_.at(node) : "other";
}

}  // namespace seqsplit::simulator
