#include "grammar/automaton_cache.h"

#include "base/crypto.h"
#include "base/request_memory.h"

namespace seqsplit {
namespace {

struct ReservedAutomaton {
  RequestMemory::Reservation reservation;
  GrammarAutomaton automaton;
};

}  // namespace

AutomatonCache& AutomatonCache::GetProcessCache() {
  // Never destroyed, because a detached thread can still compile when the process exits.
  static auto* const kCache = new AutomatonCache({});
  return *kCache;
}

std::shared_ptr<void> AutomatonCache::AcquireCompilationPermit(const std::string& principal) {
  std::unique_lock lock(mutex_);
  compilation_ended_.wait(lock, [&] {
    return compiling_principals_.size() < limits_.max_compilation_count &&
           !compiling_principals_.contains(principal);
  });
  compiling_principals_.insert(principal);
  const RequestMemory::Reservation reservation =
      RequestMemory::GetProcessMemory().ReserveBytes(kMaxCompilationBytes);
  return {this, [principal, reservation](AutomatonCache* cache) {
            const std::scoped_lock release_lock(cache->mutex_);
            cache->compiling_principals_.erase(principal);
            cache->compilation_ended_.notify_all();
          }};
}

Result<SharedAutomaton> AutomatonCache::LoadAutomaton(const std::string& structural_tag,
                                                      const std::string& principal) {
  const Key key(principal, ComputeSha256(structural_tag));
  if (SharedAutomaton cached = FindAutomaton(key)) return cached;
  const std::shared_ptr<void> permit = AcquireCompilationPermit(principal);
  if (SharedAutomaton cached = FindAutomaton(key)) return cached;
  SEQSPLIT_ASSIGN_OR_RETURN(GrammarAutomaton automaton, GrammarAutomaton::Compile(structural_tag));
  return StoreAutomaton(key, std::move(automaton));
}

SharedAutomaton AutomatonCache::FindAutomaton(const Key& key) {
  const std::scoped_lock lock(mutex_);
  const auto entry = automata_.find(key);
  return entry == automata_.end() ? nullptr : entry->second.lock();
}

Result<SharedAutomaton> AutomatonCache::StoreAutomaton(const Key& key, GrammarAutomaton automaton) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(automata_, [](const auto& entry) { return entry.second.expired(); });
  RequestMemory& memory = RequestMemory::GetProcessMemory();
  const auto byte_count = static_cast<int64_t>(automaton.CountBytes());
  RequestMemory::Reservation reservation;
  if (automaton.CountBytes() > limits_.max_small_automaton_bytes) {
    size_t total_bytes = automaton.CountBytes();
    size_t principal_bytes = total_bytes;
    for (const auto& [other_key, reference] : automata_) {
      const SharedAutomaton other = reference.lock();
      if (!other || other->CountBytes() <= limits_.max_small_automaton_bytes) continue;
      total_bytes += other->CountBytes();
      if (other_key.first == key.first) principal_bytes += other->CountBytes();
    }
    if (total_bytes > limits_.max_total_bytes || principal_bytes > limits_.max_principal_bytes) {
      return MakeError(ErrorCode::kBusy,
                       "the node has reached its limit of {} bytes of compiled schemas, or of {} "
                       "for one person",
                       limits_.max_total_bytes, limits_.max_principal_bytes);
    }
    SEQSPLIT_ASSIGN_OR_RETURN(reservation, memory.TryReserveBytes(byte_count));
  } else {
    reservation = memory.ReserveBytes(byte_count);
  }
  const auto reserved =
      std::make_shared<const ReservedAutomaton>(std::move(reservation), std::move(automaton));
  SharedAutomaton shared(reserved, &reserved->automaton);
  automata_[key] = shared;
  return shared;
}

}  // namespace seqsplit
