#pragma once

#include <algorithm>
#include <vector>

#include "cluster/spans/span_cache.h"

namespace seqsplit {

// A node takes a spare copy only if this share of its memory budget stays free.
inline constexpr double kMinFreeShareForNewSpare = 0.4;

// What a session's owner tells its standbys.
struct SessionSpans {
  struct Span {
    wire::SpanIdentity identity;
    std::string name;
    SpanPin pin;  // Null if the owner has released its memory.
    int64_t byte_count = 0;
    int usable_end = 0;
    NodeId other_holder;    // As of the placement. May be empty.
    bool has_file = false;  // On the owner's disk.
    bool is_input = false;  // The task attends from its chunks, so it is never released.

    bool IsOnOwner() const { return pin || has_file; }
  };

  // The generating task's inputs and outputs. It only ever grows.
  std::vector<Span> spans;
  double takeover_operation_count = 0;  // With a replay of half a block.
  bool has_long_rebuild = false;  // Its nodes need over the default deadline to compute its prompt.
  // These are as in wire::StandbyUpdate.
  bool is_in_prefill = false;
  int64_t cache_bytes = 0;
  int64_t growth_bytes = 0;
  bool is_saved = false;
  bool is_temporary = false;

  void AddSpan(const SpanPin& span) {
    spans.push_back({span->identity, span->name, span, span->complete_byte_count,
                     span->identity.range().end()});
  }
  bool HasReleasedSpans() const {
    return std::ranges::any_of(spans, [](const Span& span) { return !span.pin; });
  }
  bool IsOnOwner() const { return std::ranges::all_of(spans, &Span::IsOnOwner); }
  // Returns what a standby reserves.
  int64_t CountCopyBytes() const {
    int64_t byte_count = growth_bytes;
    for (const Span& span : spans) byte_count += span.byte_count;
    return byte_count;
  }
};

}  // namespace seqsplit
