#pragma once

#include <span>
#include <string>
#include <vector>

#include "calibration/corpus.h"
#include "calibration/labelled_questions.h"
#include "engine/runtime.h"

namespace seqsplit {

inline constexpr std::string_view kSummaryQuestion =
    "Summarize this contract, with its parties, date, term, notice periods and governing law.";

// One expected answer. A request can have several.
struct ScoredAnswer {
  std::string task;
  std::optional<double> evidence_position;  // In [0, 1] of the document.
  double score = 0;                         // In [0, 1].
  bool is_prompt_rewritten = false;         // See ReadingMethod.
};
using DocumentScores = std::vector<ScoredAnswer>;

// Asks the lookups among `questions` alone, before the document, as follow-ups, in pairs and as a
// list, and asks for quotations and a summary, with greedy decoding, under a plan with
// `compression` and at most `slice_count` uneven slices. The list's length and order do not depend
// on the plan. Fails with kContextLengthExceeded if the document leaves no room for the questions.
Result<std::vector<ScoredAnswer>> EvaluateDocument(Runtime& runtime, const CorpusDocument& document,
                                                   std::span<const LabelledQuestion> questions,
                                                   const CompressionSettings& compression,
                                                   int slice_count);

}  // namespace seqsplit
