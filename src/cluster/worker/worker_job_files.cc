// The members of WorkerJob that decide whether its session is saved to disk.

#include <algorithm>
#include <utility>

#include "cluster/planner/node_capacity.h"
#include "cluster/worker/worker_job.h"

namespace seqsplit {
namespace {

constexpr double kMinFreeShareWithoutFiles = 0.5;
// Behind every standby copy.
constexpr int kRestorationPriority = 100;

}  // namespace

bool WorkerJob::HasLongRebuild() const {
  double operation_count = 0;
  for (const TokenRange& slice : plan_.slices)
    operation_count += cost_model_->CountOperations(GetExtent(slice));
  // The plan has a slice for each node that was worth using.
  const double operations_per_second =
      context_.GetSelf().operations_per_second * static_cast<double>(plan_.slices.size());
  return operation_count > operations_per_second * ConvertToSeconds(context_.default_deadline);
}

// The probability of a fault is proportional to the answer's remaining time, and a fault costs the
// time to recompute the context. So saving pays if their product is large for the bytes to write.
// An answer is expected to continue for as long as it has run. See journal/spans-on-disk.md.
bool WorkerJob::IsSessionWorthSaving() const {
  const int remaining_token_count =
      std::min(std::max(CountTokens(), header_->sampling().min_tokens() - CountTokens()),
               CountRemainingTokens());
  const NodeView& self = context_.GetSelf();
  const double step_seconds = ConvertToSeconds(context_.planner.PredictDecodeStepTime(
      self, std::max(self.generating_session_count, 1), self.generating_context_token_count));
  double operation_count = 0;
  int64_t unsaved_byte_count = 0;
  for (const SessionSpans::Span& span : session_.spans) {
    const auto [kind, range] = DecodeSpan(span.identity);
    if (kind != ContextKind::kHalo)
      operation_count += cost_model_->CountOperations(GetExtent(range));
    if (!files_.Contains(ComputeSpanName(CutSpan(span.identity, span.usable_end))))
      unsaved_byte_count += span.byte_count;
  }
  const double recompute_seconds = operation_count / self.operations_per_second;
  return recompute_seconds * remaining_token_count * step_seconds >=
         context_.min_saving_benefit * static_cast<double>(unsaved_byte_count);
}

// A write takes seconds, so it starts well before a node has to reclaim the memory.
bool WorkerJob::IsMemoryContended() const {
  const auto is_contended = [&](const NodeId& node) {
    return context_.view.IsReachable(node) &&
           ComputeFreeMemoryShare(context_.view.nodes.at(node), 0) < kMinFreeShareWithoutFiles;
  };
  return is_contended(context_.view.self) || is_contended(standbys_.GetFirstStandby());
}

// The file of a part of a span does not count, because a standby subscribes to the whole span.
void WorkerJob::FindSessionFiles() {
  for (SessionSpans::Span& span : session_.spans)
    span.has_file = session_.is_saved && files_.Contains(span.name);
}

// An owner that lacked the memory to keep a span fetches it back from its standby, one at a time,
// so that it has a file of it when that standby is lost.
void WorkerJob::RestoreMissingSpan() {
  const auto missing = std::ranges::find_if_not(session_.spans, &SessionSpans::Span::IsOnOwner);
  const NodeId standby = standbys_.GetFirstStandby();
  if (missing == session_.spans.end() || !session_.is_saved || !files_.IsWritable() ||
      missing - session_.spans.begin() >= standbys_.CountCopiedSpans()) {
    restoring_fetch_ = nullptr;
    return;
  }
  if (restoring_fetch_ && restoring_fetch_->span->name == missing->name &&
      restoring_fetch_->source == standby) {
    if (cache_.IsComplete(*restoring_fetch_->span))
      missing->pin = std::exchange(restoring_fetch_, nullptr)->span;
  } else if (ComputeFreeMemoryShare(context_.GetSelf(), missing->byte_count) > 0) {
    restoring_fetch_ = exchange_.StartFetch(
        {.span = cache_.PinSpan(missing->identity, origin_, missing->usable_end),
         .source = standby,
         .is_background = true,
         .order = {.priority = kRestorationPriority}});
  }
}

// The files have only the text of a filed document. So they name no document key, and only the
// erasure of a context tag erases them, not the deletion of a conversation about that document.
void WorkerJob::StoreContextIfRequested() {
  const std::string key = FindStoredContextKey(header_->context_tags());
  if (key.empty() || gateway_ != context_.view.self) return;
  const SpanOrigin origin{
      .response_id = key,
      .first_block_key = origin_.first_block_key,
      .plan = origin_.plan,
      .principal = origin_.principal,
      .prefix_keys = {header_->context_tags().begin(), header_->context_tags().end()}};
  std::vector<SpanFiles::Handle> handles;
  handles.reserve(session_.spans.size());
  for (const SessionSpans::Span& span : session_.spans)
    handles.push_back(files_.KeepSpan(span.identity, span.usable_end, origin));
  files_.StoreContext(key, std::move(handles));
}

// A stored context has its files, so it must not displace a conversation's context from memory.
void WorkerJob::MarkAsWholeContext(const CachedSpan& span) {
  if (FindStoredContextKey(header_->context_tags()).empty()) cache_.MarkAsWholeContext(span);
}

void WorkerJob::KeepSessionFiles() {
  session_.is_saved |= !session_.is_temporary && IsMemoryContended();
  // The decision is repeated only when the answer has grown by an eighth.
  if (!session_.is_saved && !session_.is_temporary && HasGenerated() &&
      CountTokens() >= next_saving_token_count_) {
    next_saving_token_count_ = CountTokens() + CountTokens() / 8 + 1;
    session_.is_saved = IsSessionWorthSaving();
  }
  while (session_.is_saved && file_handles_.size() < session_.spans.size()) {
    const SessionSpans::Span& span = session_.spans[file_handles_.size()];
    file_handles_.push_back(files_.KeepSpan(span.identity, span.usable_end, origin_));
  }
}

}  // namespace seqsplit
