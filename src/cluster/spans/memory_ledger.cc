#include "cluster/spans/memory_ledger.h"

#include <algorithm>
#include <numeric>

namespace seqsplit {

void MemoryLedger::AddSpan(MemoryRole role, const SpanPin& span) {
  if (!span) return;
  const auto [entry, is_new] = span_roles_.try_emplace(span.get(), role);
  if (!is_new) role_bytes_[std::to_underlying(entry->second)] -= span->complete_byte_count;
  entry->second = std::max(entry->second, role);
  role_bytes_[std::to_underlying(entry->second)] += span->complete_byte_count;
}

void MemoryLedger::AddEngineBytes(MemoryRole role, int64_t byte_count) {
  role_bytes_[std::to_underlying(role)] += byte_count;
  engine_bytes_ += byte_count;
}

int64_t MemoryLedger::CountBytes(MemoryRole first_role) const {
  return std::reduce(role_bytes_.begin() + std::to_underlying(first_role), role_bytes_.end());
}

int64_t MemoryLedger::CountUnneededBytes() const {
  const int64_t required_bytes = std::max(
      CountReservedBytes(), CountBytes(MemoryRole::kStream) + sessions_.GetMaxTakeoverBytes());
  return std::max<int64_t>(budget_bytes_ - required_bytes, 0);
}

SessionMemory MemoryLedger::GetSessionMemory() const {
  SessionMemory memory = sessions_;
  memory.stream_bytes = CountBytes(MemoryRole::kStream);
  return memory;
}

}  // namespace seqsplit
