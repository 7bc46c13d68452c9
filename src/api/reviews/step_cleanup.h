#pragma once

#include "api/http/awaitable.h"

namespace seqsplit {

struct ApiServices;

// Deletes the results of VisitObsoleteSteps: soon for each owner in the library's RemovalQueue, and
// periodically for all. Never returns.
Awaitable<void> RunStepCleanup(ApiServices& services);

}  // namespace seqsplit
