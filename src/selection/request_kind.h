#pragma once

#include <cstdint>

namespace seqsplit {

// What a request about passages asks for. Selection steps are scored and sized for each kind.
enum class RequestKind : uint8_t {
  kQuestion,
  kScenario,  // It states facts and asks for their consequences, which several clauses decide.
  kDrafting,
  kLetter,
};

}  // namespace seqsplit
