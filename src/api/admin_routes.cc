// The routes that manage API keys, and those that the node supplies.

#include <algorithm>

#include "api/route.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 200;
constexpr size_t kMaxKeyCount = 10'000;

struct KeyEntry {
  std::string registry_key;
  Principal principal;
};

Awaitable<ApiResult<RegistryRead>> ReadKeyRegistry(const RequestContext& context,
                                                   bool checks_completeness = false) {
  const std::string prefix(kApiKeyRegistryPrefix);
  co_return co_await context.RunCall<RegistryRead, ReadRegistryCall>(prefix, checks_completeness);
}

std::vector<KeyEntry> ParseKeyEntries(const RegistryRead& registry) {
  std::vector<KeyEntry> entries;
  for (const auto& [key, value] : registry.entries) {
    if (const auto principal = ParseApiKeyEntry(value)) entries.push_back({key, *principal});
  }
  return entries;
}

Awaitable<ApiResult<ChangeApplied>> WriteRegistry(const RequestContext& context,
                                                  const WriteRegistryCall& call) {
  return CallCluster<ChangeApplied>(context.services.cluster, call);
}

ApiResult<WriteRegistryCall> ParseKeyRequest(const RequestContext& context,
                                             std::string_view api_key) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::string name = fields.GetString("name").value_or("");
  const bool is_admin = fields.GetBool("admin").value_or(false);
  if (name.empty() || name.size() > kMaxNameBytes) {
    fields.RejectValue("name", fmt::format("a string of 1 to {} bytes", kMaxNameBytes));
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return BuildApiKeyEntry(HashApiKey(api_key), name, is_admin);
}

RouteResult ListKeys(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry, co_await ReadKeyRegistry(context));
  std::vector<KeyEntry> entries = ParseKeyEntries(registry);
  std::ranges::stable_sort(entries, {}, [](const KeyEntry& entry) { return entry.principal.name; });
  json items = json::array();
  for (const KeyEntry& entry : entries) items.push_back(FormatPrincipalJson(entry.principal));
  co_return BuildListResponse(context.GetRequest(), items, kMaxKeyCount);
}

RouteResult CreateKey(RequestContext& context) {
  const std::string api_key = GenerateApiKey();
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const WriteRegistryCall call, ParseKeyRequest(context, api_key));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry, co_await ReadKeyRegistry(context));
  if (registry.entries.size() >= kMaxKeyCount) {
    co_return MakeError(ErrorCode::kLimitExceeded, "The cluster has the maximum of {} API keys.",
                        kMaxKeyCount);
  }
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ChangeApplied change, co_await WriteRegistry(context, call));
  json body = FormatPrincipalJson(*ParseApiKeyEntry(*call.value));
  body["api_key"] = api_key;
  co_return BuildChangeResponse(change, std::move(body));
}

RouteResult RevokeKey(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               co_await ReadKeyRegistry(context, /*checks_completeness=*/true));
  const std::vector<KeyEntry> entries = ParseKeyEntries(registry);
  const auto revoked = std::ranges::find(entries, context.id,
                                         [](const KeyEntry& entry) { return entry.principal.id; });
  if (revoked == entries.end() && !registry.is_complete) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "This node knows no API key with this ID, but unreachable nodes may. "
                        "Nothing was revoked. Try another node.");
  }
  if (revoked == entries.end())
    co_return MakeError(ErrorCode::kNotFound,
                        "No API key has this ID. `seqsplit keys list` shows the IDs.");
  const auto is_admin = [](const KeyEntry& entry) { return entry.principal.is_admin; };
  if (is_admin(*revoked) && std::ranges::count_if(entries, is_admin) == 1) {
    co_return MakeApiError(400, "last_admin_key",
                           "This is the only admin key. Create another before you revoke it.");
  }
  const WriteRegistryCall call{.key = revoked->registry_key};
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ChangeApplied change, co_await WriteRegistry(context, call));
  co_return BuildChangeResponse(change, {{"id", context.id}, {"deleted", true}});
}

RouteResult GetSettings(RequestContext& context) {
  co_return BuildJsonResponse(FormatSettingsJson(*context.services.cluster.GetSettings()));
}

ApiResult<ChangeRegistryCall> ParseSettingsChange(const RequestContext& context) {
  const HttpServerSettings& server = context.services.settings;
  SEQSPLIT_ASSIGN_OR_RETURN(const json values, context.ParseBody());
  SEQSPLIT_RETURN_IF_ERROR(CheckCalibrationSource(values, server.model_name));
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryEntries entries,
                            EncodeSettings(values, server.model_shape));
  RegistryChange change{.is_ordered = true};
  for (const auto& [key, value] : entries) change.writes.push_back({key, value});
  return ChangeRegistryCall{.build_change = [change](const RegistryReader&) { return change; }};
}

RouteResult ChangeSettings(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ChangeRegistryCall call, ParseSettingsChange(context));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ChangeApplied change,
                               co_await CallCluster<ChangeApplied>(context.services.cluster, call));
  co_return BuildChangeResponse(change,
                                FormatSettingsJson(*context.services.cluster.GetSettings()));
}

RouteResult RunNodeRoute(const AdminRoute& route, RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const WriteRegistryCall call,
                               route.build_call(context.id, context.body));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const ChangeApplied change, co_await WriteRegistry(context, call));
  co_return BuildChangeResponse(change, json::object());
}

}  // namespace

std::vector<Route> BuildAdminRoutes(const std::vector<AdminRoute>& node_routes) {
  std::vector<Route> routes = {{"GET", "/v1/admin/keys", Access::kAdmin, ListKeys},
                               {"POST", "/v1/admin/keys", Access::kAdmin, CreateKey},
                               {"DELETE", "/v1/admin/keys/{id}", Access::kAdmin, RevokeKey},
                               {"GET", "/v1/admin/settings", Access::kAdmin, GetSettings},
                               {"POST", "/v1/admin/settings", Access::kAdmin, ChangeSettings}};
  for (const AdminRoute& route : node_routes) {
    routes.push_back(
        {route.method, route.path_pattern, Access::kAdmin, std::bind_front(RunNodeRoute, route)});
  }
  return routes;
}

}  // namespace seqsplit
