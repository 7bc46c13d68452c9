#include "engine/kv_cache.h"

#include <algorithm>
#include <atomic>
#include <iterator>
#include <string>
#include <utility>

#include "base/integer_math.h"
#include "engine/block_codec.h"
#include "plan/chunk_layout.h"

namespace seqsplit {
namespace {

// One item of a parallel loop decodes this many blocks, each of which prefetches the next.
constexpr int kDecodeBatchSize = 8;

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
      const KvBlock newest =
          std::exchange(blocks.front(), fork->arena_.AllocateBlock(shape_.GetHeadSize(layer)));
      std::copy_n(newest.GetData(), KvBlock::GetByteCount(shape_.GetHeadSize(layer)),
                  blocks.front().GetData());
    }
  }
  return fork;
}

void KvCache::SetContextStorage(ContextStorage storage) {
  storage_ = storage;
  ReleaseTransientContext();
}

void KvCache::ReleaseTransientContext() {
  if (storage_ != ContextStorage::kEncoded) return;
  DiscardContextBlocks();
  releasable_arena_.ReleaseSlabs();
}

BlockArena& KvCache::GetContextArena() {
  return storage_ == ContextStorage::kDecoded ? arena_ : releasable_arena_;
}

size_t KvCache::CountContextBytes(int layer) const {
  size_t block_count = 0;
  for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
    if (holds_head_[shape_.GetHeadIndex(layer, kv_head)])
      block_count += CountContextBlocks(layer, kv_head);
  }
  return block_count * KvBlock::GetByteCount(shape_.GetHeadSize(layer));
}

bool KvCache::ReserveLayers(int end) {
  const int own_block_count = DivideRoundingUp(end - GetBlockBegin(begin_), kBlockTokenCount);
  size_t byte_count = 0;
  for (int layer = 0; layer < shape_.layer_count; ++layer) {
    if (storage_ == ContextStorage::kDecoded) byte_count += CountContextBytes(layer);
    for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
      if (holds_head_[shape_.GetHeadIndex(layer, kv_head)])
        byte_count += own_block_count * KvBlock::GetByteCount(shape_.GetHeadSize(layer));
    }
  }
  return arena_.ReserveBytesUntilYield(byte_count);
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
    for (int index = 0; index < new_block_count; ++index)
      blocks[index] = arena_.AllocateBlock(shape_.GetHeadSize(layer));
    if (end < layer_blocks.allocated_end) blocks.front().Clear();
    if (starts_inside_block) blocks[new_block_count - 1].Clear();
  }
}

void KvCache::DiscardLayers() {
  arena_.DiscardBlocks();
  for (LayerBlocks& layer_blocks : layers_) {
    for (std::vector<KvBlock>& blocks : layer_blocks.heads) blocks.clear();
  }
}

std::span<const KvBlock> KvCache::GetBlocks(int layer, int kv_head, int position) const {
  const LayerBlocks& layer_blocks = layers_[layer];
  return std::span(layer_blocks.heads[kv_head])
      .subspan((layer_blocks.allocated_end - 1 - position) / kBlockTokenCount);
}

KvBlockList KvCache::ListAttendedBlocks(int layer, int kv_head, int position) const {
  const std::span<const KvBlock> blocks = GetBlocks(layer, kv_head, position);
  if (layers_[layer].IsOnlyEncoded())
    return {blocks, layers_[layer].encoded_context, kv_head, CountContextBlocks(layer, kv_head)};
  const bool lacks_rows = begin_ % kBlockTokenCount != 0 && !IsContextDecoded(layer);
  return blocks.first(blocks.size() - (lacks_rows ? 1 : 0));
}

int KvCache::CountContextBlocks(int layer, int kv_head) const {
  return HeadMask(shape_, plan_, shape_.GetHeadIndex(layer, kv_head), begin_).GetBlockCount();
}

