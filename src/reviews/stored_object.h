#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace seqsplit {

// Returns null unless `bytes` is a JSON object with the nesting and the density of values that a
// definition or a file of results can have. Release 0.3.0 stored any upload with their purposes.
nlohmann::json ParseStoredObject(const std::string& bytes);

}  // namespace seqsplit
