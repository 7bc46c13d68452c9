#pragma once

// The principals and registry keys of matters and files. They are stored, so they never change.
// See docs/internals/library.md.

#include <string>
#include <string_view>

namespace seqsplit {

inline constexpr std::string_view kMatterIdPrefix = "vs_";
inline constexpr std::string_view kBlobPrincipalSuffix = "/files";

// Followed by a matter's ID. The value is empty once the matter is erased.
inline constexpr const char* kMatterKeyPrefix = "matter/";
// Followed by a person's ID, "/" and a matter's ID. The value is empty after a removal.
inline constexpr const char* kMemberKeyPrefix = "matter_member/";
// The logs of file changes and of running uploads. They have only random IDs, and change often.
inline constexpr const char* kLibraryLogKeyPrefix = "library_log/";
// Followed by an owner's ID and "/"; see library/object_deletions.h.
inline constexpr const char* kObjectDeletionKeyPrefix = "library_deletion/";
// Followed by an owner's ID, "/" and a file's ID. The value is the ID of a blob that lacks a part.
inline constexpr const char* kDamagedFileKeyPrefix = "library_log/damaged/";

// The value of the deletion marker of one record of a blob. A store adds it to the blob's own
// marker, which alone decides in a restore or a merge. The same holds for a record of an expired
// matter.
inline constexpr const char* kBlobRecordMarkerValue = "blob";
// The value of the purge markers of a matter that has expired, and that no person has deleted.
inline constexpr const char* kExpiryPurgeValue = "expiry";

// A matter's ID is the principal of its conversations. True for that of its files too.
inline bool IsMatterPrincipal(std::string_view principal) {
  return principal.starts_with(kMatterIdPrefix);
}

// Returns the principal of the records that hold the files of a matter or a person.
inline std::string GetBlobPrincipal(const std::string& owner_id) {
  return owner_id + std::string(kBlobPrincipalSuffix);
}

// Returns a principal without records. A restored cluster that deletes a file of `matter_id` also
// deletes this principal's conversation with the ID of the file's first version. A merge then
// leaves out every version and blob of that file which an earlier cluster has.
inline std::string GetFileIdentityPrincipal(const std::string& matter_id) {
  return matter_id + "/identities";
}

inline bool IsBlobPrincipal(std::string_view principal) {
  return principal.ends_with(kBlobPrincipalSuffix);
}

// The cluster's retention period applies neither to files nor to a matter's conversations.
inline bool IsExemptFromRetention(std::string_view principal) {
  return IsMatterPrincipal(principal) || IsBlobPrincipal(principal);
}

// Returns the matter or person to whom the records of `principal` belong.
inline std::string GetPrincipalOwner(std::string_view principal) {
  if (IsBlobPrincipal(principal)) principal.remove_suffix(kBlobPrincipalSuffix.size());
  return std::string(principal);
}

// With an empty `matter_id`, returns the prefix of the person's memberships.
inline std::string FormatMemberKey(const std::string& person_id, const std::string& matter_id) {
  return kMemberKeyPrefix + person_id + "/" + matter_id;
}

// Returns the cache scope and the embedding scope that the members of a matter share.
inline std::string GetMatterScope(const std::string& matter_id) { return "matter/" + matter_id; }

}  // namespace seqsplit
