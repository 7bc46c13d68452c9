#include "calibration/selection_steps.h"

#include <algorithm>
#include <set>

#include "calibration/compression_steps.h"
#include "calibration/condition_questions.h"
#include "calibration/evaluation_report.h"
#include "calibration/generation.h"
#include "plan/chunk_layout.h"
#include "plan/kept_ranges.h"

namespace seqsplit {
namespace {

// With fewer answers from passages, a step gets no score for a RequestCondition.
constexpr int kMinConditionAnswerCount = 10;

auto BuildPromptRewriter(Selector& selector, const Tokenizer& tokenizer, const auto& list_ranges,
                         bool adds_note) {
  return [&selector, &tokenizer, list_ranges, adds_note](
             const TokenSequence& prompt, const LabelledQuestion& question) -> TokenSequence {
    const PromptAnalysis analysis = AnalyzeQuestionPrompt(selector, tokenizer, prompt, question);
    const std::vector<TokenRange> ranges = list_ranges(analysis);
    const bool has_note = adds_note && question.condition != RequestCondition::kSchema;
    return ranges.empty()
               ? prompt
               : ApplyKeptRanges(prompt, ranges, analysis.GetGapTokens(),
                                 has_note ? analysis.GetExcerptNote() : TokenInsertion());
  };
}

bool ReachesDefaultFloor(const CalibratedSettings& settings, const SelectionStep& step) {
  return LookUpAccuracy(settings, kSelectionSliceCount,
                        CountKeptTokens(step, step.prompt_token_count)) >= kDefaultAccuracyFloor;
}

}  // namespace

SelectionStep BuildSelectionStep(const ModelShape& shape, const CalibrationTable& table,
                                 double share, int prompt_token_count) {
  // The prompts, and so the stored results, then survive the addition of similar documents.
  prompt_token_count = std::lround(std::stod(fmt::format("{:.1e}", 1.0 * prompt_token_count)));
  SelectionStep step{.name = fmt::format("passages-{:g}", 100 * share),
                     .share = share,
                     .prompt_token_count = prompt_token_count,
                     .compression_name = "lossless"};
  const int kept_token_count = CountKeptTokens(step, prompt_token_count);
  const auto count_bytes = [&](const CompressionSettings& compression) {
    return ComputeSpanSize({shape, compression}, {ContextKind::kSummary, {0, kept_token_count}})
        .GetTotalBytes();
  };
  int64_t min_byte_count = count_bytes({});
  for (const CalibratedSettings& settings : table.compression_steps) {
    const int64_t byte_count = count_bytes(settings.compression);
    if (byte_count < min_byte_count && !settings.compression.has_seven_bit_documents &&
        ReachesDefaultFloor(settings, step)) {
      min_byte_count = byte_count;
      step.compression_name = settings.name;
    }
  }
  return step;
}

PromptAnalysis AnalyzeQuestionPrompt(Selector& selector, const Tokenizer& tokenizer,
                                     std::span<const TokenId> prompt,
                                     const LabelledQuestion& question) {
  const bool needs_whole_document = question.kind == "list" || question.kind == "summary";
  RequestClass request_class{.scope = needs_whole_document ? RequestScope::kWholeDocument
                                                           : RequestScope::kPassages};
  for (const auto kind : {RequestKind::kScenario, RequestKind::kDrafting, RequestKind::kLetter}) {
    if (GetScoredTaskName(kind) == GetTaskName(question)) request_class.kind = kind;
  }
  const auto classify_requests = [&](std::span<const std::string> texts) {
    return std::vector(texts.size(), request_class);
  };
  return selector.AnalyzePrompt(
      tokenizer, prompt, LocateQuestionMessages(tokenizer, prompt, question), /*cache_scope=*/"",
      {.classify_requests = classify_requests,
       .translate_request = [&](std::string_view) { return question.english_text; }});
}

ReadingMethod BuildSelectionMethod(Selector& selector, const Tokenizer& tokenizer,
                                   const SelectionStep& step,
                                   const CompressionSettings& compression, int max_slice_count) {
  const auto list_ranges = [step](const PromptAnalysis& analysis) {
    return analysis.SelectRanges(analysis.ComputeTokenBudget(step));
  };
  return {BuildPromptRewriter(selector, tokenizer, list_ranges, /*adds_note=*/true), compression,
          max_slice_count};
}

ReadingMethod BuildRepetitionMethod(Selector& selector, const Tokenizer& tokenizer) {
  return {BuildPromptRewriter(selector, tokenizer, std::mem_fn(&PromptAnalysis::RepeatBestPassages),
                              /*adds_note=*/false)};
}

void SetSelectionScores(std::span<const DocumentScores> whole,
                        std::span<const DocumentScores> selected, SelectionStep& step) {
  std::set<std::string> selected_tasks;
  for (const DocumentScores& document : selected) {
    for (const ScoredAnswer& answer : document) {
      if (answer.is_prompt_rewritten) selected_tasks.insert(answer.task);
    }
  }
  step.tasks.clear();
  double kept_score_sum = 0;
  for (const EvaluationRow& row : CompareScores(whole, selected)) {
    if (!selected_tasks.contains(row.group)) continue;
    step.tasks.push_back({row.group, row.answer_count,
                          RoundToFiveDecimals(row.exact_score_sum / row.answer_count),
                          RoundToFiveDecimals(row.score_sum / row.answer_count)});
    kept_score_sum += ComputeKeptScore(step.tasks.back());
  }
  step.score = RoundToFiveDecimals(kept_score_sum / std::max<size_t>(step.tasks.size(), 1));
}

Result<bool> AddConditionScores(const Model& model, QuestionScorer& condition_scorer,
                                Selector& selector, const CalibrationTable& table,
                                SelectionStep& step) {
  SEQSPLIT_ASSIGN_OR_RETURN(auto settings, FindCompressionStep(table, step.compression_name));
  if (step.seven_bit_score) {
    SEQSPLIT_ASSIGN_OR_RETURN(settings,
                              FindCompressionStep(table, BuildSevenBitStep(settings).name));
  }
  const ReadingMethod selection = BuildSelectionMethod(selector, model.tokenizer, step,
                                                       settings.compression, kSelectionSliceCount);
  SEQSPLIT_ASSIGN_OR_RETURN(const auto whole_scores, condition_scorer.ScoreAnswers({}));
  bool is_complete = whole_scores.has_value();
  // One condition at a time bounds the memory of a run.
  for (const RequestCondition condition : kRequestConditions) {
    ReadingMethod method = selection;
    method.rewrite_prompt = [&](const TokenSequence& prompt, const LabelledQuestion& question) {
      return question.condition == condition ? selection.rewrite_prompt(prompt, question) : prompt;
    };
    SEQSPLIT_ASSIGN_OR_RETURN(const auto scores, condition_scorer.ScoreAnswers(method));
    is_complete &= scores.has_value();
    if (!whole_scores || !scores) continue;
    if (const std::optional<double> score = ComputeConditionScore(*whole_scores, *scores))
      step.condition_scores[std::string(GetConditionName(condition))] = *score;
  }
  return is_complete;
}

std::optional<double> ComputeConditionScore(std::span<const DocumentScores> whole,
                                            std::span<const DocumentScores> selected) {
  DocumentScores whole_answers;
  DocumentScores selected_answers;
  for (size_t document = 0; document < selected.size(); ++document) {
    for (size_t index = 0; index < selected[document].size(); ++index) {
      if (!selected[document][index].is_prompt_rewritten) continue;
      whole_answers.push_back(whole[document][index]);
      selected_answers.push_back(selected[document][index]);
    }
  }
  if (std::ssize(selected_answers) < kMinConditionAnswerCount) return std::nullopt;
  SelectionStep step;
  SetSelectionScores({&whole_answers, 1}, {&selected_answers, 1}, step);
  return step.score;
}

void SetWholeDocumentScore(std::span<const DocumentScores> whole, CalibrationTable& table) {
  const EvaluationRow total = CompareScores(whole, whole).front();
  table.question_count = total.answer_count;
  table.whole_document_score = RoundToFiveDecimals(total.score_sum / total.answer_count);
}

void StoreSelectionStep(SelectionStep step, CalibrationTable& table) {
  const auto get_key = [](const SelectionStep& other) {
    return std::pair(other.is_digest, other.share);
  };
  std::erase_if(table.selection_steps,
                [&](const SelectionStep& other) { return get_key(other) == get_key(step); });
  table.selection_steps.push_back(std::move(step));
  std::ranges::sort(table.selection_steps, {}, get_key);
}

Result<std::optional<CalibrationTable>> AddAnswerScores(const Model& model, QuestionScorer& scorer,
                                                        std::span<const double> shares,
                                                        const SelectorLoader& load_selector,
                                                        CalibrationTable table) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto whole_scores, scorer.ScoreAnswers({}));
  if (whole_scores) SetWholeDocumentScore(*whole_scores, table);
  bool is_complete = whole_scores.has_value();
  std::optional<QuestionScorer> condition_scorer;
  for (const double share : shares) {
    if (share == 1) continue;
    SEQSPLIT_ASSIGN_OR_RETURN(const auto selector, load_selector());
    SelectionStep step =
        BuildSelectionStep(model.config.shape, table, share, scorer.GetMeanPromptTokenCount());
    step.max_prompt_token_count = scorer.GetMaxPromptTokenCount();
    step.ranking = selector->GetRankingIdentity();
    SEQSPLIT_ASSIGN_OR_RETURN(const auto settings,
                              FindCompressionStep(table, step.compression_name));
    const auto score_answers = [&](const CompressionSettings& compression) {
      return scorer.ScoreAnswers(BuildSelectionMethod(*selector, model.tokenizer, step, compression,
                                                      kSelectionSliceCount));
    };
    const auto seven_bit_settings = FindCompressionStep(table, BuildSevenBitStep(settings).name);
    if (seven_bit_settings && ReachesDefaultFloor(*seven_bit_settings, step)) {
      SEQSPLIT_ASSIGN_OR_RETURN(const auto scores, score_answers(seven_bit_settings->compression));
      is_complete &= scores.has_value();
      step.seven_bit_score = 0;  // Each shard then scores the conditions with 7 bits.
      if (whole_scores && scores) {
        SelectionStep seven_bit_step = step;
        SetSelectionScores(*whole_scores, *scores, seven_bit_step);
        step.seven_bit_score = seven_bit_step.score;
      }
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const auto scores, score_answers(settings.compression));
    if (!condition_scorer) {
      SEQSPLIT_ASSIGN_OR_RETURN(QuestionScorer derived_scorer, scorer.DeriveConditionScorer());
      condition_scorer.emplace(std::move(derived_scorer));
    }
    SEQSPLIT_ASSIGN_OR_RETURN(const bool has_condition_scores,
                              AddConditionScores(model, *condition_scorer, *selector, table, step));
    is_complete &= scores.has_value() && has_condition_scores;
    if (!whole_scores || !scores) continue;
    SetSelectionScores(*whole_scores, *scores, step);
    if (!step.tasks.empty()) StoreSelectionStep(std::move(step), table);
  }
  if (!is_complete) return std::nullopt;
  return table;
}

}  // namespace seqsplit
