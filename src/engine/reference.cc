#include "engine/reference.h"

#include <algorithm>
#include <map>
#include <mutex>
#include <vector>

#include "engine/token_generator.h"

namespace seqsplit {
namespace {

std::string DescribeToken(const wire::Token& token) {
  return fmt::format("index {}, token_id {}, logits_hash {:016x}, finish_reason {}, logprob {}",
                     token.index(), token.token_id(), token.logits_hash(),
                     static_cast<int>(token.finish_reason()), token.logprob());
}

bool HasSameLogprobs(const wire::Token& recorded, const wire::Token& expected) {
  const auto get_values = [](const wire::TokenLogprob& entry) {
    return std::pair(entry.token_id(), entry.logprob());
  };
  return recorded.logprob() == expected.logprob() &&
         std::ranges::equal(recorded.top_logprobs(), expected.top_logprobs(), {}, get_values,
                            get_values);
}

// A token as a stream delivers it has no finish reason and no log probabilities, so their absence
// is no difference.
bool IsSameToken(const wire::Token& recorded, const wire::Token& expected) {
  return recorded.index() == expected.index() && recorded.token_id() == expected.token_id() &&
         recorded.logits_hash() == expected.logits_hash() &&
         (recorded.finish_reason() == wire::FINISH_REASON_NONE ||
          recorded.finish_reason() == expected.finish_reason()) &&
         ((recorded.logprob() == 0 && recorded.top_logprobs().empty()) ||
          HasSameLogprobs(recorded, expected));
}

}  // namespace

Status RunReference(Runtime& runtime, const wire::ResponseHeader& header,
                    const std::function<bool(const wire::Token&)>& on_token) {
  SEQSPLIT_RETURN_IF_ERROR(ValidateGeneration(header));
  SEQSPLIT_ASSIGN_OR_RETURN(auto matcher, BuildMatcher(runtime.model.tokenizer, header));
  TokenGenerator generator(runtime.model, header, {}, std::move(matcher));
  wire::Token token;
  const auto generate_token = [&](int, std::span<const float> logits) {
    token = generator.GenerateToken(logits);
  };
  PlanRunner runner(runtime);
  const std::span<const TokenId> prompt = GetPromptTokens(header);
  SEQSPLIT_RETURN_IF_ERROR(
      runner.RunTokens(DecodePlan(header.plan()), prompt, std::ssize(prompt) - 1, generate_token));
  while (on_token(token) && !generator.IsFinished()) {
    SEQSPLIT_RETURN_IF_ERROR(runner.AppendToken(token.token_id(), generate_token));
  }
  return {};
}

Result<std::vector<wire::Token>> VerifyRecord(const Model& model, PlanRunner& runner,
                                              const Record& record, bool is_complete) {
  std::vector<wire::Token> expected;
  const auto check_end = [&](bool has_reference_ended) -> Result<std::vector<wire::Token>> {
    if (!is_complete || has_reference_ended) return std::move(expected);
    return MakeError(ErrorCode::kDataCorrupt,
                     "the record is completed with {} tokens, but the reference continues",
                     record.tokens.size());
  };
  if (record.tokens.empty()) return check_end(false);
  SEQSPLIT_RETURN_IF_ERROR(ValidateGeneration(record.header));
  const std::span<const TokenId> prompt = GetPromptTokens(record.header);
  std::vector<TokenId> sequence(prompt.begin(), prompt.end());
  for (const wire::Token& token : record.tokens) sequence.push_back(token.token_id());
  sequence.pop_back();
  SEQSPLIT_ASSIGN_OR_RETURN(auto matcher, BuildMatcher(model.tokenizer, record.header));

  // Logits arrive from several threads, a batch at a time, and the generator needs them in order.
  TokenGenerator generator(model, record.header, {}, std::move(matcher));
  std::map<int64_t, std::vector<float>> pending_logits;
  std::mutex mutex;
  const int first_position = std::ssize(prompt) - 1;
  const auto generate_tokens = [&](int position, std::span<const float> logits) {
    const std::lock_guard lock(mutex);
    if (generator.IsFinished()) return;
    pending_logits[position - first_position].assign(logits.begin(), logits.end());
    while (!generator.IsFinished()) {
      const auto next = pending_logits.extract(std::ssize(expected));
      if (next.empty()) return;
      expected.push_back(generator.GenerateToken(next.mapped()));
    }
  };
  SEQSPLIT_RETURN_IF_ERROR(runner.RunTokens(DecodePlan(record.header.plan()), sequence,
                                            first_position, generate_tokens));

  const auto [recorded, reference] = std::ranges::mismatch(record.tokens, expected, IsSameToken);
  if (recorded == record.tokens.end()) return check_end(generator.IsFinished());
  if (reference == expected.end()) {
    return MakeError(ErrorCode::kDataCorrupt, "the record has {} tokens, but the reference has {}",
                     record.tokens.size(), expected.size());
  }
  return MakeError(ErrorCode::kDataCorrupt, "the record has {}, but the reference has {}",
                   DescribeToken(*recorded), DescribeToken(*reference));
}

}  // namespace seqsplit
