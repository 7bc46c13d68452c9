#pragma once

// The memory of KV slabs, which stays out of the malloc heap: glibc needs a free block of 4 MiB for
// an aligned request of 2 MiB, so it does not reuse a freed slab between two live blocks.
// journal/resident-memory.md has the measurements. All functions are thread-safe.

#include <cstddef>
#include <cstdint>
#include <memory>

namespace seqsplit {

inline constexpr size_t kSlabByteCount = size_t{2} << 20;

struct SlabMemoryDeleter {
  // Keeps `bytes` resident for the next AllocateSlabMemory, until UnmapFreeSlabMemory.
  void operator()(std::byte* bytes) const;
};
using SlabMemory = std::unique_ptr<std::byte[], SlabMemoryDeleter>;

// Returns one uninitialised huge page: the most recently freed, or a new one. Throws
// std::bad_alloc.
SlabMemory AllocateSlabMemory();

// Returns the freed slabs to the operating system. It does not block allocations meanwhile.
void UnmapFreeSlabMemory();

// Returns the bytes of the slabs that were allocated and not freed.
int64_t CountAllocatedSlabBytes();

}  // namespace seqsplit
