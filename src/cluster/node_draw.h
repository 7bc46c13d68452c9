#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <span>
#include <string>

#include "cluster/types.h"

namespace seqsplit {

// Returns one of `nodes`, which is not empty, with a probability in proportion to its weight. The
// draw is a function of `key` (weighted rendezvous hashing), so nodes that decide at the same
// moment from the same view still spread their choices.
template <typename WeightFunction>
NodeId DrawNode(std::span<const NodeId> nodes, const std::string& key, WeightFunction get_weight) {
  return std::ranges::max(nodes, {}, [&](const NodeId& node) {
    const std::string text = key + node;
    const auto hash = static_cast<double>(XXH3_64bits(text.data(), text.size()) >> 12);
    return std::max(get_weight(node), 1.0) / -std::log((hash + 0.5) * 0x1p-52);
  });
}

}  // namespace seqsplit
