#pragma once

#include <span>

#include "engine/task.h"
#include "plan/model_shape.h"

namespace seqsplit {

// Prefill rates depend on the length, and are measured at this one.
inline constexpr int kTypicalSliceTokenCount = 2048;

// Returns a header with one lossless slice and greedy sampling.
wire::ResponseHeader BuildGreedyHeader(const ModelShape& shape,
                                       std::span<const TokenId> prompt_tokens, int max_token_count);

// Returns a task that prefills up to `token_count` arbitrary tokens, for measuring a rate.
StartTask BuildSyntheticTask(const ModelShape& shape, int token_count);

}  // namespace seqsplit
