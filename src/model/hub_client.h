#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <stop_token>
#include <string>
#include <string_view>

#include "base/error.h"

namespace seqsplit {

struct HubSettings {
  std::string endpoint = "https://huggingface.co";
  std::string token;
  bool allows_download = true;  // If false, a model that is not there yet fails with kNotFound.
  int idle_timeout_seconds = 30;
  std::stop_token stop;  // A request to stop makes a transfer fail.
};

// Returns the defaults, overridden by the variables and the token file of huggingface_hub.
HubSettings ReadHubSettings();

// Blocks for `delay`. Fails with kCancelled as soon as `settings.stop` is requested.
Status WaitUnlessStopped(const HubSettings& settings, std::chrono::milliseconds delay);

// Receives each piece of a body with its offset in the resource. The first offset is 0 if the
// server ignores the requested range. An error stops the transfer.
using BodyConsumer = std::function<Status(uint64_t offset, std::string_view bytes)>;

// Gets `path` from the hub, and resumes after a transient failure. `first_byte` counts as already
// received. Blocks, and fails with kUnavailable after several failures without progress. Returns
// the path of the next page of a listing, or an empty string.
Result<std::string> GetHubResource(const HubSettings& settings, const std::string& path,
                                   uint64_t first_byte, const BodyConsumer& consume_body);

}  // namespace seqsplit
