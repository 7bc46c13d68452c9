#pragma once

// The members of a matter share the cached context of its files, and nothing else of their private
// requests. Otherwise `cached_tokens` would confirm a guess of a colleague's question.

#include <span>

#include "api/routes/route.h"

namespace seqsplit {

// Notes that `text`, a result of FormatFilePart, has a stored file's own name and whole text.
void AddStoredPart(RequestContext& context, std::string_view text);

// If the first message starts with stored files, sets `context.shared_tokens` to the start of a
// prompt that has only those. Call it on a worker thread.
void EncodeSharedPrefix(RequestContext& context, std::span<const ChatMessage> messages,
                        const ChatOptions& options);

// Returns the ResponseHeader::context_tags of the request's `prompt`.
std::vector<std::string> BuildContextTags(const RequestContext& context,
                                          std::span<const TokenId> prompt);

}  // namespace seqsplit
