#pragma once

#include <string_view>

#include "api/requests/request_fields.h"
#include "tokenizer/tokenizer.h"

namespace seqsplit {

// Reads `chat_template_kwargs`, `reasoning_effort` and `reasoning`. `body_text` is the JSON text of
// `fields`, which has the order of keys that a template prints. Fails with status 400.
ApiResult<ChatOptions> ParseChatOptions(RequestFields& fields, std::string_view body_text,
                                        const Tokenizer& tokenizer);

}  // namespace seqsplit
