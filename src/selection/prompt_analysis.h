#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/token_id.h"
#include "plan/calibration.h"
#include "plan/plan.h"

namespace seqsplit {

// Whether a prompt may be answered from selected passages. It concerns the last question.
enum class Selectability {
  kSelectable,
  kNoDocument,            // No user message is long enough to hold a document.
  kNoQuestion,            // No question was found after, before or beside the documents.
  kUnfamiliarText,        // A document or the question is not English prose.
  kWholeDocumentRequest,  // A summary, table, complete list or review, for which no digest is
                          // built.
  kNeedsEveryWord,        // See RequestKind::kEveryWord.
  kUncertainQuestion,     // The prompt has sources and repeated passages.
  kUncertainScope,        // The question may be about the whole document. The prompt has both too.
  kNoProbe,               // Nothing classifies the request. The prompt has both too.
  kRecordList,            // The request names no single record of a list. The prompt has both too.
  kPastedText,            // See TurnQuestion::has_unbounded_pasted_text. The prompt has both too.
  kUntranslatedRequest,   // Only its expansion was searched. The prompt has both too.
  kTooLarge,              // Over 1 MiB of documents, or over 64 turns.
  kInterrupted,           // By its EmbeddingLimits. A repeat can have another result.
};

// Returns a clause for an error message, such as "the request is about the whole document".
std::string_view DescribeSelectability(Selectability selectability);

struct SourcePassage {
  TokenRange range;  // Positions in the whole prompt.
  std::string text;  // Valid UTF-8: a substring of the document without surrounding white space.
  int page = 1;      // One more than the number of form feeds before it in its document.
};

// An empty name needs no score.
struct RequiredScores {
  std::string task;        // A TaskScore::task.
  std::string conditions;  // A key of SelectionStep::condition_scores.
};

struct AnalyzedPrompt;

// A prompt's sentences, ranked for each of its questions. Immutable and thread-safe. Copies are
// cheap, and no function runs the encoder.
//
// Ranges are positions in the whole prompt, in reading order, for ApplyKeptRanges with
// GetGapTokens().
class PromptAnalysis {
 public:
  explicit PromptAnalysis(std::shared_ptr<const AnalyzedPrompt> prompt)
      : prompt_(std::move(prompt)) {}

  Selectability GetSelectability() const;
  // Returns true if the prompt is kSelectable, and SelectRanges gives a digest instead of passages.
  bool IsDigestSelected() const;
  const std::vector<TokenId>& GetGapTokens() const;

  // Returns the text that tells the model that it reads excerpts, for a result of SelectRanges.
  TokenInsertion GetExcerptNote() const;

  // Succeeds if `step` was scored under this prompt's conditions: with the ranking of its last
  // request, on documents of its length, and on that request's kind and conditions, whose own
  // scores must reach `selection_floor`. Returns the score of those conditions, or 1 without any.
  // An error's message is a clause, as from DescribeSelectability.
  Result<double> CheckStepScore(const SelectionStep& step, double selection_floor,
                                bool has_schema = false) const;

  // Returns the scores of `step` that CheckStepScore needs. The prompt is kSelectable.
  RequiredScores ListRequiredScores(const SelectionStep& step, bool has_schema = false) const;

  // Returns the `token_budget` of SelectRanges under `step`. Follow-ups do not change it.
  int ComputeTokenBudget(const SelectionStep& step) const;

  // Returns the length of the whole prompt as it was when its first question about a document was
  // the last. Follow-ups do not change it, so a budget that is a share of it stays the same.
  int GetFirstTurnTokenCount() const;

  // Returns the number of turns from the first document on.
  int CountTurns() const;

  // Returns the ranges to keep. Everything but the documents is kept, and so is each document's
  // opening. With one question, the resulting prompt has at most `token_budget` tokens, gap markers
  // included. Each follow-up extends the result of the turn before it by the new messages and by at
  // most token_budget / 2 tokens of passages, which precede its question. A follow-up that brings a
  // new document gets `token_budget` for passages instead. A scenario gets twice these counts.
  //
  // Turns before `first_turn` keep their messages and get no passages. That turn gets the whole
  // budget.
  //
  // A digest replaces all documents where they stand, for any `first_turn`. Its budget includes its
  // note, and excludes the turns after the last document.
  //
  // Returns no range if the prompt is not kSelectable, if nothing would be dropped, if the text
  // that is always kept takes over half of `token_budget`, or if a section that the last request
  // names does not fit.
  std::vector<TokenRange> SelectRanges(int token_budget, int first_turn = 0) const;

  // Returns ranges that cover the whole prompt, and repeat the best passages, about 6% of the
  // documents, before each question about a clause. A follow-up extends the result of the turn
  // before it. Returns no range if nothing would be repeated.
  std::vector<TokenRange> RepeatBestPassages() const;

  // Returns at most `max_count` disjoint passages for the last question, best first. Returns none
  // if the prompt is not kSelectable.
  std::vector<SourcePassage> ListSources(int max_count) const;

 private:
  std::shared_ptr<const AnalyzedPrompt> prompt_;
};

}  // namespace seqsplit
