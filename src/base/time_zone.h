#pragma once

#include <chrono>
#include <ctime>
#include <string>

#include "base/error.h"

namespace seqsplit {

// Returns local time minus UTC at `unix_time_s`. Fails with kInvalidArgument unless `time_zone` is
// a name in this machine's IANA database, such as "Europe/Madrid". Reads each zone's file only
// once.
Result<std::chrono::seconds> GetUtcOffset(const std::string& time_zone, std::time_t unix_time_s);

// Returns the IANA name of the zone that $TZ or /etc/localtime selects, or "UTC" if it has none.
std::string ReadLocalTimeZone();

}  // namespace seqsplit
