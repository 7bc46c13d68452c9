#include "engine/token_proposer.h"

#include <algorithm>
#include <functional>
#include <queue>
#include <ranges>
#include <utility>

namespace seqsplit {
namespace {

// See journal/draft-model-speculation.md for these values.

// A context has the sequence's first tokens, which name the parties, and half as many of its last.
constexpr int kShortTokenCount = 384;
constexpr int kLongTokenCount = 1536;
// For the sum of a session's contexts. It leaves room for one step's tokens and nodes.
constexpr int kMaxContextTokenCount = DraftContext::kMaxPositionCount - 3 * kBlockTokenCount;
// The long context of a sequence of up to this length is the whole sequence.
constexpr int kMaxWholeTokenCount = 3200;

// How many tokens repay each decode step that is spent on reading a short or a long context.
constexpr double kShortPaybackTokenCount = 4;
constexpr double kLongPaybackTokenCount = 20;
// A response is expected to continue for this multiple of its length.
constexpr int kShortLengthFactor = 1;
constexpr int kLongLengthFactor = 4;

// A less probable node is often replaced by the draft logits of an ancestor.
constexpr double kMinDraftedProbability = 0.2;

std::vector<TokenId> SelectContextTokens(std::span<const TokenId> tokens, int count) {
  std::vector<TokenId> selected(tokens.end() - count, tokens.end());
  std::copy_n(tokens.begin(), 2 * count / 3, selected.begin());
  return selected;
}

}  // namespace

void TokenProposer::SetDraftRuntime(const std::shared_ptr<DraftRuntime>& draft) {
  if (draft == draft_) return;
  draft_ = draft;
  context_.reset();
  next_context_.reset();
  last_token_index_ = accepted_draft_index_ = -1;
}

void TokenProposer::AppendToken(TokenId token_id) {
  std::span<const CandidateRanker::Candidate> drafted_candidates;
  if (last_token_index_ >= 0) {
    const Node& node = nodes_[last_token_index_];
    if (node.has_draft_logits) {
      drafted_candidates = node.candidates;
      accepted_draft_index_ = node.draft_index;
      ++draft_->counters->drafted_token_count;
      if (node.candidates.front().token_id == token_id) ++draft_->counters->correct_token_count;
    }
    const auto child = node.child_indices.find(token_id);
    last_token_index_ = child == node.child_indices.end() ? -1 : child->second;
  }
  ranker_.RecordToken(drafted_candidates, token_id);
  lookup_.AppendToken(token_id);
  ++response_count_;
  if (context_) context_->AppendToken(token_id);
  if (next_context_) next_context_->AppendToken(token_id);
}

void TokenProposer::SetContext(std::unique_ptr<DraftContext> context, bool is_long) {
  context_ = std::move(context);
  has_long_context_ = is_long;
  if (context_) ranker_.ResetWeights(context_->GetTokenCount() == std::ssize(lookup_.GetTokens()));
}

void TokenProposer::StartStep(const StepLimits& limits) {
  limits_ = limits;
  if (context_) context_->CommitPath(accepted_draft_index_);
  const auto count_context_tokens = [&] {
    return (context_ ? context_->GetTokenCount() : 0) +
           (next_context_ ? next_context_->GetTokenCount() : 0);
  };
  while (count_context_tokens() > kMaxContextTokenCount ||
         (next_context_ && next_context_->IsReady())) {
    SetContext(std::exchange(next_context_, nullptr), /*is_long=*/true);
  }
  nodes_.clear();
  AddNode(-1, {});
  last_token_index_ = 0;
  accepted_draft_index_ = -1;
}

void TokenProposer::AddNode(int parent_index, std::vector<TokenId> continuation) {
  Node node = {.parent_index = parent_index, .continuation = std::move(continuation)};
  node.match = lookup_.PredictToken(node.continuation);
  if (node.match) node.candidates = {{node.match->token_id, node.match->hit_rate}};
  nodes_.push_back(std::move(node));
}

int TokenProposer::FindOrAddChild(int parent_index, TokenId token_id) {
  const auto [child, is_new] =
      nodes_[parent_index].child_indices.try_emplace(token_id, std::ssize(nodes_));
  const int child_index = child->second;
  if (is_new) {
    std::vector<TokenId> continuation = nodes_[parent_index].continuation;
    continuation.push_back(token_id);
    AddNode(parent_index, std::move(continuation));
  }
  return child_index;
}

int TokenProposer::GetMaxProposedCount() const {
  return std::min(limits_.max_proposed_count, limits_.remaining_token_count - 1);
}

std::vector<ProposedToken> TokenProposer::ProposeTokens() {
  const auto is_less_probable = [](const ProposedToken& left, const ProposedToken& right) {
    return left.probability < right.probability;
  };
  std::priority_queue<ProposedToken, std::vector<ProposedToken>, decltype(is_less_probable)> queue;
  const int max_count = GetMaxProposedCount();
  std::vector<ProposedToken> proposal;
  proposed_indices_ = {0};
  while (std::ssize(proposal) < max_count) {
    const Node& node = nodes_[proposed_indices_.back()];
    const int max_child_count = limits_.allows_branches ? max_count : 1;
    for (const auto& candidate : node.candidates | std::views::take(max_child_count)) {
      queue.push({candidate.token_id, node.probability * candidate.probability,
                  static_cast<int>(proposal.size())});
    }
    if (queue.empty()) break;
    const ProposedToken& next = proposal.emplace_back(queue.top());
    queue.pop();
    proposed_indices_.push_back(FindOrAddChild(proposed_indices_[next.parent_row], next.token_id));
    nodes_[proposed_indices_.back()].probability = next.probability;
  }
  return proposal;
}

DraftContext* TokenProposer::SelectContextToRead(double token_cost) {
  const std::span<const TokenId> tokens = lookup_.GetTokens();
  const int token_count = std::ssize(tokens);
  const auto repays_reading = [&](int read_count, double payback_count, int length_factor) {
    return std::min(length_factor * response_count_, limits_.remaining_token_count) >=
           read_count * token_cost * payback_count;
  };
  const int short_count = std::min(token_count, kShortTokenCount);
  const int long_count = token_count <= kMaxWholeTokenCount ? token_count : kLongTokenCount;
  if (!context_ && repays_reading(short_count, kShortPaybackTokenCount, kShortLengthFactor)) {
    SetContext(std::make_unique<DraftContext>(draft_, SelectContextTokens(tokens, short_count)),
               short_count == long_count);
  } else if (CanDraft() && !has_long_context_ && !next_context_ &&
             repays_reading(long_count, kLongPaybackTokenCount, kLongLengthFactor)) {
    next_context_ = std::make_unique<DraftContext>(draft_, SelectContextTokens(tokens, long_count));
  }
  for (DraftContext* context : {context_.get(), next_context_.get()}) {
    if (context != nullptr && !context->IsReady()) return context;
  }
  return nullptr;
}

// A drafted node is expected to get a child with the draft model's hit rate, whose own descendants
// resemble those of its present child.
TokenProposer::DraftRows TokenProposer::SelectDraftRows(std::span<const ProposedToken> proposal,
                                                        int verified_count) const {
  DraftRows rows;
  std::vector<ProposedToken>& expected = rows.expected_proposal;
  const double hit_rate = ranker_.EstimateHitRate();
  const int max_row_count = context_ ? context_->CountFreeNodes() : TokenTree::kMaxNodeCount;
  std::vector<double> factors(proposed_indices_.size(), 1);  // Of each row's probability.
  for (int row = 0; row < std::ssize(proposed_indices_); ++row) {
    const Node& node = nodes_[proposed_indices_[row]];
    if (row > 0) {
      factors[row] = factors[proposal[row - 1].parent_row];
      if (std::ranges::count(rows.node_indices, node.parent_index) > 0)
        factors[row] *= std::max(1.0, hit_rate / nodes_[node.parent_index].match->hit_rate);
      expected.push_back({.probability = factors[row] * node.probability});
    }
    if (row > verified_count || node.probability < kMinDraftedProbability ||
        node.draft_index >= 0 || std::ssize(rows.node_indices) == max_row_count) {
      continue;
    }
    rows.node_indices.push_back(proposed_indices_[row]);
    if (!node.match)
      expected.push_back({.probability = factors[row] * node.probability * hit_rate});
  }
  std::ranges::sort(expected, std::greater(), &ProposedToken::probability);
  expected.resize(std::min<size_t>(expected.size(), GetMaxProposedCount()));
  return rows;
}

PassSequence TokenProposer::StartDraftPass(const DraftRows& rows) {
  for (const int index : rows.node_indices) {
    Node& node = nodes_[index];
    node.draft_index = index == 0 ? context_->AddRoot()
                                  : context_->AddNode(nodes_[node.parent_index].draft_index,
                                                      node.continuation.back());
  }
  return context_->StartPass();
}

void TokenProposer::AcceptDraftLogits(int position, std::span<const float> logits) {
  Node& node = *std::ranges::find(nodes_, context_->GetNodeIndex(position), &Node::draft_index);
  node.candidates = ranker_.RankCandidates(
      logits, node.match, static_cast<int>(lookup_.GetTokens().size() + node.continuation.size()));
  node.has_draft_logits = true;
}

}  // namespace seqsplit
