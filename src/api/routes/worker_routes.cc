// The routes that manage worker nodes: enrolments, exclusions and restricted people.

#include "api/people/people.h"
#include "api/routes/admin_change.h"
#include "base/bytes.h"
#include "base/crypto.h"
#include "base/wall_clock.h"
#include "cluster/worker_nodes/worker_registry.h"

namespace seqsplit {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameBytes = 200;
constexpr size_t kMaxEnrolmentCount = 1000;
constexpr int kSecondsPerDay = 86'400;
constexpr int kDefaultLifetimeSeconds = 90 * kSecondsPerDay;
constexpr int kMaxLifetimeSeconds = 3650 * kSecondsPerDay;
constexpr std::string_view kGroupScopePrefix = "group/";  // See Principal::GetCacheScope.

json FormatEnrolment(const std::string& id, const wire::Enrolment& enrolment) {
  return {
      {"id", id}, {"name", enrolment.name()}, {"expires_at", enrolment.expiry_unix_ms() / 1000}};
}

json FormatEmptyReply(const ChangeApplied&) { return json::object(); }

Awaitable<ApiResult<RegistryRead>> ReadEntries(const RequestContext& context,
                                               std::string_view key_prefix) {
  return context.RunCall<RegistryRead, ReadRegistryCall>(std::string(key_prefix));
}

RouteResult GetWorkerSettings(RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead enrolments,
                               co_await ReadEntries(context, kEnrolmentKeyPrefix));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead exclusions,
                               co_await ReadEntries(context, kWorkerExclusionKeyPrefix));
  SEQSPLIT_ASSIGN_OR_CO_RETURN(const RegistryRead restrictions,
                               co_await ReadEntries(context, kWorkerRestrictionKeyPrefix));
  json reply;
  reply["enrolments"] = reply["restricted_people"] = reply["restricted_groups"] = json::array();
  for (const auto& [id, enrolment] : ParseEnrolments(enrolments.entries))
    reply["enrolments"].push_back(FormatEnrolment(id, enrolment));
  reply["exclusions"] = ListActiveEntries(exclusions.entries);
  for (const auto& [scope, value] : ListActiveEntries(restrictions.entries)) {
    if (scope.starts_with(kGroupScopePrefix)) {
      reply["restricted_groups"].push_back(scope.substr(kGroupScopePrefix.size()));
    } else {
      reply["restricted_people"].push_back(scope);
    }
  }
  co_return BuildJsonResponse(reply);
}

int64_t ParseExpiry(RequestFields& fields) {
  const int64_t lifetime_s =
      fields.GetInteger("lifetime_s", 1, kMaxLifetimeSeconds).value_or(kDefaultLifetimeSeconds);
  return ReadWallClockMs() + 1000 * lifetime_s;
}

Result<wire::Enrolment> FindEnrolment(const RegistryReader& read_registry, const std::string& id) {
  const auto enrolments = ParseEnrolments(read_registry(std::string(kEnrolmentKeyPrefix) + id));
  if (enrolments.contains(id)) return enrolments.at(id);
  return MakeError(ErrorCode::kNotFound, "No enrolment has this ID.");
}

RegistryChange BuildWrite(std::string_view key_prefix, const std::string& id,
                          std::optional<std::string> value) {
  return {.writes = {{std::string(key_prefix) + id, std::move(value)}}};
}

ApiResult<AdminChange> ParseEnrolmentCreation(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  wire::Enrolment enrolment;
  enrolment.set_name(fields.GetString("name").value_or(""));
  if (enrolment.name().empty() || enrolment.name().size() > kMaxNameBytes)
    fields.RejectValue("name", fmt::format("a string of 1 to {} bytes", kMaxNameBytes));
  enrolment.set_created_unix_ms(ReadWallClockMs());
  enrolment.set_expiry_unix_ms(ParseExpiry(fields));
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  const std::string id = EncodeHex(GenerateRandomBytes(kEnrolmentIdLength / 2));
  const EnrolmentKeyPair keys = GenerateEnrolmentKeys();
  enrolment.set_storage_private_key(keys.storage_node.private_key);
  enrolment.set_worker_public_key(keys.storage_node.peer_public_key);
  json reply = FormatEnrolment(id, enrolment);
  reply["token"] = FormatEnrolmentToken({id, keys.worker});
  return AdminChange{
      [id, enrolment](const RegistryReader& read_registry) -> Result<RegistryChange> {
        if (read_registry(std::string(kEnrolmentKeyPrefix)).size() >= kMaxEnrolmentCount) {
          return MakeError(ErrorCode::kConflict,
                           "The cluster has {} enrolments, which is the limit. Revoke one first.",
                           kMaxEnrolmentCount);
        }
        return BuildWrite(kEnrolmentKeyPrefix, id, enrolment.SerializeAsString());
      },
      [reply](const ChangeApplied&) { return reply; }};
}

