// The members of WorkerJob that count and release its memory.

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/worker/worker_job.h"

namespace seqsplit {

TaskExtent WorkerJob::GetExtent(const Task& task) const {
  return GetExtent(DecodeRange(task.placed.range()));
}

TaskExtent WorkerJob::GetExtent(TokenRange range) const { return FindTaskExtent(plan_, range); }

// The result changes once in each block, so that few heartbeats are sent early.
int64_t WorkerJob::EstimateOwnCacheBytes(const Task& task, int added_token_count) const {
  const int decoded_count =
      header_->prompt_tokens_size() + CountTokens() - task.placed.range().end();
  const int answer_token_count =
      std::min(decoded_count - decoded_count % kBlockTokenCount + added_token_count,
               decoded_count + CountRemainingTokens());
  return static_cast<int64_t>(
      cost_model_->EstimateOwnCacheBytes(GetExtent(task), answer_token_count));
}

void WorkerJob::UpdateSession() {
  const Task* task = FindSessionTask();
  if (task == nullptr) return;
  session_.is_in_prefill = !HasPassedAllLayers(*task);
  session_.cache_bytes = EstimateOwnCacheBytes(*task, kReservedAnswerTokenCount);
  for (const SessionSpans::Span& span : session_.spans) {
    if (span.is_input) session_.cache_bytes += span.byte_count;
  }
  const int end = header_->prompt_tokens_size() + CountTokens();
  session_.takeover_operation_count =
      cost_model_->CountOperations(GetExtent(TokenRange{end, end + kBlockTokenCount / 2}));
  const int remaining_count = CountRemainingTokens() / kBlockTokenCount * kBlockTokenCount;
  session_.growth_bytes =
      static_cast<int64_t>(cost_model_->GetRowBytesPerToken() *
                           std::clamp(remaining_count, 0, kReservedAnswerTokenCount));
}

MemoryRole WorkerJob::GetPrefillRole() const {
  return is_recovery_ ? MemoryRole::kStream : MemoryRole::kPrefill;
}

MemoryRole WorkerJob::GetSessionSpanRole(int span_index) const {
  const SessionSpans::Span& span = session_.spans[span_index];
  if (span.is_input && HasSession()) return MemoryRole::kStream;
  if (!cache_.IsComplete(*span.pin))
    return session_.is_in_prefill ? GetPrefillRole() : MemoryRole::kStream;
  if (span.has_file) return MemoryRole::kDuplicate;
  const bool awaits_file = session_.is_saved && files_.IsWritable();
  const bool awaits_copy = span_index >= standbys_.CountCopiedSpans();
  return awaits_file || awaits_copy ? MemoryRole::kStandby : MemoryRole::kDuplicate;
}

void WorkerJob::AddToLedger(MemoryLedger& ledger) const {
  for (const auto& [task_id, task] : tasks_) {
    const bool generates = task.placed.generates();
    if (!task.has_ended && !HasPassedAllLayers(task)) {
      ledger.AddEngineBytes(
          GetPrefillRole(),
          static_cast<int64_t>(cost_model_->EstimatePrefillBytes(GetExtent(task), generates)));
    }
    if (generates) continue;
    const MemoryRole role = HasGenerated() ? MemoryRole::kDuplicate : GetPrefillRole();
    for (const SpanPin& span : ListPinnedSpans(task)) ledger.AddSpan(role, span);
  }
  for (int index = 0; index < std::ssize(session_.spans); ++index) {
    if (const SpanPin& span = session_.spans[index].pin)
      ledger.AddSpan(GetSessionSpanRole(index), span);
  }
  if (restoring_fetch_) ledger.AddSpan(MemoryRole::kStandby, restoring_fetch_->span);
  const Task* task = FindSessionTask();
  if (task == nullptr) return;
  const int64_t cache_bytes = EstimateOwnCacheBytes(*task, kBlockTokenCount);
  ledger.AddEngineBytes(MemoryRole::kStream, cache_bytes);
  ledger.AddGrowthBytes(EstimateOwnCacheBytes(*task, kReservedAnswerTokenCount) - cache_bytes);
  ledger.AddFinalBytes(EstimateOwnCacheBytes(*task, header_->sampling().max_tokens()));
  for (const SpanInput& input : task->inputs) ledger.AddFinalSpan(input.fetch->span);
  if (keeps_decoded_context_)
    ledger.AddEngineBytes(MemoryRole::kDecodedContext, EstimateDecodedContextBytes());
}

int64_t WorkerJob::EstimateDecodedContextBytes() const {
  const Task* task = FindSessionTask();
  if (task == nullptr || !HasPassedAllLayers(*task)) return 0;
  return static_cast<int64_t>(cost_model_->EstimateDecodedContextBytes(GetExtent(*task)));
}

void WorkerJob::SetDecodedContextKept(bool is_kept) {
  keeps_decoded_context_ = is_kept;
  for (const auto& [task_id, task] : tasks_) {
    if (task.placed.generates())
      context_.core.outbox.executor_commands.emplace_back(KeepDecodedContext{task_id, is_kept});
  }
}

std::vector<SpanPin> WorkerJob::ListPinnedSpans(const Task& task) const {
  std::vector<SpanPin> spans;
  spans.reserve(task.inputs.size() + task.outputs.size());
  for (const SpanInput& input : task.inputs) spans.push_back(input.fetch->span);
  for (const ContextSpan& output : task.outputs) {
    if (outputs_.contains(output)) spans.push_back(outputs_.at(output));
  }
  return spans;
}

bool WorkerJob::ReleaseSpans(MemoryRole role) {
  std::set<SpanPin> kept_spans;
  bool has_released = role == MemoryRole::kStandby && std::exchange(restoring_fetch_, nullptr);
  for (int index = 0; index < std::ssize(session_.spans); ++index) {
    SpanPin& span = session_.spans[index].pin;
    if (span && GetSessionSpanRole(index) == role) {
      span = nullptr;
      has_released = true;
    }
    kept_spans.insert(span);
  }
  for (const auto& [task_id, task] : tasks_) {
    if (task.placed.generates() || HasGenerated()) continue;
    for (SpanPin& span : ListPinnedSpans(task)) kept_spans.insert(std::move(span));
  }
  for (auto& [task_id, task] : tasks_) {
    has_released |= std::erase_if(task.inputs, [&](const SpanInput& input) {
                      return !kept_spans.contains(input.fetch->span);
                    }) > 0;
  }
  has_released |= std::erase_if(outputs_, [&](const auto& entry) {
                    return !kept_spans.contains(entry.second);
                  }) > 0;
  return has_released;
}

}  // namespace seqsplit
