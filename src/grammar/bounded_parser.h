#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <vector>

#include "grammar/grammar_automaton.h"

namespace seqsplit {

// An Earley parser with limits on its time and memory, which an ambiguous schema can otherwise
// raise without bound. At a limit it drops alternatives, so it still accepts only text of the
// grammar. The limits count steps, so every node drops the same ones. Not thread-safe.
class BoundedParser {
 public:
  // A state inside one call of a rule.
  struct Item {
    bool operator==(const Item&) const = default;

    int32_t state = 0;
    int32_t frame = 0;  // The index of the call's first Continuation, or kRootFrame.
    int32_t repetition_count = 0;
  };

  // The parser's state after some bytes.
  struct Position {
    bool IsAllowed() const { return can_end || !items.empty(); }

    std::vector<Item> items;  // Those that can read a byte.
    bool can_end = false;
    bool has_dropped_alternatives = false;
    int64_t step_count = 0;  // Since the committed position.
  };

  explicit BoundedParser(std::shared_ptr<const GrammarAutomaton> automaton);

  const Position& GetCommittedPosition() const { return committed_; }

  // `position` is the committed one, or derives from it. The result is valid until the next call of
  // CommitPosition or DiscardPositions.
  Position ReadByte(const Position& position, uint8_t byte);

  // Returns a superset of the bytes that are allowed after `position`, in the time of one failing
  // ReadByte.
  std::bitset<256> ListNextBytes(const Position& position) const;

  void CommitPosition(Position position);

  // Frees the memory of the positions that are not committed.
  void DiscardPositions();

 private:
  // Where a caller resumes. The continuations of one frame form a linked list.
  struct Continuation {
    Item item;
    int32_t next_index = kEndOfList;
  };

  class Closure;

  static constexpr int32_t kRootFrame = -1;
  static constexpr int32_t kEndOfList = -1;

  // Removes the continuations that no committed item can reach. If `keeps_one_caller`, it also
  // drops every caller of a frame but the first.
  void CollectGarbage(bool keeps_one_caller);

  std::shared_ptr<const GrammarAutomaton> automaton_;
  std::vector<Continuation> continuations_;
  size_t committed_continuation_count_ = 0;
  Position committed_;
};

}  // namespace seqsplit
