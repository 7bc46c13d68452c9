#include "calibration/prompt_batch.h"

#include <algorithm>
#include <utility>

#include "calibration/generation.h"
#include "plan/token_ranges.h"

namespace seqsplit {

Status PromptBatch::AddPrompts(const std::vector<TokenRange>& slices,
                               const CompressionSettings& compression, std::vector<Prompt> prompts,
                               TokenRange document) {
  if (prompts.empty()) return {};
  const int position_count = runtime_.shape.max_position_count;
  std::span<const TokenId> prefix = prompts.front().tokens;
  for (const Prompt& prompt : prompts) {
    const int token_count = prompt.tokens.size() + std::max<size_t>(prompt.forced_answer.size(), 1);
    if (token_count > position_count) {
      return MakeError(ErrorCode::kContextLengthExceeded,
                       "a prompt and its answer need {} positions, but the model has {}",
                       token_count, position_count);
    }
    // The last token of each prompt runs in the batch, which needs its logits.
    const auto shareable = std::span(prompt.tokens).first(prompt.tokens.size() - 1);
    prefix = {prefix.begin(), std::ranges::mismatch(prefix, shareable).in1};
  }
  if (used_runner_count_ == prefix_runners_.size()) prefix_runners_.emplace_back(runtime_);
  PlanRunner& runner = prefix_runners_[used_runner_count_++];
  const int prefix_token_count = std::ssize(prefix);
  Plan plan = BuildPlan(runtime_.shape, slices, prefix_token_count, compression);
  if (compression.has_seven_bit_documents)
    plan.seven_bit_ranges = ClipRanges({&document, 1}, GetSevenBitBounds(prefix_token_count));
  SEQSPLIT_RETURN_IF_ERROR(runner.RunTokens(plan, prefix, prefix_token_count - 1, {}));
  for (Prompt& prompt : prompts) {
    const int prompt_token_count = std::ssize(prompt.tokens);
    const int answer_token_count =
        std::max<int>(prompt.max_answer_token_count, std::ssize(prompt.forced_answer));
    prompt.tokens.insert(prompt.tokens.end(), prompt.forced_answer.begin(),
                         prompt.forced_answer.end());
    sequences_.push_back({.tokens = std::move(prompt.tokens),
                          .prompt_token_count = prompt_token_count,
                          .max_token_count = std::min(
                              prompt_token_count + std::max(answer_token_count, 1), position_count),
                          .cached_token_count = prefix_token_count,
                          .cache = runner.ForkCache()});
  }
  return {};
}

Result<std::vector<TokenSequence>> PromptBatch::GenerateAnswers(
    const AnswerLogitsCallback& on_logits) {
  std::vector<Sequence> sequences = std::exchange(sequences_, {});
  used_runner_count_ = 0;
  for (bool is_running = true; is_running;) {
    SEQSPLIT_ASSIGN_OR_RETURN(is_running, RunPass(sequences, on_logits));
  }
  std::vector<TokenSequence> answers;
  answers.reserve(sequences.size());
  for (const Sequence& sequence : sequences) {
    answers.emplace_back(sequence.tokens.begin() + sequence.prompt_token_count,
                         sequence.tokens.end());
  }
  return answers;
}

Result<bool> PromptBatch::RunPass(std::span<Sequence> sequences,
                                  const AnswerLogitsCallback& on_logits) {
  std::vector<int> prompt_indices;
  std::vector<PassSequence> inputs;
  for (int index = 0; index < std::ssize(sequences); ++index) {
    Sequence& sequence = sequences[index];
    if (sequence.cache == nullptr) continue;
    const int end = std::min<int>(std::ssize(sequence.tokens), sequence.max_token_count - 1);
    const int begin = std::exchange(sequence.cached_token_count, end);
    prompt_indices.push_back(index);
    inputs.push_back({.cache = sequence.cache.get(),
                      .first_position = begin,
                      .tokens = std::span(sequence.tokens).subspan(begin, end - begin),
                      .first_logit_position = sequence.prompt_token_count - 1});
  }
  if (inputs.empty()) return false;

  TokenSequence next_tokens(inputs.size());
  const auto handle_logits = [&](int input_index, int position, std::span<const float> logits) {
    const int prompt_index = prompt_indices[input_index];
    const Sequence& sequence = sequences[prompt_index];
    if (position + 1 == sequence.cached_token_count)
      next_tokens[input_index] = FindTopToken(logits);
    if (on_logits) on_logits(prompt_index, position + 1 - sequence.prompt_token_count, logits);
  };
  ForwardPass pass(runtime_, inputs, {.on_logits = handle_logits});
  // A forked cache has its context, so the pass is never blocked.
  for (Progress progress = Progress::kRunnable; progress != Progress::kDone;) {
    SEQSPLIT_RETURN_IF_ERROR(runtime_.wait_until_runnable());
    SEQSPLIT_ASSIGN_OR_RETURN(progress, pass.Resume());
  }
  for (size_t input_index = 0; input_index < inputs.size(); ++input_index) {
    Sequence& sequence = sequences[prompt_indices[input_index]];
    TokenSequence& tokens = sequence.tokens;
    if (std::ssize(tokens) < sequence.max_token_count) tokens.push_back(next_tokens[input_index]);
    if (std::ssize(tokens) == sequence.max_token_count ||
        runtime_.model.tokenizer.IsEndOfSequence(tokens.back())) {
      sequence.cache.reset();
    }
  }
  return true;
}

}  // namespace seqsplit
