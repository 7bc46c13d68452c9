#pragma once

#include <string_view>

#include "base/error.h"
#include "model/tensor.h"

namespace seqsplit {

// Parses an untrusted safetensors file. Each tensor is a view of `file_bytes` with exactly the size
// of its shape. Fails with kDataCorrupt, or kUnsupported for a type other than BF16, F16 and F32.
Result<TensorMap> ParseSafetensors(std::string_view file_bytes);

}  // namespace seqsplit
