#pragma once

#include "api/http/api_error.h"
#include "api/http/awaitable.h"
#include "api/people/directory_people.h"

namespace seqsplit {

struct ApiServices;

// Revokes or updates the keys of `changes`. After a failure, some can be applied.
Awaitable<ApiStatus> ApplyAccountChanges(ApiServices& services,
                                         std::span<const AccountState> changes);

// Applies the directory's changes every sync_interval_s, unless another node has done so since this
// one last looked. So one node does the work, and another takes over when that one is lost or
// cannot reach the directory. It also runs ErasePurgedCredentials and EraseExpiredSessions. Never
// returns.
Awaitable<void> RunDirectorySync(ApiServices& services);

}  // namespace seqsplit
