#include "grammar/bounded_parser.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <utility>

namespace seqsplit {
namespace {

using Edge = GrammarAutomaton::Edge;
using EdgeKind = GrammarAutomaton::EdgeKind;
using Item = BoundedParser::Item;

// A step visits one edge or continuation. A byte gets kMinStepsPerByte after its token has used up
// kMaxStepsPerToken.
constexpr int64_t kMaxStepsPerByte = 32 << 10;
constexpr int64_t kMaxStepsPerToken = 128 << 10;
constexpr int64_t kMinStepsPerByte = 256;
// A continuation takes 16 bytes. Garbage is collected at twice this count.
constexpr size_t kMaxLiveContinuationCount = 8 << 10;

struct ItemHash {
  size_t operator()(const Item& item) const {
    size_t hash = item.state;
    boost::hash_combine(hash, item.frame);
    boost::hash_combine(hash, item.repetition_count);
    return hash;
  }
};

}  // namespace

// Computes the items of one position, depth first.
class BoundedParser::Closure {
 public:
  explicit Closure(BoundedParser& parser)
      : automaton_(*parser.automaton_),
        continuations_(parser.continuations_),
        first_new_frame_(static_cast<int32_t>(continuations_.size())) {}

  void AddItem(const Item& item) {
    if (visited_items_.insert(item).second) pending_items_.push_back(item);
  }

  // Adds to `position` until its step_count reaches `step_limit` and it is allowed.
  void ExpandItems(int64_t step_limit, Position& position) {
    while (!pending_items_.empty()) {
      if (position.step_count >= step_limit && position.IsAllowed()) {
        position.has_dropped_alternatives = true;
        return;
      }
      const Item item = pending_items_.back();
      pending_items_.pop_back();
      bool reads_byte = false;
      for (const Edge& edge : automaton_.GetEdges(item.state)) {
        ++position.step_count;
        reads_byte = reads_byte || edge.kind == EdgeKind::kByte;
        if (edge.kind != EdgeKind::kByte) FollowEdge(item, edge);
      }
      if (reads_byte) position.items.push_back(item);
      if (automaton_.IsEndState(item.state)) CompleteFrame(item.frame, position);
    }
  }

 private:
  void FollowEdge(const Item& item, const Edge& edge) {
    const Item next_item{edge.target_state, item.frame};
    if (edge.kind == EdgeKind::kRepetition) {
      if (item.repetition_count >= edge.minimum) AddItem(next_item);
      if (item.repetition_count < edge.maximum) {
        CallRule(edge.rule_start_state, {item.state, item.frame, item.repetition_count + 1});
      }
      return;
    }
    if (edge.minimum == 0) AddItem(next_item);
    if (edge.kind == EdgeKind::kEpsilon) return;
    const bool is_tail_call =
        automaton_.IsEndState(next_item.state) && automaton_.GetEdges(next_item.state).empty();
    if (is_tail_call) {
      AddItem({edge.rule_start_state, item.frame});
    } else {
      CallRule(edge.rule_start_state, next_item);
    }
  }

  // All calls of a rule at this position share one frame.
  void CallRule(int32_t start_state, const Item& next_item) {
    const auto index = static_cast<int32_t>(continuations_.size());
    const auto [entry, is_new] = frames_by_start_state_.try_emplace(start_state, index);
    continuations_.push_back({next_item});
    if (is_new) {
      AddItem({start_state, index});
    } else {
      continuations_.back().next_index =
          std::exchange(continuations_[entry->second].next_index, index);
    }
  }

  void CompleteFrame(int32_t frame, Position& position) {
    if (frame == kRootFrame) position.can_end = true;
    // The caller's edge has already covered an empty match.
    if (frame == kRootFrame || frame >= first_new_frame_) return;
    for (int32_t index = frame; index != kEndOfList; index = continuations_[index].next_index) {
      ++position.step_count;
      AddItem(continuations_[index].item);
    }
  }

