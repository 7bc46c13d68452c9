#include "selection/routing/request_translation.h"

#include <boost/algorithm/string/trim.hpp>

#include "base/integer_math.h"
#include "engine/sampling.h"
#include "selection/routing/probe_features.h"
#include "tokenizer/utf8.h"

namespace seqsplit {
namespace {

// These bound the time and the memory of one translation.
constexpr size_t kMaxPromptTokenCount = 192;
constexpr size_t kMaxOutputTokenCount = 64;
// The limit of the negative log probability of the tokens so far.
constexpr double kBaseSurprisal = 1.4;
constexpr double kSurprisalPerToken = 0.08;

}  // namespace

int64_t RequestTranslation::EstimateCacheBytes(const ModelShape& shape) {
  const int block_count =
      DivideRoundingUp(int{kMaxPromptTokenCount + kMaxOutputTokenCount}, kBlockTokenCount);
  return block_count * CountBlockBytes(shape, shape.layer_count) + int64_t{Slab::kByteCount};
}

// A chat template would add tokens, and make the model obey some requests.
Status RequestTranslation::PrefillRequest(const PlanRunner::PositionLogitsCallback& on_logits) {
  const Tokenizer& tokenizer = runtime_.model.tokenizer;
  SEQSPLIT_ASSIGN_OR_RETURN(
      auto prompt,
      tokenizer.EncodeRawPrompt("Translation of a request about a contract.\n\nOriginal:"));
  SEQSPLIT_ASSIGN_OR_RETURN(const auto suffix, tokenizer.EncodeText(fmt::format(
                                                   " {}\nEnglish:", NormalizeSpaces(request_))));
  prompt.insert(prompt.end(), suffix.begin(), suffix.end());
  if (prompt.size() > kMaxPromptTokenCount)
    return MakeError(ErrorCode::kLimitExceeded, "the prompt has over {} tokens",
                     kMaxPromptTokenCount);
  const int token_count = std::ssize(prompt);
  const Plan plan{.model_hash = runtime_.shape.model_hash, .slices = {{0, token_count}}};
  return runner_.RunTokens(plan, prompt, token_count - 1, on_logits);
}

Result<bool> RequestTranslation::GenerateToken() {
  SEQSPLIT_RETURN_IF_ERROR(runtime_.wait_until_runnable());
  TokenId token = 0;
  const auto select_top_token = [&](int, std::span<const float> logits) {
    token = FindTopTokens(logits, 1).front();
    log_probability_ += logits[token] - ComputeLogSumExp(logits);
  };
  SEQSPLIT_RETURN_IF_ERROR(tokens_.empty() ? PrefillRequest(select_top_token)
                                           : runner_.AppendToken(tokens_.back(), select_top_token));
  if (-log_probability_ > kBaseSurprisal + kSurprisalPerToken * tokens_.size()) {
    return MakeError(ErrorCode::kLimitExceeded, "{} tokens have a log probability of {:.1f}",
                     tokens_.size() + 1, log_probability_);
  }
  const Tokenizer& tokenizer = runtime_.model.tokenizer;
  if (tokenizer.IsEndOfSequence(token)) return true;
  tokens_.push_back(token);
  if (tokens_.size() > kMaxOutputTokenCount)
    return MakeError(ErrorCode::kLimitExceeded, "the translation has over {} tokens",
                     kMaxOutputTokenCount);
  return tokenizer.GetTokenBytes(token).contains('\n');
}

std::string RequestTranslation::GetText() const {
  return boost::algorithm::trim_copy(
      ReplaceInvalidUtf8(runtime_.model.tokenizer.DecodeTokens(tokens_)));
}

}  // namespace seqsplit
