#pragma once

#include "api/routes/route.h"
#include "library/library_reader.h"

namespace seqsplit {

// The Idempotency-Key of a request that creates a file, a batch or a matter. Hashes of the key and
// of the parameters replace the random digits of the new ID, so a repeat finds the object for as
// long as that exists.
struct CreationKey {
  std::string key_digits;  // Both are empty without the header.
  std::string parameter_digits;
  // The request has no key, and OpenAI's SDK states that it is a retry. This node has refused no
  // such request lately, so the cause can be a lost reply.
  bool is_sdk_retry = false;

  std::string GenerateId(std::string_view prefix) const;

  // Returns whether the object with `id` was created with this key. Fails with status 422 if that
  // request had other parameters.
  ApiResult<bool> MatchId(std::string_view id) const;

  // A request that sets the attributes of a stored file cannot put its key into the ID. So a file
  // has the digits of its latest such requests.
  bool HasChangedFile(const FileInfo& file) const;
  // Returns false if `file` has this request already, which then must change nothing.
  bool RecordRequest(FileInfo& file) const;

  // For a failure after which the object can exist: without a key, a repeat would create another.
  ApiError MarkUnconfirmed(ApiError error) const;
};

// True if the first attempt of an SDK's retry can have created an object at `unix_ms`.
bool IsWithinSdkRetryPeriod(int64_t unix_ms);

// Call this for a reply with status 429 or 503. The SDK repeats that too, and an equal object is
// then another request's.
void RecordRefusal(const RequestContext& context);

// `rotation` is the `first_readable_rotation` of an object that only keys with that value open. The
// same header names another object for another value.
CreationKey ParseCreationKey(const RequestContext& context, std::string_view parameters,
                             int rotation = 0);

}  // namespace seqsplit
