#pragma once

#include <span>
#include <string>
#include <vector>

#include "calibration/corpus.h"
#include "calibration/labelled_questions.h"
#include "engine/runtime.h"

namespace seqsplit {

// One expected answer. A request can have several.
struct ScoredAnswer {
  // "lookup", "lookup, question first", "lookup, follow-up", "quotation", "two clauses", "listing"
  // or "summary".
  std::string task;
  double evidence_position = 0;  // In [0, 1] of the document.
  bool is_correct = false;
};

// Asks every task about `document` with greedy decoding, under a plan with `compression` and at
// most `slice_count` uneven slices. The list's length and order do not depend on the plan. Fails
// with kContextLengthExceeded if the document leaves no room for the questions.
Result<std::vector<ScoredAnswer>> EvaluateDocument(Runtime& runtime, const CorpusDocument& document,
                                                   std::span<const LabelledQuestion> questions,
                                                   const CompressionSettings& compression,
                                                   int slice_count);

}  // namespace seqsplit
