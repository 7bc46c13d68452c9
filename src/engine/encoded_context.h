#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "engine/context_chunks.h"
#include "kernels/kv_block.h"
#include "plan/sequence_layout.h"

namespace seqsplit {

// One KV head of one EncodedBlock, and the rows of the attention block to which it decodes.
struct EncodedRows {
  bool IsIntact(int head_size) const;
  // Returns false if the bytes are malformed or fail their checksum.
  [[nodiscard]] bool DecodeInto(const KvBlock& block, int head_size) const;

  const char* input = nullptr;
  BlockEncoding encoding;
  int position = 0;
  int block_index = 0;  // As in BlockLocation.
  int16_t first_row = 0;
  int16_t kv_head = 0;
};

// The context of one layer in its wire encoding, indexed by KV head and attention block. It shares
// the chunks with their other holders. Const methods may run on several threads at once.
class EncodedContext {
 public:
  // Adds the rows of `blocks` that positions from `begin` on attend to, and returns them.
  std::vector<EncodedRows> AddBlocks(const ModelShape& shape, const Plan& plan, int begin,
                                     int layer, std::span<const EncodedBlock> blocks);

  // Returns the rows of all AddBlocks calls, ordered by KV head and block index.
  std::span<const EncodedRows> GetRows() const { return rows_; }

  // Overwrites `destination` with one attention block, all of whose rows have been added. Returns
  // false as EncodedRows::DecodeInto does.
  [[nodiscard]] bool DecodeBlock(int kv_head, int block_index, int head_size,
                                 const KvBlock& destination) const;

 private:
  std::vector<SharedBytes> chunks_;
  std::vector<EncodedRows> rows_;
};

}  // namespace seqsplit
