#pragma once

#include "api/routes/route.h"

namespace seqsplit {

// Deletes the record with the ID in the path. The reply names the later turns whose prompts contain
// it, and the query `later_turns=delete` deletes those first. `object_type` is the reply's
// "object".
RouteResult DeleteRecord(const char* object_type, RequestContext& context);

}  // namespace seqsplit
