#pragma once

// The checks that a model passes before a cluster changes to it.

#include <map>
#include <string>
#include <vector>

#include "cluster/types.h"
#include "model/model.h"

namespace seqsplit {

using MemoryLimits = std::map<NodeId, int64_t>;  // In bytes.

// Returns the prompt of a conversation with an earlier answer. Fails unless the chat template
// renders it with its question.
Result<std::vector<TokenId>> EncodeSampleConversation(const Tokenizer& tokenizer);

// Generates the first tokens of an answer to that conversation.
Status AnswerSampleConversation(const Model& model, int thread_count);

// Downloads the model, and checks its chat template and that it fits each of `memory_limits`. It
// loads no weights, so it can run beside another model.
Result<ModelShape> CheckModelFiles(const std::string& name, const LoadOptions& options,
                                   const MemoryLimits& memory_limits);

}  // namespace seqsplit
