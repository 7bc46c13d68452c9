#pragma once

#include "api/routes/route.h"

namespace seqsplit {

using ChangeBuilder = decltype(ChangeRegistryCall::build_change);

// A parsed request. `format_reply` returns the reply's fields other than "unreached_nodes".
struct AdminChange {
  ChangeBuilder build_change;
  std::function<nlohmann::json(const ChangeApplied&)> format_reply;
};

using ChangeParser = std::function<ApiResult<AdminChange>(const RequestContext&)>;

// Returns a route that needs an admin key, and applies the request as an ordered change.
Route BuildChangeRoute(const std::string& method, const std::string& path_pattern,
                       const ChangeParser& parse_change);

// Defined in worker_routes.cc.
std::vector<Route> BuildWorkerRoutes();

}  // namespace seqsplit
