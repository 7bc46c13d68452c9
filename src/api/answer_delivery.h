#pragma once

#include "api/answer_format.h"
#include "api/route.h"

namespace seqsplit {

// Runs `call`, a GenerateCall or a ResumeCall, and sends or returns its answer in `format`. A
// failure before the first byte is an HTTP error; a later one is the stream's last event. The
// record of a request with `store: false` is deleted when the delivery ends, for any reason.
RouteResult DeliverAnswer(RequestContext& context, ClientCall call, AnswerFormat& format,
                          bool is_streamed);

}  // namespace seqsplit
