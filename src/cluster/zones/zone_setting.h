#pragma once

#include <span>
#include <string>

#include "base/error.h"
#include "cluster/view.h"

namespace seqsplit {

// Parses the values of the `zone` setting: "none", or at most one each of "wifi:NAME[=MBIT]" for a
// channel and "NAME[=MBIT]" for a site. Fails with kInvalidArgument.
Result<NodeTopology> ParseZoneSetting(std::span<const std::string> values);

}  // namespace seqsplit
