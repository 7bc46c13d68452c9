#pragma once

// Which cached contexts a deletion erases. A request's document is its whole prompt without the
// last eighth, or the last 128 tokens, which can be a question. A deletion erases every document
// that is a prefix of the deleted prompt. So a common system prompt does not join two documents.
// A prefill has no record to delete, so the deletion of a stored record also erases its person's
// prefills whose prompts start with that record's document.

#include <string>
#include <vector>

#include "cluster/replication.pb.h"
#include "plan/record.pb.h"

namespace seqsplit {

// Returns a hash of the cache scope and the document. It is empty if the prompt has no whole block.
std::string ComputeDocumentKey(const wire::ResponseHeader& header);

// Returns the key of every document that the whole prompt of `header` starts with.
std::vector<std::string> ListPrefixKeys(const wire::ResponseHeader& header);

// Returns the erasure for the record of `header`, without unix_ms.
wire::ContextErasure BuildContextErasure(const wire::ResponseHeader& header);

}  // namespace seqsplit
