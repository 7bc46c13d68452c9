#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "grammar/grammar_automaton.h"

namespace seqsplit {

using SharedAutomaton = std::shared_ptr<const GrammarAutomaton>;

// A schema whose trial takes more memory is refused.
inline constexpr int64_t kMaxCompilationBytes = int64_t{96} << 20;

// Bounds the memory of a process's grammars: it limits the concurrent compilations and the size of
// the automata in use, and shares each among one person's sessions. Thread-safe.
class AutomatonCache {
 public:
  struct Limits {
    size_t max_compilation_count = 2;  // Each person has at most one.
    // A small automaton counts against no limit, so that large ones cannot crowd it out.
    size_t max_small_automaton_bytes = size_t{256} << 10;
    size_t max_total_bytes = size_t{48} << 20;
    size_t max_principal_bytes = size_t{24} << 20;
  };

  explicit AutomatonCache(Limits limits) : limits_(limits) {}

  static AutomatonCache& GetProcessCache();

  // Returns the right to run the grammar library, which lasts until the result is destroyed. Blocks
  // while `principal` holds another permit, or none is free.
  std::shared_ptr<void> AcquireCompilationPermit(const std::string& principal);

  // Acquires a permit unless the automaton is in use. Fails as
  // GrammarAutomaton::Compile does, or with kBusy if the automaton does not fit the limits.
  Result<SharedAutomaton> LoadAutomaton(const std::string& structural_tag,
                                        const std::string& principal);

 private:
  // The principal, and the hash of the structural tag.
  using Key = std::pair<std::string, std::string>;

  SharedAutomaton FindAutomaton(const Key& key);
  Result<SharedAutomaton> StoreAutomaton(const Key& key, GrammarAutomaton automaton);

  const Limits limits_;
  std::mutex mutex_;
  std::condition_variable compilation_ended_;
  std::set<std::string> compiling_principals_;
  std::map<Key, std::weak_ptr<const GrammarAutomaton>> automata_;
};

}  // namespace seqsplit
