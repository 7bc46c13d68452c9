#include "engine/plan_runner.h"

#include <algorithm>
#include <utility>

#include "plan/token_ranges.h"

namespace seqsplit {
namespace {

Status ValidateTokens(const ModelShape& shape, std::span<const TokenId> tokens,
                      int first_position) {
  if (first_position + std::ssize(tokens) > shape.max_position_count) {
    return MakeError(ErrorCode::kInvalidArgument, "{} tokens exceed the context limit of {}",
                     first_position + tokens.size(), shape.max_position_count);
  }
  for (size_t index = 0; index < tokens.size(); ++index) {
    if (tokens[index] < 0 || tokens[index] >= shape.vocabulary_size) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the token at position {} is outside the vocabulary of {} tokens",
                       first_position + index, shape.vocabulary_size);
    }
  }
  return {};
}

}  // namespace

Status ValidateSequence(const ModelShape& shape, const Plan& plan,
                        std::span<const TokenId> tokens) {
  if (plan.model_hash != shape.model_hash) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the plan is for model hash {}, but the loaded model has hash {}",
                     plan.model_hash, shape.model_hash);
  }
  if (plan.numerics_version != kNumericsVersion) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the plan has numerics version {}, but this program computes version {}",
                     plan.numerics_version, kNumericsVersion);
  }
  const int prompt_token_count =
      plan.slices.empty() ? 0 : std::min<int>(plan.slices.back().end, std::ssize(tokens));
  SEQSPLIT_RETURN_IF_ERROR(ValidatePlan(plan, prompt_token_count, shape.GetTotalKvHeadCount()));
  if (plan.slices.size() > 1 && plan.compression.halo_token_count < CountWindowHaloTokens(shape)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "halo_token_count is {}, but the model's window needs {}",
                     plan.compression.halo_token_count, CountWindowHaloTokens(shape));
  }
  return ValidateTokens(shape, tokens, 0);
}

Status PlanRunner::RunTokens(const Plan& plan, std::span<const TokenId> tokens,
                             int first_logit_position, const PositionLogitsCallback& on_logits,
                             const TensorHook& on_tensor) {
  SEQSPLIT_RETURN_IF_ERROR(ValidateSequence(runtime_.shape, plan, tokens));
  const int token_count = std::ssize(tokens);
  int begin =
      KeepReusableContext(plan, tokens, std::clamp(first_logit_position, 0, token_count - 1));
  tokens_.assign(tokens.begin(), tokens.end());
  while (begin < token_count) {
    const TokenRange& slice = plan.slices[FindSliceIndex(plan, begin)];
    const bool is_open_slice = &slice == &plan.slices.back();
    const TokenRange range = {begin, is_open_slice ? token_count : slice.end};
    cache_ = std::make_unique<KvCache>(runtime_, plan, begin);
    for (const Chunk& chunk : chunks_) {
      SEQSPLIT_RETURN_IF_ERROR(cache_->ImportChunk(chunk.span, chunk.layer, chunk.bytes));
    }
    std::erase_if(chunks_,
                  [](const Chunk& chunk) { return chunk.span.kind == ContextKind::kRows; });
    const auto store_chunks = [&](int layer) {
      for (const ContextSpan& span : ListProducibleContext(plan, range)) {
        if (span.kind == ContextKind::kRows) continue;
        chunks_.push_back({span, layer, cache_->EncodeChunk(span, layer)});
      }
    };
    SEQSPLIT_RETURN_IF_ERROR(RunPass(range, first_logit_position, on_logits,
                                     {.keeps_layers = is_open_slice,
                                      .on_layer_projected = store_chunks,
                                      .on_tensor = on_tensor}));
    begin = range.end;
  }
  return {};
}

Status PlanRunner::AppendToken(TokenId token_id, const PositionLogitsCallback& on_logits) {
  const int position = std::ssize(tokens_);
  SEQSPLIT_RETURN_IF_ERROR(ValidateTokens(runtime_.shape, {&token_id, 1}, position));
  tokens_.push_back(token_id);
  return RunPass({position, position + 1}, position, on_logits, {});
}

int PlanRunner::KeepReusableContext(const Plan& plan, std::span<const TokenId> tokens,
                                    int max_position) {
  if (cache_ == nullptr || cache_->GetPlan().compression != plan.compression) {
    chunks_.clear();
    return 0;
  }
  const std::vector<TokenRange>& previous_slices = cache_->GetPlan().slices;
  const int common_count = std::ranges::mismatch(tokens_, tokens).in1 - tokens_.begin();
  const int end = GetBlockBegin(
      std::min({common_count, max_position,
                FindFirstDifference(cache_->GetPlan().seven_bit_ranges, plan.seven_bit_ranges)}));
  size_t index = 0;
  while (index + 1 < std::min(plan.slices.size(), previous_slices.size()) &&
         plan.slices[index] == previous_slices[index] && plan.slices[index].end <= end) {
    ++index;
  }
  const ContextSpan rows = {ContextKind::kRows, {plan.slices[index].begin, end}};
  std::erase_if(chunks_,
                [&](const Chunk& chunk) { return chunk.span.range.end > rows.range.begin; });
  const int layer_count = runtime_.shape.layer_count;
  if (index + 1 != plan.slices.size() || index + 1 != previous_slices.size() ||
      !cache_->IsContextDecoded(layer_count - 1)) {
    return rows.range.begin;
  }
  for (int layer = 0; layer < layer_count; ++layer) {
    chunks_.push_back({rows, layer, cache_->EncodeChunk(rows, layer)});
  }
  return end;
}

Status PlanRunner::RunPass(TokenRange range, int first_logit_position,
                           const PositionLogitsCallback& on_logits, PassOptions options) {
  const PassSequence sequence = {
      .cache = cache_.get(),
      .first_position = range.begin,
      .tokens = std::span(tokens_).subspan(range.begin, range.GetLength()),
      .first_logit_position = first_logit_position};
  options.on_logits = [&](int, int position, std::span<const float> logits) {
    if (on_logits) on_logits(position, logits);
  };
  ForwardPass pass(runtime_, {&sequence, 1}, std::move(options));
  while (true) {
    SEQSPLIT_RETURN_IF_ERROR(runtime_.wait_until_runnable());
    SEQSPLIT_ASSIGN_OR_RETURN(const Progress progress, pass.Resume());
    if (progress == Progress::kDone) return {};
    if (progress == Progress::kBlocked) {
      return MakeError(ErrorCode::kInternal, "the context of position {} is incomplete",
                       range.begin);
    }
  }
}

}  // namespace seqsplit
