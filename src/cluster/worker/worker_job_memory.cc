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
int64_t WorkerJob::EstimateCacheBytes(const Task& task, int added_token_count) const {
  const int decoded_count =
      header_->prompt_tokens_size() + CountTokens() - task.placed.range().end();
  const int answer_token_count =
      std::min(decoded_count - decoded_count % kBlockTokenCount + added_token_count,
               decoded_count + CountRemainingTokens());
  return static_cast<int64_t>(cost_model_->EstimateCacheBytes(GetExtent(task), answer_token_count));
}

void WorkerJob::UpdateSession() {
  const Task* task = FindSessionTask();
  if (task == nullptr) return;
  session_.is_in_prefill = !HasPassedAllLayers(*task);
  session_.cache_bytes = EstimateCacheBytes(*task, kReservedAnswerTokenCount);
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
  if (!cache_.IsComplete(*span.pin))
    return session_.is_in_prefill ? GetPrefillRole() : MemoryRole::kStream;
  if (session_.is_in_prefill && span.is_held_by_prefill) return GetPrefillRole();
  if (span.has_file) return MemoryRole::kDuplicate;
  const bool awaits_file = session_.is_saved && files_.IsWritable();
  const bool awaits_copy = span_index >= standbys_.CountCopiedSpans() && span.is_reserved;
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
  const int64_t cache_bytes = EstimateCacheBytes(*task, kBlockTokenCount);
  ledger.AddEngineBytes(MemoryRole::kStream, cache_bytes);
  ledger.AddGrowthBytes(EstimateCacheBytes(*task, kReservedAnswerTokenCount) - cache_bytes);
  ledger.AddFinalBytes(EstimateCacheBytes(*task, header_->sampling().max_tokens()));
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

// The engine has every chunk of a complete input, and frees each when it has decoded it.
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
                      return !input.fetch->detached_span && !kept_spans.contains(input.fetch->span);
                    }) > 0;
  }
  has_released |= std::erase_if(outputs_, [&](const auto& entry) {
                    return !kept_spans.contains(entry.second);
                  }) > 0;
  return has_released;
}

}  // namespace seqsplit
