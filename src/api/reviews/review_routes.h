#pragma once

#include "api/routes/route.h"

namespace seqsplit {

// The routes under /v1/reviews and /v1/checklists.
std::vector<Route> BuildReviewRoutes();

}  // namespace seqsplit
