// The members of SpanExchange that serve a subscriber from a file.

#include <algorithm>

#include "cluster/spans/span_exchange.h"

namespace seqsplit {
namespace {

// No further file is read for a standby while those being sent take this part of the memory budget.
constexpr int kReadAheadBudgetDivisor = 32;

}  // namespace

bool SpanExchange::IsReadAheadFull() const {
  int64_t byte_count = 0;
  for (const auto& [key, subscriber] : subscribers_) {
    byte_count += subscriber.part_byte_count;
    if (subscriber.file_fetch) byte_count += subscriber.file_fetch->span->complete_byte_count;
  }
  return byte_count > context_.GetSelf().memory_budget_bytes / kReadAheadBudgetDivisor;
}

// Exceeding the budget would cancel every transfer of the subscriber's role, and their renewals
// would repeat the reads. So it reads only what fits, and a later renewal reads the rest.
void SpanExchange::StartFileRead(const NodeId& peer, Subscriber& subscriber,
                                 const wire::SpanFileMetadata& file) {
  const SpanPin span = cache_.FindSpan(subscriber.name);
  const bool is_background = subscriber.lane == Lane::kBackground;
  if (!span && is_background && IsReadAheadFull()) return;
  MemoryLedger ledger = build_ledger_();
  const MemoryRole role = subscriber.GetRole();
  const int64_t free_bytes = ledger.GetBudgetBytes() - ledger.CountBytes(role);
  ledger.AddSpan(role, span);
  const bool fits_budget = span ? ledger.FitsBudget(role) : file.byte_count() <= free_bytes;
  // The other half is for further subscribers and for growing answers.
  if (!fits_budget) return StartPartRead(subscriber, file, free_bytes / 2);
  subscriber.file_fetch =
      StartFetch({.span = cache_.PinSpan(file.identity(), BuildSpanOrigin(file)),
                  .source = context_.view.self,
                  .is_background = is_background,
                  .order = subscriber.order});
  SendChunks(peer, subscriber);
}

void SpanExchange::StartPartRead(Subscriber& subscriber, const wire::SpanFileMetadata& file,
                                 int64_t limit_bytes) {
  const int layer_count = context_.GetModel().layer_count;
  const int64_t mean_layer_bytes = std::max<int64_t>(file.byte_count() / layer_count, 1);
  const int part_layer_count = static_cast<int>(
      std::min<int64_t>(limit_bytes / mean_layer_bytes, layer_count - subscriber.next_layer));
  if (part_layer_count <= 0 || IsPaused(subscriber)) return;
  subscriber.part_end_layer = subscriber.next_layer + part_layer_count;
  subscriber.part_byte_count = part_layer_count * mean_layer_bytes;
  context_.core.outbox.span_file_commands.emplace_back(ReadSpanFile{
      subscriber.name, subscriber.next_layer, subscriber.part_end_layer, subscriber.transfer_id});
}

void SpanExchange::HandlePartRead(const SpanFileRead& read) {
  const bool is_usable = reader_.CheckRead(read);
  for (auto& [key, subscriber] : subscribers_) {
    if (subscriber.transfer_id != read.transfer_id) continue;
    if (!is_usable || subscriber.next_layer != read.first_layer) {
      subscriber.part_byte_count = 0;
      continue;
    }
    for (const SharedBytes& bytes : *read.chunks)
      SendNextChunk(key.first, subscriber, bytes, ComputeChecksum(*bytes));
  }
}

}  // namespace seqsplit
