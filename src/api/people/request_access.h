#pragma once

// What one request depends on: its key, its client, and the matters and files that it has opened.
// Revocation, context tags and audit entries derive from this set. See docs/internals/library.md.

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "api/people/api_key.h"
#include "base/inheriting_mutex.h"
#include "library/library_reader.h"

namespace seqsplit {

// Fails with kUnauthenticated unless the key and any session or program key of `principal` are
// valid.
Status CheckPrincipal(const RegistryReader& read_registry, const Principal& principal);

// A read of a stored file, or of a matter's record.
struct ResourceRead {
  std::string action;     // Of its audit entry.
  std::string matter_id;  // Empty for a person's own file.
  std::string target_id;
  std::string target_name;
};

// Thread-safe. Its checks also run on the core's thread, and can outlive the request.
class RequestAccess : public std::enable_shared_from_this<RequestAccess> {
 public:
  RequestAccess(Principal principal, bool requires_admin, std::function<bool()> is_client_gone)
      : principal_(std::move(principal)),
        requires_admin_(requires_admin),
        is_client_gone_(std::move(is_client_gone)) {}

  // From now on, the request needs `role` in `matter`.
  void AddMatter(const Matter& matter, MatterRole role);
  // Returns an empty string unless the matter has been added.
  std::string GetMatterName(const std::string& matter_id) const;
  std::vector<std::string> ListMatterIds() const;

  // Adds the read of `file` and its context tags. Its matter must have been added.
  void AddFile(const FileInfo& file);
  void AddContextTag(std::string tag);
  // Returns the value of ResponseHeader::context_tags.
  std::vector<std::string> ListContextTags() const;

  void AddRead(ResourceRead read);
  // Returns the reads that no earlier call has returned.
  std::vector<ResourceRead> TakeReads();

  // Returns the check that a new request with the same key and matters would have to pass.
  AccessCheck BuildAccessCheck() const;

  // Returns that check for the step that commits a change. It also fails, with kCancelled, if the
  // client has gone before the request's first change.
  AccessCheck BuildChangeCheck();
  void MarkChangeAsStarted() { has_started_change_ = true; }
  bool HasStartedChange() const { return has_started_change_; }

  // Call it before the connection is closed, because its descriptor can then be reused.
  void MarkAsEnded() { has_ended_ = true; }

 private:
  Status CheckAccess(const RegistryReader& read_registry) const;

  const Principal principal_;
  const bool requires_admin_;
  const std::function<bool()> is_client_gone_;
  std::atomic<bool> has_started_change_ = false;
  std::atomic<bool> has_ended_ = false;
  mutable InheritingMutex mutex_;
  std::map<std::string, MatterRole> roles_by_matter_id_;
  std::map<std::string, std::string> names_by_matter_id_;
  std::set<std::string> context_tags_;
  std::vector<ResourceRead> reads_;
};

}  // namespace seqsplit
