#include "cluster/worker_nodes/worker_audit.h"

#include <algorithm>

#include "cluster/prefill_order.h"
#include "cluster/spans/erasure_index.h"
#include "cluster/spans/span_identity.h"
#include "cluster/worker_nodes/synthetic_job.h"

namespace seqsplit {
namespace {

// One job in this many is audited, and every job until the worker has passed an audit.
constexpr int kSamplingDivisor = 32;
constexpr int kAuditedTokenCount = 8;
constexpr size_t kMaxSampleCount = 8;
// A flex repetition is promoted after this long without a completed layer.
constexpr Duration kPromotionDelay = std::chrono::seconds(2);
// Promoted repetitions run for at most one part in this many of the time.
constexpr int kPromotedShareDivisor = 4;
// A promoted repetition without progress lacks an input or the memory.
constexpr Duration kRepetitionTimeout = std::chrono::seconds(10);
constexpr Duration kAttemptInterval = std::chrono::seconds(1);
constexpr Duration kRenewalTimeout = std::chrono::seconds(5);
// From the end of the job. It bounds how long this node has a prompt with `store: false`.
constexpr Duration kUnstoredSampleLifetime = std::chrono::seconds(60);
// A synthetic job waits behind the worker's other prefills for at most this time.
constexpr Duration kSyntheticJobTimeout = std::chrono::minutes(2);

uint64_t HashToken(const wire::Token& token) { return token.logits_hash() ^ token.token_id(); }

// The erasure of a file or a matter has its context tag in place of a response ID.
bool IsOfUnstoredRecord(const wire::ContextErasure& erasure) {
  return erasure.stored_document_key().empty() && erasure.response_id().starts_with("resp_");
}

}  // namespace

void WorkerAudit::ObserveAssignment(const NodeId& worker, const wire::JobAssignment& assignment,
                                    bool has_passed_audit) {
  const bool is_overdue = overdue_workers_.contains(worker);
  if (Sample* earlier = FindSample(worker)) {
    // The worker cannot pass with a job that has ended early, or that a re-split replaces.
    const bool is_replaced = earlier->job_end_time || earlier->assignment.header().response_id() ==
                                                          assignment.header().response_id();
    if (earlier->has_final_result || !is_replaced) return;
    earlier->is_dropped = true;
  } else if (has_passed_audit && !is_overdue && random_() % kSamplingDivisor != 0) {
    return;
  }
  overdue_workers_.insert(worker);
  if (samples_.size() >= kMaxSampleCount) return;
  BlockKeyChain block_keys(assignment);
  for (const wire::Token& token : assignment.known_tokens())
    block_keys.AppendToken(token.token_id());
  Sample& sample = samples_.emplace_back(
      Sample{.worker = worker,
             .assignment = assignment,
             .block_keys = block_keys.GetKeys(),
             .token_limit = assignment.known_tokens_size() + kAuditedTokenCount,
             .starts_with_job = assignment.header().is_temporary() || is_overdue,
             .start_time = context_.GetTime(),
             .renewal_time = context_.GetTime()});
  const Plan plan = DecodePlan(assignment.header().plan());
  const int64_t budget_bytes = context_.GetSelf().memory_budget_bytes;
  for (const wire::PlacedTask& task : assignment.tasks()) {
    // A generating task's size includes room for more tokens than an audit computes.
    sample.exceeds_memory_budget |= budget_bytes > 0 && task.memory_bytes() > 2 * budget_bytes;
    for (const ContextSpan& span : ListProducibleContext(plan, DecodeRange(task.range())))
      sample.output_names.insert(sample.NameSpan(span));
  }
}

void WorkerAudit::ObserveMessage(const NodeId& worker, const wire::SessionMessage& message,
                                 bool is_from_worker) {
  Sample* const sample = FindSample(worker);
  if (sample == nullptr || sample->job_end_time) return;
  const uint64_t job_id = sample->assignment.job_id();
  const wire::SpanChunk& chunk = message.span_chunk();
  if (message.lease_renewal().job_id() == job_id) {
    sample->renewal_time = context_.GetTime();
  } else if (message.job_release().job_id() == job_id ||
             (sample->IsSynthetic() && message.job_report().job_id() == job_id &&
              message.job_report().state() != wire::JobReport::STATE_GRANTED)) {
    sample->job_end_time = context_.GetTime();
  } else if (message.token_delivery().job_id() == job_id) {
    for (const wire::Token& token : message.token_delivery().tokens()) {
      if (token.index() < sample->token_limit)
        AddResult(*sample, sample->worker_hashes, {"", token.index()}, HashToken(token));
    }
  } else if (is_from_worker && sample->output_names.contains(chunk.name()) &&
             chunk.layer() < context_.GetModel().layer_count) {
    // The receiver of a chunk drops it unless it has this checksum.
    AddResult(*sample, sample->worker_hashes, {chunk.name(), chunk.layer()}, chunk.checksum());
  }
}

WorkerAudit::Sample* WorkerAudit::FindSample(const NodeId& worker) {
  const auto sample = std::ranges::find_if(
      samples_, [&](const Sample& other) { return other.worker == worker && !other.is_dropped; });
  return sample == samples_.end() ? nullptr : &*sample;
}

void WorkerAudit::AddResult(Sample& sample, std::map<ResultKey, uint64_t>& hashes,
                            const ResultKey& key, uint64_t hash) {
  const auto& [name, index] = key;
  const bool is_final = name.empty() || index + 1 == context_.GetModel().layer_count;
  sample.has_final_result |= is_final && &hashes == &sample.worker_hashes;
  if (!hashes.try_emplace(key, hash).second || !sample.mismatch.empty() ||
      !sample.worker_hashes.contains(key) || !sample.own_hashes.contains(key)) {
    return;
  }
  if (sample.worker_hashes.at(key) == sample.own_hashes.at(key)) {
    sample.has_final_match |= is_final;
    return;
  }
  sample.mismatch = fmt::format("{} {} of response {} differs from the result of node {}",
                                name.empty() ? "token" : "layer", index,
                                sample.assignment.header().response_id(), context_.view.self);
}

void WorkerAudit::ApplyErasures(std::span<const wire::ContextErasure> erasures) {
  if (samples_.empty()) return;
  std::vector<wire::ContextErasure> requested_erasures;
  std::ranges::remove_copy_if(erasures, std::back_inserter(requested_erasures), IsOfUnstoredRecord);
  const ErasureIndex index(requested_erasures);
  for (Sample& sample : samples_) {
    const wire::SpanOwner owner = BuildSpanOrigin(sample.assignment.header(), {}).BuildOwner();
    sample.is_dropped |=
        context_.is_deleted(owner.is_unstored() ? "" : owner.response_id(), owner.principal()) ||
        index.FindLatestTime(owner).has_value();
  }
}

void WorkerAudit::DropSamples(const std::string& response_id) {
  for (Sample& sample : samples_)
    sample.is_dropped |= sample.assignment.header().response_id() == response_id;
}

void WorkerAudit::HandleExecutorEvent(const ExecutorEvent& event) {
  for (Sample& sample : samples_) {
    const auto is_audited = [&](const auto* task_event) {
      return task_event != nullptr && sample.task_ids.contains(task_event->task_id);
    };
    if (const auto* chunk = std::get_if<ChunkProduced>(&event); is_audited(chunk)) {
      AddResult(sample, sample.own_hashes, {sample.NameSpan(chunk->span), chunk->layer},
                ComputeChecksum(*chunk->bytes));
    } else if (const auto* produced = std::get_if<TokenProduced>(&event); is_audited(produced)) {
      AddResult(sample, sample.own_hashes, {"", produced->token.index()},
                HashToken(produced->token));
    } else if (const auto* end = std::get_if<TaskEnded>(&event); is_audited(end)) {
      sample.task_ids.erase(end->task_id);
      sample.is_repeated = sample.task_ids.empty();
    } else if (!is_audited(std::get_if<LayerCompleted>(&event))) {
      continue;
    }
    sample.progress_time = context_.GetTime();
  }
}

std::vector<WorkerAudit::Outcome> WorkerAudit::HandleTick() {
  const Instant now = context_.GetTime();
  const bool is_renewal_due = !samples_.empty() && lease_.RenewIfDue(/*reports_progress=*/false);
  std::vector<Outcome> outcomes;
  for (auto next = samples_.begin(); next != samples_.end();) {
    const auto position = next++;
    Sample& sample = *position;
    // The job's gateway or its worker is lost.
    if (!sample.job_end_time && now - sample.renewal_time > kRenewalTimeout)
      sample.job_end_time = now;
    if (sample.IsSynthetic()) SuperviseSyntheticJob(sample, is_renewal_due);
    if (!HasEnded(sample)) {
      AdvanceRepetition(sample);
      if (!is_renewal_due || sample.job_id == 0) continue;
      wire::SessionMessage message;
      message.mutable_lease_renewal()->set_job_id(sample.job_id);
      local_worker_.HandleMessage(context_.view.self, message, nullptr);
      continue;
    }
    if (!sample.mismatch.empty() || (sample.is_repeated && sample.has_final_match)) {
      outcomes.push_back({sample.worker, sample.mismatch});
      overdue_workers_.erase(sample.worker);
    } else {
      StartSyntheticJobIfNeeded(sample);
    }
    ReleaseRepetition(sample);
    samples_.erase(position);
  }
  std::erase_if(overdue_workers_,
                [&](const NodeId& worker) { return !context_.view.nodes.contains(worker); });
  return outcomes;
}

bool WorkerAudit::HasEnded(const Sample& sample) const {
  if (sample.is_dropped || sample.exceeds_memory_budget || !sample.mismatch.empty() ||
      context_.GetSelf().is_draining)
    return true;
  if (sample.is_repeated && sample.HasLastToken()) return true;
  if (!sample.job_end_time) return false;
  const Instant now = context_.GetTime();
  return sample.is_repeated || sample.worker_hashes.empty() ||
         (sample.promotion_time && now - sample.progress_time > kRepetitionTimeout) ||
         (sample.assignment.header().is_temporary() &&
          now - *sample.job_end_time > kUnstoredSampleLifetime);
}

void WorkerAudit::StartSyntheticJobIfNeeded(const Sample& sample) {
  const bool is_unrepeatable =
      sample.exceeds_memory_budget ||
      (!sample.is_repeated && !sample.worker_hashes.empty() && !sample.is_dropped);
  if (!is_unrepeatable || sample.IsSynthetic() || context_.GetSelf().is_draining ||
      !context_.view.AcceptsTasks(sample.worker))
    return;
  // The relay passes it to ObserveAssignment, which selects it because the worker is overdue.
  if (std::optional<wire::JobAssignment> assignment =
          BuildSyntheticJob(context_, sample.worker, DecodePlan(sample.assignment.header().plan()),
                            kAuditedTokenCount))
    *context_.AddMessage(sample.worker).mutable_job_assignment() = *std::move(assignment);
}

void WorkerAudit::SuperviseSyntheticJob(const Sample& sample, bool is_renewal_due) {
  if (sample.job_end_time) return;
  const uint64_t job_id = sample.assignment.job_id();
  if (HasEnded(sample) || sample.HasLastToken() ||
      context_.GetTime() - sample.start_time > kSyntheticJobTimeout) {
    context_.AddMessage(sample.worker).mutable_job_release()->set_job_id(job_id);
  } else if (is_renewal_due) {
    context_.AddMessage(sample.worker).mutable_lease_renewal()->set_job_id(job_id);
  }
}

void WorkerAudit::AdvanceRepetition(Sample& sample) {
  const Instant now = context_.GetTime();
  if (sample.is_repeated) return ReleaseRepetition(sample);
  if (sample.audit_id.empty()) {
    const auto is_being_repeated = [](const Sample& other) {
      return !other.audit_id.empty() && !other.is_repeated;
    };
    if (!sample.starts_with_job &&
        (!sample.job_end_time || std::ranges::any_of(samples_, is_being_repeated))) {
      return;
    }
    sample.audit_id = fmt::format("{}{}", kAuditIdPrefix, context_.CreateId());
    sample.progress_time = sample.next_attempt_time = now;
  }
  const bool is_promoted = !sample.promotion_time && sample.job_end_time &&
                           now - sample.progress_time > kPromotionDelay && CanPromoteRepetition();
  if (is_promoted) sample.promotion_time = sample.progress_time = now;
  if (is_promoted || (sample.job_id == 0 && now >= sample.next_attempt_time))
    StartRepetition(sample);
}

bool WorkerAudit::CanPromoteRepetition() const {
  return context_.GetTime() >= next_promotion_time_ &&
         std::ranges::none_of(samples_,
                              [](const Sample& other) { return other.promotion_time.has_value(); });
}

// Under its own response ID, no recovery adopts the job, and the end of the record does not stop
// it.
wire::JobAssignment WorkerAudit::BuildRepetition(const Sample& sample) {
  wire::JobAssignment assignment = sample.assignment;
  assignment.set_job_id(context_.CreateId());
  assignment.clear_deadline_us();
  assignment.clear_adopts_job();
  assignment.set_is_balancing(true);  // With known tokens, it would get the memory of a recovery.
  if (!sample.promotion_time) {
    assignment.set_work_class(wire::WORK_CLASS_FLEX);
    assignment.clear_due_time_us();
    assignment.clear_time_left_us();
  } else {
    SetDueTime(CanWait(assignment.work_class()) ? wire::WORK_CLASS_LONG_DEADLINE
                                                : wire::WORK_CLASS_DEADLINE,
               context_.CreateDueTime(context_.default_deadline), assignment);
  }
  wire::ResponseHeader& header = *assignment.mutable_header();
  // With the job's principal, the repetition would replace the job as the owner of its spans.
  BlockKeyChain(sample.assignment).CopyToAssignment(assignment);
  header.set_principal(sample.audit_id);
  header.set_response_id(sample.audit_id);
  header.set_is_temporary(true);
  header.clear_context_tags();
  wire::SamplingSettings& sampling = *header.mutable_sampling();
  sampling.set_max_tokens(std::min(sampling.max_tokens(), sample.token_limit));
  sampling.set_min_tokens(std::min(sampling.min_tokens(), sample.token_limit));
  return assignment;
}

void WorkerAudit::StartRepetition(Sample& sample) {
  sample.next_attempt_time = context_.GetTime() + kAttemptInterval;
  wire::SessionMessage message;
  *message.mutable_job_assignment() = BuildRepetition(sample);
  const uint64_t job_id = message.job_assignment().job_id();
  const std::vector<ExecutorCommand>& commands = context_.core.outbox.executor_commands;
  size_t index = commands.size();
  local_worker_.HandleMessage(context_.view.self, message, nullptr);
  sample.task_ids.clear();
  for (; index < commands.size(); ++index) {
    if (const auto* start = std::get_if<StartTask>(&commands[index]))
      sample.task_ids.insert(start->task_id);
  }
  // The earlier job has kept the inputs until now, and can have the memory that the next needs.
  if (const uint64_t earlier_id =
          std::exchange(sample.job_id, sample.task_ids.empty() ? 0 : job_id)) {
    message.mutable_job_release()->set_job_id(earlier_id);
    local_worker_.HandleMessage(context_.view.self, message, nullptr);
  }
}

void WorkerAudit::ReleaseRepetition(Sample& sample) {
  const Instant now = context_.GetTime();
  if (const auto promotion_time = std::exchange(sample.promotion_time, std::nullopt))
    next_promotion_time_ =
        now + (sample.progress_time - *promotion_time) * (kPromotedShareDivisor - 1);
  if (sample.audit_id.empty() || (sample.job_id == 0 && sample.is_repeated)) return;
  wire::SessionMessage message;
  message.mutable_job_release()->set_job_id(std::exchange(sample.job_id, 0));
  local_worker_.HandleMessage(context_.view.self, message, nullptr);
  wire::ContextErasure erasure;
  erasure.set_response_id(sample.audit_id);
  local_worker_.ApplyErasures({&erasure, 1});
}

std::string WorkerAudit::Sample::NameSpan(const ContextSpan& span) const {
  return ComputeSpanName(IdentifySpan(DecodePlan(assignment.header().plan()), block_keys, span));
}

}  // namespace seqsplit
