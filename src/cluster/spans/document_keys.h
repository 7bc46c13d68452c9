#pragma once

// Which cached contexts a deletion erases. A request's document is its whole prompt without the
// last eighth, or the last 128 tokens, which can be a question. A deletion erases every document
// that is a prefix of the deleted prompt. So a common system prompt does not join two documents.
// The deletion of a stored record also erases the contexts of its person's longer prompts that
// start with that record's document, such as later turns, which need not have a record.

#include <string>
#include <vector>

#include "cluster/replication.pb.h"
#include "plan/record.pb.h"

namespace seqsplit {

// Returns a hash of the cache scope and the document. It is empty if the prompt has no whole block.
std::string ComputeDocumentKey(const wire::ResponseHeader& header);

// Returns every ContextErasure.stored_document_key that the whole prompt of `header` starts with.
// Its context tags follow. The result is never empty.
std::vector<std::string> ListPrefixKeys(const wire::ResponseHeader& header);

// Returns the erasure for the record of `header`, without unix_ms.
wire::ContextErasure BuildContextErasure(const wire::ResponseHeader& header);
// Returns the erasure of the contexts with `context_tag`, which takes the place of a response ID.
wire::ContextErasure BuildTagErasure(const std::string& context_tag);

}  // namespace seqsplit
