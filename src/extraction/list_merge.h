#pragma once

#include <nlohmann/json.hpp>
#include <optional>

namespace seqsplit {

// Returns whether `value` is an array, or has one at any depth.
bool ContainsList(const nlohmann::json& value);

// Merges two values of `schema` from consecutive parts of a document. Arrays are concatenated,
// without the items of `second` that repeat one of `first`, and objects are merged by property.
// Returns no value if scalars differ, or if the result could violate `schema`. Each "$ref" is a
// pointer into `root_schema`.
std::optional<nlohmann::json> MergeLists(const nlohmann::json& first, const nlohmann::json& second,
                                         const nlohmann::json& schema,
                                         const nlohmann::json& root_schema);

}  // namespace seqsplit
