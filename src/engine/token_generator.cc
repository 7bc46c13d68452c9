#include "engine/token_generator.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <thread>
#include <utility>

#include "engine/constrained_sampling.h"

namespace seqsplit {
namespace {

constexpr int kMaxTopLogprobCount = 100;

StopConditions GetLimitedStopConditions(const ModelShape& shape,
                                        const wire::ResponseHeader& header) {
  StopConditions conditions = GetStopConditions(header.sampling());
  const int free_position_count = shape.max_position_count - header.prompt_tokens_size();
  conditions.max_tokens = std::min(conditions.max_tokens, std::max(1, free_position_count));
  return conditions;
}

TokenPenalties::Settings GetPenaltySettings(const wire::SamplingSettings& sampling) {
  return {.repetition = sampling.repetition_penalty() == 0 ? 1 : sampling.repetition_penalty(),
          .frequency = sampling.frequency_penalty(),
          .presence = sampling.presence_penalty()};
}

}  // namespace

Status ValidateGeneration(const wire::ResponseHeader& header) {
  const wire::SamplingSettings& sampling = header.sampling();
  const bool is_greedy = sampling.temperature() == 0;
  if (!is_greedy && !(sampling.temperature() > 0 && std::isfinite(sampling.temperature()) &&
                      sampling.top_p() >= 0 && sampling.top_p() <= 1)) {
    return MakeError(ErrorCode::kInvalidArgument, "invalid sampling: temperature {}, top_p {}",
                     sampling.temperature(), sampling.top_p());
  }
  const auto [repetition, frequency, presence] = GetPenaltySettings(sampling);
  if (!(repetition > 0 && std::isfinite(repetition + frequency + presence) &&
        sampling.min_p() >= 0 && sampling.min_p() <= 1)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "invalid sampling: repetition_penalty {}, frequency_penalty {}, "
                     "presence_penalty {}, min_p {}",
                     repetition, frequency, presence, sampling.min_p());
  }
  if (sampling.max_tokens() < 1 || sampling.top_logprob_count() > kMaxTopLogprobCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "max_tokens is {} and top_logprob_count is {}; expected at least 1 and at "
                     "most {}",
                     sampling.max_tokens(), sampling.top_logprob_count(), kMaxTopLogprobCount);
  }
  const auto& slices = header.plan().slices();
  if (slices.empty() || slices.rbegin()->end() != header.prompt_tokens_size()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the plan's slices do not end at the prompt's length of {} tokens",
                     header.prompt_tokens_size());
  }
  return {};
}

SamplingRequest BuildSamplingRequest(const wire::SamplingSettings& sampling) {
  return {.temperature = sampling.temperature(),
          .top_k = sampling.top_k(),
          .top_p = sampling.top_p(),
          .min_p = sampling.min_p(),
          .seed = sampling.seed()};
}

MatcherResult BuildMatcher(const Tokenizer& tokenizer, const wire::ResponseHeader& header,
                           std::span<const wire::Token> known_tokens) {
  if (!header.sampling().has_grammar()) return std::nullopt;
  SEQSPLIT_ASSIGN_OR_RETURN(
      GrammarMatcher matcher,
      GrammarMatcher::Compile(header.sampling().grammar(), tokenizer, header.principal()));
  for (const wire::Token& token : known_tokens) {
    if (!tokenizer.IsEndOfSequence(token.token_id()) && !matcher.TryAppendToken(token.token_id())) {
      return MakeError(ErrorCode::kDataCorrupt, "the grammar does not allow the stored token {}",
                       token.index());
    }
  }
  return matcher;
}

std::future<MatcherResult> BuildMatcherInBackground(const Tokenizer& tokenizer, SharedHeader header,
                                                    std::vector<wire::Token> known_tokens) {
  std::packaged_task<MatcherResult()> task(
      [tokenizer, header = std::move(header), known_tokens = std::move(known_tokens)] {
        return BuildMatcher(tokenizer, *header, known_tokens);
      });
  std::future<MatcherResult> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

TokenGenerator::TokenGenerator(const Model& model, const wire::ResponseHeader& header,
                               std::span<const wire::Token> known_tokens,
                               std::optional<GrammarMatcher> matcher)
    : tokenizer_(model.tokenizer),
      header_(header),
      text_(model.tokenizer, GetLimitedStopConditions(model.config.shape, header)),
      penalties_(GetPenaltySettings(header.sampling()), GetPromptTokens(header)),
      matcher_(std::move(matcher)),
      max_token_count_(GetLimitedStopConditions(model.config.shape, header).max_tokens),
      token_count_(std::ssize(known_tokens)) {
  for (const wire::Token& token : known_tokens) {
    finish_reason_ = text_.AppendToken(token.token_id()).finish_reason;
    penalties_.AddResponseToken(token.token_id());
  }
}

wire::Token TokenGenerator::GenerateToken(std::span<const float> logits) {
  const wire::SamplingSettings& sampling = header_.sampling();
  SamplingRequest request = BuildSamplingRequest(sampling);
  request.position = header_.prompt_tokens_size() + token_count_;
  std::vector<TokenId> excluded_tokens;
  std::ranges::copy(tokenizer_.GetSuppressedTokens(), std::back_inserter(excluded_tokens));
  if (token_count_ < sampling.min_tokens()) {
    std::ranges::copy(tokenizer_.GetEndOfSequenceTokens(), std::back_inserter(excluded_tokens));
  }
  request.excluded_tokens = excluded_tokens;
  const std::span<const float> penalized_logits = penalties_.ApplyPenalties(logits);
  const std::optional<TokenId> sampled_token =
      matcher_ ? SampleAllowedToken(penalized_logits, request, *matcher_, GetPromptTokens(header_))
               : SampleToken(penalized_logits, request);
  wire::Token token;
  token.set_index(token_count_++);
  token.set_token_id(sampled_token ? *sampled_token : tokenizer_.GetEndOfSequenceTokens().front());
  penalties_.AddResponseToken(token.token_id());
  token.set_logits_hash(HashLogits(logits));
  finish_reason_ = text_.AppendToken(token.token_id()).finish_reason;
  // A response that its grammar cannot continue is incomplete.
  if (!sampled_token) finish_reason_ = FinishReason::kLength;
  token.set_finish_reason(static_cast<wire::FinishReason>(finish_reason_));
  if (sampling.logprobs()) {
    const float log_sum = ComputeLogSumExp(logits);
    token.set_logprob(logits[token.token_id()] - log_sum);
    for (const TokenId token_id : FindTopTokens(logits, sampling.top_logprob_count())) {
      wire::TokenLogprob& entry = *token.add_top_logprobs();
      entry.set_token_id(token_id);
      entry.set_logprob(logits[token_id] - log_sum);
    }
  }
  return token;
}

}  // namespace seqsplit
