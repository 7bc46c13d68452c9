#pragma once

#include "api/answer_format.h"
#include "api/route.h"

namespace seqsplit {

struct DeliveryOptions {
  bool is_streamed = true;
  bool deletes_record = false;  // Once the answer has ended.
};

// Runs `call`, a GenerateCall or a ResumeCall, and sends or returns its answer in `format`. A
// failure before the first byte is an HTTP error; a later one is the stream's last event.
RouteResult DeliverAnswer(RequestContext& context, ClientCall call, AnswerFormat& format,
                          DeliveryOptions options);

}  // namespace seqsplit
