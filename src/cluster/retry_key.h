#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

#include "base/crypto.h"

namespace seqsplit {

// Returns the retry_key of a PlanRequest and a RequestLease.
inline std::string ComputeRetryKey(std::string_view principal, std::string_view idempotency_key) {
  return ComputeSha256(fmt::format("{}\n{}", principal, idempotency_key));
}

}  // namespace seqsplit
