#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

struct HttpGet {
  std::string url;
  std::string bearer_token;  // Optional. Not sent to the target of a redirect to another host.
  int idle_timeout_seconds = 30;
  uint64_t first_byte = 0;
};

// Receives each piece of the body with its offset in the resource. The first offset is 0 if the
// server ignores `first_byte`. An error stops the transfer.
using BodyConsumer = std::function<Status(uint64_t offset, std::string_view bytes)>;

// Runs one request, blocking. Thread-safe. Fails with the consumer's error, kNotFound,
// kPermissionDenied, kIoFailure, or kUnavailable if a retry can succeed.
Status RunHttpGet(const HttpGet& request, const BodyConsumer& consume_body);

}  // namespace seqsplit
