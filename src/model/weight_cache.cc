#include "model/weight_cache.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <chrono>
#include <vector>

#include "base/bytes.h"
#include "base/free_space.h"
#include "base/integer_math.h"
#include "base/posix_file.h"

namespace seqsplit {
namespace {

namespace fs = std::filesystem;

// A file is the weights, a 64-bit checksum of each chunk, then this text.
constexpr std::string_view kFormatMarker = "seqsplit weights 1\n";
constexpr size_t kChunkByteCount = 2 << 20;  // One huge page, so that one thread faults it in.
constexpr std::chrono::days kRetentionPeriod{7};
// The cache leaves this much of the disk to the records.
constexpr uint64_t kReservedByteCount = uint64_t{2} << 30;

// Calls `prepare_chunk(offset, byte_count)` on each chunk, then returns the end of the file.
template <typename PrepareChunk>
std::string ComputeTrailer(ThreadPool& pool, const fs::path& path,
                           std::span<const std::byte> weights, const PrepareChunk& prepare_chunk) {
  const std::string name = path.filename();
  const uint64_t seed = XXH3_64bits(name.data(), name.size());
  std::vector<uint64_t> checksums(DivideRoundingUp(weights.size(), kChunkByteCount));
  pool.ParallelFor(checksums.size(), [&](int index) {
    const size_t offset = index * kChunkByteCount;
    const size_t byte_count = std::min(kChunkByteCount, weights.size() - offset);
    prepare_chunk(offset, byte_count);
    checksums[index] = XXH3_64bits_withSeed(&weights[offset], byte_count, seed + index);
  });
  return std::string(ViewAsBytes(std::span(checksums))).append(kFormatMarker);
}

void RemoveUnusedFiles(const fs::path& directory) {
  const auto oldest_kept_time = fs::file_time_type::clock::now() - kRetentionPeriod;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    if (entry->last_write_time(error) < oldest_kept_time && !error) fs::remove(*entry, error);
  }
}

}  // namespace

uint64_t ComputeWeightDigest(ThreadPool& pool, std::span<const std::byte> weights) {
  const std::string checksums = ComputeTrailer(pool, {}, weights, [](size_t, size_t) {});
  return XXH3_64bits(checksums.data(), checksums.size());
}

Status ReadWeightCache(ThreadPool& pool, const fs::path& path, std::span<std::byte> weights) {
  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile file, PosixFile::Open(path, O_RDONLY));
  std::atomic<bool> is_complete = true;
  const std::string expected_trailer =
      ComputeTrailer(pool, path, weights, [&](size_t offset, size_t byte_count) {
        if (!file.ReadAt(offset, weights.subspan(offset, byte_count))) is_complete = false;
      });
  std::string trailer(expected_trailer.size(), '\0');
  SEQSPLIT_RETURN_IF_ERROR(file.ReadAt(weights.size(), std::as_writable_bytes(std::span(trailer))));
  if (!is_complete || trailer != expected_trailer) {
    return MakeError(ErrorCode::kDataCorrupt, "{} fails its checksum", path.string());
  }
  std::error_code ignored;  // A read-only cache stays usable.
  fs::last_write_time(path, fs::file_time_type::clock::now(), ignored);
  return {};
}

Status WriteWeightCache(ThreadPool& pool, const fs::path& path,
                        std::span<const std::byte> weights) {
  const fs::path directory = path.parent_path();
  SEQSPLIT_RETURN_IF_ERROR(CreateDirectories(directory));
  RemoveUnusedFiles(directory);
  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile lock,
                            PosixFile::Open(path.string() + ".lock", O_RDWR | O_CREAT));
  if (!lock.TryLock()) return {};
  std::error_code ignored;
  // The partial file of a killed process must not count against the free space.
  const fs::path partial_path = path.string() + ".partial";
  fs::remove(partial_path, ignored);
  SEQSPLIT_RETURN_IF_ERROR(CheckFreeSpace(directory, weights.size(), kReservedByteCount));

  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile file,
                            PosixFile::Open(partial_path, O_WRONLY | O_CREAT | O_TRUNC));
  Status status = file.WriteAt(0, ViewAsBytes(weights));
  if (status) {
    status =
        file.WriteAt(weights.size(), ComputeTrailer(pool, path, weights, [](size_t, size_t) {}));
  }
  if (status) status = file.Sync();
  if (!status) {
    fs::remove(partial_path, ignored);
    return status;
  }
  SEQSPLIT_RETURN_IF_ERROR(RenamePath(partial_path, path));
  SEQSPLIT_ASSIGN_OR_RETURN(const PosixFile parent,
                            PosixFile::Open(directory, O_RDONLY | O_DIRECTORY));
  return parent.Sync();
}

}  // namespace seqsplit
