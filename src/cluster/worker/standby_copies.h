#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/spans/span_exchange.h"

namespace seqsplit {

// The standby's end: fetches and pins the spans of other nodes' sessions while their owners renew
// them. A takeover reads them from the cache, or from their files if their memory was reclaimed.
class StandbyCopies {
 public:
  StandbyCopies(SessionContext& context, SpanCache& cache, SpanFiles& files, SpanExchange& exchange)
      : context_(context), cache_(cache), files_(files), exchange_(exchange) {}

  // Refuses a new copy unless the ledger, which `build_ledger` returns with it, has room for it. An
  // accepted copy grows until DropCopy.
  void HandleUpdate(const NodeId& owner, const wire::StandbyUpdate& update,
                    const std::function<MemoryLedger()>& build_ledger);
  void HandleTick();
  void RemoveDeletedResponses();
  // Makes the copies of a response that this node now owns spares, so that they reserve nothing.
  void MarkAsTakenOver(const std::string& response_id);
  // Returns the rank of this node's complete copy of the response, if it has one.
  std::optional<int> FindRank(const std::string& response_id) const;

  void AddToLedger(MemoryLedger& ledger) const;
  // Unpins the spans with a file of one first copy, or else those of one spare that is being
  // written. Returns false if there is none.
  bool ReleaseSavedSpans();
  // Drops one copy with `role` and tells its owner. Returns false if there is none.
  // It skips a copy whose only pins await their files, unless `includes_pending_writes`.
  bool DropCopy(MemoryRole role, bool includes_pending_writes = false);

 private:
  using CopyKey = std::pair<NodeId, uint64_t>;  // The owner and its copy ID.
  struct CopiedSpan {
    wire::SpanIdentity identity;
    int usable_end = 0;
    std::string file_name;            // Of its usable part.
    SpanExchange::FetchHandle fetch;  // Null if it has only a file, or waits for memory.
    SpanFiles::Handle file_handle;
    bool has_file = false;  // As of the owner's latest update.
    std::set<NodeId> lacking_sources;
  };
  struct Copy {
    Lease lease;
    SpanOrigin origin;
    std::vector<CopiedSpan> spans;
    size_t initial_span_count = 0;  // Later spans are the session's new blocks.
    MemoryRole role = MemoryRole::kStandby;
    // As in wire::StandbyUpdate.
    int rank = 0;
    bool is_in_prefill = false;
    bool is_saved = false;
    int64_t cache_bytes = 0;
    int64_t growth_bytes = 0;
  };

  void AddNewSpans(const wire::StandbyUpdate& update, Copy& copy) const;
  void KeepFiles(const wire::StandbyUpdate& update, Copy& copy);
  bool IsWrittenToDisk(const Copy& copy) const { return copy.is_saved && files_.IsWritable(); }
  bool IsSpareOnDisk(const Copy& copy) const {
    return copy.role == MemoryRole::kSpare && IsWrittenToDisk(copy);
  }
  int64_t CountUnsavedBytes(const Copy& copy) const;
  bool ShouldWaitForOtherCopies(const Copy& copy) const;
  void PauseFetches(Copy& copy);
  bool PinSpans(Copy& copy, const std::function<MemoryLedger()>& build_ledger);
  void LoadSavedSpans(Copy& copy, const std::function<MemoryLedger()>& build_ledger);
  bool StartFetches(const NodeId& owner, const wire::StandbyUpdate& update, Copy& copy);
  int CountCompleteSpans(const Copy& copy) const;
  bool HasInitialSpans(const Copy& copy) const;
  void RefuseCopy(const CopyKey& key);

  SessionContext& context_;
  SpanCache& cache_;
  SpanFiles& files_;
  SpanExchange& exchange_;
  std::map<CopyKey, Copy> copies_;
  Instant next_disk_review_time_ = Instant::min();
};

}  // namespace seqsplit