ApiResult<AdminChange> ParseEnrolmentRenewal(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const int64_t expiry_unix_ms = ParseExpiry(fields);
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return AdminChange{
      [id = context.id,
       expiry_unix_ms](const RegistryReader& read_registry) -> Result<RegistryChange> {
        SEQSPLIT_ASSIGN_OR_RETURN(wire::Enrolment enrolment, FindEnrolment(read_registry, id));
        enrolment.set_expiry_unix_ms(expiry_unix_ms);
        return BuildWrite(kEnrolmentKeyPrefix, id, enrolment.SerializeAsString());
      },
      [expiry_unix_ms](const ChangeApplied&) {
        return json{{"expires_at", expiry_unix_ms / 1000}};
      }};
}

ApiResult<AdminChange> ParseEnrolmentRevocation(const RequestContext& context) {
  return AdminChange{
      [id = context.id](const RegistryReader& read_registry) -> Result<RegistryChange> {
        SEQSPLIT_RETURN_IF_ERROR(FindEnrolment(read_registry, id));
        return BuildWrite(kEnrolmentKeyPrefix, id, std::nullopt);
      },
      FormatEmptyReply};
}

ApiResult<AdminChange> ParseReadmission(const RequestContext& context) {
  return AdminChange{
      [id = context.id](const RegistryReader& read_registry) -> Result<RegistryChange> {
        if (!ListActiveEntries(read_registry(std::string(kWorkerExclusionKeyPrefix))).contains(id))
          return MakeError(ErrorCode::kNotFound, "No excluded worker has this ID.");
        return BuildWrite(kWorkerExclusionKeyPrefix, id, "");
      },
      FormatEmptyReply};
}

// A misspelt group would otherwise restrict nobody.
Result<std::string> FindRestrictedScope(const RegistryReader& read_registry,
                                        const std::optional<std::string>& key_id,
                                        const std::string& group, bool is_restricted) {
  const std::vector<Person> people = ListPeople(read_registry);
  if (key_id) {
    SEQSPLIT_ASSIGN_OR_RETURN(const Person person, FindPerson(people, *key_id));
    return person.keys.back().id;
  }
  const auto is_in_group = [&](const Person& person) { return person.keys.back().group == group; };
  if (is_restricted && std::ranges::none_of(people, is_in_group))
    return MakeError(ErrorCode::kNotFound, "Nobody is in this group.");
  return std::string(kGroupScopePrefix) + group;
}

ApiResult<AdminChange> ParseRestriction(const RequestContext& context) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::optional<std::string> key_id = fields.GetString("person");
  const std::string group = fields.GetString("group").value_or("");
  if (key_id.has_value() != group.empty() || group.size() > kMaxNameBytes)
    fields.RejectValue("group", "the name of a group, and be given unless 'person' is");
  const bool is_restricted = fields.GetBool("is_restricted").value_or(true);
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  return AdminChange{
      [=](const RegistryReader& read_registry) -> Result<RegistryChange> {
        SEQSPLIT_ASSIGN_OR_RETURN(const std::string scope,
                                  FindRestrictedScope(read_registry, key_id, group, is_restricted));
        return BuildWrite(kWorkerRestrictionKeyPrefix, scope, is_restricted ? "restricted" : "");
      },
      FormatEmptyReply};
}

}  // namespace

std::vector<Route> BuildWorkerRoutes() {
  return {{"GET", "/v1/admin/workers", Access::kAdmin, GetWorkerSettings},
          BuildChangeRoute("POST", "/v1/admin/workers/enrolments", ParseEnrolmentCreation),
          BuildChangeRoute("POST", "/v1/admin/workers/enrolments/{id}", ParseEnrolmentRenewal),
          BuildChangeRoute("DELETE", "/v1/admin/workers/enrolments/{id}", ParseEnrolmentRevocation),
          BuildChangeRoute("DELETE", "/v1/admin/workers/exclusions/{id}", ParseReadmission),
          BuildChangeRoute("POST", "/v1/admin/workers/restrictions", ParseRestriction)};
}

}  // namespace seqsplit
