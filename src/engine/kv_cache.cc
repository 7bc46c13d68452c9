#include "engine/kv_cache.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <string>
#include <utility>

#include "base/integer_math.h"
#include "engine/block_codec.h"
#include "kernels/checksum.h"
#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

// Returns the first offset from `offset` on at which `byte_count` bytes lie in one slab.
size_t FindBlockOffset(size_t offset, size_t byte_count) {
  const bool fits = offset % Slab::kByteCount + byte_count <= Slab::kByteCount;
  return fits ? offset : RoundUpToMultiple(offset, Slab::kByteCount);
}

}  // namespace

KvCache::KvCache(Runtime& runtime, Plan plan, int begin, std::span<const int> heads)
    : runtime_(runtime),
      shape_(runtime.shape),
      plan_(std::move(plan)),
      begin_(begin),
      holds_head_(shape_.layer_count * shape_.kv_head_count, heads.empty()),
      chunks_(shape_, plan_, begin),
      layers_(shape_.layer_count, {.allocated_end = GetBlockBegin(begin)}) {
  std::vector<bool> holds_layer(shape_.layer_count, heads.empty());
  for (const int head_index : heads) {
    holds_head_[head_index] = true;
    holds_layer[head_index / shape_.kv_head_count] = true;
  }
  for (int layer = 0; layer < shape_.layer_count; ++layer) {
    layers_[layer].heads.resize(shape_.GetKvHeadCount(layer));
    if (!holds_layer[layer]) chunks_.SkipLayer(layer);
  }
}

std::unique_ptr<KvCache> KvCache::ForkCache() const {
  auto fork = std::make_unique<KvCache>(runtime_, plan_, begin_);
  fork->layers_ = layers_;
  for (int layer = 0; layer < shape_.layer_count; ++layer) {
    fork->chunks_.SkipLayer(layer);
    for (std::vector<KvBlock>& blocks : fork->layers_[layer].heads) {
      if (blocks.empty()) continue;
      const KvBlock newest = std::exchange(blocks.front(), fork->AllocateBlock(layer));
      std::copy_n(newest.GetData(), KvBlock::GetByteCount(shape_.GetHeadSize(layer)),
                  blocks.front().GetData());
    }
  }
  return fork;
}

KvBlock KvCache::AllocateBlock(int layer) {
  const size_t byte_count = KvBlock::GetByteCount(shape_.GetHeadSize(layer));
  const size_t offset = FindBlockOffset(allocated_byte_count_, byte_count);
  allocated_byte_count_ = offset + byte_count;
  const size_t slab_index = offset / Slab::kByteCount;
  if (slab_index == slabs_.size()) slabs_.push_back(runtime_.memory.AcquireSlab());
  slabs_[slab_index]->is_populated = true;
  return {slabs_[slab_index]->bytes.get() + offset % Slab::kByteCount, shape_.GetHeadSize(layer)};
}

bool KvCache::ReserveLayers(int end) {
  size_t end_offset = 0;
  for (int layer = 0; layer < shape_.layer_count; ++layer) {
    const size_t byte_count = KvBlock::GetByteCount(shape_.GetHeadSize(layer));
    for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
      if (!holds_head_[shape_.GetHeadIndex(layer, kv_head)]) continue;
      const int block_count = CountContextBlocks(layer, kv_head) +
                              DivideRoundingUp(end - GetBlockBegin(begin_), kBlockTokenCount);
      for (int block = 0; block < block_count; ++block) {
        end_offset = FindBlockOffset(end_offset, byte_count) + byte_count;
      }
    }
  }
  while (slabs_.size() * Slab::kByteCount < end_offset)
    slabs_.push_back(runtime_.memory.AcquireSlab());
  return runtime_.RunUntilYield(std::ssize(slabs_), populated_slab_count_,
                                [&](int index) { slabs_[index]->Populate(); });
}

// As ReserveLayers, for a cache that grows by one layer at a time.
void KvCache::ReserveContext(int layer) {
  size_t end_offset = allocated_byte_count_;
  for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
    if (!holds_head_[shape_.GetHeadIndex(layer, kv_head)]) continue;
    end_offset +=
        CountContextBlocks(layer, kv_head) * KvBlock::GetByteCount(shape_.GetHeadSize(layer));
  }
  const size_t first_index = slabs_.size();
  while (slabs_.size() * Slab::kByteCount < end_offset)
    slabs_.push_back(runtime_.memory.AcquireSlab());
  runtime_.pool.ParallelFor(static_cast<int>(slabs_.size() - first_index),
                            [&](int index) { slabs_[first_index + index]->Populate(); });
}

void KvCache::ExtendRows(int layer, int end) {
  LayerBlocks& layer_blocks = layers_[layer];
  const int new_block_count = DivideRoundingUp(end - layer_blocks.allocated_end, kBlockTokenCount);
  if (new_block_count <= 0) return;
  const bool starts_inside_block = layer_blocks.allocated_end < begin_;
  layer_blocks.allocated_end += new_block_count * kBlockTokenCount;
  for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
    if (!holds_head_[shape_.GetHeadIndex(layer, kv_head)]) continue;
    std::vector<KvBlock>& blocks = layer_blocks.heads[kv_head];
    blocks.insert(blocks.begin(), new_block_count, {});
    for (int index = 0; index < new_block_count; ++index) blocks[index] = AllocateBlock(layer);
    if (end < layer_blocks.allocated_end) blocks.front().Clear();
    if (starts_inside_block) blocks[new_block_count - 1].Clear();
  }
}

