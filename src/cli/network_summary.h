#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

namespace seqsplit {

struct NetworkFinding {
  std::string subject;
  std::string problem;  // Empty if there is none.
};

// Describes the zones and the erratic nodes in `status`, a reply of GET /v1/cluster.
std::vector<NetworkFinding> ListNetworkFindings(const nlohmann::json& status);

}  // namespace seqsplit
