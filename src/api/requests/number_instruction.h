#pragma once

#include <span>

#include "tokenizer/chat.h"

namespace seqsplit {

// If `messages` have a number such as 1.975,50, and `options` have a numeric type, returns
// `options` with an instruction in each schema, which in the answer's format also states the value.
// A model would otherwise copy 1.975, which is a valid number. In other prompts, an instruction
// makes it drop decimal points: see journal/bugs/grammar-replaced-right-numbers.md.
ChatOptions AddNumberInstruction(ChatOptions options, std::span<const ChatMessage> messages);

}  // namespace seqsplit
