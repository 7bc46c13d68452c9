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

// Applies `change` as an ordered change, if the caller still has access then.
RouteResult ApplyOrderedChange(RequestContext& context, const AdminChange& change);

// Returns a route that passes the parsed request to ApplyOrderedChange.
Route BuildChangeRoute(const std::string& method, const std::string& path_pattern,
                       const ChangeParser& parse_change, Access access = Access::kAdmin);

// Describes the API key in the last write.
nlohmann::json FormatChangedKey(const ChangeApplied& applied);

// Each is defined in the file with its name.
std::vector<Route> BuildWorkerRoutes();
std::vector<Route> BuildDirectoryRoutes();
std::vector<Route> BuildSignInRoutes();

}  // namespace seqsplit
