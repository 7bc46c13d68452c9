#include "cluster/worker/standby_copies.h"

#include <algorithm>
#include <array>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

#include "cluster/spans/span_identity.h"
#include "cluster/worker/session_spans.h"

namespace seqsplit {
namespace {

// A session's newest blocks keep a ready copy current. Summaries are next, because a byte of them
// saves more recomputation than a byte of rows. The rows of a prefill precede them, because no
// other node has those. Spare copies are last, one session after another,
// and those of the sessions with the fewest copies first. A copy that moves counts as a first
// spare.
SendOrder GetCopyOrder(bool is_initial, const wire::StandbyUpdate& update,
                       const wire::SpanIdentity& span) {
  if (!is_initial) return {.priority = 0};
  const int rank = update.replaces_standby() ? 1 : update.rank();
  if (rank > 0) return {.priority = int64_t{2} + rank};
  return {.priority =
              DecodeSpan(span).kind == ContextKind::kRows && !update.is_in_prefill() ? 2 : 1};
}

// Returns how many more bytes the node gives to spans that it could do without.
int64_t CountSpareBytes(const MemoryLedger& ledger) {
  return static_cast<int64_t>((1 - kMinFreeShareForNewSpare) *
                              static_cast<double>(ledger.GetBudgetBytes())) -
         ledger.CountBytes(MemoryRole::kSpare);
}

// A saved copy that this node could not take over still spares another node the recomputation.
bool HasRoomForCopy(const MemoryLedger& ledger, MemoryRole role, bool is_saved) {
  if (role == MemoryRole::kStandby)
    return ledger.CountReservedBytes() <= ledger.GetBudgetBytes() &&
           (is_saved || ledger.CanTakeOverSessions());
  return CountSpareBytes(ledger) >= 0;
}

}  // namespace

void StandbyCopies::HandleUpdate(const NodeId& owner, const wire::StandbyUpdate& update,
                                 const std::function<MemoryLedger()>& build_ledger) {
  const CopyKey key(owner, update.copy_id());
  if (update.has_ended()) {
    copies_.erase(key);
    return;
  }
  Copy& copy = copies_.try_emplace(key, Copy{Lease(context_)}).first->second;
  copy.lease.Renew();
  copy.role = update.rank() == 0 ? MemoryRole::kStandby : MemoryRole::kSpare;
  copy.rank = update.rank();
  copy.is_in_prefill = update.is_in_prefill();
  copy.cache_bytes = update.cache_bytes();
  copy.growth_bytes = update.growth_bytes();
  if (update.has_plan()) {
    copy.origin = {
        update.response_id(),  update.first_block_key(),
        update.plan(),         update.principal(),
        update.document_key(), {update.prefix_keys().begin(), update.prefix_keys().end()},
        update.is_unstored()};
    copy.initial_span_count = update.spans_size();
  }
  if (context_.is_deleted(copy.origin.response_id, copy.origin.principal)) return RefuseCopy(key);
  const bool is_new = copy.spans.empty();
  // A copy that moves takes memory on two nodes, so it waits until it has the link to itself.
  if (is_new && update.replaces_standby() && std::ranges::any_of(copies_, [&](const auto& entry) {
        return entry.first != key && entry.second.rank == 0 && !HasInitialSpans(entry.second);
      })) {
    return RefuseCopy(key);
  }
  AddNewSpans(update, copy);
  KeepFiles(update, copy);
  const bool is_waiting = ShouldWaitForOtherCopies(copy);
  if (IsSpareOnDisk(copy)) {
    if (!HasInitialSpans(copy) && !files_.HasRoomForSpares(CountUnsavedBytes(copy)))
      return RefuseCopy(key);
    if (!is_waiting && !PinSpans(copy, build_ledger)) return RefuseCopy(key);
  } else if (!PinSpans(copy, build_ledger) ||
             (is_new && !HasRoomForCopy(build_ledger(), copy.role, IsWrittenToDisk(copy)))) {
    return RefuseCopy(key);
  }
  if (copy.role == MemoryRole::kStandby) LoadSavedSpans(copy, build_ledger);
  if (is_waiting) {
    PauseFetches(copy);
  } else if (!StartFetches(owner, update, copy)) {
    return RefuseCopy(key);
  }

  wire::StandbyStatus& status = *context_.AddMessage(owner).mutable_standby_status();
  status.set_copy_id(update.copy_id());
  status.set_known_span_count(static_cast<int>(copy.spans.size()));
  status.set_complete_span_count(CountCompleteSpans(copy));
}

void StandbyCopies::AddNewSpans(const wire::StandbyUpdate& update, Copy& copy) const {
  if (update.spans().empty()) return;
  const Plan plan = DecodePlan(copy.origin.plan);
  const ModelShape& model = context_.GetModel();
  const bool is_valid =
      plan.model_hash == model.model_hash && !plan.slices.empty() &&
      ValidatePlan(plan, plan.slices.back().end, model.layer_count * model.kv_head_count);
  for (int64_t index = std::ssize(copy.spans) - update.first_span_index();
       is_valid && index >= 0 && index < update.spans_size(); ++index) {
    const wire::SpanIdentity& identity = update.spans(static_cast<int>(index));
    const int usable_end = index < update.usable_ends_size()
                               ? update.usable_ends(static_cast<int>(index))
                               : identity.range().end();
    copy.spans.push_back({identity, usable_end, ComputeSpanName(CutSpan(identity, usable_end))});
  }
}

void StandbyCopies::KeepFiles(const wire::StandbyUpdate& update, Copy& copy) {
  copy.is_saved |= update.is_saved();
  if (update.is_temporary()) return;
  for (CopiedSpan& span : copy.spans) {
    span.has_file = files_.Contains(span.file_name);
    if (!span.file_handle && (copy.is_saved || span.has_file))
      span.file_handle = files_.KeepSpan(span.identity, span.usable_end, copy.origin);
    if (span.has_file && copy.rank > 0) span.fetch = nullptr;
  }
}

int64_t StandbyCopies::CountUnsavedBytes(const Copy& copy) const {
  const Plan plan = DecodePlan(copy.origin.plan);
  int64_t byte_count = 0;
  for (const CopiedSpan& span : copy.spans) {
    if (!span.has_file)
      byte_count += context_.planner.CountSpanBytes(plan, DecodeSpan(span.identity));
  }
  return byte_count;
}

// Priorities order only one source's transfers. So that this node's downlink serves first copies
// before spares, and one spare after another, the later ones fetch nothing.
bool StandbyCopies::ShouldWaitForOtherCopies(const Copy& copy) const {
  if (copy.rank == 0 || HasInitialSpans(copy)) return false;
  const auto has_started = [](const Copy& spare) {
    return std::ranges::any_of(spare.spans,
                               [](const CopiedSpan& span) { return span.fetch != nullptr; });
  };
  return std::ranges::any_of(std::views::values(copies_), [&](const Copy& other) {
    return !other.is_in_prefill && !HasInitialSpans(other) &&
           (other.role == MemoryRole::kStandby || (has_started(other) && !has_started(copy)));
  });
}

void StandbyCopies::PauseFetches(Copy& copy) {
  for (CopiedSpan& span : copy.spans) {
    if (!span.fetch || span.fetch->source == context_.view.self) continue;
    span.fetch = exchange_.StartFetch(
        {.span = span.fetch->span, .source = context_.view.self, .is_background = true});
  }
}

// A span with a file needs no memory until a takeover, and is pinned again if that file is lost. So
// a copy that is written to disk can pass through the free memory in parts. Returns false if not
// even one of its spans fits.
bool StandbyCopies::PinSpans(Copy& copy, const std::function<MemoryLedger()>& build_ledger) {
  std::optional<int64_t> free_bytes;
  bool is_in_progress = false;
  bool is_deferred = false;
  for (size_t index = 0; index < copy.spans.size(); ++index) {
    CopiedSpan& span = copy.spans[index];
    if (span.has_file) continue;
    if (!span.fetch) {
      SpanPin pin = cache_.PinSpan(span.identity, copy.origin, span.usable_end);
      if (index < copy.initial_span_count && IsWrittenToDisk(copy)) {
        if (!free_bytes) free_bytes = build_ledger().CountFreeBytes();
        if (pin->complete_byte_count > *free_bytes && !cache_.IsComplete(*pin)) {
          is_deferred = true;
          continue;
        }
        *free_bytes -= pin->complete_byte_count;
      }
      // A fetch from this node subscribes to nothing.
      span.fetch = exchange_.StartFetch(
          {.span = std::move(pin), .source = context_.view.self, .is_background = true});
    }
    is_in_progress = true;
  }
  return is_in_progress || !is_deferred;
}

// After a restart the memory is free, and a takeover from it does not wait for the disk.
void StandbyCopies::LoadSavedSpans(Copy& copy, const std::function<MemoryLedger()>& build_ledger) {
  std::optional<int64_t> spare_bytes;
  for (CopiedSpan& span : copy.spans) {
    if (span.fetch || !span.has_file) continue;
    if (!spare_bytes) spare_bytes = CountSpareBytes(build_ledger());
    const wire::SpanFileMetadata& file = *files_.FindFile(span.file_name);
    *spare_bytes -= file.byte_count();
    if (*spare_bytes < 0) return;
    span.fetch = exchange_.StartFetch({.span = cache_.PinSpan(file.identity(), copy.origin),
                                       .source = context_.view.self,
                                       .is_background = true});
  }
}

// The sources and the order change when the session loses another standby. Returns false if a span
// has no source left.
bool StandbyCopies::StartFetches(const NodeId& owner, const wire::StandbyUpdate& update,
                                 Copy& copy) {
  for (size_t index = 0; index < copy.spans.size(); ++index) {
    CopiedSpan& copied = copy.spans[index];
    if (!copied.fetch) continue;
    if (update.is_in_prefill() && DecodeSpan(copied.identity).kind != ContextKind::kRows) continue;
    const SpanPin span = copied.fetch->span;
    if (update.has_owner_released_spans()) cache_.MarkAsWholeContext(*span);
    if (cache_.IsComplete(*span)) continue;
    if (exchange_.IsAbsent(copied.fetch)) copied.lacking_sources.insert(copied.fetch->source);
    const bool is_initial = index < copy.initial_span_count;
    const auto span_source = update.span_sources().find(static_cast<int>(index));
    const std::array sources{
        span_source != update.span_sources().end() ? span_source->second : NodeId(),
        is_initial ? update.source() : owner, owner};
    const auto source = std::ranges::find_if(sources, [&](const NodeId& node) {
      return (node == owner || context_.view.IsReachable(node)) && node != context_.view.self &&
             !copied.lacking_sources.contains(node);
    });
    if (source == sources.end()) return false;
    copied.fetch =
        exchange_.StartFetch({.span = span,
                              .source = *source,
                              .is_background = true,
                              .order = GetCopyOrder(is_initial, update, span->identity)});
  }
  return true;
}

bool StandbyCopies::HasInitialSpans(const Copy& copy) const {
  return std::cmp_greater_equal(CountCompleteSpans(copy), copy.initial_span_count);
}

// New blocks are copied first, and must not count in place of a large initial span.
int StandbyCopies::CountCompleteSpans(const Copy& copy) const {
  const auto incomplete = std::ranges::find_if_not(copy.spans, [&](const CopiedSpan& span) {
    return span.has_file || (span.fetch && cache_.IsComplete(*span.fetch->span));
  });
  return static_cast<int>(incomplete - copy.spans.begin());
}

void StandbyCopies::RefuseCopy(const CopyKey& key) {
  wire::StandbyStatus& status = *context_.AddMessage(key.first).mutable_standby_status();
  status.set_copy_id(key.second);
  status.set_is_refused(true);
  copies_.erase(copies_.find(key));
}

void StandbyCopies::HandleTick() {
  std::erase_if(copies_, [](const auto& entry) { return entry.second.lease.HasExpired(); });
  if (context_.GetTime() < next_disk_review_time_ || files_.HasRoomForSpares(0)) return;
  // The kept files are counted again before the next spare is dropped.
  next_disk_review_time_ = context_.GetTime() + context_.timing.renewal_interval;
  const auto last = std::ranges::max_element(
      copies_, {}, [](const auto& entry) { return entry.second.is_saved ? entry.second.rank : 0; });
  if (last != copies_.end() && last->second.is_saved && last->second.rank > 0)
    RefuseCopy(last->first);
}

std::optional<int> StandbyCopies::FindRank(const std::string& response_id) const {
  for (const auto& [key, copy] : copies_) {
    if (copy.origin.response_id == response_id && HasInitialSpans(copy)) return copy.rank;
  }
  return std::nullopt;
}

void StandbyCopies::RemoveDeletedResponses() {
  std::erase_if(copies_, [&](const auto& entry) {
    return context_.is_deleted(entry.second.origin.response_id, entry.second.origin.principal);
  });
}

void StandbyCopies::MarkAsTakenOver(const std::string& response_id) {
  for (auto& [key, copy] : copies_) {
    if (copy.origin.response_id == response_id) copy.role = MemoryRole::kSpare;
  }
}

void StandbyCopies::AddToLedger(MemoryLedger& ledger) const {
  for (const auto& [key, copy] : copies_) {
    for (const CopiedSpan& span : copy.spans) {
      if (!span.fetch) continue;
      const MemoryRole role =
          span.has_file ? std::min(copy.role, MemoryRole::kSavedCopy) : copy.role;
      ledger.AddSpan(IsSpareOnDisk(copy) ? MemoryRole::kSavedCopy : role, span.fetch->span);
    }
    if (copy.role != MemoryRole::kStandby) continue;
    if (!IsWrittenToDisk(copy)) ledger.AddGrowthBytes(copy.growth_bytes);
    ledger.AddTakeoverBytes(key.first, copy.cache_bytes);
  }
}

bool StandbyCopies::ReleaseSavedSpans() {
  for (const bool releases_spare : {false, true}) {
    for (auto& [key, copy] : copies_) {
      bool has_released = false;
      for (CopiedSpan& span : copy.spans) {
        if (releases_spare ? IsSpareOnDisk(copy) : span.has_file)
          has_released |= std::exchange(span.fetch, nullptr) != nullptr;
      }
      if (has_released) return true;
    }
  }
  return false;
}

// The copies of a silent owner go last, because their takeovers are about to start. Unfinished
// copies go first, and then large ones, so that the fewest sessions lose their standby.
bool StandbyCopies::DropCopy(MemoryRole role, bool includes_pending_writes) {
  const auto holds_memory = [&](const Copy& copy) {
    const auto is_pinned = [](const CopiedSpan& span) { return span.fetch != nullptr; };
    // The last pins of such a copy end when their spans are written.
    const bool is_on_disk =
        !includes_pending_writes && role == MemoryRole::kStandby && IsWrittenToDisk(copy) &&
        std::ranges::none_of(copy.spans | std::views::take(copy.initial_span_count), is_pinned);
    return copy.role == role && !is_on_disk && !IsSpareOnDisk(copy) &&
           std::ranges::any_of(copy.spans, is_pinned);
  };
  const auto dropped = std::ranges::min_element(copies_, {}, [&](const auto& entry) {
    const auto& [key, copy] = entry;
    return std::tuple(!holds_memory(copy), !context_.view.IsResponsive(key.first),
                      HasInitialSpans(copy), -copy.cache_bytes);
  });
  if (dropped == copies_.end() || !holds_memory(dropped->second)) return false;
  if (role == MemoryRole::kStandby) {
    context_.AddLogEntry(LogEntry::Level::kWarning,
                         "the standby copy of response {} is dropped: streams need its memory",
                         dropped->second.origin.response_id);
  }
  RefuseCopy(dropped->first);
  return true;
}

}  // namespace seqsplit
