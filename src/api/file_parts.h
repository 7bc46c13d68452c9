#pragma once

#include "api/route.h"

namespace seqsplit {

// Parses the request's JSON body, and replaces each content part that holds a file, in either of
// OpenAI's formats, with a text part. The converter's warnings go to the header Seqsplit-Warning.
Awaitable<ApiResult<nlohmann::json>> ParseBodyAndConvertFiles(RequestContext& context);

}  // namespace seqsplit
