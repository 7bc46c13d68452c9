#pragma once

#include <map>
#include <utility>
#include <vector>

#include "cluster/lease.h"
#include "cluster/spans/memory_ledger.h"

namespace seqsplit {

// The spans that this node has computed for sessions whose first standby is not ready yet. Until
// then they are the only copy beside the owner's. Their gateway renews them.
class KeptOutputs {
 public:
  using JobKey = std::pair<NodeId, uint64_t>;  // The gateway and its job ID.

  explicit KeptOutputs(SessionContext& context) : context_(context) {}

  void AddSpans(const JobKey& key, std::vector<SpanPin> spans) {
    entries_.try_emplace(key, Entry{Lease(context_), std::move(spans)});
  }
  void RenewLease(const JobKey& key) {
    if (const auto found = entries_.find(key); found != entries_.end()) found->second.lease.Renew();
  }
  void RemoveSpans(const JobKey& key) { entries_.erase(key); }
  void HandleTick() {
    std::erase_if(entries_, [](const auto& entry) { return entry.second.lease.HasExpired(); });
  }

  void AddToLedger(MemoryLedger& ledger) const {
    for (const auto& [key, entry] : entries_) {
      for (const SpanPin& span : entry.spans) ledger.AddSpan(MemoryRole::kSavedCopy, span);
    }
  }
  // Unpins the spans of one job. Returns false if there is none.
  bool ReleaseSpans() {
    if (entries_.empty()) return false;
    entries_.erase(entries_.begin());
    return true;
  }

 private:
  struct Entry {
    Lease lease;
    std::vector<SpanPin> spans;
  };

  SessionContext& context_;
  std::map<JobKey, Entry> entries_;
};

}  // namespace seqsplit
