#pragma once

#include <cstdint>
#include <string_view>

namespace seqsplit {

enum class JsonStructure : uint8_t { kWithinLimits, kTooDeep, kTooManyValues };

// Checks JSON text before it is parsed: copying a parsed value is recursive, and each value takes
// up to 100 bytes, although its text can be two.
JsonStructure ClassifyJsonStructure(std::string_view text, int max_depth, int max_value_count);

}  // namespace seqsplit
