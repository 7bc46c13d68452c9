#include "calibration/question_scorer.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/crypto.h"
#include "calibration/condition_questions.h"
#include "calibration/generation.h"
#include "plan/calibration.h"

namespace seqsplit {
namespace {

// Raise it with any change to the scoring.
constexpr int kProcedureVersion = 1;
constexpr int kAnswerTokenCount = 256;
constexpr int kConditionAnswerTokenCount = 128;
constexpr int kYesOrNoTokenCount = 3;
// Of each document, for present and for absent clauses. Clause labels are so numerous that they
// would otherwise take most of the time.
constexpr int kMaxClauseQuestionCount = 2;

std::vector<LabelledQuestion> SelectQuestions(std::span<const LabelledQuestion> questions,
                                              const std::string& document_name) {
  std::vector<LabelledQuestion> candidates = ListQuestionsAbout(questions, document_name);
  std::ranges::stable_sort(candidates, {}, [](const LabelledQuestion& question) {
    return ComputeSha256(question.document_name + question.text);
  });
  LabelledQuestion summary{.kind = "summary", .text = std::string(kSummaryQuestion)};
  std::vector<LabelledQuestion> selected;
  std::map<std::string, int> kind_counts;
  for (LabelledQuestion& question : candidates) {
    if (IsClauseQuestion(question)) {
      if (++kind_counts[question.kind] > kMaxClauseQuestionCount) continue;
      question.text += " Answer Yes or No.";
    }
    if (question.kind == kLookupKind)
      summary.answer_groups.push_back(question.answer_groups.front());
    selected.push_back(std::move(question));
  }
  if (!summary.answer_groups.empty()) selected.push_back(std::move(summary));
  return selected;
}

}  // namespace

Result<QuestionScorer> QuestionScorer::Create(Runtime& runtime, StageRunner& runner,
                                              std::span<const CorpusDocument> documents,
                                              std::span<const LabelledQuestion> questions) {
  QuestionScorer scorer(runtime, runner);
  for (const CorpusDocument& document : documents) {
    const std::vector<LabelledQuestion> selected = SelectQuestions(questions, document.name);
    std::string text = document.text;
    for (const LabelledQuestion& question : selected) {
      SEQSPLIT_ASSIGN_OR_RETURN(text, InsertAmendment(text, question));
    }
    SEQSPLIT_RETURN_IF_ERROR(scorer.AddDocument(std::move(text), selected, document.text));
  }
  return scorer;
}

Result<QuestionScorer> QuestionScorer::DeriveConditionScorer() const {
  QuestionScorer scorer(runtime_, runner_);
  for (size_t index = 0; index < documents_.size(); ++index) {
    std::vector<LabelledQuestion> questions;
    std::ranges::transform(documents_[index], std::back_inserter(questions),
                           &QuestionPrompt::question);
    SEQSPLIT_ASSIGN_OR_RETURN(questions, DeriveConditionQuestions(runtime_, questions));
    const std::string& text = document_texts_[index];
    SEQSPLIT_RETURN_IF_ERROR(scorer.AddDocument(text, questions, text));
  }
  return scorer;
}

Status QuestionScorer::AddDocument(std::string text, std::span<const LabelledQuestion> questions,
                                   std::string_view unamended_text) {
  DocumentPrompts prompts;
  for (const LabelledQuestion& question : questions) {
    SEQSPLIT_ASSIGN_OR_RETURN(ChatPrompt chat,
                              BuildQuestionChat(runtime_.model.tokenizer, text, question));
    if (std::ssize(chat.token_ids) + kAnswerTokenCount > runtime_.shape.max_position_count)
      return {};
    prompts.push_back(
        {question, LocateEvidence(unamended_text, question), std::move(chat.token_ids)});
  }
  if (prompts.empty()) return {};
  documents_.push_back(std::move(prompts));
  document_texts_.push_back(std::move(text));
  return {};
}

int QuestionScorer::GetMeanPromptTokenCount() const {
  int64_t token_count = 0;
  int64_t prompt_count = 0;
  for (const DocumentPrompts& prompts : documents_) {
    for (const QuestionPrompt& prompt : prompts) token_count += std::ssize(prompt.tokens);
    prompt_count += std::ssize(prompts);
  }
  return static_cast<int>(token_count / std::max<int64_t>(prompt_count, 1));
}

int QuestionScorer::GetMaxPromptTokenCount() const {
  size_t token_count = 0;
  for (const DocumentPrompts& prompts : documents_) {
    for (const QuestionPrompt& prompt : prompts)
      token_count = std::max(token_count, prompt.tokens.size());
  }
  return static_cast<int>(token_count);
}

Result<std::optional<std::vector<DocumentScores>>> QuestionScorer::ScoreAnswers(
    const ReadingMethod& method) {
  const ReadingMethod exact_method;
  std::vector<DocumentScores> scores(documents_.size());
  std::vector<DocumentPrompts> rewritten_prompts(documents_.size());
  std::vector<WorkUnit> units;
  for (size_t document = 0; document < documents_.size(); ++document) {
    for (const QuestionPrompt& prompt : documents_[document]) {
      SEQSPLIT_RETURN_IF_ERROR(runtime_.wait_until_runnable());
      QuestionPrompt rewritten = prompt;
      if (method.rewrite_prompt)
        rewritten.tokens = method.rewrite_prompt(prompt.tokens, prompt.question);
      const bool is_rewritten = rewritten.tokens != prompt.tokens;
      scores[document].push_back({.task = GetTaskName(prompt.question),
                                  .evidence_position = prompt.evidence_position,
                                  .is_prompt_rewritten = is_rewritten});
      if (is_rewritten) rewritten_prompts[document].push_back(std::move(rewritten));
    }
    units.push_back(
        BuildWorkUnit(documents_[document], method.rewrite_prompt ? exact_method : method));
    if (method.rewrite_prompt) units.push_back(BuildWorkUnit(rewritten_prompts[document], method));
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const auto results, runner_.RunStage("Scoring answers", units));
  if (!results) return std::nullopt;
  for (size_t document = 0; document < documents_.size(); ++document) {
    const size_t first_unit = method.rewrite_prompt ? 2 * document : document;
    size_t rewritten_index = 0;
    for (size_t index = 0; index < scores[document].size(); ++index) {
      ScoredAnswer& answer = scores[document][index];
      answer.score = answer.is_prompt_rewritten ? (*results)[first_unit + 1][rewritten_index++]
                                                : (*results)[first_unit][index];
    }
  }
  return scores;
}

WorkUnit QuestionScorer::BuildWorkUnit(const DocumentPrompts& prompts,
                                       const ReadingMethod& method) {
  std::string description =
      fmt::format("score {} {} {}", kProcedureVersion, method.max_slice_count,
                  ComputePlanId(BuildPlan(runtime_.shape, {{}}, 1, method.compression)));
  int token_count = 0;
  for (const QuestionPrompt& prompt : prompts) {
    // Whole prompts share their document's context.
    const int prompt_token_count = std::ssize(prompt.tokens);
    token_count = method.rewrite_prompt ? token_count + prompt_token_count
                                        : std::max(token_count, prompt_token_count);
    description +=
        ComputeSha256(fmt::format("{} {}", prompt.tokens, prompt.question.answer_groups));
  }
  return {.description = std::move(description),
          .compute = [&]() -> Result<nlohmann::json> { return ScorePrompts(prompts, method); },
          .token_count = token_count};
}

Result<std::vector<double>> QuestionScorer::ScorePrompts(const DocumentPrompts& prompts,
                                                         const ReadingMethod& method) {
  std::vector<PromptBatch::Prompt> requests;
  for (const QuestionPrompt& prompt : prompts) {
    const LabelledQuestion& question = prompt.question;
    requests.push_back({.tokens = prompt.tokens,
                        .max_answer_token_count = IsClauseQuestion(question) ? kYesOrNoTokenCount
                                                  : question.condition ? kConditionAnswerTokenCount
                                                                       : kAnswerTokenCount});
    if (question.condition != RequestCondition::kSchema) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(requests.back().forced_answer,
                              runtime_.model.tokenizer.EncodeText(kSchemaAnswerPrefix));
  }
  // The last slice must hold a token of the prefix, which excludes the prompt's last token.
  const auto split_prompt = [&](const PromptBatch::Prompt& request) {
    return SplitIntoValidSlices(runtime_.shape, method.compression, std::ssize(request.tokens) - 1,
                                method.max_slice_count);
  };
  PromptBatch batch(runtime_);
  if (IsLossless(method.compression)) {
    SEQSPLIT_RETURN_IF_ERROR(batch.AddPrompts({{}}, {}, requests));
  } else if (!method.rewrite_prompt) {
    const auto shortest = std::ranges::min_element(
        requests, {}, [](const PromptBatch::Prompt& request) { return request.tokens.size(); });
    SEQSPLIT_RETURN_IF_ERROR(
        batch.AddPrompts(split_prompt(*shortest), method.compression, requests));
  } else {
    for (size_t index = 0; index < requests.size(); ++index) {
      const PromptBatch::Prompt& request = requests[index];
      const LabelledQuestion& question = prompts[index].question;
      const TokenRange document = LocateTextBeforeQuestion(
          runtime_.model.tokenizer, request.tokens, question.text + GetFormatInstruction(question));
      SEQSPLIT_RETURN_IF_ERROR(
          batch.AddPrompts(split_prompt(request), method.compression, {request}, document));
    }
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const auto answers, batch.GenerateAnswers());
  std::vector<double> scores;
  scores.reserve(prompts.size());
  for (size_t index = 0; index < prompts.size(); ++index) {
    const LabelledQuestion& question = prompts[index].question;
    const std::string output = DecodeAnswer(runtime_.model.tokenizer, answers[index]);
    scores.push_back(ScoreOutput(
        question.condition == RequestCondition::kSchema ? ExtractSchemaAnswer(output) : output,
        question));
  }
  return scores;
}

}  // namespace seqsplit
