#pragma once

// Converted weights on disk. A file has a format version and a checksum for every chunk that also
// covers the file's name, so a damaged, incomplete or misplaced file is never accepted. Any number
// of processes may read and write the same path.

#include <cstddef>
#include <filesystem>
#include <span>

#include "base/error.h"
#include "kernels/thread_pool.h"

namespace seqsplit {

// Returns a 64-bit hash of every byte.
uint64_t ComputeWeightDigest(ThreadPool& pool, std::span<const std::byte> weights);

// Fills `weights`. Fails with kNotFound, kDataCorrupt or kIoFailure, and leaves it undefined then.
Status ReadWeightCache(ThreadPool& pool, const std::filesystem::path& path,
                       std::span<std::byte> weights);

// Replaces `path` durably, unless another process is writing it. Removes the files in its directory
// that no process has read for a week.
Status WriteWeightCache(ThreadPool& pool, const std::filesystem::path& path,
                        std::span<const std::byte> weights);

}  // namespace seqsplit
