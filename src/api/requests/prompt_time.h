#pragma once

#include <optional>
#include <span>

#include "api/answers/record_metadata.h"
#include "api/routes/route.h"

namespace seqsplit {

// Sets `options.unix_time_s`, unless it is set, to the time of the conversation that `messages`
// continue, or else to the current time in the cluster's time zone. Returns nothing if the chat
// template prints no time.
Awaitable<ApiResult<std::optional<PromptTime>>> SelectPromptTime(
    const RequestContext& context, std::span<const ChatMessage> messages, ChatOptions& options);

}  // namespace seqsplit
