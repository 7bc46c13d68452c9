#pragma once

// The members of matters and their changes, as pure functions of the registry.

#include "library/matter_registry.h"

namespace seqsplit {

struct NamedMember : MatterMember {
  std::string name;
  bool has_access = false;  // The person has a key that opens the matter, or will once confirmed.
};

// As ListMatterMembers, by matter ID and without purged people.
std::map<std::string, std::vector<NamedMember>> ListNamedMembers(
    const RegistryReader& read_registry, const std::string& matter_id);

// True if no editor has access.
bool IsOrphaned(const std::vector<NamedMember>& members);

// Adds the person or changes their role, or removes them without a `role`. `user` must be an
// editor, or remove themselves. Fails with kConflict if the matter would become an orphan.
Result<RegistryChange> BuildMemberChange(const RegistryReader& read_registry,
                                         const LibraryUser& user, const std::string& matter_id,
                                         const std::string& person_id,
                                         std::optional<MatterRole> role);

// Makes a person the editor of an orphaned matter. Any other matter fails as an unknown one does.
Result<RegistryChange> BuildReassignment(const RegistryReader& read_registry,
                                         const std::string& matter_id,
                                         const Reassignment& reassignment, LibraryTime time);

}  // namespace seqsplit
