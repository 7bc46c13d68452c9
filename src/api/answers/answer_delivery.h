#pragma once

#include "api/answers/answer_format.h"
#include "api/routes/route.h"

namespace seqsplit {

// Runs `calls`, each a GenerateCall or a ResumeCall, and sends or returns their answers in
// `format`, in order. The others start once the first has its header, so that they reuse its
// context. A failure before the first byte is an HTTP error; a later one is the stream's last
// event. The record of a request with `store: false` is deleted when the delivery ends, unless the
// client can resume or repeat the request. It is then retained until that time, and expires.
RouteResult DeliverAnswers(RequestContext& context, std::vector<ClientCall> calls,
                           AnswerFormat& format, bool is_streamed);

}  // namespace seqsplit
