#include "engine/constrained_sampling.h"

#include <algorithm>
#include <vector>

namespace seqsplit {
namespace {

// A redraw is among this many allowed tokens, so that the grammar need not test every token.
constexpr size_t kRedrawTokenCount = 64;
// Large, so that a redraw does not repeat the first draw of a neighbouring seed.
constexpr uint64_t kRedrawSeedOffset = 0x9E3779B97F4A7C15;

}  // namespace

std::optional<TokenId> SampleAllowedToken(std::span<const float> logits, SamplingRequest request,
                                          GrammarMatcher& matcher,
                                          std::span<const TokenId> prompt_tokens) {
  TokenId first_token = SampleToken(logits, request);
  first_token =
      matcher.FindNumberCompletion(logits, first_token, prompt_tokens).value_or(first_token);
  // After a forbidden marker, the next best tokens start the same call without it.
  const bool starts_call =
      matcher.ForbidsCalls() && (matcher.StartsForbiddenCall(first_token) ||
                                 matcher.StartsForbiddenCall(SampleToken(logits, {})));
  if (!starts_call && matcher.TryAppendToken(first_token)) return first_token;

  const size_t count = request.temperature > 0 ? kRedrawTokenCount : 1;
  const TokenFilter filter = starts_call ? TokenFilter::kWordStart
                             : matcher.EndsNumber(first_token, prompt_tokens)
                                 ? TokenFilter::kNoLeadingDigit
                                 : TokenFilter::kAll;
  std::vector<TokenId> allowed_tokens = matcher.FindBestTokens(logits, count, filter);
  if (allowed_tokens.empty() && filter != TokenFilter::kAll)
    allowed_tokens = matcher.FindBestTokens(logits, count);
  if (allowed_tokens.empty()) return std::nullopt;
  std::vector<float> allowed_logits(allowed_tokens.size());
  std::ranges::transform(allowed_tokens, allowed_logits.begin(),
                         [&](TokenId token_id) { return logits[token_id]; });
  request.seed += kRedrawSeedOffset;
  request.excluded_tokens = {};
  const TokenId token_id = allowed_tokens[SampleToken(allowed_logits, request)];
  matcher.TryAppendToken(token_id);
  return token_id;
}

}  // namespace seqsplit
