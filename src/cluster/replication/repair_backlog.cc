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
  const auto pop_slot = [&](std::deque<SummarySlot>& queue) {
    const SummarySlot slot = queue.front();
    queue.pop_front();
    PostponeTakeover(now);
    ++dropped_count;
    return slot;
  };
  // The other holders repair in the same order, so this keeps the count of records accurate.
  std::deque<SummarySlot>& delegated = queues_.back();
  while (!delegated.empty() && dropped_count < kMaxDroppedSlotCount / 2 &&
         !needs_repair(delegated.front())) {
    pop_slot(delegated);
  }
  for (std::deque<SummarySlot>& queue : queues_) {
    if (&queue == &delegated && now < takeover_time_) break;
    while (!queue.empty() && dropped_count < kMaxDroppedSlotCount) {
      if (const SummarySlot slot = pop_slot(queue); needs_repair(slot)) return slot;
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
