#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace seqsplit {

enum class JsonStructure : uint8_t { kWithinLimits, kTooDeep, kTooManyValues };

// Checks JSON text before it is parsed: copying a parsed value is recursive, and each value takes
// up to 100 bytes, although its text can be two.
JsonStructure ClassifyJsonStructure(std::string_view text, int max_depth, int max_value_count);

// Returns the JSON object `text` with its members' arrays and objects emptied, and with its strings
// cut to zero length if they exceed 256 bytes. Returns an empty string if that exceeds 64 KiB. It
// does not validate `text`.
std::string KeepTopLevelScalars(std::string_view text);

}  // namespace seqsplit
