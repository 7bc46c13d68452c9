#include "cluster/scheduler/admission_window.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/planner/node_capacity.h"

namespace seqsplit {
namespace {

// A node computes one prefill at a time. The other slots keep it busy during messages and commits.
constexpr size_t kSlotsPerNode = 4;

}  // namespace

size_t AdmissionWindow::CountSlots() const {
  const auto node_count =
      std::ranges::count_if(std::views::values(context_.view.nodes), &NodeView::AcceptsTasks);
  return kSlotsPerNode * std::max<size_t>(node_count, 1);
}

bool AdmissionWindow::ClaimSlot(const RequestKey& key, const wire::PlanRequest& request) {
  const Instant now = context_.GetTime();
  if (slots_.contains(key) || (waiting_requests_.empty() && slots_.size() < CountSlots())) {
    slots_.try_emplace(key, Slot{now, Lease(context_)}).first->second.lease.Renew();
    return true;
  }
  auto waiting = std::ranges::find(waiting_requests_, key, &WaitingRequest::key);
  if (waiting == waiting_requests_.end()) {
    waiting = waiting_requests_.insert(
        waiting, {key, {}, now + Duration(request.deadline_us()), Lease(context_)});
  }
  waiting->request = request;
  waiting->lease.Renew();
  return false;
}

void AdmissionWindow::NoteDeferral(const RequestKey& key) {
  if (!slots_.contains(key)) return;
  for (auto& [slot_key, slot] : slots_) slot.start_time = context_.GetTime();
  saturation_start_time_.reset();
}

void AdmissionWindow::HandleLease(const RequestKey& key, const wire::RequestLease& lease) {
  // It has ended, or another scheduler has admitted it.
  std::erase_if(waiting_requests_, [&](const WaitingRequest& entry) { return entry.key == key; });
  const auto slot = slots_.find(key);
  if (slot == slots_.end()) return;
  if (lease.state() != wire::RequestLease::STATE_RELEASED) return slot->second.lease.Renew();
  slots_.erase(slot);
  if (lease.proposal_id() != 0) completion_times_.push_back(context_.GetTime());
}

Duration AdmissionWindow::MeasureServiceInterval() const {
  const Instant now = context_.GetTime();
  const Instant start_time = std::max(*saturation_start_time_, now - context_.default_deadline);
  const auto completion_count = std::ranges::count_if(
      completion_times_, [&](const Instant time) { return time >= start_time; });
  // The first requests can end together, so until then each counts as half done.
  const int64_t first_count = std::max(static_cast<int64_t>(CountSlots()), completion_count);
  return 2 * (now - start_time) / (completion_count + first_count);
}

std::vector<AdmissionWindow::Decision> AdmissionWindow::TakeDecisions() {
  const Instant now = context_.GetTime();
  std::erase_if(slots_, [](const auto& entry) { return entry.second.lease.HasExpired(); });
  std::erase_if(waiting_requests_, [](const auto& entry) { return entry.lease.HasExpired(); });
  while (!completion_times_.empty() && completion_times_.front() < now - context_.default_deadline)
    completion_times_.pop_front();
  const size_t slot_count = CountSlots();
  if (waiting_requests_.empty()) {
    if (slots_.size() <= slot_count / 2) saturation_start_time_.reset();
    return {};
  }
  if (!saturation_start_time_) {
    saturation_start_time_ = now;
    for (const auto& [key, slot] : slots_)
      saturation_start_time_ = std::min(*saturation_start_time_, slot.start_time);
  }
  const Duration interval = ScaleDuration(MeasureServiceInterval(), kMinMarginFactor);
  std::vector<Decision> decisions;
  auto ahead_count = static_cast<int64_t>(slots_.size());
  for (auto waiting = waiting_requests_.begin(); waiting != waiting_requests_.end();) {
    const bool is_on_time = now + (ahead_count + 1) * interval <= waiting->deadline;
    ahead_count += is_on_time ? 1 : 0;
    if (is_on_time && slots_.size() >= slot_count) {
      ++waiting;
      continue;
    }
    if (is_on_time) slots_.try_emplace(waiting->key, Slot{now, Lease(context_)});
    waiting->request.set_deadline_us((waiting->deadline - now).count());
    decisions.push_back({waiting->key, std::move(waiting->request), is_on_time});
    waiting = waiting_requests_.erase(waiting);
  }
  return decisions;
}

}  // namespace seqsplit
