#pragma once

// Which cached contexts a deletion erases. A request's document is its whole prompt without the
// last eighth, or the last 128 tokens, which can be a question. A deletion erases every document
// that is a prefix of the deleted prompt. So a common system prompt does not join two documents.

#include <string>

#include "cluster/replication.pb.h"
#include "plan/record.pb.h"

namespace seqsplit {

// Returns a hash of the cache scope and the document. It is empty if the prompt has no whole block.
std::string ComputeDocumentKey(const wire::ResponseHeader& header);

// Returns the erasure, without unix_ms, that has the key of every document that the whole prompt of
// `header` starts with.
wire::ContextErasure BuildContextErasure(const wire::ResponseHeader& header);

}  // namespace seqsplit
