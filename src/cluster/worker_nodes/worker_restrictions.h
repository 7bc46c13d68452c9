#pragma once

#include <cstdint>
#include <set>
#include <string>

namespace seqsplit {

// Followed by the scope of a matter that a restricted person has left.
inline constexpr const char* kFormerRestrictionPrefix = "former/";

// The people and groups whose requests an admin keeps off worker nodes.
//
// A task that reuses the first blocks of a span receives all of it. So no request that may run on
// a worker shares a cache scope with a restricted person, including their earlier requests.
//
// Any span can derive from a faulty worker's. So each exclusion gives new requests other scopes.
class WorkerRestrictions {
 public:
  WorkerRestrictions() = default;
  // `subjects` is a result of ListRestrictedScopes.
  // `exclusion_hash` changes with each exclusion, and is 0 before the first.
  WorkerRestrictions(std::set<std::string> subjects, uint64_t exclusion_hash);

  // Returns the cache scope of a new request. An empty `cache_scope` is private, and stays so.
  std::string QualifyCacheScope(const std::string& principal, const std::string& cache_scope) const;
  // `cache_scope` is a result of QualifyCacheScope, possibly under earlier restrictions.
  bool AllowsWorkers(const std::string& principal, const std::string& cache_scope) const;

  uint64_t GetExclusionHash() const { return exclusion_hash_; }

  bool operator==(const WorkerRestrictions&) const = default;

 private:
  std::string SelectScopePrefix(const std::string& principal, const std::string& cache_scope) const;

  std::set<std::string> subjects_;
  uint64_t exclusion_hash_ = 0;
  std::string unrestricted_prefix_;  // Has a hash of `subjects_`, so none of them has used it.
};

// The inverse of WorkerRestrictions::QualifyCacheScope.
std::string GetUnqualifiedCacheScope(const std::string& cache_scope);

}  // namespace seqsplit
