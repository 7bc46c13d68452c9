#pragma once

#include <nlohmann/json_fwd.hpp>

#include "cluster/view.h"

namespace seqsplit {

// Returns {"self", "scheduler", "nodes"}, as `GET /v1/cluster` shows them.
nlohmann::json FormatViewJson(const ClusterView& view);

}  // namespace seqsplit
