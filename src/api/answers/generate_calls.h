#pragma once

#include <functional>
#include <span>
#include <vector>

#include "api/requests/generation_request.h"
#include "api/requests/passages.h"

namespace seqsplit {

// Fails with context_length_exceeded unless the prompt and an answer of `answer_token_count` fit.
ApiStatus CheckContextLength(size_t prompt_token_count, int answer_token_count,
                             int context_token_limit);

using VariantLister =
    std::function<PromptVariantList(std::span<const TokenId>, const PassageOptions&)>;

// Tokenizes the prompts and returns a call for each choice, which lacks only the principal, the
// idempotency key and the elapsed time. It offers those of `list_variants` that fit the context.
// Fails with status 400.
ApiResult<std::vector<GenerateCall>> BuildGenerateCalls(GenerationRequest request,
                                                        const Tokenizer& tokenizer,
                                                        int context_token_limit,
                                                        const VariantLister& list_variants = {});

}  // namespace seqsplit
