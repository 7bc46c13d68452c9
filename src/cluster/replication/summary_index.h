#pragma once

#include <functional>
#include <optional>
#include <string>

#include "cluster/replication/packed_summaries.h"
#include "cluster/replication/sorted_blocks.h"

namespace seqsplit {

// Finds some of the summaries of a PackedSummaries: by response ID, by principal, and among a
// principal's by idempotency key, prompt key, first message or conversation. A released summary
// without an idempotency key is found only by its ID.
class SummaryIndex {
 public:
  using Visitor = std::function<bool(const wire::RecordSummary&)>;

  // `summaries` must outlive the index.
  explicit SummaryIndex(PackedSummaries& summaries) : summaries_(summaries) {}

  // These two index existing slots in bulk, before any other call.
  void StageSlot(SummarySlot slot, const wire::RecordSummary& summary);
  void IndexStagedSlots();

  // Replaces any summary with the same ID.
  void Put(const wire::RecordSummary& summary);
  // Returns false if the index lacks the ID.
  bool Erase(const std::string& response_id);

  size_t size() const { return size_; }
  bool Contains(const std::string& response_id) const { return FindSlot(response_id).has_value(); }
  std::optional<wire::RecordSummary> Find(const std::string& response_id) const;
  // Requires that the index has the ID.
  wire::RecordSummary GetSummary(const std::string& response_id) const;
  // Returns the summary with the least ID that is greater than `response_id`.
  std::optional<wire::RecordSummary> FindNext(const std::string& response_id) const;
  // Returns the slots of up to `max_count` summaries from that one on.
  std::vector<SummarySlot> ListNextSlots(const std::string& response_id, size_t max_count) const;

  // Visits the matches from the cursor of `request` on, newest first, while `visit` returns true.
  void VisitMatches(const wire::ListRequest& request, const Visitor& visit) const;
  // The same for the records of one conversation, and for others after a hash collision.
  void VisitConversation(const std::string& principal, uint64_t conversation_hash,
                         const Visitor& visit) const;

 private:
  struct IdEntry {
    uint32_t prefix = 0;  // Orders most IDs without a read of their slots.
    SummarySlot slot = 0;
  };

  struct QueryEntry {
    auto operator<=>(const QueryEntry&) const = default;

    uint32_t hash = 0;
    SummarySlot slot = 0;
  };

  auto MakeIdPredicate(const std::string& response_id) const;
  auto MakeQueryPredicate(uint32_t hash, int64_t unix_ms, const std::string& response_id) const;
  std::optional<SummarySlot> FindSlot(const std::string& response_id) const;
  void VisitCandidates(const wire::ListRequest& request, const Visitor& visit) const;

  PackedSummaries& summaries_;
  size_t size_ = 0;
  SortedBlocks<IdEntry> id_entries_;        // By response ID.
  SortedBlocks<QueryEntry> query_entries_;  // By hash, creation time and response ID.
  std::vector<IdEntry> staged_id_entries_;
  std::vector<QueryEntry> staged_query_entries_;
};

}  // namespace seqsplit
