#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "base/error.h"
#include "model/tensor.h"

namespace seqsplit {

struct GgufFile {
  nlohmann::json metadata;  // A flat object. Its strings are not validated as UTF-8.
  TensorMap tensors;
};

// Parses an untrusted little-endian GGUF file of version 2 or 3. Each tensor is a view of
// `file_bytes` with exactly the size of its shape. Fails with kDataCorrupt or kUnsupported.
Result<GgufFile> ParseGguf(std::string_view file_bytes);

}  // namespace seqsplit
