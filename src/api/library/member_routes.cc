// The routes for the members of a matter, and those with which an admin reassigns an orphaned one.

#include "api/library/library_access.h"
#include "api/library/matter_members.h"
#include "api/people/people.h"

namespace seqsplit {
namespace {

using nlohmann::json;

ApiResult<HttpResponse> ListColleagues(RequestContext& context, Library& library) {
  json items = json::array();
  SEQSPLIT_RETURN_IF_ERROR(
      library.GetClient().QueryRegistry([&](const RegistryReader& read_registry) {
        for (const Person& person : ListPeople(read_registry)) {
          const Principal& key = person.keys.back();
          if (HasAccess(read_registry, person) && key.role != Role::kMetrics)
            items.push_back({{"id", key.id}, {"name", key.name}});
        }
        return Status();
      }));
  return BuildListResponse(context.GetRequest(), items, kMaxKeyCount);
}

Result<json::array_t> FormatMembers(Library& library, const std::string& matter_id) {
  return library.GetClient().QueryRegistry(
      [&](const RegistryReader& read_registry) -> Result<json::array_t> {
        auto members = ListNamedMembers(read_registry, matter_id);
        json::array_t items;
        for (const NamedMember& member : members[matter_id]) {
          items.push_back({{"id", member.person_id},
                           {"object", "vector_store.member"},
                           {"name", member.name},
                           {"role", GetRoleName(member.role)},
                           {"has_access", member.has_access}});
        }
        return items;
      });
}

ApiResult<HttpResponse> ListMembers(RequestContext& context, Library& library) {
  SEQSPLIT_RETURN_IF_ERROR(
      library.CheckAccess(GetLibraryUser(context), context.id, MatterRole::kRead));
  SEQSPLIT_ASSIGN_OR_RETURN(const json::array_t items, FormatMembers(library, context.id));
  return BuildListResponse(context.GetRequest(), items, kMaxKeyCount);
}

Status ChangeMember(const RequestContext& context, Library& library,
                    std::optional<MatterRole> role) {
  const Result<Matter> matter =
      library.CheckAccess(GetLibraryUser(context), context.id, MatterRole::kEdit);
  if (matter && matter->retention_ms > 0)
    SEQSPLIT_RETURN_IF_ERROR(library.RecordActivity(context.id));
  return library.GetClient().ChangeRegistry(
      context.access->BuildChangeCheck(),
      [role, user = GetLibraryUser(context), matter_id = context.id,
       person_id = context.child_id](const RegistryReader& read_registry) {
        return BuildMemberChange(read_registry, user, matter_id, person_id, role);
      });
}

ApiResult<HttpResponse> SetMember(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::optional<std::string> role = fields.GetString("role");
  if (role != "read" && role != "edit") fields.RejectValue("role", "'read' or 'edit'");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  SEQSPLIT_RETURN_IF_ERROR(
      ChangeMember(context, library, role == "edit" ? MatterRole::kEdit : MatterRole::kRead));
  SEQSPLIT_ASSIGN_OR_RETURN(const json::array_t items, FormatMembers(library, context.id));
  for (const json& item : items) {
    if (item["id"] == context.child_id) return BuildJsonResponse(item);
  }
  return MakeError(ErrorCode::kConflict, "Another request has removed the member again.");
}

ApiResult<HttpResponse> RemoveMember(RequestContext& context, Library& library) {
  SEQSPLIT_RETURN_IF_ERROR(ChangeMember(context, library, std::nullopt));
  return BuildJsonResponse(
      {{"id", context.child_id}, {"object", "vector_store.member.deleted"}, {"deleted", true}});
}

// A matter's name can reveal its subject, so an admin sees only who its members are.
ApiResult<HttpResponse> ListOrphanedMatters(RequestContext& context, Library& library) {
  json items = json::array();
  SEQSPLIT_RETURN_IF_ERROR(
      library.GetClient().QueryRegistry([&](const RegistryReader& read_registry) {
        auto members = ListNamedMembers(read_registry, /*matter_id=*/"");
        for (const MatterEntry& matter : ListMatterEntries(read_registry)) {
          if (!IsOrphaned(members[matter.id])) continue;
          json names = json::array();
          for (const NamedMember& member : members[matter.id]) {
            if (member.role == MatterRole::kEdit) names.push_back(member.name);
          }
          items.push_back({{"id", matter.id},
                           {"created_at", matter.created_unix_ms / 1000},
                           {"former_editors", names}});
        }
        return Status();
      }));
  return BuildListResponse(context.GetRequest(), items, kMaxMatterCount);
}

ApiResult<HttpResponse> ReassignMatter(RequestContext& context, Library& library) {
  SEQSPLIT_ASSIGN_OR_RETURN(const json body, context.ParseBody());
  RequestFields fields(body);
  const std::string person_id = fields.GetLabel("person_id");
  if (person_id.empty()) fields.RejectValue("person_id", "the ID of the new editor");
  SEQSPLIT_RETURN_IF_ERROR(fields.Finish());
  SEQSPLIT_ASSIGN_OR_RETURN(const LibraryTime time, library.ReadTime());
  const Reassignment reassignment{time.unix_ms, context.principal.id, person_id};
  SEQSPLIT_RETURN_IF_ERROR(library.GetClient().ChangeRegistry(
      context.access->BuildChangeCheck(),
      [=, id = context.id](const RegistryReader& read_registry) {
        return BuildReassignment(read_registry, id, reassignment, time);
      }));
  return BuildJsonResponse({{"id", context.id}, {"person_id", person_id}});
}

}  // namespace

std::vector<Route> BuildMemberRoutes() {
  return {
      BuildLibraryRoute("GET", "/v1/people", ListColleagues),
      BuildLibraryRoute("GET", "/v1/vector_stores/{id}/members", ListMembers),
      BuildLibraryRoute("PUT", "/v1/vector_stores/{id}/members/{child_id}", SetMember),
      BuildLibraryRoute("DELETE", "/v1/vector_stores/{id}/members/{child_id}", RemoveMember),
      BuildLibraryRoute("GET", "/v1/admin/orphaned_matters", ListOrphanedMatters, Access::kAdmin),
      BuildLibraryRoute("POST", "/v1/admin/orphaned_matters/{id}/reassign", ReassignMatter,
                        Access::kAdmin)};
}

}  // namespace seqsplit
