#pragma once

#include <cstdint>
#include <string_view>

namespace seqsplit {

inline constexpr int64_t kLogHeaderByteCount = 32;

// Returns the number of frames before the first invalid one in the bytes of a SQLite write-ahead
// log; see https://sqlite.org/fileformat2.html#walformat. SQLite reports it only by a checkpoint.
uint32_t CountValidLogFrames(std::string_view log);

}  // namespace seqsplit
