#include "kernels/aligned_buffer.h"

#include <sys/mman.h>

#include <cstdlib>
#include <new>

namespace seqsplit {

void* AllocateAligned(size_t byte_count) {
  constexpr size_t kHugePageByteCount = size_t{2} << 20;
  const bool is_huge = byte_count >= kHugePageByteCount;
  const size_t alignment = is_huge ? kHugePageByteCount : kCacheLineByteCount;
  void* memory = nullptr;
  if (posix_memalign(&memory, alignment, byte_count) != 0) throw std::bad_alloc();
  // The advice affects only speed, so its failure is ignored.
  if (is_huge) madvise(memory, byte_count, MADV_HUGEPAGE);
  return memory;
}

void FreeAligned(void* memory) { std::free(memory); }

}  // namespace seqsplit
