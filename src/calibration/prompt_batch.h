#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "engine/plan_runner.h"
#include "plan/kept_ranges.h"

namespace seqsplit {

using TokenSequence = std::vector<TokenId>;

// Answers several prompts in shared forward passes, each with the bits of its own PlanRunner. Not
// thread-safe. `runtime` must outlive it.
class PromptBatch {
 public:
  // Gets the logits that predict token `token_index` of the answer to a prompt. Called from several
  // pool threads at once.
  using AnswerLogitsCallback =
      std::function<void(int prompt_index, int token_index, std::span<const float> logits)>;

  struct Prompt {
    TokenSequence tokens;
    // The first tokens of the answer, which are teacher-forced. The others are greedy.
    TokenSequence forced_answer;
    int max_answer_token_count = 0;
  };

  explicit PromptBatch(Runtime& runtime) : runtime_(runtime) {}

  // Prefills the common prefix of `prompts` once, under a plan whose last slice ends with each
  // prompt. Fails with kInvalidArgument if that prefix ends before the last of `slices` begins, and
  // with kContextLengthExceeded if a prompt and its forced answer do not fit the context.
  //
  // If `compression` has 7-bit documents, `document` says which positions of that prefix are one.
  Status AddPrompts(const std::vector<TokenRange>& slices, const CompressionSettings& compression,
                    std::vector<Prompt> prompts, TokenRange document = {0, kMaxPositionCount});

  // Returns the answer to each prompt added since the last call, in order. An answer ends with an
  // end-of-sequence token, at its maximum length or at the context limit. A following AddPrompts
  // reuses the blocks that it has in common with the first AddPrompts before this call.
  Result<std::vector<TokenSequence>> GenerateAnswers(const AnswerLogitsCallback& on_logits = {});

 private:
  struct Sequence {
    TokenSequence tokens;  // The prompt, then the answer so far.
    int prompt_token_count = 0;
    int max_token_count = 0;
    int cached_token_count = 0;
    std::unique_ptr<KvCache> cache;  // Null once the answer has ended.
  };

  // Returns whether any answer had not ended before the call.
  Result<bool> RunPass(std::span<Sequence> sequences, const AnswerLogitsCallback& on_logits);

  Runtime& runtime_;
  std::deque<PlanRunner> prefix_runners_;  // Their blocks are shared by the sequences' caches.
  size_t used_runner_count_ = 0;
  std::vector<Sequence> sequences_;
};

}  // namespace seqsplit
