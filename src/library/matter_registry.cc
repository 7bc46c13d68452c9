#include "library/matter_registry.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/wall_clock.h"
#include "cluster/merge/merge_rules.h"
#include "library/cluster_client.h"

namespace seqsplit {

using nlohmann::json;

// These names are stored, so they never change.
NLOHMANN_JSON_SERIALIZE_ENUM(MatterRole, {{MatterRole::kRead, "read"}, {MatterRole::kEdit, "edit"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Reassignment, unix_ms, admin_id, person_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MatterEntry, id, name, description, metadata_json,
                                                created_unix_ms, retention_ms, last_active_unix_ms,
                                                last_active_cluster_time_ms, restore_version,
                                                reassignments, setting_times)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MatterMember, person_id, matter_id, role,
                                                first_readable_rotation)

namespace {

constexpr std::array kSettingNames = {"name", "description", "metadata_json", "retention_ms",
                                      "reassignments"};

template <typename Entry>
std::optional<Entry> ParseEntry(const std::string& value) {
  if (value.empty()) return std::nullopt;
  try {
    return json::parse(value).get<Entry>();
  } catch (const json::exception&) {
    return std::nullopt;
  }
}

template <typename Entry>
std::vector<Entry> ParseEntries(const RegistryEntries& entries) {
  std::vector<Entry> parsed_entries;
  for (const auto& [key, value] : entries) {
    if (auto entry = ParseEntry<Entry>(value)) parsed_entries.push_back(*std::move(entry));
  }
  return parsed_entries;
}

std::vector<MatterEntry> ParseMatters(const RegistryEntries& entries) {
  std::vector<MatterEntry> matters = ParseEntries<MatterEntry>(entries);
  std::ranges::reverse(matters);
  return matters;
}

std::string ReadRestoreVersion(const RegistryReader& read_registry) {
  const RegistryEntries restores = read_registry(kRestoreKeyPrefix);
  return restores.empty() ? "" : restores.back().second;
}

// Release 0.3.0 stored only the time of the whole entry.
std::pair<std::string, int64_t> GetSettingTime(const MatterEntry& matter, const std::string& name) {
  const auto time = matter.setting_times.find(name);
  if (time != matter.setting_times.end()) return time->second;
  return {matter.restore_version, matter.last_active_cluster_time_ms};
}

// An activity within this time after the last written one is not written.
int64_t GetActivityIntervalMs(const Matter& matter) {
  constexpr int64_t kMaxIntervalMs = 3'600'000;
  return std::min(matter.retention_ms / 16, kMaxIntervalMs);
}

}  // namespace

std::unexpected<Error> MakeUnknownMatterError() {
  return MakeError(ErrorCode::kNotFound, "You are a member of no matter with this ID.");
}

Result<MatterEntry> FindMatter(const RegistryReader& read_registry, const std::string& matter_id) {
  auto matter =
      ParseEntry<MatterEntry>(ReadExactValue(read_registry, kMatterKeyPrefix + matter_id));
  if (!matter) return MakeUnknownMatterError();
  return *std::move(matter);
}

Result<MatterEntry> FindMatter(const RegistryReader& read_registry, const LibraryUser& user,
                               const std::string& matter_id, MatterRole required_role) {
  const auto member = ParseEntry<MatterMember>(
      ReadExactValue(read_registry, FormatMemberKey(user.person_id, matter_id)));
  if (!member || !member->AcceptsKey(user.first_readable_rotation)) return MakeUnknownMatterError();
  SEQSPLIT_ASSIGN_OR_RETURN(MatterEntry matter, FindMatter(read_registry, matter_id));
  if (member->role < required_role) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "This request needs the role 'edit' in the matter; yours is 'read'.");
  }
  matter.role = member->role;
  return matter;
}

std::vector<MatterEntry> ListMatterEntries(const RegistryReader& read_registry) {
  return ParseMatters(read_registry(kMatterKeyPrefix));
}

std::vector<MatterEntry> ListMatterEntries(const RegistryReader& read_registry,
                                           const LibraryUser& user) {
  std::map<std::string, MatterRole> roles_by_key;
  for (const MatterMember& member :
       ParseEntries<MatterMember>(read_registry(FormatMemberKey(user.person_id, "")))) {
    if (member.AcceptsKey(user.first_readable_rotation))
      roles_by_key[kMatterKeyPrefix + member.matter_id] = member.role;
  }
  RegistryEntries entries = read_registry(kMatterKeyPrefix);
  std::erase_if(entries, [&](const auto& entry) { return !roles_by_key.contains(entry.first); });
  std::vector<MatterEntry> matters = ParseMatters(entries);
  for (MatterEntry& matter : matters) matter.role = roles_by_key[kMatterKeyPrefix + matter.id];
  return matters;
}

