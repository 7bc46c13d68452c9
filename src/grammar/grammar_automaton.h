#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"

namespace seqsplit {

// The finite automata of a grammar's rules, as XGrammar compiles them. State 0 starts the root
// rule. Immutable and thread-safe.
class GrammarAutomaton {
 public:
  enum class EdgeKind : uint8_t { kByte, kEpsilon, kRule, kRepetition };

  struct Edge {
    EdgeKind kind = EdgeKind::kEpsilon;
    int32_t target_state = 0;
    int32_t rule_start_state = 0;  // Of kRule and kRepetition.
    // The range of the byte, or of the number of non-empty matches of the rule.
    int32_t minimum = 0;
    int32_t maximum = 0;
  };

  // Takes a few milliseconds, and up to seconds at the limits of NormalizeSchema. Fails with
  // kInvalidArgument.
  static Result<GrammarAutomaton> Compile(const std::string& structural_tag);

  std::span<const Edge> GetEdges(int32_t state) const {
    return {edges_.data() + edge_offsets_[state], edges_.data() + edge_offsets_[state + 1]};
  }

  bool IsEndState(int32_t state) const { return is_end_state_[state]; }

  size_t CountBytes() const {
    return edges_.size() * sizeof(Edge) + edge_offsets_.size() * sizeof(int32_t);
  }

 private:
  std::vector<Edge> edges_;
  std::vector<int32_t> edge_offsets_{0};
  std::vector<bool> is_end_state_;
};

}  // namespace seqsplit
