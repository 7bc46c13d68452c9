#pragma once

// The registry entries of matters and their members, as pure functions of the registry.

#include <optional>

#include "cluster/client_call.h"
#include "library/library_reader.h"

namespace seqsplit {

inline constexpr size_t kMaxMatterCount = 10'000;

// A period has elapsed only once both clocks show that, as for the retention of records.
struct LibraryTime {
  int64_t unix_ms = 0;
  int64_t cluster_time_ms = 0;
};

// An admin made a person the editor of an orphaned matter.
struct Reassignment {
  int64_t unix_ms = 0;
  std::string admin_id;
  std::string person_id;
};

struct MatterEntry : Matter {
  int64_t last_active_cluster_time_ms = 0;
  std::string restore_version;  // Of the cluster that wrote the entry.
  std::vector<Reassignment> reassignments;
  // By the name of a setting: the restore version and the cluster time of its latest change.
  std::map<std::string, std::pair<std::string, int64_t>> setting_times;
};

struct MatterMember {
  std::string person_id;
  std::string matter_id;
  MatterRole role = MatterRole::kRead;
  int first_readable_rotation = 0;  // Of the person's key when they were added.

  // A key that opens none of its person's earlier records opens none of their earlier matters.
  bool AcceptsKey(int key_rotation) const {
    return key_rotation == 0 || key_rotation == first_readable_rotation;
  }
};

inline const char* GetRoleName(MatterRole role) {
  return role == MatterRole::kEdit ? "edit" : "read";
}

std::unexpected<Error> MakeUnknownMatterError();

// Fails with kNotFound.
Result<MatterEntry> FindMatter(const RegistryReader& read_registry, const std::string& matter_id);
// As LibraryReader::CheckAccess.
Result<MatterEntry> FindMatter(const RegistryReader& read_registry, const LibraryUser& user,
                               const std::string& matter_id, MatterRole required_role);

// Both return the newest first.
std::vector<MatterEntry> ListMatterEntries(const RegistryReader& read_registry);
std::vector<MatterEntry> ListMatterEntries(const RegistryReader& read_registry,
                                           const LibraryUser& user);

// With an empty `matter_id`, returns the members of all matters, also of erased ones.
std::vector<MatterMember> ListMatterMembers(const RegistryReader& read_registry,
                                            const std::string& matter_id);

// Every change of a matter or a member must be ordered. The write records an activity at `time`.
WriteRegistryCall BuildMatterWrite(const RegistryReader& read_registry, MatterEntry matter,
                                   LibraryTime time);
WriteRegistryCall BuildMemberWrite(const MatterMember& member);
// Makes `user` the editor. Fails with kLimitExceeded.
Result<RegistryChange> BuildMatterCreation(const RegistryReader& read_registry,
                                           const LibraryUser& user, const MatterEntry& matter,
                                           LibraryTime time);
// Erases the matter with its files, conversations and contexts.
RegistryChange BuildMatterErasure(const std::string& matter_id);

// An activity rewrites a matter's entry, so the latest entry can have outdated settings. Returns
// `later_value` with those settings that `earlier_value` has changed later, or nothing if there are
// none. A merged retention period starts now.
std::optional<std::string> MergeMatterSettings(const std::string& later_value,
                                               const std::string& earlier_value);

// True if an activity at `time` has to be written: it is the first since a restore, or the matter
// has a retention period and the last written activity is not recent.
bool IsActivityWriteDue(const RegistryReader& read_registry, const MatterEntry& matter,
                        LibraryTime time);
bool IsMatterExpired(const MatterEntry& matter, LibraryTime time);

}  // namespace seqsplit
