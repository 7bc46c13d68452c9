#include "engine/encoded_context.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "kernels/checksum.h"
#include "kernels/prefetch.h"
#include "plan/mask.h"

namespace seqsplit {
namespace {

// The number of EncodedRows whose pages are prefetched together.
constexpr size_t kPageBatchSize = 8;

int CountMagnitudeWords(const BlockEncoding& encoding) {
  return encoding.HasQuantizedRows() ? CountBlockMagnitudes(encoding) + 1 : 0;
}

}  // namespace

std::vector<EncodedContext::BlockKey> EncodedContext::AddBlocks(
    const ModelShape& shape, const Plan& plan, int begin, int layer,
    std::span<const EncodedBlock> blocks) {
  head_size_ = shape.GetHeadSize(layer);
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
      input += ComputeEncodedBlockSize(encoding, head_size_);
    }
  }
  std::ranges::stable_sort(added_rows, {}, &EncodedRows::GetKey);
  int magnitude_count = std::ssize(magnitudes_);
  for (EncodedRows& rows : added_rows) {
    rows.first_magnitude_index = magnitude_count;
    magnitude_count += CountMagnitudeWords(rows.encoding);
  }
  magnitudes_.reserve(magnitude_count);  // Unlike resize, it adds no spare capacity.
  magnitudes_.resize(magnitude_count);
  std::vector<EncodedRows> all_rows(rows_.size() + added_rows.size());
  std::ranges::merge(rows_, added_rows, all_rows.begin(), {}, &EncodedRows::GetKey,
                     &EncodedRows::GetKey);
  rows_ = std::move(all_rows);
  return ListBlocks(added_rows);
}

std::vector<EncodedContext::BlockKey> EncodedContext::ListBlocks(
    std::span<const EncodedRows> all_rows) {
  std::vector<BlockKey> keys;
  for (const EncodedRows& rows : all_rows) {
    if (keys.empty() || keys.back() != rows.GetKey()) keys.push_back(rows.GetKey());
  }
  return keys;
}

std::span<const EncodedContext::EncodedRows> EncodedContext::FindRows(BlockKey key) const {
  const auto first = std::ranges::lower_bound(rows_, key, {}, &EncodedRows::GetKey);
  return {first, std::find_if(first, rows_.end(),
                              [&](const EncodedRows& rows) { return rows.GetKey() != key; })};
}

void EncodedContext::MeasureRows(const EncodedRows& rows) {
  const int count = CountBlockMagnitudes(rows.encoding);
  if (count == 0) return;
  float* magnitudes = &magnitudes_[rows.first_magnitude_index];
  MeasureBlock(rows.input, rows.encoding, head_size_, magnitudes);
  const uint32_t checksum = -SumWords(magnitudes, count * sizeof(float));
  std::memcpy(magnitudes + count, &checksum, sizeof(checksum));
}

bool EncodedContext::IsIntact(const EncodedRows& rows) const {
  return SumWords(rows.input, ComputeEncodedBlockSize(rows.encoding, head_size_)) == 0 &&
         SumWords(magnitudes_.data() + rows.first_magnitude_index,
                  CountMagnitudeWords(rows.encoding) * sizeof(float)) == 0;
}

// The prefetch of a page that misses the TLB stalls the thread, but several misses overlap.
void EncodedContext::PrefetchPages(size_t first_index) const {
  constexpr int kPageByteCount = 4096;
  for (size_t index = first_index; index < std::min(first_index + kPageBatchSize, rows_.size());
       ++index) {
    const int byte_count = ComputeEncodedBlockSize(rows_[index].encoding, head_size_);
    for (int offset = 0; offset < byte_count; offset += kPageByteCount)
      PrefetchLine(rows_[index].input + offset);
    PrefetchLine(rows_[index].input + byte_count - 1);
  }
}

void EncodedContext::DecodeRows(std::span<const EncodedRows> block_rows,
                                BlockDecoder& decoder) const {
  for (const EncodedRows& rows : block_rows) {
    // A head's blocks are decoded in ascending order, and they lie in different pages.
    const size_t next_index = std::min(&rows - rows_.data() + block_rows.size(), rows_.size() - 1);
    if (next_index % kPageBatchSize == 0) PrefetchPages(next_index);
    decoder.DecodeRows(rows.input, rows.encoding, magnitudes_.data() + rows.first_magnitude_index,
                       rows.first_row, rows_[next_index].input);
  }
}

std::optional<int> EncodedContext::DecodeBlock(BlockKey key, const KvBlock& destination) {
  const std::span<const EncodedRows> block_rows = FindRows(key);
  for (const EncodedRows& rows : block_rows) MeasureRows(rows);
  BlockDecoder decoder(head_size_);
  DecodeRows(block_rows, decoder);
  if (key.block_index < 0) {
    decoder.MergeRowsInto(destination);
  } else {
    destination.WriteQuantizedRows(decoder.FinishRows());
  }
  for (const EncodedRows& rows : block_rows) {
    if (!IsWellFormedBlock(rows.input, rows.encoding, head_size_) || !IsIntact(rows))
      return rows.position;
  }
  return std::nullopt;
}

bool EncodedContext::LoadBlock(int kv_head, int block_index, const KvBlock& destination) const {
  const std::span<const EncodedRows> block_rows = FindRows({kv_head, block_index});
  BlockDecoder decoder(head_size_);
  DecodeRows(block_rows, decoder);
  destination.WriteTransientRows(decoder.FinishRows());
  return std::ranges::all_of(block_rows, [&](const EncodedRows& rows) { return IsIntact(rows); });
}

}  // namespace seqsplit
