#include "engine/draft_context.h"

#include <algorithm>
#include <utility>

namespace seqsplit {
namespace {

// More unread tokens get a prefill, which is faster than as many nodes of a tree.
constexpr int kMaxUnreadNodeCount = 17;

}  // namespace

DraftRuntime::DraftRuntime(const DraftSettings& settings, ThreadPool& pool)
    : model(settings.model), counters(settings.counters), runtime(*model, pool) {
  runtime.memory.Reserve(pool, 0);
}

DraftContext::DraftContext(std::shared_ptr<DraftRuntime> draft, std::span<const TokenId> tokens)
    : draft_(std::move(draft)),
      cache_(draft_->runtime,
             {.model_hash = draft_->runtime.shape.model_hash,
              .slices = {{0, static_cast<int>(tokens.size())}}},
             0) {
  for (const TokenId token_id : tokens) AppendToken(token_id);
}

TokenId DraftContext::ConvertToken(TokenId token_id) const {
  return token_id < draft_->runtime.shape.vocabulary_size ? token_id : 0;
}

bool DraftContext::IsReady() const {
  return !reading_ && CountUnreadTokens() <= kMaxUnreadNodeCount;
}

Resumable DraftContext::ReadTokens() {
  const int begin = tree_.GetRootPosition();
  const int row_count = std::min(CountUnreadTokens(), kMaxReadRowCount);
  // AppendToken can reallocate tokens_ while the pass is suspended.
  const std::vector<TokenId> tokens(tokens_.begin() + begin, tokens_.begin() + begin + row_count);
  while (begin == 0 && !cache_.ReserveLayers(GetTokenCount())) co_yield Progress::kRunnable;
  const PassSequence sequence = {.cache = &cache_, .first_position = begin, .tokens = tokens};
  ForwardPass pass(draft_->runtime, {&sequence, 1}, {});
  for (double completed_share = 0;;) {
    const Result<Progress> progress = pass.Resume();
    if (!progress) co_return std::unexpected(progress.error());
    const double share = *progress == Progress::kDone ? 1 : pass.GetCompletedShare();
    completed_token_count_ += row_count * (share - std::exchange(completed_share, share));
    if (*progress == Progress::kDone) break;
    co_yield Progress::kRunnable;
  }
  tree_.Reset(begin + row_count);
  co_return Status();
}

double DraftContext::ResumeReading() {
  if (!reading_) reading_ = ReadTokens();
  if (reading_->Resume() != Progress::kRunnable) reading_.reset();
  return std::exchange(completed_token_count_, 0);
}

int DraftContext::AddRoot() {
  int node_index = -1;
  for (const TokenId token_id : std::span(tokens_).subspan(tree_.GetRootPosition()))
    node_index = tree_.AddNode(node_index, token_id);
  return node_index;
}

int DraftContext::AddNode(int parent_index, TokenId token_id) {
  return tree_.AddNode(parent_index, ConvertToken(token_id));
}

PassSequence DraftContext::StartPass() {
  const int first_index = std::exchange(started_node_count_, tree_.GetNodeCount());
  return {.cache = &cache_,
          .first_position = tree_.GetRootPosition() + first_index,
          .tokens = tree_.GetTokens().subspan(first_index),
          .first_logit_position = GetTokenCount() - 1,
          .tree = &tree_};
}

void DraftContext::CommitPath(int node_index) {
  if (node_index >= 0) tree_.CommitPath(node_index);
  tree_.Reset(node_index >= 0 ? tree_.GetPosition(node_index) + 1 : tree_.GetRootPosition());
  started_node_count_ = 0;
}

}  // namespace seqsplit
