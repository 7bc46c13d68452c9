#pragma once

#include "api/routes/route.h"

namespace seqsplit {

std::vector<Route> BuildSearchRoutes();
std::vector<Route> BuildEmbeddingRoutes();

}  // namespace seqsplit
