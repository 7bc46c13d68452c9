#pragma once

#include "api/http/awaitable.h"

namespace seqsplit {

struct ApiServices;

// Runs DeleteExpiredReviews for every person, periodically. Never returns.
Awaitable<void> RunReviewCleanup(ApiServices& services);

}  // namespace seqsplit
