#include "cluster/worker_nodes/worker_audit.h"

#include <algorithm>

#include "cluster/spans/erasure_index.h"
#include "cluster/spans/span_identity.h"

namespace seqsplit {
namespace {

// One job in this many is audited, and every job until the worker has passed an audit.
constexpr int kSamplingDivisor = 32;
constexpr int kAuditedTokenCount = 8;
constexpr size_t kMaxSampleCount = 8;
// The repetition yields to every request, and its inputs can have been evicted.
constexpr Duration kRepetitionTimeout = std::chrono::seconds(30);

}  // namespace

void WorkerAudit::ObserveAssignment(const NodeId& worker, const wire::JobAssignment& assignment,
                                    bool has_passed_audit) {
  if (samples_.size() >= kMaxSampleCount ||
      std::ranges::count(samples_, worker, &Sample::worker) > 0 ||
      !assignment.known_tokens().empty() ||
      (has_passed_audit && random_() % kSamplingDivisor != 0)) {
    return;
  }
  Sample& sample =
      samples_.emplace_back(Sample{.worker = worker,
                                   .assignment = assignment,
                                   .block_keys = BlockKeyChain(assignment.header()).GetKeys(),
                                   .progress_time = context_.GetTime()});
  const Plan plan = DecodePlan(assignment.header().plan());
  for (const wire::PlacedTask& task : assignment.tasks()) {
    for (const ContextSpan& span : ListProducibleContext(plan, DecodeRange(task.range())))
      sample.output_names.insert(sample.NameSpan(span));
  }
}

void WorkerAudit::ObserveMessage(const NodeId& worker, const wire::SessionMessage& message,
                                 bool is_from_worker) {
  const auto sample = std::ranges::find(samples_, worker, &Sample::worker);
  if (sample == samples_.end() || sample->is_released) return;
  const uint64_t job_id = sample->assignment.job_id();
  const wire::SpanChunk& chunk = message.span_chunk();
  if (message.lease_renewal().job_id() == job_id) {
    sample->progress_time = context_.GetTime();
  } else if (message.job_release().job_id() == job_id) {
    sample->is_released = true;
    if (sample->hashes.empty()) samples_.erase(sample);
  } else if (message.token_delivery().job_id() == job_id) {
    for (const wire::Token& token : message.token_delivery().tokens()) {
      if (token.index() < kAuditedTokenCount)
        sample->hashes.try_emplace({"", token.index()}, token.logits_hash() ^ token.token_id());
    }
  } else if (is_from_worker && sample->output_names.contains(chunk.name()) &&
             chunk.layer() < context_.GetModel().layer_count) {
    // The receiver of a chunk drops it unless it has this checksum.
    sample->hashes.try_emplace({chunk.name(), chunk.layer()}, chunk.checksum());
  }
}

void WorkerAudit::ApplyErasures(std::span<const wire::ContextErasure> erasures) {
  const ErasureIndex index(erasures);
  const auto is_erased = [&](const Sample& sample) {
    const wire::SpanOwner owner = BuildSpanOrigin(sample.assignment.header(), {}).BuildOwner();
    return context_.is_deleted(owner.response_id(), owner.principal()) ||
           index.FindLatestTime(owner).has_value();
  };
  std::erase_if(samples_, is_erased);
  if (repetition_ && is_erased(*repetition_)) EndRepetition();
}

void WorkerAudit::StartRepetition() {
  const auto released = std::ranges::find_if(samples_, &Sample::is_released);
  if (released == samples_.end() || context_.GetSelf().is_draining) return;
  repetition_ = std::move(*released);
  samples_.erase(released);
  wire::JobAssignment& assignment = repetition_->assignment;
  assignment.set_job_id(context_.CreateId());
  assignment.set_work_class(wire::WORK_CLASS_FLEX);
  assignment.clear_deadline_us();
  assignment.clear_admission_order();
  wire::SamplingSettings& sampling = *assignment.mutable_header()->mutable_sampling();
  sampling.set_max_tokens(std::min(sampling.max_tokens(), kAuditedTokenCount));
  sampling.set_min_tokens(std::min(sampling.min_tokens(), kAuditedTokenCount));
  wire::SessionMessage message;
  *message.mutable_job_assignment() = assignment;
  const std::vector<ExecutorCommand>& commands = context_.core.outbox.executor_commands;
  size_t index = commands.size();
  local_worker_.HandleMessage(context_.view.self, message, nullptr);
  for (; index < commands.size(); ++index) {
    if (const auto* start = std::get_if<StartTask>(&commands[index]))
      repetition_->task_ids.insert(start->task_id);
  }
  repetition_->progress_time = context_.GetTime();
  if (repetition_->task_ids.empty())
    repetition_.reset();  // This node lacks the memory or an input.
}

std::optional<WorkerAudit::Outcome> WorkerAudit::HandleExecutorEvent(const ExecutorEvent& event) {
  if (!repetition_) return std::nullopt;
  const auto is_audited = [&](const auto* task_event) {
    return task_event != nullptr && repetition_->task_ids.contains(task_event->task_id);
  };
  const auto differs = [&](const ResultKey& key, uint64_t hash) {
    const auto found = repetition_->hashes.find(key);
    if (found == repetition_->hashes.end()) return false;
    if (found->second == hash) ++repetition_->match_count;
    return found->second != hash;
  };
  std::string mismatch;
  if (const auto* chunk = std::get_if<ChunkProduced>(&event); is_audited(chunk)) {
    if (!differs({repetition_->NameSpan(chunk->span), chunk->layer},
                 ComputeChecksum(*chunk->bytes)))
      return std::nullopt;
    mismatch = fmt::format("layer {} of positions [{}, {})", chunk->layer, chunk->span.range.begin,
                           chunk->span.range.end);
  } else if (const auto* produced = std::get_if<TokenProduced>(&event); is_audited(produced)) {
    const wire::Token& token = produced->token;
    if (!differs({"", token.index()}, token.logits_hash() ^ token.token_id())) return std::nullopt;
    mismatch = fmt::format("token {}", token.index());
  } else if (const auto* end = std::get_if<TaskEnded>(&event); is_audited(end)) {
    repetition_->task_ids.erase(end->task_id);
    if (!repetition_->task_ids.empty()) return std::nullopt;
  } else {
    if (is_audited(std::get_if<LayerCompleted>(&event)))
      repetition_->progress_time = context_.GetTime();
    return std::nullopt;
  }
  std::optional<Outcome> outcome;
  if (!mismatch.empty()) {
    outcome = {repetition_->worker,
               fmt::format("{} of response {} differs from the result of node {}", mismatch,
                           repetition_->assignment.header().response_id(), context_.view.self)};
  } else if (repetition_->match_count > 0) {
    outcome = {repetition_->worker, ""};
  }
  EndRepetition();
  return outcome;
}

void WorkerAudit::HandleTick() {
  const Instant now = context_.GetTime();
  std::erase_if(samples_, [&](const Sample& sample) {
    return now - sample.progress_time > kRepetitionTimeout;
  });
  if (!repetition_) return StartRepetition();
  if (now - repetition_->progress_time > kRepetitionTimeout || context_.GetSelf().is_draining) {
    EndRepetition();
  } else if (lease_.RenewIfDue(/*reports_progress=*/false)) {
    wire::SessionMessage message;
    message.mutable_lease_renewal()->set_job_id(repetition_->assignment.job_id());
    local_worker_.HandleMessage(context_.view.self, message, nullptr);
  }
}

void WorkerAudit::EndRepetition() {
  wire::SessionMessage message;
  message.mutable_job_release()->set_job_id(repetition_->assignment.job_id());
  local_worker_.HandleMessage(context_.view.self, message, nullptr);
  repetition_.reset();
}

std::string WorkerAudit::Sample::NameSpan(const ContextSpan& span) const {
  return ComputeSpanName(IdentifySpan(DecodePlan(assignment.header().plan()), block_keys, span));
}

}  // namespace seqsplit