std::vector<MatterMember> ListMatterMembers(const RegistryReader& read_registry,
                                            const std::string& matter_id) {
  RegistryEntries entries = read_registry(kMemberKeyPrefix);
  std::erase_if(entries, [&](const auto& entry) { return !entry.first.ends_with(matter_id); });
  return ParseEntries<MatterMember>(entries);
}

WriteRegistryCall BuildMatterWrite(const RegistryReader& read_registry, MatterEntry matter,
                                   LibraryTime time) {
  matter.last_active_unix_ms = time.unix_ms;
  matter.last_active_cluster_time_ms = time.cluster_time_ms;
  matter.restore_version = ReadRestoreVersion(read_registry);
  const Result<MatterEntry> previous = FindMatter(read_registry, matter.id);
  const json fields = matter;
  const json previous_fields = previous.value_or(MatterEntry());
  for (const char* name : kSettingNames) {
    matter.setting_times[name] = previous && fields.at(name) == previous_fields.at(name)
                                     ? GetSettingTime(*previous, name)
                                     : std::pair(matter.restore_version, time.cluster_time_ms);
  }
  return {kMatterKeyPrefix + matter.id, json(matter).dump()};
}

std::optional<std::string> MergeMatterSettings(const std::string& later_value,
                                               const std::string& earlier_value) {
  const auto later = ParseEntry<MatterEntry>(later_value);
  const auto earlier = ParseEntry<MatterEntry>(earlier_value);
  if (!later || !earlier) return std::nullopt;
  json fields = *later;
  const json earlier_fields = *earlier;
  bool has_changed = false;
  for (const char* name : kSettingNames) {
    if (GetSettingTime(*earlier, name) <= GetSettingTime(*later, name)) continue;
    has_changed = true;
    fields[name] = earlier_fields.at(name);
    fields["setting_times"][name] = GetSettingTime(*earlier, name);
  }
  // Without a retention period, no activity was written.
  if (fields.at("retention_ms") != later->retention_ms)
    fields["last_active_unix_ms"] = std::max(later->last_active_unix_ms, ReadWallClockMs());
  return has_changed ? std::optional(fields.dump()) : std::nullopt;
}

WriteRegistryCall BuildMemberWrite(const MatterMember& member) {
  return {FormatMemberKey(member.person_id, member.matter_id), json(member).dump()};
}

Result<RegistryChange> BuildMatterCreation(const RegistryReader& read_registry,
                                           const LibraryUser& user, const MatterEntry& matter,
                                           LibraryTime time) {
  const size_t matter_count = std::ranges::count_if(
      read_registry(kMatterKeyPrefix), [](const auto& entry) { return !entry.second.empty(); });
  if (matter_count >= kMaxMatterCount)
    return MakeError(ErrorCode::kLimitExceeded, "The cluster has the maximum of {} matters.",
                     kMaxMatterCount);
  const MatterMember editor{user.person_id, matter.id, MatterRole::kEdit,
                            user.first_readable_rotation};
  return RegistryChange{
      .writes = {BuildMatterWrite(read_registry, matter, time), BuildMemberWrite(editor)},
      .is_ordered = true};
}

// The value is no tombstone and the members stay, so that a restored cluster which has continued
// the matter keeps it in a merge.
RegistryChange BuildMatterErasure(const std::string& matter_id) {
  return {.writes = {{kMatterKeyPrefix + matter_id, ""}},
          .purged_principals = {matter_id},
          .is_ordered = true,
          .erased_context_tags = {matter_id}};
}

bool IsActivityWriteDue(const RegistryReader& read_registry, const MatterEntry& matter,
                        LibraryTime time) {
  const int64_t idle_ms = time.cluster_time_ms - matter.last_active_cluster_time_ms;
  return (matter.retention_ms > 0 && idle_ms >= GetActivityIntervalMs(matter)) ||
         matter.restore_version != ReadRestoreVersion(read_registry);
}

bool IsMatterExpired(const MatterEntry& matter, LibraryTime time) {
  const int64_t idle_ms = std::min(time.unix_ms - matter.last_active_unix_ms,
                                   time.cluster_time_ms - matter.last_active_cluster_time_ms);
  return matter.retention_ms > 0 && idle_ms >= matter.retention_ms + GetActivityIntervalMs(matter);
}

}  // namespace seqsplit
