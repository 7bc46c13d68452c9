#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "engine/draft_settings.h"
#include "engine/forward_pass.h"
#include "engine/token_tree.h"

namespace seqsplit {

// A draft model on the threads of the main model. It keeps no idle memory.
struct DraftRuntime {
  DraftRuntime(const DraftSettings& settings, ThreadPool& pool);

  const std::shared_ptr<const Model> model;
  const std::shared_ptr<DraftCounters> counters;
  Runtime runtime;
};

// The part of one sequence that a draft model attends to, and the continuations that it has
// computed in the current step. Not thread-safe.
class DraftContext {
 public:
  static constexpr int kMaxPositionCount = 4096;
  static constexpr int kMaxReadRowCount = 512;

  DraftContext(std::shared_ptr<DraftRuntime> draft, std::span<const TokenId> tokens);

  int GetTokenCount() const { return static_cast<int>(tokens_.size()); }
  // Returns how many tokens before the last are not in the cache.
  int CountUnreadTokens() const { return GetTokenCount() - 1 - tree_.GetRootPosition(); }
  // Returns whether AddRoot may be called. Otherwise ResumeReading may.
  bool IsReady() const;

  void AppendToken(TokenId token_id) { tokens_.push_back(ConvertToken(token_id)); }

  // Runs one stage of the prefill of the unread tokens. Returns how many tokens' work it has
  // completed. A failure is left in the runtime's `integrity`, after which it must not be called.
  double ResumeReading();

  // These two add a row to the next pass, and return its node index. The root is the last token,
  // and its pass also has a row for each unread token.
  int AddRoot();
  int AddNode(int parent_index, TokenId token_id);
  int CountFreeNodes() const { return TokenTree::kMaxNodeCount - tree_.GetNodeCount(); }

  // Returns the nodes that were added since the last call.
  PassSequence StartPass();
  // `position` is that of a LogitsCallback.
  int GetNodeIndex(int position) const { return position - tree_.GetRootPosition(); }

  // Keeps the rows of a computed node and of its ancestors, whose tokens have been appended, and
  // removes every node. A `node_index` of -1 keeps no row.
  void CommitPath(int node_index);

 private:
  TokenId ConvertToken(TokenId token_id) const;
  Resumable ReadTokens();

  const std::shared_ptr<DraftRuntime> draft_;
  std::vector<TokenId> tokens_;
  KvCache cache_;
  TokenTree tree_{draft_->runtime, cache_};  // Its root follows the cached rows.
  int started_node_count_ = 0;
  double completed_token_count_ = 0;  // Since ResumeReading last returned.
  std::optional<Resumable> reading_;
};

}  // namespace seqsplit
