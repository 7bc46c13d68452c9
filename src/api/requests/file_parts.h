#pragma once

#include "api/routes/route.h"

namespace seqsplit {

// Parses the request's JSON body, and replaces each content part that holds a file, in either of
// OpenAI's formats, with a text part, and each item reference with its item. The converter's
// warnings go to the header Seqsplit-Warning. Then calls `read_body` on a worker thread, and frees
// `context.body`. The parsed body lasts only for one job of that thread, so a waiting request holds
// no more than its permits count.
Awaitable<ApiStatus> ParseBodyAndConvertFiles(
    RequestContext& context, std::function<ApiStatus(const nlohmann::json&)> read_body);

}  // namespace seqsplit
