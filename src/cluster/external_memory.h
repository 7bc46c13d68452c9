#pragma once

#include <cstdint>

namespace seqsplit {

// The part of a node's memory budget that is held outside of its core.
struct ExternalMemory {
  // It only makes the node faster, so no request or standby is refused for it. Its holders free
  // what exceeds its limit.
  int64_t optional_bytes = 0;
  int64_t request_bytes = 0;  // Of the requests at this gateway. It is reserved.

  bool operator==(const ExternalMemory&) const = default;
};

}  // namespace seqsplit
