#pragma once

#include <cstdint>

namespace seqsplit {

// The request parameter `scope`: how much of its documents a request needs.
enum class ScopeParameter : uint8_t { kAuto, kPassages, kWhole };

}  // namespace seqsplit
