#pragma once

#include <limits>
#include <memory>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "engine/block_arena.h"
#include "engine/context_chunks.h"
#include "engine/encoded_context.h"
#include "engine/runtime.h"
#include "kernels/kv_block.h"
#include "plan/context.h"
#include "plan/mask.h"
#include "plan/sequence_layout.h"

namespace seqsplit {

// The forms in which a KvCache holds its context. Attention gives the same bits with each. See
// journal/attending-from-encoded-spans.md.
enum class ContextStorage : uint8_t {
  kDecoded,  // A layer's chunks are freed once it is decoded.
  kEncoded,  // The chunks are kept, and only the latest layer of DecodeContext stays decoded.
  kEncodedAndDecoded,
};

// The keys and values that positions from `begin` on attend to: their own rows, and the context
// before `begin`, which is imported as chunks. Const methods may run on several threads at once.
class KvCache {
 public:
  // `plan` is valid and `begin` is a task boundary. If `heads` is not empty, the cache holds only
  // those (indexed as CompressionSettings::heads).
  KvCache(Runtime& runtime, Plan plan, int begin, std::span<const int> heads = {});

  // Returns a cache that continues this one independently. It shares every block but the newest,
  // so this cache must outlive it. Every layer in use has own rows and a decoded context.
  std::unique_ptr<KvCache> ForkCache() const;

  const Plan& GetPlan() const { return plan_; }
  int GetBegin() const { return begin_; }

  // The initial storage is kDecoded, which can be left only before the first DecodeContext and not
  // be set again. kEncoded frees every decoded block of the context.
  void SetContextStorage(ContextStorage storage);

  // Stores the chunk for DecodeContext. Fails as ContextChunks::AddChunk does.
  Status ImportChunk(const ContextSpan& span, int layer, const SharedBytes& bytes,
                     int usable_end = std::numeric_limits<int>::max()) {
    return chunks_.AddChunk(span, layer, bytes, usable_end);
  }
  bool HasContext(int layer) const { return chunks_.IsLayerComplete(layer); }
  // True once DecodeContext has verified all of the layer's chunks, whatever it has kept.
  bool IsContextDecoded(int layer) const { return layers_[layer].is_context_decoded; }

  // Returns how many blocks DecodeContext adds for the head.
  int CountContextBlocks(int layer, int kv_head) const;

  // Converts the layer's chunks so far to attention blocks. The context is decoded after a call
  // with HasContext(layer). Fails with kDataCorrupt, after which the cache is unusable.
  Status DecodeContext(int layer);

  // With kEncoded, frees the layer that DecodeContext has left decoded.
  void ReleaseTransientContext();
  // With kEncodedAndDecoded, decodes the first layer that is only encoded, if there is one.
  void DecodeNextEncodedLayer();

  // Optionally takes the page faults for every layer's own rows up to `end` in advance, and with
  // kDecoded those for its context. Returns false if it yielded before the end.
  bool ReserveLayers(int end);

  // Allocates the layer's own rows up to `end`. The caller writes each new row before attention.
  void ExtendRows(int layer, int end);

  // Makes the memory of every layer so far available to later layers.
  void DiscardLayers();

  // Returns the block with `position`, followed by the earlier blocks that it attends to, newest
  // first. Unless the context is held decoded, these are only the own blocks. Every non-const
  // method invalidates the span.
  std::span<const KvBlock> GetBlocks(int layer, int kv_head, int position) const;

  // Returns GetBlocks without an own block that still lacks the previous slice's rows, followed by
  // the blocks that are held only in their encoding.
  KvBlockList ListAttendedBlocks(int layer, int kv_head, int position) const;

  // Returns one layer of `span`, whose positions are in this cache's slice and have been written.
  SharedBytes EncodeChunk(const ContextSpan& span, int layer) const;

 private:
  struct LayerBlocks {
    std::vector<std::vector<KvBlock>> heads;  // Newest first.
    // By KV head, the context blocks while only some of them are decoded. Otherwise empty.
    std::vector<std::vector<KvBlock>> partial_context;
    EncodedContext encoded_context;
    int allocated_end = 0;
    bool is_context_decoded = false;
    bool has_context_blocks = false;  // In `heads`.

    bool IsOnlyEncoded() const { return is_context_decoded && !has_context_blocks; }
  };

  BlockArena& GetContextArena();
  size_t CountContextBytes(int layer) const;
  void AllocateContextBlocks(int layer);
  Status DecodeBlocks(int layer, std::span<const EncodedContext::BlockKey> keys);
  void AppendContextBlocks(int layer);
  void DiscardContextBlocks();

  Runtime& runtime_;
  const ModelShape& shape_;
  const Plan plan_;
  const SequenceLayout layout_{shape_, plan_.compression};
  const int begin_;
  std::vector<bool> holds_head_;
  ContextChunks chunks_;
  std::vector<LayerBlocks> layers_;
  ContextStorage storage_ = ContextStorage::kDecoded;
  BlockArena arena_{runtime_};
  BlockArena releasable_arena_{runtime_};  // For the context, unless the storage is kDecoded.
};

}  // namespace seqsplit
