#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "cluster/types.h"

namespace seqsplit {

// A capacity for which the transfers of several requests queue.
struct LinkId {
  enum class Kind : uint8_t { kNodeOutbound, kChannel, kSiteOutbound, kSiteInbound };

  Kind kind = Kind::kNodeOutbound;
  std::string name;  // Of the node or the zone.

  auto operator<=>(const LinkId&) const = default;
};

using LinkTimes = std::map<LinkId, Duration>;

}  // namespace seqsplit
