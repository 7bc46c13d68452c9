// The routes that manage people, API keys and settings, and those that the node supplies.

#include <algorithm>
#include <limits>

#include "api/people/credentials.h"
#include "api/people/people.h"
#include "api/requests/generation_request.h"
#include "api/routes/admin_change.h"
#include "base/unix_time.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 200;

// Every change is ordered, so it precedes its key's revocation or fails.
ClientCall BuildAuthorizedCall(const RequestContext& context, ChangeBuilder build_change) {
  return ChangeRegistryCall{
      .build_change = [build_change = std::move(build_change)](
                          const RegistryReader& read_registry) -> Result<RegistryChange> {
        SEQSPLIT_ASSIGN_OR_RETURN(RegistryChange change, build_change(read_registry));
        change.is_ordered = true;
        return change;
      },
      .check_access = context.access->BuildChangeCheck()};
}

RouteResult ApplyChange(const ChangeParser& parse_change, RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const AdminChange change, parse_change(context));
  co_return co_await ApplyOrderedChange(context, change);
}

Awaitable<ApiResult<std::vector<Person>>> ReadPeople(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               (co_await context.RunCall<RegistryRead, ReadRegistryCall>()));
  co_return ListPeople(MakeRegistryReader(registry.entries));
}

RouteResult GetKeys(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead registry,
                               (co_await context.RunCall<RegistryRead, ReadRegistryCall>()));
  const RegistryReader read_registry = MakeRegistryReader(registry.entries);
  json items = json::array();
  for (const Person& person : ListPeople(read_registry)) {
    if (!person.HasValidKey()) continue;
    json& item = items.emplace_back(FormatPrincipalJson(person.keys.back()));
    if (person.HasDisabledKey()) continue;
    for (const Credential& key :
         ListProgramKeys(read_registry, person.keys.back(), CredentialState::kUnconfirmed))
      item["unconfirmed_program_keys"].push_back({{"id", key.GetId()}, {"name", key.name}});
  }
  co_return BuildListResponse(context.GetRequest(), items, kMaxKeyCount);
}

RouteResult GetPeople(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const std::vector<Person> people, co_await ReadPeople(context));
  json items = json::array();
  for (const Person& person : people) {
    json& item = items.emplace_back(FormatPrincipalJson(person.keys.back()));
    item["key_id"] = person.HasValidKey() ? item["id"] : json();
    item["id"] = item["person_id"];
    for (const Principal& key : person.keys) item["key_ids"].push_back(key.key_id);
  }
  co_return BuildListResponse(context.GetRequest(), items, kMaxKeyCount);
}

std::optional<std::string> ParseGroup(RequestFields& fields) {
  std::optional<std::string> group = fields.GetString("group");
  if (group && group->size() > kMaxNameBytes) {
    fields.RejectValue("group", fmt::format("a string of at most {} bytes", kMaxNameBytes));
  }
  return group;
}

std::optional<int> ParseWholeDocumentDeadline(RequestFields& fields) {
  return fields.GetInteger("whole_document_deadline_ms", 0, kMaxRequestDeadlineMs);
}

json FormatNewKey(const std::string& api_key, const ChangeApplied& applied) {
  json reply = FormatChangedKey(applied);
  reply["api_key"] = api_key;
  return reply;
}

