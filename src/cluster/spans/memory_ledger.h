#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <utility>

#include "cluster/external_memory.h"
#include "cluster/spans/span_cache.h"

namespace seqsplit {

// Why a node holds memory, in the order in which it gives that memory up. Unpinned spans have no
// role: they fill what the roles leave of the budget.
enum class MemoryRole : uint8_t {
  kDecodedContext,  // The decoded form of a stream's inputs; see KeepDecodedContext.
  kSpare,           // A session's second or third standby copy.
  kDuplicate,       // A span whose rows are in an owner's cache, and that a file or a standby has.
  kSavedCopy,       // A span of a first standby copy, of which this node has a file.
  kOptional,        // ExternalMemory::optional_bytes.
  // Later roles are reserved: only an admitted stream reclaims them, never a new request.
  kStandby,  // A first standby copy; the owner's spans until that has them; a head server.
  kPrefill,  // The spans and buffers of a request before its first token.
  kStream,   // An owner's inputs and own rows, and the spans and buffers of a recovery.
};

// A snapshot of everything that holds a node's memory. A span counts once, at its complete size,
// under the latest role that any holder gives it. See journal/memory-ledger.md.
class MemoryLedger {
 public:
  explicit MemoryLedger(int64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  // Ignores a null `span`.
  void AddSpan(MemoryRole role, const SpanPin& span);
  void AddEngineBytes(MemoryRole role, int64_t byte_count);
  // Adds memory for the next answer tokens. It is reserved, but other roles use it until then.
  void AddGrowthBytes(int64_t byte_count) { growth_bytes_ += byte_count; }
  // These three are as in SessionMemory. A span that several sessions share counts once.
  void AddFinalSpan(const SpanPin& span) {
    if (final_spans_.insert(span.get()).second) AddFinalBytes(span->complete_byte_count);
  }
  void AddFinalBytes(int64_t byte_count) { sessions_.final_bytes += byte_count; }
  void AddTakeoverBytes(const NodeId& owner, int64_t byte_count) {
    sessions_.takeover_bytes[owner] += byte_count;
  }

  int64_t GetBudgetBytes() const { return budget_bytes_; }
  // Returns the bytes of `first_role` and the later roles.
  int64_t CountBytes(MemoryRole first_role = MemoryRole::kDecodedContext) const;
  int64_t CountReservedBytes() const { return CountBytes(MemoryRole::kStandby) + growth_bytes_; }
  int64_t CountFreeBytes() const { return budget_bytes_ - CountReservedBytes(); }
  // Returns what the engine leaves of the budget for pinned and unpinned spans.
  int64_t GetSpanLimitBytes() const { return budget_bytes_ - engine_bytes_; }
  // Returns the budget that no reservation or takeover needs.
  int64_t CountUnneededBytes() const;
  SessionMemory GetSessionMemory() const;

  bool FitsBudget(MemoryRole first_role = MemoryRole::kDecodedContext) const {
    return CountBytes(first_role) <= budget_bytes_;
  }
  // True if the node can take over the sessions of any one owner, by reclaiming the earlier roles.
  bool CanTakeOverSessions() const {
    return CountBytes(MemoryRole::kStream) + sessions_.GetMaxTakeoverBytes() <= budget_bytes_;
  }
  // True if every answer of the node's sessions can reach its limit in the same way.
  bool CanFinishAnswers() const { return sessions_.final_bytes <= budget_bytes_; }

 private:
  int64_t budget_bytes_;
  std::array<int64_t, std::to_underlying(MemoryRole::kStream) + 1> role_bytes_{};
  std::map<const CachedSpan*, MemoryRole> span_roles_;
  std::set<const CachedSpan*> final_spans_;
  int64_t engine_bytes_ = 0;
  int64_t growth_bytes_ = 0;
  SessionMemory sessions_;
};

}  // namespace seqsplit
