#include "api/library/matter_members.h"

#include <algorithm>

#include "api/people/people.h"

namespace seqsplit {
namespace {

Result<MatterMember> BuildMember(const RegistryReader& read_registry, const std::string& matter_id,
                                 const std::string& person_id, MatterRole role) {
  for (const Person& person : ListPeople(read_registry)) {
    const Principal& key = person.keys.back();
    if (key.id == person_id && HasAccess(read_registry, person) && key.role != Role::kMetrics)
      return MatterMember{person_id, matter_id, role, key.first_readable_rotation};
  }
  return MakeError(ErrorCode::kNotFound,
                   "No person with a valid key has this ID. GET /v1/people shows the IDs.");
}

}  // namespace

std::map<std::string, std::vector<NamedMember>> ListNamedMembers(
    const RegistryReader& read_registry, const std::string& matter_id) {
  std::multimap<std::string, MatterMember> members_by_person;
  for (const MatterMember& member : ListMatterMembers(read_registry, matter_id))
    members_by_person.emplace(member.person_id, member);
  std::map<std::string, std::vector<NamedMember>> members;
  for (const Person& person : ListPeople(read_registry)) {
    const Principal& key = person.keys.back();
    for (auto [entry, end] = members_by_person.equal_range(key.id); entry != end; ++entry) {
      const MatterMember& member = entry->second;
      members[member.matter_id].push_back(
          {member, key.name,
           HasAccess(read_registry, person) && member.AcceptsKey(key.first_readable_rotation)});
    }
  }
  return members;
}

bool IsOrphaned(const std::vector<NamedMember>& members) {
  return std::ranges::none_of(members, [](const NamedMember& member) {
    return member.role == MatterRole::kEdit && member.has_access;
  });
}

Result<RegistryChange> BuildMemberChange(const RegistryReader& read_registry,
                                         const LibraryUser& user, const std::string& matter_id,
                                         const std::string& person_id,
                                         std::optional<MatterRole> role) {
  const bool is_leaving = !role && person_id == user.person_id;
  SEQSPLIT_ASSIGN_OR_RETURN(const MatterEntry matter,
                            FindMatter(read_registry, user, matter_id,
                                       is_leaving ? MatterRole::kRead : MatterRole::kEdit));
  std::vector<NamedMember> others = ListNamedMembers(read_registry, matter_id)[matter_id];
  const size_t erased_count = std::erase_if(
      others, [&](const NamedMember& member) { return member.person_id == person_id; });
  if (matter.role == MatterRole::kEdit && role != MatterRole::kEdit && IsOrphaned(others)) {
    return MakeError(ErrorCode::kConflict,
                     "This is the matter's only editor. Add another first, or delete the matter.");
  }
  if (!role) {
    if (erased_count == 0) return MakeError(ErrorCode::kNotFound, "No member has this ID.");
    return RegistryChange{.writes = {{FormatMemberKey(person_id, matter_id), ""}},
                          .is_ordered = true};
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const MatterMember member,
                            BuildMember(read_registry, matter_id, person_id, *role));
  return RegistryChange{.writes = {BuildMemberWrite(member)}, .is_ordered = true};
}

Result<RegistryChange> BuildReassignment(const RegistryReader& read_registry,
                                         const std::string& matter_id,
                                         const Reassignment& reassignment, LibraryTime time) {
  SEQSPLIT_ASSIGN_OR_RETURN(MatterEntry matter, FindMatter(read_registry, matter_id));
  if (!IsOrphaned(ListNamedMembers(read_registry, matter_id)[matter_id]))
    return MakeUnknownMatterError();
  SEQSPLIT_ASSIGN_OR_RETURN(
      const MatterMember member,
      BuildMember(read_registry, matter_id, reassignment.person_id, MatterRole::kEdit));
  matter.reassignments.push_back(reassignment);
  return RegistryChange{
      .writes = {BuildMatterWrite(read_registry, matter, time), BuildMemberWrite(member)},
      .is_ordered = true};
}

}  // namespace seqsplit
