#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/lease.h"

namespace seqsplit {

using RequestKey = std::pair<NodeId, uint64_t>;  // The gateway and its request number.

// The requests of all gateways that concern a scheduler. Soft state, which every node keeps.
class RequestTable {
 public:
  struct KeyClaim {
    enum class Outcome : uint8_t {
      kGranted,
      kInherited,  // Granted, with the admission of a request whose gateway was lost.
      kDuplicate,  // Another request has the key.
    };
    Outcome outcome = Outcome::kGranted;
    std::string response_id;  // Of that request, once it has a record.
  };

  explicit RequestTable(const SessionContext& context) : context_(context) {}

  // Adds or renews the entry. Returns true if it is new. Methods that take a key require the entry.
  bool NotePlanRequest(const RequestKey& key);
  void HandleLease(const NodeId& gateway, const wire::RequestLease& lease);
  void HandleTick();

  // Gives the request's retry_key, if it has one, to one request at a time.
  KeyClaim ClaimRetryKey(const RequestKey& key, const wire::PlanRequest& request);

  bool HasInterruptedStream() const;

  // Queues the request behind those of its class and earlier ones, for at most `max_wait`. It keeps
  // an earlier position.
  void StartWaiting(const RequestKey& key, wire::WorkClass work_class, Duration max_wait);
  void StopWaiting(const RequestKey& key) { entries_.at(key).wait.reset(); }
  // True if the request waits, can wait longer, and is not the first in the queue.
  bool IsWaitingBehindOthers(const RequestKey& key) const;

 private:
  struct Wait {
    std::pair<wire::WorkClass, Instant> position;  // With the start of the wait.
    Instant end_time;
  };
  struct Entry {
    Lease lease;
    uint64_t gateway_incarnation = 0;
    wire::RequestLease request;
    std::optional<Wait> wait;
  };

  bool IsGatewayAlive(const NodeId& gateway, const Entry& entry) const;

  const SessionContext& context_;
  std::map<RequestKey, Entry> entries_;
};

}  // namespace seqsplit
