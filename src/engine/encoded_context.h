#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "engine/block_codec.h"
#include "engine/context_chunks.h"
#include "kernels/kv_block.h"
#include "plan/sequence_layout.h"

namespace seqsplit {

// The context of one layer in its wire encoding, indexed by KV head and attention block. It shares
// the chunks with their other holders. Const methods may run on several threads at once.
class EncodedContext final : public KvBlockLoader {
 public:
  struct BlockKey {
    int kv_head = 0;
    int block_index = 0;  // As in BlockLocation.

    auto operator<=>(const BlockKey&) const = default;
  };

  // Adds the rows of `blocks` that positions from `begin` on attend to. Returns the attention
  // blocks that have gained rows, in ascending order.
  std::vector<BlockKey> AddBlocks(const ModelShape& shape, const Plan& plan, int begin, int layer,
                                  std::span<const EncodedBlock> blocks);

  // Returns the attention blocks that have rows, in ascending order.
  std::vector<BlockKey> ListBlocks() const { return ListBlocks(rows_); }

  // Overwrites `destination` with a block's rows so far, and marks the others unused. For the block
  // index -1 it keeps the others. If bytes are malformed or fail their checksum, it returns their
  // position, and `destination` is unusable. It may run on several threads, for different blocks.
  std::optional<int> DecodeBlock(BlockKey key, const KvBlock& destination);

  // For a block that DecodeBlock has accepted, with all of its rows.
  bool LoadBlock(int kv_head, int block_index, const KvBlock& destination) const override;

 private:
  // One KV head of one EncodedBlock, and the rows of the attention block to which it decodes.
  struct EncodedRows {
    BlockKey GetKey() const { return {kv_head, block_index}; }

    const char* input = nullptr;
    BlockEncoding encoding;
    int position = 0;
    int block_index = 0;
    int16_t first_row = 0;
    int16_t kv_head = 0;
    int first_magnitude_index = 0;  // In magnitudes_.
  };

  static std::vector<BlockKey> ListBlocks(std::span<const EncodedRows> all_rows);
  std::span<const EncodedRows> FindRows(BlockKey key) const;
  void MeasureRows(const EncodedRows& rows);
  bool IsIntact(const EncodedRows& rows) const;
  void PrefetchPages(size_t first_index) const;
  void DecodeRows(std::span<const EncodedRows> block_rows, BlockDecoder& decoder) const;

  int head_size_ = 0;
  std::vector<SharedBytes> chunks_;
  std::vector<EncodedRows> rows_;  // Ordered by key.
  // For the rows below cache precision: the result of MeasureBlock, and a word that makes SumWords
  // of both 0.
  std::vector<float> magnitudes_;
};

}  // namespace seqsplit
