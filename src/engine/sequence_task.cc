#include "engine/sequence_task.h"

#include <algorithm>
#include <utility>

#include "engine/plan_runner.h"
#include "engine/sampling.h"

namespace seqsplit {
namespace {

constexpr std::chrono::milliseconds kMatcherPollInterval(2);

Status ValidateRange(const StartTask& command, const Plan& plan, int token_count) {
  const TokenRange range = command.range;
  const TokenRange& slice = plan.slices[FindSliceIndex(plan, std::max(0, range.begin))];
  const bool is_open_slice = &slice == &plan.slices.back();
  const int max_end = is_open_slice ? token_count : slice.end;
  if (!IsTaskBoundary(plan, range.begin) || range.end <= range.begin || range.end > max_end ||
      (command.generates && range.end != token_count)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the task's range [{}, {}) does not fit the slice [{}, {}) of {} tokens",
                     range.begin, range.end, slice.begin, max_end, token_count);
  }
  const std::vector<ContextSpan> producible = ListProducibleContext(plan, range);
  for (const ContextSpan& output : command.outputs) {
    if (std::ranges::count(producible, output) == 0) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the range [{}, {}) cannot produce the span [{}, {}) of kind {}",
                       range.begin, range.end, output.range.begin, output.range.end,
                       static_cast<int>(output.kind));
    }
  }
  return {};
}

}  // namespace

Result<std::shared_ptr<SequenceTask>> SequenceTask::Create(
    Runtime& runtime, StartTask command, const Executor::EventCallback& emit_event) {
  const wire::ResponseHeader& header = *command.header;
  std::vector<TokenId> tokens(header.prompt_tokens().begin(), header.prompt_tokens().end());
  for (const wire::Token& token : command.known_tokens) tokens.push_back(token.token_id());
  const Plan plan = DecodePlan(header.plan());
  SEQSPLIT_RETURN_IF_ERROR(CheckKnownFields(header));
  SEQSPLIT_RETURN_IF_ERROR(ValidateSequence(runtime.shape, plan, tokens));
  SEQSPLIT_RETURN_IF_ERROR(ValidateRange(command, plan, std::ssize(tokens)));
  if (command.generates) SEQSPLIT_RETURN_IF_ERROR(ValidateGeneration(header));
  return std::make_shared<SequenceTask>(runtime, std::move(command), std::move(tokens), emit_event);
}

SequenceTask::SequenceTask(Runtime& runtime, StartTask command, std::vector<TokenId> tokens,
                           const Executor::EventCallback& emit_event)
    : runtime_(runtime),
      command_(std::move(command)),
      emit_event_(emit_event),
      tokens_(std::move(tokens)),
      cache_(runtime, DecodePlan(command_.header->plan()), command_.range.begin),
      delegation_(command_.task_id, runtime.shape, cache_, emit_event),
      proposer_(std::span(tokens_).first(command_.generates ? tokens_.size() : 0),
                static_cast<int>(command_.known_tokens.size()),
                BuildSamplingRequest(command_.header->sampling())) {
  if (!command_.generates) return;
  cache_.SetContextStorage(ContextStorage::kEncoded);
  if (command_.header->sampling().has_grammar()) {
    pending_matcher_ =
        BuildMatcherInBackground(runtime.model.tokenizer, command_.header, command_.known_tokens);
  } else {
    generator_.emplace(runtime.model, *command_.header, command_.known_tokens);
  }
}

ExecutorClock::time_point SequenceTask::GetWakeTime() const {
  return pending_matcher_.valid() ? matcher_poll_time_ : delegation_.GetDeadline();
}

void SequenceTask::SetDecodedContextKept(bool is_kept) {
  if (!command_.generates) return;
  cache_.SetContextStorage(is_kept ? ContextStorage::kEncodedAndDecoded : ContextStorage::kEncoded);
}

Status SequenceTask::AcceptHeadMessage(const SharedBytes& bytes) {
  delegation_.AcceptReply(bytes);
  return {};
}

Result<Progress> SequenceTask::Resume() {
  const auto start_time = ExecutorClock::now();
  const int64_t initial_decode_time_ns = runtime_.decode_time_ns;
  Result<Progress> progress = prefill_.Resume();
  const auto end_time = ExecutorClock::now();
  // The planner subtracts decode's share from the measured rate, so that rate must not include it.
  const std::chrono::nanoseconds decode_time(runtime_.decode_time_ns - initial_decode_time_ns);
  const auto stage_time = end_time - start_time;
  unreported_compute_time_ +=
      std::max(stage_time - decode_time, stage_time / runtime_.pool.GetThreadCount());
  while (reported_layer_count_ < completed_layer_count_) {
    const auto compute_time = std::exchange(unreported_compute_time_, {});
    const auto elapsed_time = end_time - std::exchange(report_time_, end_time);
    emit_event_(LayerCompleted{GetId(), reported_layer_count_++, CountMicroseconds(compute_time),
                               CountMicroseconds(elapsed_time - compute_time)});
  }
  return progress;
}

