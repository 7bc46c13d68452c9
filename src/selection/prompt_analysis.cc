#include "selection/prompt_analysis.h"

#include <algorithm>
#include <set>
#include <span>
#include <utility>

#include "selection/analyzed_prompt.h"
#include "selection/sentence_choice.h"

namespace seqsplit {
namespace {

constexpr double kRepeatedShare = 0.06;
// Bounds the first-token time of a question on a long cached document.
constexpr int kMaxRepeatedTokenCount = 720;
// A scenario needs several clauses, whose words it does not use.
constexpr int kScenarioBudgetFactor = 2;
// The least that is reserved for the template's text after the last question. It hides differences
// between turns, as from the thinking switch, which would otherwise change earlier passages.
constexpr int kMinSuffixTokenCount = 16;

int CountSuffixTokens(const AnalyzedPrompt& prompt) {
  return std::max(prompt.token_count - prompt.searches.back().end_position, kMinSuffixTokenCount);
}

// The segments of all searches cover the prompt.
TokenRange GetSegment(const AnalyzedPrompt& prompt, size_t search_index) {
  return {search_index == 0 ? 0 : prompt.searches[search_index - 1].end_position,
          search_index + 1 == prompt.searches.size() ? prompt.token_count
                                                     : prompt.searches[search_index].end_position};
}

const TurnSearch& GetFirstSearch(const AnalyzedPrompt& prompt) {
  return prompt.digest_search ? prompt.digest_search->search : prompt.searches.front();
}

// Returns the tokens besides the documents that count against a digest's budget. Later turns do
// not, so that they extend a cached prompt.
int CountTokensOutsideDigest(const AnalyzedPrompt& prompt) {
  int token_count = prompt.digest_search->search.end_position +
                    std::max(prompt.digest_search->suffix_token_count, kMinSuffixTokenCount) +
                    static_cast<int>(prompt.note_tokens.size());
  for (const PromptSentence& sentence : prompt.sentences)
    token_count -= sentence.passage.range.GetLength();
  return token_count;
}

// Returns the length of the first turn's prompt without any optional sentence.
int CountRequiredTokens(const AnalyzedPrompt& prompt) {
  if (prompt.digest_search)
    return CountTokensOutsideDigest(prompt) + prompt.digest_search->digest.CountRequiredTokens();
  const TurnSearch& search = prompt.searches.front();
  std::vector<TokenRange> ranges;
  SentenceChoice(prompt, search, 0)
      .AppendRanges({0, search.end_position + CountSuffixTokens(prompt)}, ranges);
  auto token_count = static_cast<int>((ranges.size() - 1) * prompt.gap_tokens.size());
  for (const TokenRange range : ranges) token_count += range.GetLength();
  return token_count;
}

}  // namespace

std::string_view DescribeSelectability(Selectability selectability) {
  switch (selectability) {
    case Selectability::kSelectable:
      return "the request can be answered from a part of the document";
    case Selectability::kNoDocument:
      return "no user message holds a document";
    case Selectability::kNoQuestion:
      return "no question was found before or after the document";
    case Selectability::kUnfamiliarText:
      return "the document or the question is not English prose";
    case Selectability::kWholeDocumentRequest:
      return "the request is about the whole document";
    case Selectability::kNeedsEveryWord:
      return "the request needs every word, as a translation, proofreading, comparison or count "
             "does";
    case Selectability::kUncertainQuestion:
      return "text besides the question, such as the system message, can ask for more";
    case Selectability::kUncertainScope:
      return R"(the question may be about the whole document; name its clause, or send "scope": "passages")";
    case Selectability::kNoProbe:
      return R"(the model has no routing probe, so selection needs "scope": "passages")";
    case Selectability::kRecordList:
      return "a document is a list of similar records, and the request has no number of a single "
             "one";
    case Selectability::kPastedText:
      return "the request refers to text that is pasted beside the document; attach the document "
             "as a file";
    case Selectability::kUntranslatedRequest:
      return "the question is not English, and the model has no certain translation of it";
    case Selectability::kTooLarge:
      return "the prompt has over 1 MiB of documents or over 64 turns";
    case Selectability::kInterrupted:
      return "the documents were not embedded in time";
  }
  std::unreachable();
}

Selectability PromptAnalysis::GetSelectability() const { return prompt_->selectability; }

bool PromptAnalysis::IsDigestSelected() const { return prompt_->digest_search.has_value(); }

const std::vector<TokenId>& PromptAnalysis::GetGapTokens() const { return prompt_->gap_tokens; }

TokenInsertion PromptAnalysis::GetExcerptNote() const {
  if (prompt_->searches.empty() && !IsDigestSelected()) return {};
  // A raw prompt that ends with its document is continued by the model, so nothing may follow it.
  const int position = GetFirstSearch(*prompt_).passage_position;
  return position < prompt_->token_count ? TokenInsertion{position, prompt_->note_tokens}
                                         : TokenInsertion();
}

int PromptAnalysis::ComputeTokenBudget(const SelectionStep& step) const {
  const int token_count = GetFirstTurnTokenCount();
  if (prompt_->searches.empty() && !IsDigestSelected()) return CountKeptTokens(step, token_count);
  const size_t sentence_count =
      IsDigestSelected() ? prompt_->sentences.size() : prompt_->searches.front().GetSentenceCount();
  std::set<TokenRange> document_headings;
  for (const PromptSentence& sentence : std::span(prompt_->sentences).first(sentence_count))
    document_headings.insert(sentence.document_heading);
  // The cap must not rule out a step whose share leaves room for a long system message.
  return std::max(
      CountKeptTokens(step, token_count, std::ssize(document_headings)),
      std::min(2 * CountRequiredTokens(*prompt_), static_cast<int>(step.share * token_count)));
}

int PromptAnalysis::CountTurns() const {
  return IsDigestSelected() ? 1 : static_cast<int>(prompt_->searches.size());
}

int PromptAnalysis::GetFirstTurnTokenCount() const {
  if (const auto& digest = prompt_->digest_search)
    return digest->search.end_position + digest->suffix_token_count;
  if (prompt_->searches.empty()) return prompt_->token_count;
  return prompt_->token_count - prompt_->searches.back().end_position +
         prompt_->searches.front().end_position;
}

std::vector<TokenRange> PromptAnalysis::SelectRanges(int token_budget, int first_turn) const {
  if (GetSelectability() != Selectability::kSelectable) return {};
  const int required_token_count = CountRequiredTokens(*prompt_);
  if (required_token_count > token_budget / 2) return {};
  std::vector<TokenRange> ranges;
  if (const auto& search = prompt_->digest_search) {
    if (GetFirstTurnTokenCount() <= token_budget) return {};
    ranges = search->digest.SelectRanges(token_budget - CountTokensOutsideDigest(*prompt_));
    return ranges.size() > 1 ? ranges : std::vector<TokenRange>();
  }
  std::vector<bool> is_read(prompt_->sentences.size());
  size_t first_new_index = 0;
  for (size_t index = 0; index < prompt_->searches.size(); ++index) {
    const TurnSearch& search = prompt_->searches[index];
    const bool has_new_document = search.GetSentenceCount() > first_new_index;
    SentenceChoice choice(*prompt_, search,
                          std::exchange(first_new_index, search.GetSentenceCount()));
    const int turn_budget =
        token_budget * (search.kind == RequestKind::kScenario ? kScenarioBudgetFactor : 1);
    choice.AddBestSentences(index < static_cast<size_t>(first_turn) ? 0
                            : index == static_cast<size_t>(first_turn)
                                ? turn_budget - required_token_count
                            : has_new_document ? turn_budget
                                               : turn_budget / 2,
                            is_read);
    choice.AppendRanges(GetSegment(*prompt_, index), ranges);
  }
  if (!std::ranges::equal(prompt_->searches.back().ranking.is_in_named_section, is_read,
                          [](bool is_named, bool is_kept) { return !is_named || is_kept; })) {
    return {};
  }
  return ranges.size() > 1 ? ranges : std::vector<TokenRange>();
}

std::vector<TokenRange> PromptAnalysis::RepeatBestPassages() const {
  std::vector<TokenRange> ranges;
  for (size_t index = 0; index < prompt_->searches.size(); ++index) {
    const TurnSearch& search = prompt_->searches[index];
    const size_t sentence_count = search.GetSentenceCount();
    int document_token_count = 0;
    for (const PromptSentence& sentence : std::span(prompt_->sentences).first(sentence_count)) {
      document_token_count += sentence.passage.range.GetLength();
    }
    SentenceChoice choice(*prompt_, search, sentence_count);
    std::vector<bool> is_read(sentence_count);
    choice.AddBestSentences(
        std::min(static_cast<int>(kRepeatedShare * document_token_count), kMaxRepeatedTokenCount),
        is_read);
    choice.AppendRanges(GetSegment(*prompt_, index), ranges);
  }
  return ranges.size() > 1 ? ranges : std::vector<TokenRange>();
}

std::vector<SourcePassage> PromptAnalysis::ListSources(int max_count) const {
  std::vector<SourcePassage> sources;
  if (prompt_->searches.empty() || GetSelectability() == Selectability::kNoQuestion ||
      GetSelectability() == Selectability::kWholeDocumentRequest ||
      GetSelectability() == Selectability::kNeedsEveryWord ||
      (IsDigestSelected() && !prompt_->digest_search->has_sources)) {
    return sources;
  }
  std::vector<double> relevances = prompt_->searches.back().ranking.relevances;
  while (std::ssize(sources) < max_count && sources.size() < relevances.size()) {
    const auto best = std::ranges::max_element(relevances);
    sources.push_back(prompt_->sentences[best - relevances.begin()].passage);
    *best = -1;
  }
  return sources;
}

}  // namespace seqsplit
