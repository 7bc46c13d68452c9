#pragma once

// A worker whose parent runs release 0.3.0 cannot compute under the block keys of a PrivateTag.

#include "cluster/context_tags.h"
#include "cluster/earlier_release.h"
#include "cluster/session_context.h"

namespace seqsplit {

// Gives a new request the block keys of release 0.3.0 while there is such a worker, because the
// request can need its memory.
inline void RemoveUnsupportedPrivateTag(const ClusterView& view, wire::ResponseHeader& header) {
  if (!HasWorkerOfEarlierParent(view)) return;
  auto& tags = *header.mutable_context_tags();
  const auto tag = std::ranges::find_if(
      tags, [](const std::string& text) { return text.starts_with(kPrivateTagPrefix); });
  if (tag != tags.end()) tags.erase(tag);
}

// A header keeps its PrivateTag if such a worker connects after the request's admission.
inline bool CanPlanOnWorkers(const SessionContext& context, const wire::ResponseHeader& header) {
  return context.may_use_workers(header) &&
         !(FindPrivateTag(header.context_tags()) && HasWorkerOfEarlierParent(context.view));
}

}  // namespace seqsplit
