#include "cluster/replication/repair_backlog.h"

#include <utility>

namespace seqsplit {
namespace {

// Nodes that connect within this time of each other cause no repair.
constexpr Duration kStartDelay = std::chrono::milliseconds(500);
constexpr Duration kTakeoverTimeout = std::chrono::seconds(2);
constexpr int kMaxDroppedSlotCount = 1000;  // Then the backlog pauses for a tick.

}  // namespace

RepairBacklog::RepairBacklog(Instant now)
    : resume_time_(now + kStartDelay), takeover_time_(resume_time_ + kTakeoverTimeout) {}

void RepairBacklog::AddSlot(Priority priority, SummarySlot slot, Instant now) {
  PostponeTakeover(now);
  if (priority == Priority::kDeferred) {
    ++deferred_count_;
  } else {
    queues_[std::to_underlying(priority)].push_back(slot);
  }
}

std::optional<SummarySlot> RepairBacklog::TakeSlot(
    Instant now, const std::function<bool(SummarySlot)>& needs_repair) {
  if (now < resume_time_) return std::nullopt;
  int dropped_count = 0;
  for (std::deque<SummarySlot>& queue : queues_) {
    for (; !queue.empty() && dropped_count < kMaxDroppedSlotCount; ++dropped_count) {
      const SummarySlot slot = queue.front();
      const bool is_needed = needs_repair(slot);
      if (is_needed && &queue == &queues_.back() && now < takeover_time_) break;
      queue.pop_front();
      PostponeTakeover(now);
      if (is_needed) return slot;
    }
  }
  resume_time_ = now + kTickInterval;
  return std::nullopt;
}

int RepairBacklog::CountRecords() const {
  size_t count = deferred_count_;
  for (const std::deque<SummarySlot>& queue : queues_) count += queue.size();
  return static_cast<int>(count);
}

void RepairBacklog::PostponeTakeover(Instant now) {
  if (now < takeover_time_) takeover_time_ = std::max(takeover_time_, now + kTakeoverTimeout);
}

}  // namespace seqsplit
