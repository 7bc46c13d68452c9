#pragma once

// The registry entries that list the clusters from which this one was restored. Each has a token of
// one secret of a predecessor. With it, a node proves to that cluster's nodes that they must stop.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/replication.pb.h"

namespace seqsplit {

// Followed by the cluster ID in 16 hexadecimal digits, a slash and a hash of the token.
inline constexpr std::string_view kPredecessorKeyPrefix = "predecessor/";

// Returns a one-way hash of `secret`, which admits no node to the predecessor.
std::string ComputeSuccessorToken(std::string_view secret);

// Returns one entry for each of `secrets`. `cluster_id` is 0 for a cluster of release 0.1.0.
std::vector<wire::CatalogEntry> BuildPredecessorEntries(uint64_t cluster_id,
                                                        const std::vector<std::string>& secrets);

// Returns the tokens of `entries`, whose keys start with kPredecessorKeyPrefix, by cluster ID.
std::map<uint64_t, std::vector<std::string>> ParsePredecessorTokens(
    const std::vector<std::pair<std::string, std::string>>& entries);

}  // namespace seqsplit
