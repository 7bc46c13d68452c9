#pragma once

#include <memory>

#include "cluster/spans/span_cache.h"

namespace seqsplit {

// A consumer's request for the chunks of a span.
struct SpanFetch {
  SpanPin span;
  NodeId source;
  bool is_background = false;
  SendOrder order;        // The source adds each chunk's layer.
  bool can_wait = false;  // The source may pause it; see QueuedPrefill.
};

// Keeps a fetch active, and its span pinned.
using SpanFetchHandle = std::shared_ptr<const SpanFetch>;

}  // namespace seqsplit