ApiResult<AdminChange> ParseKeyCreation(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  Principal person{.name = fields.GetString("name").value_or(""),
                   .group = ParseGroup(fields).value_or(""),
                   .whole_document_deadline_ms = ParseWholeDocumentDeadline(fields).value_or(0)};
  if (person.name.empty() || person.name.size() > kMaxNameBytes) {
    fields.RejectValue("name", fmt::format("a string of 1 to {} bytes", kMaxNameBytes));
  }
  const std::optional<bool> is_admin = fields.GetBool("admin");
  const std::optional<Role> role =
      ParseRole(fields.GetString("role").value_or(is_admin == true ? "admin" : "user"));
  if (!role || is_admin == (role != Role::kAdmin)) {
    fields.RejectValue("role", "user, admin or metrics, and agree with 'admin'");
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  person.role = role.value();
  const std::string api_key = GenerateApiKey();
  return AdminChange{[person, api_key](const RegistryReader& read_registry) {
                       return BuildKeyCreation(read_registry, person, HashApiKey(api_key));
                     },
                     std::bind_front(FormatNewKey, api_key)};
}

ApiResult<AdminChange> ParseKeyUpdate(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::optional<int> deadline_ms = ParseWholeDocumentDeadline(fields);
  if (!deadline_ms) fields.RejectValue("whole_document_deadline_ms", "an integer; 0 removes it");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return AdminChange{
      [id = context.id, deadline_ms = deadline_ms.value()](const RegistryReader& read_registry) {
        return BuildDeadlineChange(read_registry, id, deadline_ms);
      },
      FormatChangedKey};
}

ApiResult<AdminChange> ParseKeyRotation(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.body.empty() ? ApiResult<json>(json::object())
                                                                  : context.ParseBody());
  RequestFields fields(body);
  // A caller who replaces their own key cannot repeat the request after a lost reply.
  const std::optional<std::string> supplied_key = fields.GetString("api_key");
  if (supplied_key && (context.id != context.principal.id || !HasApiKeyFormat(*supplied_key))) {
    fields.RejectValue(
        "api_key",
        "a key from POST /v1/admin/next_key, and the path must have the caller's own person_id");
  }
  const std::string api_key = supplied_key.value_or(GenerateApiKey());
  const KeyRotation rotation{
      .key_id = context.id,
      .api_key_hash = HashApiKey(api_key),
      .group = ParseGroup(fields),
      .expected_rotation_count =
          fields.GetInteger("expected_rotation_count", 0, std::numeric_limits<int>::max()),
      .is_key_supplied = supplied_key.has_value(),
      .hands_over_records = fields.GetBool("hand_over_records").value_or(false),
      .caller = context.principal,
      .unix_ms = GetUnixTimeMs()};
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return AdminChange{[rotation](const RegistryReader& read_registry) {
                       return BuildKeyRotation(read_registry, rotation);
                     },
                     std::bind_front(FormatNewKey, api_key)};
}

ApiResult<AdminChange> ParseNextKeyChange(const RequestContext& context) {
  const std::string api_key = GenerateApiKey();
  return AdminChange{[id = context.principal.id, api_key](const RegistryReader&) {
                       return BuildNextKeyChange(id, HashApiKey(api_key));
                     },
                     [api_key](const ChangeApplied&) { return json{{"api_key", api_key}}; }};
}

ApiResult<AdminChange> ParseKeyConfirmation(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const json* ids = fields.GetJson("ids");
  std::vector<std::string> key_ids;
  if (ids != nullptr && ids->is_array() && std::ranges::all_of(*ids, &json::is_string)) {
    ids->get_to(key_ids);
  } else {
    fields.RejectValue("ids", "an array of key IDs");
  }
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return AdminChange{[key_ids](const RegistryReader& read_registry) {
                       return BuildKeyConfirmation(read_registry, key_ids);
                     },
                     [](const ChangeApplied&) { return json::object(); }};
}

ApiResult<AdminChange> ParseDeletion(decltype(&BuildKeyRevocation) build_deletion,
                                     const RequestContext& context) {
  return AdminChange{
      [build_deletion, id = context.id](const RegistryReader& read_registry) {
        return build_deletion(read_registry, id);
      },
      [id = context.id](const ChangeApplied&) { return json{{"id", id}, {"deleted", true}}; }};
}

RouteResult AcceptRecordLoss(RequestContext& context) {
  const auto applied = co_await context.RunCall<ChangeApplied, AcceptRecordLossCall>();
  if (!applied) co_return std::unexpected(applied.error());
  co_return BuildJsonResponse(json::object());
}

RouteResult GetSettings(RequestContext& context) {
  co_return BuildJsonResponse(FormatSettingsJson(*context.services.cluster.GetSettings()));
}

RouteResult GetCalibrationTable(RequestContext& context) {
  const std::shared_ptr<const ClusterSettings> settings = context.services.cluster.GetSettings();
  if (settings->calibration.compression_steps.empty()) {
    co_return MakeApiError(404, "not_found", "The cluster has no calibration table.");
  }
  co_return BuildJsonResponse(json::parse(FormatCalibrationTable(settings->calibration)));
}

