#pragma once

#include <cstddef>
#include <vector>

#include "engine/runtime.h"
#include "kernels/kv_block.h"

namespace seqsplit {

// Allocates KV blocks from slabs, and frees all of them at once. Not thread-safe. `runtime` must
// outlive it.
class BlockArena {
 public:
  explicit BlockArena(Runtime& runtime) : runtime_(runtime) {}

  KvBlock AllocateBlock(int head_size);

  // Takes the page faults for `byte_count` more bytes of blocks in advance, each on one thread.
  // Otherwise all threads that write to a new huge page clear one each.
  void ReserveBytes(size_t byte_count);
  // As ReserveBytes. Returns false if it yielded before the end; the next call then continues.
  bool ReserveBytesUntilYield(size_t byte_count);

  // Both invalidate every block. The first keeps the slabs for later blocks.
  void DiscardBlocks() { allocated_byte_count_ = 0; }
  void ReleaseSlabs();

 private:
  void AcquireSlabs(size_t total_byte_count);

  Runtime& runtime_;
  std::vector<ObjectPool<Slab>::Lease> slabs_;
  size_t allocated_byte_count_ = 0;  // Of the concatenated slabs.
  int populated_slab_count_ = 0;
};

}  // namespace seqsplit
