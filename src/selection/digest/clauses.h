#pragma once

#include <optional>
#include <span>
#include <vector>

#include "selection/sentence_splitter.h"

namespace seqsplit {

// The unit of a digest: a whole grammatical sentence or, if that is long, its lead-in or an item.
struct Clause {
  size_t begin_index = 0;  // Of sentences.
  size_t end_index = 0;
  // The clauses without which it misleads: its lead-in, what it refers back to, and its exceptions.
  std::vector<size_t> context_indices;
  std::optional<size_t> lead_in_index;  // It is among those.
  bool is_lead_in = false;              // It says nothing without the next clause or a later item.
  bool names_parties = false;
};

// `sentences` is a result of SplitIntoSentences. The clauses cover them in order.
std::vector<Clause> ListClauses(std::span<const Sentence> sentences);

}  // namespace seqsplit
