// The members of WorkerJob that describe its state to the gateway, the worker and the schedulers.

#include <algorithm>

#include "cluster/planner/node_capacity.h"
#include "cluster/worker/worker_job.h"

namespace seqsplit {
namespace {

constexpr Duration kMinResidenceTime = std::chrono::seconds(20);

}  // namespace

void WorkerJob::SendReport() {
  wire::JobReport& report = *context_.AddMessage(gateway_).mutable_job_report();
  report.set_job_id(job_id_);
  report.set_state(wire::JobReport::STATE_GRANTED);
  if (error_) {
    // A node without room for a compiled schema has computed nothing wrong, and can be asked again.
    report.set_state(error_->code == ErrorCode::kBusy ? wire::JobReport::STATE_REFUSED
                                                      : wire::JobReport::STATE_FAILED);
    report.set_error_message(error_->message);
  }
  report.set_token_count(sent_token_count_);
  if (queue_time_) report.set_queue_us(queue_time_->count());
  *report.mutable_head_moves() = head_moves_;
  standbys_.AddToReport(report);
  reported_standby_ = report.standby();

  const auto add_span = [&](const CachedSpan& span, const NodeId& source) {
    wire::SpanProgress& progress = *report.add_spans();
    progress.set_kind(span.identity.kind());
    *progress.mutable_range() = span.identity.range();
    progress.set_layer_count(static_cast<int>(span.chunks.size()));
    progress.set_source(source);
  };
  bool is_in_prefill = false;
  for (const auto& [task_id, task] : tasks_) {
    *report.add_tasks() = task.progress;
    if (HasPassedAllLayers(task)) continue;
    is_in_prefill = true;
    for (const SpanInput& input : task.inputs) add_span(*input.fetch->span, input.fetch->source);
  }
  if (!is_in_prefill) return;
  for (const auto& [span, output] : outputs_) add_span(*output, {});
}

Duration WorkerJob::ProjectBacklog(double cpu_share) const {
  Duration backlog{0};
  for (const auto& [task_id, task] : tasks_) {
    if (task.has_ended) continue;
    backlog += ScaleDuration(std::max(Duration(task.placed.predicted_busy_us()),
                                      ScaleDuration(task.projected_compute_time, 1 / cpu_share)),
                             task.remaining_share);
  }
  return backlog;
}

QueuedPrefill WorkerJob::DescribePrefill() const {
  return {priority_, CanWait(work_class_), deadline_ - context_.GetTime()};
}

void WorkerJob::AddSessions(WorkerLoad& load) const {
  if (IsBackground()) return;  // Its decode yields to all other work.
  for (const auto& [task_id, task] : tasks_) {
    if (task.has_ended) continue;
    if (task.placed.generates() && CountRemainingTokens() > 1) {
      ++load.generating_session_count;
      load.generating_context_token_count += header_->prompt_tokens_size() + CountTokens();
    }
  }
}

void WorkerJob::AddHeadCandidates(std::vector<HeadCandidate>& candidates) const {
  // A head server copies the context from this node.
  if (session_.HasReleasedSpans()) return;
  for (const auto& [task_id, task] : tasks_) {
    const int layer_count = task.progress.completed_layer_count();
    if (task.has_ended || layer_count == 0) continue;
    const TokenRange range = DecodeRange(task.placed.range());
    HeadCandidate& candidate = candidates.emplace_back(
        HeadCandidate{.task_id = task_id,
                      .header = header_,
                      .work = {.plan = plan_, .range = range, .first_layer = layer_count + 1},
                      .projected_compute_time = task.projected_compute_time,
                      .predicted_compute_time = Duration(task.placed.predicted_compute_us()),
                      .ready_standbys = standbys_.ListReadyStandbys(),
                      .context_end = range.begin,
                      .block_keys = block_keys_.GetKeys()});
    for (const SpanInput& input : task.inputs) candidate.spans.push_back(input.fetch->span);
    if (!task.placed.generates() || !HasPassedAllLayers(task)) continue;

    const int token_count = header_->prompt_tokens_size() + CountTokens();
    candidate.work = {.plan = plan_, .range = {token_count - 1, token_count}, .is_decode = true};
    candidate.remaining_token_count = CountRemainingTokens();
    for (const auto& [span, output] : outputs_) {
      if (span.kind != ContextKind::kRows || span.range.begin != candidate.context_end) continue;
      candidate.spans.push_back(output);
      candidate.context_end = span.range.end;
    }
  }
}

// A decode outlives its gateway until the lease ends, because the client is about to resume.
bool WorkerJob::HasLeaseExpired() const {
  return lease_.HasExpired() || (!context_.view.IsReachable(gateway_) && !HasGenerated());
}

bool WorkerJob::HasPassedAllLayers(const Task& task) const {
  return task.progress.completed_layer_count() >= context_.GetModel().layer_count;
}

bool WorkerJob::HasGenerated() const {
  return !error_ && !tokens_.empty() && std::ranges::any_of(tasks_, [&](const auto& entry) {
    return entry.second.placed.generates() && HasPassedAllLayers(entry.second);
  });
}

bool WorkerJob::IsAbandoned() const {
  return !HasGenerated() && !context_.view.IsResponsive(gateway_);
}

bool WorkerJob::IsOrphaned() const {
  const ClusterView& view = context_.view;
  return HasGenerated() && (!view.IsResponsive(gateway_) || view.nodes.at(gateway_).is_draining);
}

bool WorkerJob::IsDecoding() const {
  return std::ranges::any_of(tasks_, [&](const auto& entry) {
    const Task& task = entry.second;
    return task.placed.generates() && !task.has_ended && HasPassedAllLayers(task);
  });
}

bool WorkerJob::IsMovable() const {
  return IsDecoding() && work_class_ != wire::WORK_CLASS_FLEX &&
         (!is_balancing_ || context_.GetTime() - start_time_ > kMinResidenceTime);
}

const WorkerJob::Task* WorkerJob::FindSessionTask() const {
  for (const auto& [task_id, task] : tasks_) {
    if (task.placed.generates() && !task.has_ended) return &task;
  }
  return nullptr;
}

int WorkerJob::CountRemainingTokens() const {
  return header_->sampling().max_tokens() - CountTokens();
}

}  // namespace seqsplit
