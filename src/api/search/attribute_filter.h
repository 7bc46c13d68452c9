#pragma once

#include <functional>
#include <string>

#include "api/http/api_error.h"

namespace seqsplit {

// Its argument is a file's attributes, a JSON object.
using AttributeFilter = std::function<bool(const nlohmann::json&)>;

// Parses one of OpenAI's comparison or compound filters. Only "ne" and "nin" accept a file whose
// attribute is absent or of another type. Fails with status 400, naming a parameter under `path`.
ApiResult<AttributeFilter> ParseAttributeFilter(const nlohmann::json& filter,
                                                const std::string& path);

}  // namespace seqsplit
