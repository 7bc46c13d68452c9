#pragma once

#include <cstdint>
#include <filesystem>

#include "base/error.h"

namespace seqsplit {

// What models and caches leave free for the records.
inline constexpr uint64_t kRecordReserveByteCount = uint64_t{1} << 30;

// Fails with kIoFailure if writing `byte_count` bytes into `directory` would leave less than
// `reserved_byte_count` free.
Status CheckFreeSpace(const std::filesystem::path& directory, uint64_t byte_count,
                      uint64_t reserved_byte_count = kRecordReserveByteCount);

}  // namespace seqsplit
