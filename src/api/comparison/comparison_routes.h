#pragma once

#include <vector>

#include "api/routes/route.h"

namespace seqsplit {

// POST /v1/comparisons and POST /v1/checks, which use no model and store nothing.
std::vector<Route> BuildComparisonRoutes();

}  // namespace seqsplit
