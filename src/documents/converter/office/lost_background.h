#pragma once

#include <cstdint>

namespace seqsplit {

// Where the source of a converted DOCX file has a background that the conversion can drop.
enum class LostBackground : uint8_t { kNone, kInTables, kAnywhere };

}  // namespace seqsplit
