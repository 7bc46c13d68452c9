#include "engine/block_arena.h"

#include "base/integer_math.h"

namespace seqsplit {

KvBlock BlockArena::AllocateBlock(int head_size) {
  const size_t byte_count = KvBlock::GetByteCount(head_size);
  size_t offset = allocated_byte_count_;
  if (offset % Slab::kByteCount + byte_count > Slab::kByteCount)
    offset = RoundUpToMultiple(offset, Slab::kByteCount);
  allocated_byte_count_ = offset + byte_count;
  AcquireSlabs(allocated_byte_count_);
  Slab& slab = *slabs_[offset / Slab::kByteCount];
  slab.is_populated = true;
  return {slab.bytes.get() + offset % Slab::kByteCount, head_size};
}

void BlockArena::ReserveBytes(size_t byte_count) {
  const size_t first_index = slabs_.size();
  AcquireSlabs(allocated_byte_count_ + byte_count);
  runtime_.pool.ParallelFor(static_cast<int>(slabs_.size() - first_index),
                            [&](int index) { slabs_[first_index + index]->Populate(); });
}

bool BlockArena::ReserveBytesUntilYield(size_t byte_count) {
  AcquireSlabs(allocated_byte_count_ + byte_count);
  return runtime_.RunUntilYield(std::ssize(slabs_), populated_slab_count_,
                                [&](int index) { slabs_[index]->Populate(); });
}

void BlockArena::ReleaseSlabs() {
  slabs_.clear();
  allocated_byte_count_ = 0;
  populated_slab_count_ = 0;
}

void BlockArena::AcquireSlabs(size_t total_byte_count) {
  while (slabs_.size() * Slab::kByteCount < total_byte_count)
    slabs_.push_back(runtime_.memory.AcquireSlab());
}

}  // namespace seqsplit
