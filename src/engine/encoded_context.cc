#include "engine/encoded_context.h"

#include <algorithm>
#include <utility>

#include "engine/block_codec.h"
#include "kernels/checksum.h"
#include "kernels/prefetch.h"
#include "plan/mask.h"

namespace seqsplit {
namespace {

std::pair<int, int> GetBlockKey(const EncodedRows& rows) {
  return {rows.kv_head, rows.block_index};
}

void PrefetchRows(const EncodedRows& rows, int head_size) {
  const size_t byte_count = ComputeEncodedBlockSize(rows.encoding, head_size);
  for (size_t offset = 0; offset < byte_count; offset += kCacheLineByteCount)
    PrefetchLine(rows.input + offset);
}

}  // namespace

bool EncodedRows::IsIntact(int head_size) const {
  return SumWords(input, ComputeEncodedBlockSize(encoding, head_size)) == 0;
}

bool EncodedRows::DecodeInto(const KvBlock& block, int head_size) const {
  return IsIntact(head_size) && DecodeBlock(input, encoding, head_size, block, first_row);
}

std::vector<EncodedRows> EncodedContext::AddBlocks(const ModelShape& shape, const Plan& plan,
                                                   int begin, int layer,
                                                   std::span<const EncodedBlock> blocks) {
  const SequenceLayout layout(shape, plan.compression);
  const int kv_head_count = shape.GetKvHeadCount(layer);
  std::vector<HeadMask> masks;
  masks.reserve(kv_head_count);
  for (int kv_head = 0; kv_head < kv_head_count; ++kv_head)
    masks.emplace_back(shape, plan, shape.GetHeadIndex(layer, kv_head), begin);
  std::vector<EncodedRows> added_rows;
  for (const EncodedBlock& block : blocks) {
    if (chunks_.empty() || chunks_.back() != block.chunk) chunks_.push_back(block.chunk);
    const char* input = block.chunk->data() + block.offset;
    for (int kv_head = 0; kv_head < kv_head_count; ++kv_head) {
      const BlockEncoding encoding =
          layout.SelectBlockEncoding(block.kind, shape.GetHeadIndex(layer, kv_head), block.range);
      if (const auto location = masks[kv_head].LocateBlock(encoding, block.range.begin)) {
        added_rows.push_back({input, encoding, block.range.begin, location->block_index,
                              static_cast<int16_t>(location->first_row),
                              static_cast<int16_t>(kv_head)});
      }
      input += ComputeEncodedBlockSize(encoding, shape.GetHeadSize(layer));
    }
  }
  std::ranges::stable_sort(added_rows, {}, GetBlockKey);
  std::vector<EncodedRows> all_rows(rows_.size() + added_rows.size());
  std::ranges::merge(rows_, added_rows, all_rows.begin(), {}, GetBlockKey, GetBlockKey);
  rows_ = std::move(all_rows);
  return added_rows;
}

bool EncodedContext::DecodeBlock(int kv_head, int block_index, int head_size,
                                 const KvBlock& destination) const {
  const auto block_rows =
      std::ranges::equal_range(rows_, std::pair(kv_head, block_index), {}, GetBlockKey);
  int row_count = 0;
  for (const EncodedRows& rows : block_rows) row_count += rows.encoding.GetRowCount();
  if (row_count < kKvBlockRowCount) destination.Clear();
  BlockDecoder decoder(head_size);
  for (const EncodedRows& rows : block_rows) {
    // Attention loads a head's blocks in ascending order, and they lie in different pages.
    const size_t next_index = &rows - rows_.data() + block_rows.size();
    if (next_index < rows_.size()) PrefetchRows(rows_[next_index], head_size);
    if (!decoder.DecodeRows(rows.input, rows.encoding, rows.first_row) || !rows.IsIntact(head_size))
      return false;
  }
  decoder.WriteRows(destination);
  return true;
}

}  // namespace seqsplit
