#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "model/checkpoint.h"

namespace seqsplit {

using TokenizerReader = std::function<Result<TokenizerData>(const std::string& model_name)>;

// Returns seeded random weights. `specification` is a comma-separated list: an optional preset
// (tiny, the default; granite-3.3-2b; granite-3.3-8b; granite-4.0-350m; llama-3.1-8b;
// qwen3-30b-a3b), then overrides KEY=VALUE. The keys are layers, hidden, feed_forward, experts,
// active_experts, heads, kv_heads, head_size, vocabulary, positions, bias, qk_norm, seed and
// tokenizer, the name of a model whose tokenizer replaces the byte tokenizer. The vocabulary grows
// to that of the tokenizer. Fails with kInvalidArgument or kUnsupported.
Result<Checkpoint> BuildRandomCheckpoint(std::string_view specification,
                                         const TokenizerReader& read_tokenizer);

}  // namespace seqsplit
