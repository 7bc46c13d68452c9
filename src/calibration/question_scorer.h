#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "calibration/evaluation.h"
#include "calibration/prompt_batch.h"
#include "calibration/stage_runner.h"

namespace seqsplit {

// How the model reads a prompt. The default is the whole prompt with exact attention.
struct ReadingMethod {
  // Returns the tokens that replace a whole prompt. A prompt that it returns unchanged is read with
  // exact attention. If it is empty, `compression` applies to every whole prompt.
  std::function<TokenSequence(const TokenSequence&, const LabelledQuestion&)> rewrite_prompt;
  CompressionSettings compression;
  int max_slice_count = 1;
};

// Scores greedy answers to labelled questions. The amendments of a document's questions are all
// inserted into it, so that its questions share one prefill. Each document also gets a request for
// a summary, which is scored by the answers to its lookups. Not thread-safe. `runtime` and `runner`
// must outlive it.
class QuestionScorer {
 public:
  // Leaves out documents that have no questions or leave no room for an answer in the context.
  // Fails as InsertAmendment does.
  static Result<QuestionScorer> Create(Runtime& runtime, StageRunner& runner,
                                       std::span<const CorpusDocument> documents,
                                       std::span<const LabelledQuestion> questions);

  // Returns a scorer of the same documents, with the questions of DeriveConditionQuestions. Fails
  // as that does.
  Result<QuestionScorer> DeriveConditionScorer() const;

  int GetDocumentCount() const { return static_cast<int>(documents_.size()); }
  int GetMeanPromptTokenCount() const;
  int GetMaxPromptTokenCount() const;

  // Returns nothing while results of other shards are missing.
  Result<std::optional<std::vector<DocumentScores>>> ScoreAnswers(const ReadingMethod& method);

 private:
  struct QuestionPrompt {
    LabelledQuestion question;
    std::optional<double> evidence_position;
    TokenSequence tokens;
  };
  using DocumentPrompts = std::vector<QuestionPrompt>;

  QuestionScorer(Runtime& runtime, StageRunner& runner) : runtime_(runtime), runner_(runner) {}

  // Adds the document unless the result of Create would leave it out.
  Status AddDocument(std::string text, std::span<const LabelledQuestion> questions,
                     std::string_view unamended_text);

  // The result is an array with the score of each prompt. The arguments must outlive the unit.
  WorkUnit BuildWorkUnit(const DocumentPrompts& prompts, const ReadingMethod& method);
  Result<std::vector<double>> ScorePrompts(const DocumentPrompts& prompts,
                                           const ReadingMethod& method);

  Runtime& runtime_;
  StageRunner& runner_;
  std::vector<DocumentPrompts> documents_;
  std::vector<std::string> document_texts_;  // With their amendments.
};

}  // namespace seqsplit
