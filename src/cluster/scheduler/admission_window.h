#pragma once

#include <deque>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "cluster/scheduler/request_table.h"

namespace seqsplit {

// Bounds the new requests that are between their first plan and their first token. The others wait
// unplanned, or are refused, by the rate at which first tokens were measured. So the costs that no
// prediction has, such as messages and commits, cannot accumulate. Soft state. See
// journal/admission-window.md.
class AdmissionWindow {
 public:
  struct Decision {
    RequestKey key;
    wire::PlanRequest request;  // Its deadline_us counts from now.
    bool has_slot = false;      // Otherwise its turn would come too late.
  };

  explicit AdmissionWindow(const SessionContext& context) : context_(context) {}

  // Returns true if the request has a slot. Otherwise it waits, and a later Decision has it.
  bool ClaimSlot(const RequestKey& key, const wire::PlanRequest& request);
  // For a refused request.
  void ReleaseSlot(const RequestKey& key) { slots_.erase(key); }
  // For a request that waits for another one's prefill. That time says nothing about the rate.
  void NoteDeferral(const RequestKey& key);
  void HandleLease(const RequestKey& key, const wire::RequestLease& lease);

  // Removes and returns the waiting requests that have a slot now, or that cannot be on time.
  std::vector<Decision> TakeDecisions();

 private:
  struct Slot {
    Instant start_time;
    Lease lease;
  };
  struct WaitingRequest {
    RequestKey key;
    wire::PlanRequest request;
    Instant deadline;
    Lease lease;
  };

  size_t CountSlots() const;
  // Returns the mean time between first tokens since the saturation's start, or a default deadline.
  Duration MeasureServiceInterval() const;

  const SessionContext& context_;
  std::map<RequestKey, Slot> slots_;
  std::list<WaitingRequest> waiting_requests_;    // In the order of arrival.
  std::optional<Instant> saturation_start_time_;  // Kept until half of the slots are unused.
  std::deque<Instant> completion_times_;          // Of the last default deadline.
};

}  // namespace seqsplit