void KvCache::DiscardLayers() {
  allocated_byte_count_ = 0;
  for (LayerBlocks& layer_blocks : layers_) {
    for (std::vector<KvBlock>& blocks : layer_blocks.heads) blocks.clear();
  }
}

std::span<const KvBlock> KvCache::GetBlocks(int layer, int kv_head, int position) const {
  const LayerBlocks& layer_blocks = layers_[layer];
  return std::span(layer_blocks.heads[kv_head])
      .subspan((layer_blocks.allocated_end - 1 - position) / kBlockTokenCount);
}

std::span<const KvBlock> KvCache::GetCompleteBlocks(int layer, int kv_head, int position) const {
  const std::span<const KvBlock> blocks = GetBlocks(layer, kv_head, position);
  const bool lacks_rows = begin_ % kBlockTokenCount != 0 && !IsContextDecoded(layer);
  return blocks.first(blocks.size() - (lacks_rows ? 1 : 0));
}

int KvCache::CountContextBlocks(int layer, int kv_head) const {
  return HeadMask(shape_, plan_, shape_.GetHeadIndex(layer, kv_head), begin_).GetBlockCount();
}

std::vector<KvBlock> KvCache::AllocateContextBlocks(int layer, const HeadMask& mask) {
  std::vector<KvBlock> blocks(mask.GetBlockCount());
  for (KvBlock& block : blocks) block = AllocateBlock(layer);
  if (const auto index = mask.FindPartialBlock()) blocks[*index].Clear();
  return blocks;
}

Status KvCache::DecodeContext(int layer) {
  LayerBlocks& layer_blocks = layers_[layer];
  if (layer_blocks.is_context_decoded) return {};
  std::vector<std::vector<KvBlock>>& destinations = layer_blocks.partial_context;
  if (destinations.empty()) ReserveContext(layer);
  destinations.resize(shape_.GetKvHeadCount(layer));
  std::vector<HeadMask> masks;
  for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
    const HeadMask& mask =
        masks.emplace_back(shape_, plan_, shape_.GetHeadIndex(layer, kv_head), begin_);
    if (holds_head_[shape_.GetHeadIndex(layer, kv_head)] && destinations[kv_head].empty()) {
      destinations[kv_head] = AllocateContextBlocks(layer, mask);
    }
  }

  const std::vector<EncodedBlock> encoded_blocks = chunks_.TakeArrivedBlocks(layer);
  std::atomic<int> corrupt_position = -1;
  runtime_.pool.ParallelFor(std::ssize(encoded_blocks), [&](int index) {
    const EncodedBlock& encoded = encoded_blocks[index];
    const char* input = encoded.chunk->data() + encoded.offset;
    for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
      const int head_index = shape_.GetHeadIndex(layer, kv_head);
      const BlockEncoding encoding =
          layout_.SelectBlockEncoding(encoded.kind, head_index, encoded.range);
      const auto location = masks[kv_head].LocateBlock(encoding, encoded.range.begin);
      const int byte_count = ComputeEncodedBlockSize(encoding, shape_.GetHeadSize(layer));
      if (location && holds_head_[head_index]) {
        const KvBlock& block = location->block_index < 0
                                   ? layer_blocks.heads[kv_head].back()
                                   : destinations[kv_head][location->block_index];
        const bool is_decoded =
            DecodeBlock(input, encoding, shape_.GetHeadSize(layer), block, location->first_row);
        if (!is_decoded || SumWords(input, byte_count) != 0) corrupt_position = encoded.range.begin;
      }
      input += byte_count;
    }
  });
  if (corrupt_position >= 0) {
    return MakeError(ErrorCode::kDataCorrupt, "the chunk of layer {} is corrupt at position {}",
                     layer, corrupt_position.load());
  }
  if (!HasContext(layer)) return {};
  for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
    std::ranges::copy(destinations[kv_head], std::back_inserter(layer_blocks.heads[kv_head]));
  }
  destinations.clear();
  layer_blocks.is_context_decoded = true;
  return {};
}

SharedBytes KvCache::EncodeChunk(const ContextSpan& span, int layer) const {
  // One head of one block. A short slice has fewer blocks than the pool has threads.
  struct Part {
    int position;
    int kv_head;
    BlockEncoding encoding;
    size_t offset;
  };
  std::vector<Part> parts;
  size_t byte_count = 0;
  for (const TokenRange& range : SplitIntoBlocks(span.range)) {
    for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
      const BlockEncoding encoding =
          layout_.SelectBlockEncoding(span.kind, shape_.GetHeadIndex(layer, kv_head), range);
      if (encoding.role == BlockEncoding::Role::kAbsent) continue;
      parts.push_back({range.begin, kv_head, encoding, byte_count});
      byte_count += ComputeEncodedBlockSize(encoding, shape_.GetHeadSize(layer));
    }
  }
  std::string bytes;
  bytes.resize_and_overwrite(byte_count, [&](char* data, size_t) {
    runtime_.pool.ParallelFor(std::ssize(parts), [&](int index) {
      const Part& part = parts[index];
      const KvBlock& block = GetBlocks(layer, part.kv_head, part.position).front();
      EncodeBlock(block, part.encoding, shape_.GetHeadSize(layer), data + part.offset,
                  part.position % kBlockTokenCount);
      runtime_.integrity.RecordCheck(block.IsIntact(), "cached rows");
    });
    return byte_count;
  });
  return ShareBytes(std::move(bytes));
}

}  // namespace seqsplit
