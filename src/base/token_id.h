#pragma once

#include <cstdint>

namespace seqsplit {

// An index into a model's vocabulary.
using TokenId = int32_t;

}  // namespace seqsplit
