#pragma once

#include <functional>

#include "base/error.h"
#include "engine/plan_runner.h"
#include "engine/runtime.h"
#include "plan/record.h"

namespace seqsplit {

// Generates the response of `header` in this process, from the header alone. Stops after a token
// with a finish reason, or when `on_token` returns false. Fails with kInvalidArgument if the header
// is invalid or is for another model or numerics version.
Status RunReference(Runtime& runtime, const wire::ResponseHeader& header,
                    const std::function<bool(const wire::Token&)>& on_token);

// Compares each token of `record` with the reference run. Unless `is_complete`, the record may end
// before the reference does. Fails with
// kDataCorrupt, naming the first token that differs, or as RunReference does.
// The record's tokens run as one prefill, which has the same bits as decoding them, and `runner`
// reuses the context that the previous record shares with this one. Returns the reference's tokens.
Result<std::vector<wire::Token>> VerifyRecord(const Model& model, PlanRunner& runner,
                                              const Record& record, bool is_complete = false);

}  // namespace seqsplit
