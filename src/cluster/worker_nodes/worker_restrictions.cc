#include "cluster/worker_nodes/worker_restrictions.h"

#include <fmt/format.h>

#include <utility>

#include "base/bytes.h"
#include "base/crypto.h"
#include "cluster/library_keys.h"

namespace seqsplit {
namespace {

// Records store these prefixes. Each ends at its first '/'.
constexpr const char* kRestrictedPrefix = "restricted/";
constexpr const char* kUnrestrictedPrefix = "unrestricted-";
constexpr size_t kHashByteCount = 8;

}  // namespace

WorkerRestrictions::WorkerRestrictions(std::set<std::string> subjects, uint64_t exclusion_hash)
    : subjects_(std::move(subjects)), exclusion_hash_(exclusion_hash) {
  if (subjects_.empty()) return;
  Sha256 hash;
  for (const std::string& subject : subjects_) {
    // A matter's restriction follows from a member's, and changes far more often.
    if (!subject.starts_with(GetMatterScope("")) && !subject.starts_with(kFormerRestrictionPrefix))
      hash.Update(ComputeSha256(subject));
  }
  unrestricted_prefix_ =
      kUnrestrictedPrefix + EncodeHex(hash.Finish().substr(0, kHashByteCount)) + '/';
}

std::string WorkerRestrictions::QualifyCacheScope(const std::string& principal,
                                                  const std::string& cache_scope) const {
  const std::string prefix = SelectScopePrefix(principal, cache_scope);
  // No worker has computed anything in a restricted scope.
  if (exclusion_hash_ == 0 || prefix == kRestrictedPrefix) return prefix + cache_scope;
  // Block keys have the principal only if the scope is empty, so the prefix keeps that one private.
  const std::string hash = ComputeSha256(
      fmt::format("{} {} {}", exclusion_hash_, prefix, cache_scope.empty() ? principal : ""));
  return kUnrestrictedPrefix + EncodeHex(hash.substr(0, 2 * kHashByteCount)) + '/' + cache_scope;
}

std::string WorkerRestrictions::SelectScopePrefix(const std::string& principal,
                                                  const std::string& cache_scope) const {
  if (cache_scope.empty()) return "";
  if (subjects_.contains(principal)) return kRestrictedPrefix;
  const bool is_restricted = subjects_.contains(cache_scope);
  if (!cache_scope.starts_with(GetMatterScope("")))
    return is_restricted ? kRestrictedPrefix : unrestricted_prefix_;
  // A matter with a restricted member is restricted as a whole, so it keeps its stored contexts.
  // Once the last has left, those stay off workers, and the matter gets another scope.
  return !is_restricted && subjects_.contains(kFormerRestrictionPrefix + cache_scope)
             ? unrestricted_prefix_
             : "";
}

bool WorkerRestrictions::AllowsWorkers(const std::string& principal,
                                       const std::string& cache_scope) const {
  return !subjects_.contains(principal) && !cache_scope.starts_with(kRestrictedPrefix) &&
         !subjects_.contains(GetUnqualifiedCacheScope(cache_scope)) &&
         !subjects_.contains(kFormerRestrictionPrefix + cache_scope);
}

std::string GetUnqualifiedCacheScope(const std::string& cache_scope) {
  return cache_scope.starts_with(kRestrictedPrefix) || cache_scope.starts_with(kUnrestrictedPrefix)
             ? cache_scope.substr(cache_scope.find('/') + 1)
             : cache_scope;
}

}  // namespace seqsplit
