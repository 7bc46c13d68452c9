#pragma once

#include <vector>

#include "api/requests/generation_request.h"
#include "api/routes/route.h"

namespace seqsplit {

// The start of a prompt: its system messages and tool definitions. A front end repeats it in every
// request, so if it alone takes longer than the deadline, each of them would be refused.
class ToolPrefix {
 public:
  explicit ToolPrefix(const GenerationRequest& request);

  // If `error` is a refusal for the deadline and the prefix is long, starts its prefill behind all
  // other work, and says so in the message. If this node has recently refused the same tools only
  // with other system messages, no retry would match, so the message names that cause instead.
  Awaitable<void> CacheAfterRefusal(const RequestContext& context, ApiError& error) const;

 private:
  std::vector<ChatMessage> messages_;  // Empty if nothing is to be cached.
  ChatOptions options_;
};

}  // namespace seqsplit
