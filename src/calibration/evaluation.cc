#include "calibration/evaluation.h"

#include <algorithm>

#include "calibration/generation.h"

namespace seqsplit {
namespace {

// A longer answer could score by copying the contract.
constexpr int kShortAnswerTokenCount = 48;
constexpr int kSummaryTokenCount = 256;
constexpr int kQuestionReserveTokenCount = 512;
constexpr int kQuotationCount = 8;
constexpr size_t kMaxListLength = 5;

std::string FormatLookup(const LabelledQuestion& question) {
  return question.text + " Answer briefly.";
}

class DocumentEvaluator {
 public:
  DocumentEvaluator(Runtime& runtime, const std::string& text,
                    std::span<const LabelledQuestion> questions,
                    const CompressionSettings& compression, std::vector<TokenRange> slices)
      : runtime_(runtime),
        runner_(runtime),
        text_(text),
        questions_(questions.begin(), questions.end()),
        compression_(compression),
        slices_(std::move(slices)) {
    std::ranges::stable_sort(questions_, {}, &LabelledQuestion::evidence_offset);
  }

  // The prompts that start with the document come first, so that they share one prefill.
  Result<std::vector<ScoredAnswer>> Run() {
    SEQSPLIT_RETURN_IF_ERROR(AskLookups());
    SEQSPLIT_RETURN_IF_ERROR(AskQuotations());
    SEQSPLIT_RETURN_IF_ERROR(AskTwoClauses());
    SEQSPLIT_RETURN_IF_ERROR(AskListingAndSummary());
    for (const LabelledQuestion& question : questions_) {
      const std::string content = "Question: " + FormatLookup(question) + "\n\n" + text_;
      SEQSPLIT_ASSIGN_OR_RETURN(const std::string output, Generate({{"user", content}}));
      Score("lookup, question first", question, ContainsAnswer(output, question.answers));
    }
    return scores_;
  }

 private:
  Result<std::string> Generate(const std::vector<ChatMessage>& messages,
                               int max_token_count = kShortAnswerTokenCount) {
    const Model& model = runtime_.model;
    SEQSPLIT_ASSIGN_OR_RETURN(const auto prompt, EncodeFixedChat(model.tokenizer, messages));
    const Plan plan = BuildPlan(runtime_.shape, slices_, std::ssize(prompt), compression_);
    SEQSPLIT_ASSIGN_OR_RETURN(std::vector<TokenId> answer,
                              GenerateGreedily(model, runner_, plan, prompt, max_token_count));
    if (model.tokenizer.IsEndOfSequence(answer.back())) answer.pop_back();
    return model.tokenizer.DecodeTokens(answer);
  }

  ChatMessage BuildMessage(const std::string& question) const {
    return {"user", FormatQuestionAfterDocument(text_, question)};
  }

  void Score(const std::string& task, const LabelledQuestion& question, bool is_correct) {
    const double code_point_count =
        std::ranges::count_if(text_, [](char byte) { return (byte & 0xc0) != 0x80; });
    scores_.push_back({task, question.evidence_offset / code_point_count, is_correct});
  }

  // Each question is also asked after the previous one and the plan's own answer to that.
  Status AskLookups() {
    for (size_t index = 0; index < questions_.size(); ++index) {
      const ChatMessage message = BuildMessage(FormatLookup(questions_[index]));
      SEQSPLIT_ASSIGN_OR_RETURN(const std::string output, Generate({message}));
      Score("lookup", questions_[index], ContainsAnswer(output, questions_[index].answers));
      if (questions_.size() == 1) break;
      const LabelledQuestion& next = questions_[(index + 1) % questions_.size()];
      SEQSPLIT_ASSIGN_OR_RETURN(
          const std::string next_output,
          Generate({message, {"assistant", output}, {"user", FormatLookup(next)}}));
      Score("lookup, follow-up", next, ContainsAnswer(next_output, next.answers));
    }
    return {};
  }

  Status AskQuotations() {
    for (int index = 0; index < kQuotationCount; ++index) {
      const double share = (index + 0.5) / kQuotationCount;
      const Quotation quotation = BuildQuotation(text_, share);
      SEQSPLIT_ASSIGN_OR_RETURN(
          const std::string output,
          Generate({BuildMessage(quotation.question)}, 2 * kShortAnswerTokenCount));
      scores_.push_back({"quotation", share, ContainsAnswer(output, {quotation.continuation})});
    }
    return {};
  }

  // Pairs the earliest evidence with the latest, and so on inwards. Both answers must be correct.
  Status AskTwoClauses() {
    for (size_t index = 0; index < questions_.size() / 2; ++index) {
      const LabelledQuestion& first = questions_[index];
      const LabelledQuestion& second = questions_[questions_.size() - 1 - index];
      const std::string question = first.text + " " + second.text + " Answer both briefly.";
      SEQSPLIT_ASSIGN_OR_RETURN(const std::string output,
                                Generate({BuildMessage(question)}, 2 * kShortAnswerTokenCount));
      Score("two clauses", first,
            ContainsAnswer(output, first.answers) && ContainsAnswer(output, second.answers));
    }
    return {};
  }

  // Both are scored by the labelled facts that they state.
  Status AskListingAndSummary() {
    for (size_t first = 0; first < questions_.size(); first += kMaxListLength) {
      const auto listed =
          std::span(questions_).subspan(first, std::min(kMaxListLength, questions_.size() - first));
      std::string question = "List a brief answer to each of these questions.";
      for (const LabelledQuestion& item : listed) question += "\n- " + item.text;
      SEQSPLIT_ASSIGN_OR_RETURN(
          const std::string output,
          Generate({BuildMessage(question)}, kShortAnswerTokenCount * std::ssize(listed)));
      for (const LabelledQuestion& item : listed) {
        Score("listing", item, ContainsAnswer(output, item.answers));
      }
    }
    if (questions_.empty()) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(
        const std::string summary,
        Generate({BuildMessage("Summarize this contract, with its parties, date, term, notice "
                               "periods and governing law.")},
                 kSummaryTokenCount));
    for (const LabelledQuestion& item : questions_) {
      Score("summary", item, ContainsAnswer(summary, item.answers));
    }
    return {};
  }

  Runtime& runtime_;
  PlanRunner runner_;
  const std::string& text_;
  std::vector<LabelledQuestion> questions_;
  const CompressionSettings& compression_;
  std::vector<TokenRange> slices_;
  std::vector<ScoredAnswer> scores_;
};

}  // namespace

Result<std::vector<ScoredAnswer>> EvaluateDocument(Runtime& runtime, const CorpusDocument& document,
                                                   std::span<const LabelledQuestion> questions,
                                                   const CompressionSettings& compression,
                                                   int slice_count) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto tokens, runtime.model.tokenizer.EncodeText(document.text));
  const int token_count = std::ssize(tokens);
  if (token_count + kQuestionReserveTokenCount > runtime.shape.max_position_count) {
    return MakeError(ErrorCode::kContextLengthExceeded,
                     "{} has {} tokens, which leaves no room for questions in {} positions",
                     document.name, token_count, runtime.shape.max_position_count);
  }
  while (slice_count > 1 && !CanSplit(runtime.shape, compression, token_count, slice_count)) {
    --slice_count;
  }
  return DocumentEvaluator(runtime, document.text, questions, compression,
                           SplitUnevenly(token_count, slice_count))
      .Run();
}

}  // namespace seqsplit
