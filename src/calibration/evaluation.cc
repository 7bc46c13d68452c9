#include "calibration/evaluation.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "calibration/generation.h"
#include "calibration/prompt_batch.h"
#include "selection/prompt_layout.h"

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
        batch_(runtime),
        text_(text),
        questions_(questions.begin(), questions.end()),
        compression_(compression),
        slices_(std::move(slices)) {
    std::erase_if(questions_, [](const auto& question) { return question.kind != kLookupKind; });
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
      AddScore("lookup, question first", question, ScoreOutput(output, question));
    }
    return scores_;
  }

 private:
  // A chat template can remove the white space around a message.
  TokenRange LocateDocument(std::span<const TokenId> prompt) const {
    const DecodedPrompt decoded(runtime_.model.tokenizer, prompt);
    const auto match = std::ranges::search(decoded.GetText({0, decoded.GetTokenCount()}),
                                           boost::algorithm::trim_copy(text_));
    return {decoded.FindPosition(match.begin()), decoded.FindPosition(match.end())};
  }

  Result<std::string> Generate(const std::vector<ChatMessage>& messages,
                               int max_token_count = kShortAnswerTokenCount) {
    const Tokenizer& tokenizer = runtime_.model.tokenizer;
    SEQSPLIT_ASSIGN_OR_RETURN(const auto prompt, EncodeFixedChat(tokenizer, messages));
    SEQSPLIT_RETURN_IF_ERROR(batch_.AddPrompts(
        slices_, compression_, {{.tokens = prompt, .max_answer_token_count = max_token_count}},
        LocateDocument(prompt)));
    SEQSPLIT_ASSIGN_OR_RETURN(const auto answers, batch_.GenerateAnswers());
    return DecodeAnswer(tokenizer, answers.front());
  }

  ChatMessage BuildMessage(const std::string& question) const {
    return {"user", FormatQuestionAfterDocument(text_, question)};
  }

  void AddScore(const std::string& task, const LabelledQuestion& question, double score) {
    scores_.push_back({task, LocateEvidence(text_, question), score});
  }

  // Each question is also asked after the previous one and the plan's own answer to that.
  Status AskLookups() {
    for (size_t index = 0; index < questions_.size(); ++index) {
      const ChatMessage message = BuildMessage(FormatLookup(questions_[index]));
      SEQSPLIT_ASSIGN_OR_RETURN(const std::string output, Generate({message}));
      AddScore("lookup", questions_[index], ScoreOutput(output, questions_[index]));
      if (questions_.size() == 1) break;
      const LabelledQuestion& next = questions_[(index + 1) % questions_.size()];
      SEQSPLIT_ASSIGN_OR_RETURN(
          const std::string next_output,
          Generate({message, {"assistant", output}, {"user", FormatLookup(next)}}));
      AddScore("lookup, follow-up", next, ScoreOutput(next_output, next));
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
      scores_.push_back(
          {"quotation", share, ContainsAnswer(output, {quotation.continuation}) ? 1.0 : 0.0});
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
      AddScore("two clauses", first, ScoreOutput(output, first) * ScoreOutput(output, second));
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
        AddScore("listing", item, ScoreOutput(output, item));
      }
    }
    if (questions_.empty()) return {};
    SEQSPLIT_ASSIGN_OR_RETURN(
        const std::string summary,
        Generate({BuildMessage(std::string(kSummaryQuestion))}, kSummaryTokenCount));
    for (const LabelledQuestion& item : questions_) {
      AddScore("summary", item, ScoreOutput(summary, item));
    }
    return {};
  }

  Runtime& runtime_;
  PromptBatch batch_;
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
  return DocumentEvaluator(
             runtime, document.text, questions, compression,
             SplitIntoValidSlices(runtime.shape, compression, token_count, slice_count))
      .Run();
}

}  // namespace seqsplit
