#pragma once

namespace seqsplit {

// How one call of Selector::AnalyzePrompt decides what its requests need.
struct RoutingOptions {
  bool forces_passages = false;  // The caller states that passages suffice for the last request.
};

}  // namespace seqsplit
