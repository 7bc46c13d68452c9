#pragma once

#include <string_view>

#include "base/error.h"
#include "model/model_config.h"

namespace seqsplit {

// Parses config.json as `transformers` 4 or 5 writes it. Fails with kInvalidArgument, or with
// kUnsupported for any option that would change the output and is not implemented.
Result<ModelConfig> ParseHuggingFaceConfig(std::string_view json_text);

}  // namespace seqsplit
