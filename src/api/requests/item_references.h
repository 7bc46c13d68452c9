#pragma once

// The `item_reference` entries in the `input` of a Responses request.

#include <nlohmann/json.hpp>
#include <vector>

#include "api/routes/route.h"

namespace seqsplit {

struct ItemReference {
  size_t input_index = 0;
  std::string item_id;
  nlohmann::json item;  // Set by ResolveItemReferences.
};

// Skips malformed entries, which ParseMessages reports.
std::vector<ItemReference> ListItemReferences(const nlohmann::json& body);

// Reads each item from the caller's stored responses, and reserves its memory. Fails with status
// 404 for an unknown item, 400 for one of an unfinished response, and 413 beyond the body's limit.
Awaitable<ApiStatus> ResolveItemReferences(RequestContext& context,
                                           std::vector<ItemReference>& references);

}  // namespace seqsplit
