#pragma once

#include <functional>

#include "base/error.h"
#include "engine/runtime.h"
#include "plan/record.h"

namespace seqsplit {

// Generates the response of `header` in this process, from the header alone. Stops after a token
// with a finish reason, or when `on_token` returns false. Fails with kInvalidArgument if the header
// is invalid or is for another model or numerics version.
Status RunReference(Runtime& runtime, const wire::ResponseHeader& header,
                    const std::function<bool(const wire::Token&)>& on_token);

// Compares each token of `record`, which may be unfinished, with the reference run. Fails with
// kDataCorrupt, naming the first token that differs, or as RunReference does.
Status VerifyRecord(Runtime& runtime, const Record& record);

}  // namespace seqsplit
