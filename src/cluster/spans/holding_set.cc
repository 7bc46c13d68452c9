#include "cluster/spans/holding_set.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <ranges>
#include <utility>

#include "cluster/spans/span_identity.h"
#include "plan/record.h"

namespace seqsplit {
namespace {

// A standby lacks only the newest blocks, and the node of an earlier slice the whole open slice.
constexpr double kMinHolderShare = 0.9;

}  // namespace

HoldingSet::HoldingSet(Plan plan, std::string block_keys)
    : plan_(std::move(plan)), block_keys_(std::move(block_keys)) {}

void HoldingSet::AddSpan(const NodeId& node, const wire::SpanIdentity& identity) {
  const int usable_end = FindUsableEnd(identity, plan_, block_keys_);
  if (usable_end == identity.range().begin()) return;
  Entry& entry = entries_[DecodeSpan(identity)];
  if (usable_end > entry.usable_end) entry = {identity, usable_end};
  if (entry.identity.block_keys() == identity.block_keys()) entry.nodes.insert(node);
}

void HoldingSet::AddSpans(const HoldingSet& other) {
  for (const auto& [span, entry] : other.entries_) {
    for (const NodeId& node : entry.nodes) AddSpan(node, entry.identity);
  }
}

std::vector<Holding> HoldingSet::ListHoldings() const {
  std::vector<Holding> holdings;
  for (const auto& [span, entry] : entries_) {
    for (const NodeId& node : entry.nodes) {
      holdings.push_back({.node = node, .span = span, .usable_end = entry.usable_end});
    }
  }
  return holdings;
}

std::map<NodeId, int> HoldingSet::CountHeldTokens() const {
  std::map<NodeId, int> token_counts;
  for (const Holding& holding : ListHoldings()) {
    if (holding.span.kind == ContextKind::kCoarseSummary) continue;  // No session reads it.
    token_counts[holding.node] += holding.usable_end - holding.span.range.begin;
  }
  return token_counts;
}

std::optional<NodeId> HoldingSet::FindLargestHolder(size_t rank) const {
  std::map<NodeId, int> token_counts = CountHeldTokens();
  if (token_counts.empty()) return std::nullopt;
  const int largest_count = std::ranges::max(token_counts | std::views::values);
  std::erase_if(token_counts, [&](const auto& entry) { return entry.second < largest_count; });
  return std::next(token_counts.begin(), rank % token_counts.size())->first;
}

wire::TaskInput HoldingSet::EncodeInput(const TaskInput& input) const {
  wire::TaskInput encoded;
  encoded.set_source(input.source);
  const auto held = entries_.find(input.span);
  if (held != entries_.end() && input.usable_end <= held->second.usable_end &&
      held->second.usable_end < input.span.range.end) {
    *encoded.mutable_span() = held->second.identity;
  } else {
    encoded.mutable_span()->set_kind(static_cast<int>(input.span.kind));
    *encoded.mutable_span()->mutable_range() = EncodeRange(input.span.range);
  }
  return encoded;
}

wire::Placement HoldingSet::EncodePlacement(const Placement& placement) const {
  std::set<int> consumed_row_positions;
  for (const PlacedTask& task : placement.tasks) {
    for (const TaskInput& input : task.inputs) {
      if (input.span.kind == ContextKind::kRows) {
        consumed_row_positions.insert(input.span.range.begin);
      }
    }
  }
  wire::Placement encoded;
  encoded.set_proposed_standby(placement.standby);
  encoded.set_standby_memory_bytes(placement.standby_memory_bytes);
  encoded.set_cache_bytes(placement.cache_bytes);
  encoded.set_final_cache_bytes(placement.final_cache_bytes);
  const int session_token_count = placement.tasks.back().range.end;
  for (const auto& [node, token_count] : CountHeldTokens()) {
    if (token_count >= kMinHolderShare * session_token_count) encoded.add_holders(node);
  }
  for (const PlacedTask& task : placement.tasks) {
    wire::PlacedTask& encoded_task = *encoded.add_tasks();
    encoded_task.set_node(task.node);
    *encoded_task.mutable_range() = EncodeRange(task.range);
    for (const TaskInput& input : task.inputs) *encoded_task.add_inputs() = EncodeInput(input);
    encoded_task.set_is_urgent(placement.is_urgent);
    const bool is_last = &task == &placement.tasks.back();
    encoded_task.set_generates(is_last && placement.last_task_generates);
    encoded_task.set_exports_rows((is_last && placement.last_task_exports_rows) ||
                                  consumed_row_positions.contains(task.range.begin));
    encoded_task.set_predicted_finish_us(task.predicted_finish_time.count());
    encoded_task.set_predicted_busy_us(task.predicted_busy_time.count());
    encoded_task.set_predicted_compute_us(task.predicted_compute_time.count());
    encoded_task.set_memory_bytes(task.memory_bytes);
    encoded_task.set_transfer_giga_operations(std::llround(task.transfer_operations / 1e9));
  }
  return encoded;
}

}  // namespace seqsplit
