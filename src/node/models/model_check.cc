#include "node/models/model_check.h"

#include "engine/reference.h"
#include "node/models/warm_up.h"

namespace seqsplit {
namespace {

constexpr int kSampleAnswerTokenCount = 4;
// What a node needs beside its weights: the process's buffers, and the smallest useful budget.
constexpr int64_t kMinWorkingMemoryBytes = int64_t{384} << 20;

}  // namespace

Result<std::vector<TokenId>> EncodeSampleConversation(const Tokenizer& tokenizer) {
  const std::vector<ChatMessage> messages = {
      {.role = "user", .content = "The rent is 900 euros, due on the 5th. What is the rent?"},
      {.role = "assistant", .content = "900 euros."},
      {.role = "user", .content = "When is it due?"}};
  Result<std::vector<TokenId>> tokens = tokenizer.EncodeChat(messages);
  if (tokens && tokenizer.DecodeTokens(*tokens).contains(messages.back().content)) return tokens;
  return MakeError(ErrorCode::kUnsupported,
                   "the model's chat template fails on a sample conversation: {}",
                   tokens ? "the prompt lacks the question" : tokens.error().message);
}

Status AnswerSampleConversation(const Model& model, int thread_count) {
  SEQSPLIT_ASSIGN_OR_RETURN(const auto tokens, EncodeSampleConversation(model.tokenizer));
  Runtime runtime(model, thread_count);
  return RunReference(runtime,
                      BuildGreedyHeader(model.config.shape, tokens, kSampleAnswerTokenCount),
                      [](const wire::Token&) { return true; });
}

Result<ModelShape> CheckModelFiles(const std::string& name, const LoadOptions& options,
                                   const MemoryLimits& memory_limits) {
  SEQSPLIT_ASSIGN_OR_RETURN(const int64_t weight_bytes, CountWeightBytes(name, options));
  for (const auto& [node, limit_bytes] : memory_limits) {
    if (weight_bytes + kMinWorkingMemoryBytes <= limit_bytes) continue;
    return MakeError(
        ErrorCode::kLimitExceeded,
        "{} needs {} MiB for its weights and {} MiB beside them, but node {} has {} MiB of memory",
        name, weight_bytes >> 20, kMinWorkingMemoryBytes >> 20, node, limit_bytes >> 20);
  }
  SEQSPLIT_ASSIGN_OR_RETURN(const Tokenizer tokenizer, LoadTokenizer(name, options));
  SEQSPLIT_RETURN_IF_ERROR(EncodeSampleConversation(tokenizer));
  return ReadModelShape(name, options);
}

}  // namespace seqsplit