ApiResult<AdminChange> ParseSettingsChange(const RequestContext& context) {
  const HttpServerSettings& server = context.services.settings;
  SEQSPLIT_ASSIGN_OR_RETURN(const json values, context.ParseBody());
  SEQSPLIT_RETURN_IF_ERROR(CheckCalibrationSource(values, server.model_name));
  SEQSPLIT_ASSIGN_OR_RETURN(const RegistryEntries entries,
                            EncodeSettings(values, server.model_shape));
  RegistryChange change;
  for (const auto& [key, value] : entries) change.writes.push_back({key, value});
  return AdminChange{[change](const RegistryReader&) { return change; },
                     [&cluster = context.services.cluster](const ChangeApplied&) {
                       return FormatSettingsJson(*cluster.GetSettings());
                     }};
}

ApiResult<AdminChange> ParseNodeChange(const AdminRoute& route, const RequestContext& context) {
  const bool accepts_record_loss = context.GetRequest().GetQueryValue("accept_loss") == "true";
  return AdminChange{
      [build_call = route.build_call, id = context.id, body = context.body,
       accepts_record_loss](const RegistryReader&) -> Result<RegistryChange> {
        SEQSPLIT_ASSIGN_OR_RETURN(const WriteRegistryCall write, build_call(id, body));
        return RegistryChange{.writes = {write}, .accepts_record_loss = accepts_record_loss};
      },
      [](const ChangeApplied&) { return json::object(); }};
}

}  // namespace

RouteResult ApplyOrderedChange(RequestContext& context, const AdminChange& change) {
  const ClientCall call = BuildAuthorizedCall(context, change.build_change);
  ApiResult<ChangeApplied> applied =
      co_await CallCluster<ChangeApplied>(context.services.cluster, call);
  if (applied) co_return BuildChangeResponse(*applied, change.format_reply(*applied));
  if (applied.error().message == kLastAdminKeyMessage) applied.error().code = "last_admin_key";
  co_return std::unexpected(applied.error());
}

json FormatChangedKey(const ChangeApplied& applied) {
  const WriteRegistryCall& write = applied.writes.back();
  return FormatPrincipalJson(ParseApiKeyEntry(write.key, write.value.value()).value());
}

Route BuildChangeRoute(const std::string& method, const std::string& path_pattern,
                       const ChangeParser& parse_change, Access access) {
  return {method, path_pattern, access, std::bind_front(ApplyChange, parse_change)};
}

std::vector<Route> BuildAdminRoutes(const std::vector<AdminRoute>& node_routes) {
  std::vector<Route> routes = {
      {"GET", "/v1/admin/keys", Access::kAdmin, GetKeys},
      {"GET", "/v1/admin/people", Access::kAdmin, GetPeople},
      {"GET", "/v1/admin/calibration", Access::kAdmin, GetCalibrationTable},
      {"DELETE", "/v1/admin/lost-records", Access::kAdmin, AcceptRecordLoss},
      {"GET", "/v1/admin/settings", Access::kAdmin, GetSettings}};
  const auto add_change = [&](const std::string& method, const std::string& path_pattern,
                              const ChangeParser& parse_change) {
    routes.push_back(BuildChangeRoute(method, path_pattern, parse_change));
  };
  add_change("POST", "/v1/admin/keys", ParseKeyCreation);
  add_change("POST", "/v1/admin/confirmed_keys", ParseKeyConfirmation);
  add_change("POST", "/v1/admin/keys/{id}/rotate", ParseKeyRotation);
  add_change("POST", "/v1/admin/keys/{id}", ParseKeyUpdate);
  add_change("POST", "/v1/admin/next_key", ParseNextKeyChange);
  add_change("DELETE", "/v1/admin/keys/{id}", std::bind_front(ParseDeletion, BuildKeyRevocation));
  add_change("DELETE", "/v1/admin/people/{id}", std::bind_front(ParseDeletion, BuildPersonPurge));
  add_change("POST", "/v1/admin/settings", ParseSettingsChange);
  for (const AdminRoute& route : node_routes) {
    add_change(route.method, route.path_pattern, std::bind_front(ParseNodeChange, route));
  }
  std::ranges::move(BuildWorkerRoutes(), std::back_inserter(routes));
  std::ranges::move(BuildDirectoryRoutes(), std::back_inserter(routes));
  std::ranges::move(BuildSignInRoutes(), std::back_inserter(routes));
  return routes;
}

}  // namespace seqsplit
