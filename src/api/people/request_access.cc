#include "api/people/request_access.h"

#include <algorithm>
#include <mutex>

#include "api/people/credentials.h"
#include "api/people/people.h"
#include "base/unix_time.h"
#include "cluster/directory_key.h"
#include "library/cluster_client.h"
#include "library/matter_registry.h"

namespace seqsplit {
namespace {

std::optional<Principal> ReadKey(const RegistryReader& read_registry, const Principal& principal) {
  return ParseApiKeyEntry(principal.registry_key,
                          ReadExactValue(read_registry, principal.registry_key));
}

}  // namespace

Status CheckPrincipal(const RegistryReader& read_registry, const Principal& principal) {
  const std::optional<Principal> key = ReadKey(read_registry, principal);
  if (!key || (key->rotation_count > 0 &&
               IsKeySuperseded(*key, read_registry(GetCurrentKeyRegistryKey(*key)))))
    return MakeError(ErrorCode::kUnauthenticated, "The API key is unknown or was revoked.");
  const UsedCredential& credential = principal.credential;
  if (credential.registry_key.empty()) return {};
  if (credential.expiry_unix_ms != 0 && GetUnixTimeMs() >= credential.expiry_unix_ms)
    return MakeError(ErrorCode::kUnauthenticated, "The session has expired. Sign in again.");
  SEQSPLIT_RETURN_IF_ERROR(CheckCredential(read_registry, principal));
  // Without a directory, nothing would end the credentials of a disabled account.
  if (ReadExactValue(read_registry, kDirectoryConfigurationKey).empty()) {
    return MakeError(ErrorCode::kUnauthenticated,
                     "This session or key is of a directory account, and works again once an "
                     "administrator has run `seqsplit directory set`.");
  }
  return {};
}

void RequestAccess::AddMatter(const Matter& matter, MatterRole role) {
  const std::scoped_lock lock(mutex_);
  MatterRole& required_role = roles_by_matter_id_.try_emplace(matter.id, role).first->second;
  required_role = std::max(required_role, role);
  names_by_matter_id_[matter.id] = matter.name;
}

std::string RequestAccess::GetMatterName(const std::string& matter_id) const {
  const std::scoped_lock lock(mutex_);
  const auto found = names_by_matter_id_.find(matter_id);
  return found == names_by_matter_id_.end() ? "" : found->second;
}

std::vector<std::string> RequestAccess::ListMatterIds() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> ids;
  ids.reserve(roles_by_matter_id_.size());
  for (const auto& [id, role] : roles_by_matter_id_) ids.push_back(id);
  return ids;
}

void RequestAccess::AddFile(const FileInfo& file) {
  for (std::string& tag : seqsplit::ListContextTags(file)) AddContextTag(std::move(tag));
  AddRead({"file.read", IsMatterPrincipal(file.owner_id) ? file.owner_id : "", file.id, file.name});
}

void RequestAccess::AddContextTag(std::string tag) {
  const std::scoped_lock lock(mutex_);
  context_tags_.insert(std::move(tag));
}

std::vector<std::string> RequestAccess::ListContextTags() const {
  const std::scoped_lock lock(mutex_);
  return {context_tags_.begin(), context_tags_.end()};
}

void RequestAccess::AddRead(ResourceRead read) {
  const std::scoped_lock lock(mutex_);
  reads_.push_back(std::move(read));
}

std::vector<ResourceRead> RequestAccess::TakeReads() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(reads_, {});
}

Status RequestAccess::CheckAccess(const RegistryReader& read_registry) const {
  SEQSPLIT_RETURN_IF_ERROR(CheckPrincipal(read_registry, principal_));
  if (requires_admin_ && ReadKey(read_registry, principal_).value().role != Role::kAdmin)
    return MakeError(ErrorCode::kPermissionDenied, "This route needs an admin key.");
  std::unique_lock lock(mutex_);
  const std::map<std::string, MatterRole> roles = roles_by_matter_id_;
  lock.unlock();
  const LibraryUser user{principal_.id, principal_.first_readable_rotation};
  for (const auto& [matter_id, role] : roles) {
    const Result<MatterEntry> matter = FindMatter(read_registry, user, matter_id, role);
    if (matter) continue;
    if (matter.error().code != ErrorCode::kNotFound) return std::unexpected(matter.error());
    return MakeError(ErrorCode::kNotFound,
                     "You are no longer a member of the matter, or it has been deleted.");
  }
  return {};
}

AccessCheck RequestAccess::BuildAccessCheck() const {
  return std::bind_front(&RequestAccess::CheckAccess, shared_from_this());
}

AccessCheck RequestAccess::BuildChangeCheck() {
  return [self = shared_from_this()](const RegistryReader& read_registry) -> Status {
    if (!self->has_started_change_ && (self->is_client_gone_() || self->has_ended_))
      return MakeError(ErrorCode::kCancelled, "The client has closed the connection.");
    SEQSPLIT_RETURN_IF_ERROR(self->CheckAccess(read_registry));
    self->has_started_change_ = true;
    return {};
  };
}

}  // namespace seqsplit
