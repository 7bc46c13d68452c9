#pragma once

#include <optional>
#include <span>

#include "engine/sampling.h"
#include "grammar/grammar_matcher.h"

namespace seqsplit {

// Samples a token that `matcher` allows, and appends it there. That is SampleToken's result if it
// is allowed. A rejected separator ends its number, unless the grammar requires another digit.
// A number with "." between groups is completed, and a word replaces a forbidden call. Returns
// nothing if no token is. Stored responses depend on every step of this.
std::optional<TokenId> SampleAllowedToken(std::span<const float> logits, SamplingRequest request,
                                          GrammarMatcher& matcher,
                                          std::span<const TokenId> prompt_tokens = {});

}  // namespace seqsplit
