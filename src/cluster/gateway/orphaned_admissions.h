#pragma once

#include <map>
#include <string>

#include "cluster/session_context.h"

namespace seqsplit {

// Returns a key that a request and its repetitions share, or an empty one if `header` has no
// idempotency key.
std::string ComputeRetryKey(const wire::ResponseHeader& header);

// The admitted requests of all gateways that have no first token yet. If such a gateway is lost,
// the client repeats its request through another node, where it must not be refused as a new one.
class OrphanedAdmissions {
 public:
  explicit OrphanedAdmissions(SessionContext& context) : context_(context) {}

  void HandleSummary(const NodeId& gateway, const wire::RequestSummary& summary);
  void HandleTick();

  // Returns true, once, if a gateway that is now unresponsive admitted a request with `retry_key`.
  bool TakeAdmission(const std::string& retry_key);

 private:
  struct Entry {
    NodeId gateway;
    Instant expiry_time;
  };

  SessionContext& context_;
  std::map<std::string, Entry> entries_;  // By retry key.
};

}  // namespace seqsplit