void KvCache::AllocateContextBlocks(int layer) {
  BlockArena& arena = GetContextArena();
  arena.ReserveBytes(CountContextBytes(layer));
  layers_[layer].partial_context.resize(shape_.GetKvHeadCount(layer));
  for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
    if (!holds_head_[shape_.GetHeadIndex(layer, kv_head)]) continue;
    std::vector<KvBlock>& blocks = layers_[layer].partial_context[kv_head];
    blocks.resize(CountContextBlocks(layer, kv_head));
    for (KvBlock& block : blocks) block = arena.AllocateBlock(shape_.GetHeadSize(layer));
  }
}

Status KvCache::DecodeBlocks(int layer, std::span<const EncodedContext::BlockKey> keys) {
  LayerBlocks& layer_blocks = layers_[layer];
  const int count = std::ssize(keys);
  std::atomic<int> corrupt_position = -1;
  runtime_.pool.ParallelFor(DivideRoundingUp(count, kDecodeBatchSize), [&](int batch) {
    const int first = batch * kDecodeBatchSize;
    for (const auto& key : keys.subspan(first, std::min(kDecodeBatchSize, count - first))) {
      if (!holds_head_[shape_.GetHeadIndex(layer, key.kv_head)]) continue;
      const KvBlock& block = key.block_index < 0
                                 ? layer_blocks.heads[key.kv_head].back()
                                 : layer_blocks.partial_context[key.kv_head][key.block_index];
      if (const std::optional<int> position = layer_blocks.encoded_context.DecodeBlock(key, block))
        corrupt_position = *position;
    }
  });
  if (corrupt_position < 0) return {};
  return MakeError(ErrorCode::kDataCorrupt, "the chunk of layer {} is corrupt at position {}",
                   layer, corrupt_position.load());
}

void KvCache::AppendContextBlocks(int layer) {
  LayerBlocks& layer_blocks = layers_[layer];
  for (int kv_head = 0; kv_head < shape_.GetKvHeadCount(layer); ++kv_head) {
    std::ranges::copy(layer_blocks.partial_context[kv_head],
                      std::back_inserter(layer_blocks.heads[kv_head]));
  }
  layer_blocks.partial_context.clear();
  layer_blocks.is_context_decoded = layer_blocks.has_context_blocks = true;
}

void KvCache::DiscardContextBlocks() {
  releasable_arena_.DiscardBlocks();
  for (LayerBlocks& layer_blocks : layers_) {
    layer_blocks.partial_context.clear();
    if (!std::exchange(layer_blocks.has_context_blocks, false)) continue;
    const size_t own_block_count =
        (layer_blocks.allocated_end - GetBlockBegin(begin_)) / kBlockTokenCount;
    for (std::vector<KvBlock>& blocks : layer_blocks.heads)
      blocks.resize(std::min(blocks.size(), own_block_count));
  }
}

Status KvCache::DecodeContext(int layer) {
  LayerBlocks& layer_blocks = layers_[layer];
  if (layer_blocks.is_context_decoded) return {};
  EncodedContext& encoded = layer_blocks.encoded_context;
  std::vector<EncodedContext::BlockKey> keys =
      encoded.AddBlocks(shape_, plan_, begin_, layer, chunks_.TakeArrivedBlocks(layer));
  if (layer_blocks.partial_context.empty()) {
    if (storage_ == ContextStorage::kEncoded) DiscardContextBlocks();
    AllocateContextBlocks(layer);
    keys = encoded.ListBlocks();
  }
  SEQSPLIT_RETURN_IF_ERROR(DecodeBlocks(layer, keys));
  if (!HasContext(layer)) return {};
  if (storage_ == ContextStorage::kDecoded) encoded = {};
  AppendContextBlocks(layer);
  return {};
}

void KvCache::DecodeNextEncodedLayer() {
  if (storage_ != ContextStorage::kEncodedAndDecoded) return;
  const auto found = std::ranges::find_if(layers_, &LayerBlocks::IsOnlyEncoded);
  if (found == layers_.end()) return;
  const int layer = static_cast<int>(found - layers_.begin());
  AllocateContextBlocks(layer);
  // DecodeContext has verified these chunks, so a failure is a memory error of this node.
  const bool is_intact = DecodeBlocks(layer, found->encoded_context.ListBlocks()).has_value();
  runtime_.integrity.RecordCheck(is_intact, "cached rows");
  if (is_intact) AppendContextBlocks(layer);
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
