#pragma once

// Decides whether a request repeats the one whose response its Idempotency-Key has found.

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "plan/record.pb.h"

namespace seqsplit {

struct RequestIdentity {
  // A hash of the path and of every parameter, except those that only control the delivery.
  std::string fingerprint;
  // The same without parameters that have their default, and without those that the record stores
  // as sampling settings, whose defaults depend on the model.
  std::string normalized_fingerprint;
  // As releases 0.2.2 and 0.2.3 stored it, which omitted fewer defaults.
  std::string legacy_normalized_fingerprint;
  // These two are compared with a record of release 0.1.0 or 0.2.0, which has no fingerprint.
  bool has_seed = false;
  std::optional<double> accuracy_floor;
  // The choices' token limits before the limit on log probabilities, which those releases lacked.
  std::set<int> requested_token_limits;
};

// `body` is the parsed `body_text`. White space, null parameters and the order of keys do not
// change the fingerprint, except in the parameters whose order reaches the prompt.
// `template_uses_effort`: the chat template reads `reasoning_effort`, so "none" is not a default.
RequestIdentity ComputeRequestIdentity(std::string_view path, nlohmann::json body,
                                       std::string_view body_text, bool template_uses_effort);

// Returns the seed of a request that sets none. A retry gets the same one, so that choices which
// start in different attempts have consecutive seeds.
uint64_t DeriveSeed(const RequestIdentity& identity, std::string_view principal_id,
                    std::string_view idempotency_key);

// `retry` is the header that the request with `identity` would create.
bool IsSameRequest(const RequestIdentity& identity, const wire::ResponseHeader& retry,
                   const wire::ResponseHeader& original);

}  // namespace seqsplit
