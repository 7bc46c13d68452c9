#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace seqsplit {

struct ReleaseSummary {
  std::string text;     // Such as "0.3.0, peer protocol 7".
  std::string problem;  // Empty if all nodes have one release.
};

// `status` is the body of GET /v1/cluster.
ReleaseSummary SummarizeReleases(const nlohmann::json& status);

}  // namespace seqsplit
