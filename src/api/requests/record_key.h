#pragma once

#include "api/routes/route.h"

namespace seqsplit {

// Returns the idempotency key of the request's record. A matter's records have one owner, so their
// keys also name the author. Only the steps of a review are shared among the members.
Awaitable<ApiResult<std::string>> SelectRecordKey(const RequestContext& context);

// Returns whether the request's Idempotency-Key has a record. A failure counts as false.
Awaitable<bool> IsRepeatOfRecord(const RequestContext& context);

}  // namespace seqsplit
