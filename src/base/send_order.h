#pragma once

#include <compare>
#include <cstdint>

namespace seqsplit {

// The position of a bulk message in the queue to its peer. The lowest is sent first, and equal
// ones keep their order.
struct SendOrder {
  int64_t priority = 0;  // Of the task that needs the message, as in StartTask.
  int layer = 0;
  // That task's first token. Every later task waits for an earlier one's next layer.
  int position = 0;

  auto operator<=>(const SendOrder&) const = default;
};

}  // namespace seqsplit
