#include "calibration/calibration_sample.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "calibration/generation.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

// Room for the chat template and a question.
constexpr int kQuestionTokenCount = 48;
constexpr int kLookupCount = 6;
constexpr int kQuotationCount = 3;
constexpr int kSummaryCount = 2;

constexpr std::array kLookupQuestions = {
    "Who are the parties to this contract?",
    "Under the law of which jurisdiction is this contract interpreted?",
    "When was this contract signed?",
    "When does this contract expire?",
    "How many days does a party have to cure a breach?",
    "When are payments due under this contract?",
    "To which address must notices be sent?",
    "May this contract be assigned without consent?",
    "What fee or price does this contract set?",
    "How are disputes under this contract resolved?",
    "For how long must information be kept confidential?",
    "Who owns the intellectual property under this contract?",
    "Which products or services does this contract cover?"};

constexpr std::array kSummaryQuestions = {
    "Summarize this contract.", "List the main obligations of each party.",
    "Summarize the terms on termination.", "Summarize the payment terms.",
    "Summarize the terms on liability and indemnification."};

struct Question {
  CalibrationTask task;
  std::string text;
  int max_answer_token_count;
};

std::vector<Question> ListQuestions(const std::string& text, int sample_index) {
  std::vector<Question> questions;
  questions.reserve(kLookupCount + kQuotationCount + kSummaryCount);
  for (int index = 0; index < kLookupCount; ++index) {
    const int choice = (sample_index * kLookupCount + index) % kLookupQuestions.size();
    questions.push_back(
        {CalibrationTask::kLookup, std::string(kLookupQuestions[choice]) + " Answer briefly.", 32});
  }
  for (int index = 0; index < kQuotationCount; ++index) {
    const double share = GetLowDiscrepancyShare(1 + sample_index * kQuotationCount + index);
    questions.push_back({CalibrationTask::kQuotation, BuildQuotation(text, share).question, 48});
  }
  for (int index = 0; index < kSummaryCount; ++index) {
    const int choice = (sample_index * kSummaryCount + index) % kSummaryQuestions.size();
    questions.push_back({CalibrationTask::kSummary, kSummaryQuestions[choice], 96});
  }
  return questions;
}

// Writes e^(logit - largest logit) to `weights`, and returns the logarithm of the sum of e^logit.
double ComputeLogPartition(std::span<const float> logits, std::vector<float>& weights) {
  const float largest = std::ranges::max(logits);
  weights.resize(logits.size());
  std::ranges::transform(logits, weights.begin(), [&](float logit) { return logit - largest; });
  ExponentiateRow(weights);
  return largest + std::log(std::accumulate(weights.begin(), weights.end(), 0.0));
}

}  // namespace

Agreement& Agreement::operator+=(const Agreement& other) {
  token_count += other.token_count;
  same_token_count += other.same_token_count;
  kl_divergence_sum += other.kl_divergence_sum;
  return *this;
}

Result<CalibrationSample> CalibrationSample::Create(Runtime& runtime, const Corpus& corpus,
                                                    int sample_index, int prompt_token_count) {
  const std::string text = corpus.CutText(sample_index, prompt_token_count - kQuestionTokenCount);
  CalibrationSample sample(runtime);
  PlanRunner runner(runtime);
  for (const Question& question : ListQuestions(text, sample_index)) {
    CalibrationExchange exchange{.task = question.task};
    const ChatMessage message{"user", FormatQuestionAfterDocument(text, question.text)};
    SEQSPLIT_ASSIGN_OR_RETURN(exchange.tokens,
                              EncodeFixedChat(runtime.model.tokenizer, {&message, 1}));
    exchange.prompt_token_count = std::ssize(exchange.tokens);
    // The words of a quotation can be long, such as the rules of a table.
    if (exchange.prompt_token_count >= runtime.shape.max_position_count) continue;
    const Plan plan = BuildPlan(runtime.shape, {{}}, exchange.prompt_token_count, {});
    SEQSPLIT_ASSIGN_OR_RETURN(
        const std::vector<TokenId> answer,
        GenerateGreedily(runtime.model, runner, plan, exchange.tokens,
                         question.max_answer_token_count, [&](std::span<const float> logits) {
                           exchange.logits.emplace_back(logits.begin(), logits.end());
                         }));
    exchange.tokens.insert(exchange.tokens.end(), answer.begin(), answer.end() - 1);
    sample.exchanges_.push_back(std::move(exchange));
  }
  return sample;
}

Result<TaskAgreements> CalibrationSample::MeasureAgreement(
    const std::vector<TokenRange>& slices, const CompressionSettings& compression) const {
  PlanRunner runner(*runtime_);
  TaskAgreements totals;
  for (const CalibrationExchange& exchange : exchanges_) {
    const int first_position = exchange.prompt_token_count - 1;
    std::vector<Agreement> tokens(exchange.logits.size());
    const auto compare_logits = [&](int position, std::span<const float> logits) {
      const std::vector<float>& expected = exchange.logits[position - first_position];
      tokens[position - first_position] = {1, FindTopToken(logits) == FindTopToken(expected),
                                           ComputeKlDivergence(expected, logits)};
    };
    const Plan plan = BuildPlan(runtime_->shape, slices, exchange.prompt_token_count, compression);
    SEQSPLIT_RETURN_IF_ERROR(
        runner.RunTokens(plan, exchange.tokens, first_position, compare_logits));
    for (const Agreement& token : tokens) totals[static_cast<int>(exchange.task)] += token;
  }
  return totals;
}

double ComputeKlDivergence(std::span<const float> expected, std::span<const float> actual) {
  thread_local std::vector<float> weights;
  const double actual_log_partition = ComputeLogPartition(actual, weights);
  const double expected_log_partition = ComputeLogPartition(expected, weights);
  double weight_sum = 0;
  double weighted_difference = 0;
  for (size_t index = 0; index < weights.size(); ++index) {
    weight_sum += weights[index];
    weighted_difference += weights[index] * (expected[index] - actual[index]);
  }
  return weighted_difference / weight_sum + (actual_log_partition - expected_log_partition);
}

}  // namespace seqsplit
