#include "engine/reference.h"

#include "engine/plan_runner.h"
#include "engine/token_generator.h"

namespace seqsplit {
namespace {

std::string DescribeToken(const wire::Token& token) {
  return fmt::format("index {}, token_id {}, logits_hash {:016x}, finish_reason {}", token.index(),
                     token.token_id(), token.logits_hash(),
                     static_cast<int>(token.finish_reason()));
}

// A token as a stream delivers it has no finish reason, so an absent one is no difference.
bool IsSameToken(const wire::Token& recorded, const wire::Token& expected) {
  return recorded.index() == expected.index() && recorded.token_id() == expected.token_id() &&
         recorded.logits_hash() == expected.logits_hash() &&
         (recorded.finish_reason() == wire::FINISH_REASON_NONE ||
          recorded.finish_reason() == expected.finish_reason());
}

}  // namespace

Status RunReference(Runtime& runtime, const wire::ResponseHeader& header,
                    const std::function<bool(const wire::Token&)>& on_token) {
  SEQSPLIT_RETURN_IF_ERROR(ValidateGeneration(header));
  TokenGenerator generator(runtime.model, header);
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

Status VerifyRecord(Runtime& runtime, const Record& record) {
  if (record.tokens.empty()) return {};
  size_t matched_count = 0;
  wire::Token expected;
  SEQSPLIT_RETURN_IF_ERROR(RunReference(runtime, record.header, [&](const wire::Token& token) {
    expected = token;
    if (!IsSameToken(record.tokens[matched_count], token)) return false;
    return ++matched_count < record.tokens.size();
  }));
  if (matched_count == record.tokens.size()) return {};
  if (static_cast<size_t>(expected.index()) < matched_count) {
    return MakeError(ErrorCode::kDataCorrupt, "the record has {} tokens, but the reference has {}",
                     record.tokens.size(), matched_count);
  }
  return MakeError(ErrorCode::kDataCorrupt, "the record has {}, but the reference has {}",
                   DescribeToken(record.tokens[matched_count]), DescribeToken(expected));
}

}  // namespace seqsplit
