#pragma once

#include <array>
#include <functional>
#include <memory>
#include <span>

#include "calibration/question_scorer.h"
#include "plan/calibration.h"
#include "selection/selector.h"

namespace seqsplit {

// Selection steps are scored with this many slices: the main job's.
inline constexpr int kSelectionSliceCount = 6;
inline constexpr std::array kDefaultSelectionShares = {0.12, 0.25};

// Returns a step without scores, for `prompt_token_count` rounded to two digits. Its compression is
// the table's step with the fewest bytes that reaches the default accuracy floor on the kept
// tokens.
SelectionStep BuildSelectionStep(const ModelShape& shape, const CalibrationTable& table,
                                 double share, int prompt_token_count);

// `prompt` has the tokens of BuildQuestionChat for `question`, whose label replaces the routing
// probe.
PromptAnalysis AnalyzeQuestionPrompt(Selector& selector, const Tokenizer& tokenizer,
                                     std::span<const TokenId> prompt,
                                     const LabelledQuestion& question);

// `selector` and `tokenizer` must outlive the results of these two.
ReadingMethod BuildSelectionMethod(Selector& selector, const Tokenizer& tokenizer,
                                   const SelectionStep& step,
                                   const CompressionSettings& compression, int max_slice_count);
ReadingMethod BuildRepetitionMethod(Selector& selector, const Tokenizer& tokenizer);

// Sets the step's `tasks` and `score` from two results of QuestionScorer. A task whose questions
// all got the whole document is left out, because it would raise the mean.
void SetSelectionScores(std::span<const DocumentScores> whole,
                        std::span<const DocumentScores> selected, SelectionStep& step);

// Sets the step's `condition_scores`. `condition_scorer` is a result of DeriveConditionScorer.
// Returns false while results of other shards are missing.
Result<bool> AddConditionScores(const Model& model, QuestionScorer& condition_scorer,
                                Selector& selector, const CalibrationTable& table,
                                SelectionStep& step);

// Returns the score of SetSelectionScores for the answers that got passages, unless they are few.
std::optional<double> ComputeConditionScore(std::span<const DocumentScores> whole,
                                            std::span<const DocumentScores> selected);

// Sets the table's `question_count` and `whole_document_score`.
void SetWholeDocumentScore(std::span<const DocumentScores> whole, CalibrationTable& table);

// Inserts `step` in the table's order, and removes any other step of its kind and share.
void StoreSelectionStep(SelectionStep step, CalibrationTable& table);

// The selector has `selects_for_every_request`.
using SelectorLoader = std::function<Result<std::shared_ptr<Selector>>()>;

// Adds the model's own score, and a selection step for each of `shares` below 1, to `table`.
// Returns nothing while results of other shards are missing.
Result<std::optional<CalibrationTable>> AddAnswerScores(const Model& model, QuestionScorer& scorer,
                                                        std::span<const double> shares,
                                                        const SelectorLoader& load_selector,
                                                        CalibrationTable table);

}  // namespace seqsplit