  const GrammarAutomaton& automaton_;
  std::vector<Continuation>& continuations_;
  const int32_t first_new_frame_;
  std::vector<Item> pending_items_;
  boost::unordered_flat_set<Item, ItemHash> visited_items_;
  boost::unordered_flat_map<int32_t, int32_t> frames_by_start_state_;
};

BoundedParser::BoundedParser(std::shared_ptr<const GrammarAutomaton> automaton)
    : automaton_(std::move(automaton)) {
  Position position;
  Closure closure(*this);
  closure.AddItem({0, kRootFrame});
  closure.ExpandItems(kMaxStepsPerByte, position);
  CommitPosition(std::move(position));
}

BoundedParser::Position BoundedParser::ReadByte(const Position& position, uint8_t byte) {
  Position next{.has_dropped_alternatives = position.has_dropped_alternatives,
                .step_count = position.step_count};
  Closure closure(*this);
  for (const Item& item : position.items) {
    for (const Edge& edge : automaton_->GetEdges(item.state)) {
      ++next.step_count;
      if (edge.kind == EdgeKind::kByte && edge.minimum <= byte && byte <= edge.maximum) {
        closure.AddItem({edge.target_state, item.frame});
      }
    }
  }
  const int64_t allowed_step_count =
      std::clamp(kMaxStepsPerToken - next.step_count, kMinStepsPerByte, kMaxStepsPerByte);
  closure.ExpandItems(next.step_count + allowed_step_count, next);
  return next;
}

std::bitset<256> BoundedParser::ListNextBytes(const Position& position) const {
  std::bitset<256> bytes;
  for (const Item& item : position.items) {
    for (const Edge& edge : automaton_->GetEdges(item.state)) {
      if (edge.kind != EdgeKind::kByte) continue;
      bytes |= ~std::bitset<256>() >> (255 - (edge.maximum - edge.minimum)) << edge.minimum;
    }
  }
  return bytes;
}

void BoundedParser::CommitPosition(Position position) {
  committed_ = std::move(position);
  committed_.step_count = 0;
  if (continuations_.size() > 2 * kMaxLiveContinuationCount) {
    CollectGarbage(/*keeps_one_caller=*/false);
    if (continuations_.size() > kMaxLiveContinuationCount)
      CollectGarbage(/*keeps_one_caller=*/true);
    while (continuations_.size() > kMaxLiveContinuationCount && committed_.items.size() > 1) {
      committed_.items.resize(committed_.items.size() / 2);
      CollectGarbage(/*keeps_one_caller=*/true);
    }
    // The text nests thousands of levels deep.
    if (continuations_.size() > kMaxLiveContinuationCount) {
      committed_.items.clear();
      continuations_.clear();
    }
  }
  committed_continuation_count_ = continuations_.size();
}

void BoundedParser::DiscardPositions() {
  continuations_.resize(committed_continuation_count_);
  if (continuations_.capacity() > 4 * kMaxLiveContinuationCount) continuations_.shrink_to_fit();
}

void BoundedParser::CollectGarbage(bool keeps_one_caller) {
  committed_.has_dropped_alternatives |= keeps_one_caller;
  std::vector<Continuation> live_continuations;
  boost::unordered_flat_map<int32_t, int32_t> new_indices;
  const auto relocate_index = [&](int32_t index) {
    if (index < 0) return index;
    const auto [entry, is_new] =
        new_indices.try_emplace(index, static_cast<int32_t>(live_continuations.size()));
    if (is_new) live_continuations.push_back(continuations_[index]);
    return entry->second;
  };
  for (Item& item : committed_.items) item.frame = relocate_index(item.frame);
  // A frame's first caller has an older frame, so the first callers lead to the root rule.
  for (size_t index = 0; index < live_continuations.size(); ++index) {
    Continuation continuation = live_continuations[index];
    continuation.item.frame = relocate_index(continuation.item.frame);
    continuation.next_index =
        keeps_one_caller ? kEndOfList : relocate_index(continuation.next_index);
    live_continuations[index] = continuation;
  }
  continuations_ = std::move(live_continuations);
}

}  // namespace seqsplit
