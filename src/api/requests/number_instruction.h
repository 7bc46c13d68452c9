#pragma once

#include <span>

#include "tokenizer/chat.h"

namespace seqsplit {

// If `messages` have a number such as 1.975,50, and `options` have a numeric type, returns
// `options` with its value in the format instruction. A model would otherwise copy 1.975, which is
// a valid number. For "1.250 €", it states both values. A model applies a general rule to decimal
// numbers and strings too: see journal/bugs/number-instruction-replaced-right-values.md.
ChatOptions AddNumberInstruction(ChatOptions options, std::span<const ChatMessage> messages);

}  // namespace seqsplit
