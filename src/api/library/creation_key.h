#pragma once

#include "api/routes/route.h"

namespace seqsplit {

// The Idempotency-Key of a request that creates a file, a batch or a matter. Hashes of the key and
// of the parameters replace the random digits of the new ID, so a repeat finds the object for as
// long as that exists.
struct CreationKey {
  std::string key_digits;  // Both are empty without the header.
  std::string parameter_digits;

  std::string GenerateId(std::string_view prefix) const;

  // Returns whether the object with `id` was created with this key. Fails with status 422 if that
  // request had other parameters.
  ApiResult<bool> MatchId(std::string_view id) const;

  // For a failure after which the object can exist: without a key, a repeat would create another.
  ApiError MarkUnconfirmed(ApiError error) const;
};

CreationKey ParseCreationKey(const RequestContext& context, std::string_view parameters);

}  // namespace seqsplit
