#pragma once

#include <algorithm>
#include <utility>
#include <vector>

namespace seqsplit {

// A sorted sequence of small values, with under a byte of overhead for each. The caller defines the
// order: a position is the first value for which `is_before` is false.
template <typename Value>
class SortedBlocks {
 public:
  // `value` must follow all others.
  void Append(const Value& value) {
    if (blocks_.empty() || blocks_.back().size() >= kBlockSize)
      blocks_.emplace_back().reserve(kBlockSize);
    blocks_.back().push_back(value);
  }

  void Insert(const auto& is_before, const Value& value) {
    const auto [block_index, index] = FindPosition(is_before);
    if (block_index == blocks_.size()) return Append(value);
    Block& block = blocks_[block_index];
    if (block.size() == block.capacity()) block.reserve(block.size() + kBlockSize / 8);
    block.insert(block.begin() + index, value);
    if (block.size() < 2 * kBlockSize) return;
    Block upper_half(block.begin() + kBlockSize, block.end());
    block = Block(block.begin(), block.begin() + kBlockSize);
    blocks_.insert(blocks_.begin() + block_index + 1, std::move(upper_half));
  }

  // Requires a value at the position.
  void Erase(const auto& is_before) {
    const auto [block_index, index] = FindPosition(is_before);
    Block& block = blocks_.at(block_index);
    block.erase(block.begin() + index);
    if (2 * block.size() < block.capacity()) block.shrink_to_fit();
    if (block.empty()) blocks_.erase(blocks_.begin() + block_index);
  }

  // Returns null at the end.
  const Value* Find(const auto& is_before) const {
    const auto [block_index, index] = FindPosition(is_before);
    return block_index == blocks_.size() ? nullptr : &blocks_[block_index][index];
  }

  // Visits the values from the position on, while `visit` returns true.
  void VisitFollowing(const auto& is_before, const auto& visit) const {
    for (auto [block_index, index] = FindPosition(is_before); block_index < blocks_.size();
         ++block_index, index = 0) {
      const Block& block = blocks_[block_index];
      for (; index < block.size(); ++index) {
        if (!visit(block[index])) return;
      }
    }
  }

  // Visits the values before the position, in descending order, while `visit` returns true.
  void VisitPreceding(const auto& is_before, const auto& visit) const {
    auto [block_index, index] = FindPosition(is_before);
    while (block_index > 0 || index > 0) {
      if (index == 0) index = blocks_[--block_index].size();
      if (!visit(blocks_[block_index][--index])) return;
    }
  }

 private:
  using Block = std::vector<Value>;
  static constexpr size_t kBlockSize = 256;

  std::pair<size_t, size_t> FindPosition(const auto& is_before) const {
    const auto block = std::ranges::partition_point(
        blocks_, [&](const Block& values) { return is_before(values.back()); });
    if (block == blocks_.end()) return {blocks_.size(), 0};
    return {block - blocks_.begin(),
            std::ranges::partition_point(*block, is_before) - block->begin()};
  }

  std::vector<Block> blocks_;  // None is empty.
};

}  // namespace seqsplit
