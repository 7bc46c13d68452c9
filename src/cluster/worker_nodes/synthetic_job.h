#pragma once

#include <optional>

#include "cluster/session_context.h"

namespace seqsplit {

// Returns a job for `worker` that fits in this node's free memory, so that this node can repeat it.
// It has the compression of `plan`, a random prompt, and an answer of `answer_token_count` tokens.
// Returns nothing if no prompt fits.
std::optional<wire::JobAssignment> BuildSyntheticJob(SessionContext& context, const NodeId& worker,
                                                     const Plan& plan, int answer_token_count);

}  // namespace seqsplit