Resumable SequenceTask::RunPrefill() {
  const TokenRange range = command_.range;
  PassSequence sequence = {.cache = &cache_,
                           .first_position = range.begin,
                           .tokens = std::span(tokens_).subspan(range.begin, range.GetLength()),
                           .remote_attention = &delegation_};
  PassOptions options = {.keeps_layers = command_.generates};
  if (command_.generates) {
    while (!cache_.ReserveLayers(range.end)) co_yield Progress::kRunnable;
    sequence.first_logit_position = command_.header->prompt_tokens_size() - 1;
    options.on_logits = [this](int, int position, std::span<const float> logits) {
      AcceptLogits(position, logits);
    };
  }
  const bool emits_in_prefill = !command_.generates || command_.emits_rows_in_prefill;
  if (emits_in_prefill) {
    options.on_layer_projected = [this](int layer) { EmitOutputs(layer); };
  }
  if (pending_matcher_.valid()) {
    while (pending_matcher_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      matcher_poll_time_ = ExecutorClock::now() + kMatcherPollInterval;
      co_yield Progress::kBlocked;
    }
    MatcherResult matcher = pending_matcher_.get();
    if (!matcher) co_return std::unexpected(matcher.error());
    generator_.emplace(runtime_.model, *command_.header, command_.known_tokens,
                       *std::move(matcher));
  }

  auto pass = std::make_unique<ForwardPass>(runtime_, std::span(&sequence, 1), std::move(options));
  while (true) {
    const Result<Progress> progress = pass->Resume();
    completed_layer_count_ = pass->GetCompletedLayerCount();
    if (!progress) co_return std::unexpected(progress.error());
    if (*progress == Progress::kDone) break;
    co_yield *progress;
  }
  if (!command_.generates) co_return Status();

  if (mismatched_token_index_ >= 0) {
    co_return MakeError(ErrorCode::kDataCorrupt,
                        "the recomputed logits of token {} differ from its stored logits_hash",
                        mismatched_token_index_.load());
  }
  for (wire::Token& token : new_tokens_) EmitToken(std::move(token));
  pass.reset();
  cache_.ReleaseTransientContext();
  if (emits_in_prefill) co_return Status();
  // No task waits for a generating task's rows, so they do not delay its first token.
  // It does not yield here, because a preempting prefill would then stall the stream.
  for (int layer = 0; layer < runtime_.shape.layer_count; ++layer) EmitOutputs(layer);
  co_return Status();
}

void SequenceTask::StartProposal(int max_count) {
  // A head server computes only consecutive positions.
  proposer_.StartStep({.max_proposed_count = max_count,
                       .allows_branches = !delegation_.HasHeads(),
                       .remaining_token_count = generator_->CountRemainingTokens()});
}

PassSequence SequenceTask::StartDecodeStep(std::span<const ProposedToken> proposal) {
  cache_.DecodeNextEncodedLayer();
  new_tokens_.clear();
  const int position = std::ssize(tokens_) - 1;
  step_tree_.Reset(position);
  accepted_node_index_ = step_tree_.AddNode(-1, tokens_.back());
  for (const ProposedToken& proposed : proposal)
    step_tree_.AddNode(proposed.parent_row, proposed.token_id);
  proposal_logits_.resize(proposal.size());
  pending_logits_count_ = step_tree_.GetNodeCount();
  PassSequence sequence = {&cache_, position, step_tree_.GetTokens(), position};
  if (step_tree_.HasBranches()) {
    sequence.tree = &step_tree_;
  } else {
    sequence.remote_attention = &delegation_;
  }
  return sequence;
}

void SequenceTask::AcceptLogits(int position, std::span<const float> logits) {
  const int token_index = position + 1 - command_.header->prompt_tokens_size();
  if (token_index < std::ssize(command_.known_tokens)) {
    if (HashLogits(logits) != command_.known_tokens[token_index].logits_hash()) {
      mismatched_token_index_ = token_index;
    }
  } else if (position >= std::ssize(tokens_)) {
    proposal_logits_[position - tokens_.size()].assign(logits.begin(), logits.end());
  } else if (HasMoreTokens()) {
    new_tokens_.push_back(generator_->GenerateToken(logits));
  }
  if (!proposal_logits_.empty() && --pending_logits_count_ == 0) VerifyProposal();
}

// The cache rows of rejected tokens stay until a later step overwrites them. No query attends to a
// later position than its own, and only blocks of accepted rows are emitted.
void SequenceTask::VerifyProposal() {
  while (HasMoreTokens()) {
    const int child_index =
        step_tree_.FindChild(accepted_node_index_, new_tokens_.back().token_id());
    if (child_index < 0) return;
    accepted_node_index_ = child_index;
    new_tokens_.push_back(generator_->GenerateToken(proposal_logits_[child_index - 1]));
  }
}

int SequenceTask::CompleteDecodeStep() {
  if (step_tree_.HasBranches()) step_tree_.CommitPath(accepted_node_index_);
  for (wire::Token& token : new_tokens_) {
    const int row_end = std::ssize(tokens_);
    EmitToken(std::move(token));
    if (row_end % kBlockTokenCount != 0) continue;
    for (int layer = 0; layer < runtime_.shape.layer_count; ++layer) {
      EmitChunk({ContextKind::kRows, {row_end - kBlockTokenCount, row_end}}, layer);
    }
  }
  return static_cast<int>(new_tokens_.size());
}

void SequenceTask::EmitChunk(const ContextSpan& span, int layer) {
  emit_event_(ChunkProduced{GetId(), span, layer, cache_.EncodeChunk(span, layer)});
}

void SequenceTask::EmitOutputs(int layer) {
  for (const ContextSpan& span : command_.outputs) EmitChunk(span, layer);
}

void SequenceTask::EmitToken(wire::Token token) {
  tokens_.push_back(token.token_id());
  emit_event_(TokenProduced{GetId(), std::move(token)});
  proposer_.AppendToken(tokens_.back());
}

}  // namespace seqsplit
