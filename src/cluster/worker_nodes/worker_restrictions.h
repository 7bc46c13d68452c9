#pragma once

#include <set>
#include <string>

namespace seqsplit {

// Followed by the scope of a matter that a restricted person has left.
inline constexpr const char* kFormerRestrictionPrefix = "former/";

// The people and groups whose requests an admin keeps off worker nodes.
//
// A task that reuses the first blocks of a span receives all of it. So no request that may run on
// a worker shares a cache scope with a restricted person, including their earlier requests.
class WorkerRestrictions {
 public:
  WorkerRestrictions() = default;
  // `subjects` is a result of ListRestrictedScopes.
  explicit WorkerRestrictions(std::set<std::string> subjects);

  // Returns the cache scope of a new request. An empty `cache_scope` is private, and stays empty.
  std::string QualifyCacheScope(const std::string& principal, const std::string& cache_scope) const;
  // `cache_scope` is a result of QualifyCacheScope, possibly under earlier restrictions.
  bool AllowsWorkers(const std::string& principal, const std::string& cache_scope) const;

  bool operator==(const WorkerRestrictions&) const = default;

 private:
  std::set<std::string> subjects_;
  std::string unrestricted_prefix_;  // Has a hash of `subjects_`, so none of them has used it.
};

// The inverse of WorkerRestrictions::QualifyCacheScope.
std::string GetUnqualifiedCacheScope(const std::string& cache_scope);

}  // namespace seqsplit
