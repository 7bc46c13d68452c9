#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/error.h"

namespace seqsplit {

using RegistryEntries = std::vector<std::pair<std::string, std::string>>;  // Sorted by key.
using RegistryReader = std::function<RegistryEntries(const std::string& key_prefix)>;

// Fails if the caller has lost their access. It runs on the core's thread, any number of times, so
// it must own what it captures.
using AccessCheck = std::function<Status(const RegistryReader& read_registry)>;

}  // namespace seqsplit
