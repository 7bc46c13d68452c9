#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "engine/executor_task.h"
#include "engine/forward_pass.h"
#include "engine/head_delegation.h"
#include "engine/kv_cache.h"
#include "engine/token_generator.h"
#include "engine/token_proposer.h"
#include "engine/token_tree.h"

namespace seqsplit {

// Runs a StartTask command. Resume computes the prefill and the first token; the executor then
// batches the decode steps. `runtime` and `emit_event` must outlive it.
class SequenceTask : public ExecutorTask {
 public:
  // Fails with kInvalidArgument.
  static Result<std::shared_ptr<SequenceTask>> Create(Runtime& runtime, StartTask command,
                                                      const Executor::EventCallback& emit_event);

  // For Create, which validates the arguments.
  SequenceTask(Runtime& runtime, StartTask command, std::vector<TokenId> tokens,
               const Executor::EventCallback& emit_event);

  Status AcceptChunk(const ImportChunk& command) override {
    return cache_.ImportChunk(command.span, command.layer, command.bytes, command.usable_end);
  }
  Status AcceptHeadMessage(const SharedBytes& bytes) override;
  Result<Progress> Resume() override;
  ExecutorClock::time_point GetWakeTime() const override;

  void Delegate(const DelegateHeads& command) { delegation_.Configure(*command_.header, command); }
  void SetDecodedContextKept(bool is_kept);  // As KeepDecodedContext.

  TaskId GetId() const { return command_.task_id; }
  bool HasMoreTokens() const { return generator_ && !generator_->IsFinished(); }

  TokenProposer& GetProposer() { return proposer_; }
  // Starts the proposer's step, for at most `max_count` tokens. Requires HasMoreTokens().
  void StartProposal(int max_count);

  // A decode step: run this sequence, pass its logits to AcceptLogits, and call CompleteDecodeStep.
  // It generates one token, and one more for each token on the path of `proposal` that it
  // generates.
  PassSequence StartDecodeStep(std::span<const ProposedToken> proposal);
  // May run on any pool thread, for different positions at once.
  void AcceptLogits(int position, std::span<const float> logits);
  int CompleteDecodeStep();  // Returns the number of new tokens.

 private:
  Resumable RunPrefill();
  void EmitChunk(const ContextSpan& span, int layer);
  void EmitOutputs(int layer);
  void VerifyProposal();
  void EmitToken(wire::Token token);

  Runtime& runtime_;
  const StartTask command_;
  const Executor::EventCallback& emit_event_;
  std::vector<TokenId> tokens_;  // At every position so far.
  KvCache cache_;
  HeadDelegation delegation_;
  // A grammar is compiled on another thread, so that it delays no other task.
  std::future<MatcherResult> pending_matcher_;
  ExecutorClock::time_point matcher_poll_time_;
  std::optional<TokenGenerator> generator_;
  std::vector<wire::Token> new_tokens_;  // Generated, but not emitted.
  std::atomic<int> mismatched_token_index_ = -1;

  TokenProposer proposer_;
  TokenTree step_tree_{runtime_, cache_};  // The last token, then the proposed ones.
  int accepted_node_index_ = 0;
  std::vector<std::vector<float>> proposal_logits_;  // By proposed token.
  std::atomic<int> pending_logits_count_ = 0;

  int completed_layer_count_ = 0;
  int reported_layer_count_ = 0;
  ExecutorClock::time_point report_time_ = ExecutorClock::now();
  ExecutorClock::duration unreported_compute_time_{};
  Resumable prefill_ = RunPrefill();
};

}  // namespace seqsplit
