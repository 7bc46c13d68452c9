#pragma once

#include <span>
#include <vector>

#include "engine/kv_cache.h"
#include "engine/runtime.h"

namespace seqsplit {

// Alternative continuations of one sequence, which forward passes compute together. A pass stores
// the key and value of node i at the root's position + i. Before a node attends, WritePath moves
// those of its ancestors to their positions in the sequence, so its logits have the bits of
// sequential decoding. Not thread-safe, except for calls with different KV heads. `runtime` and
// `cache` must outlive it.
class TokenTree {
 public:
  static constexpr int kMaxNodeCount = kBlockTokenCount - 1;

  TokenTree(Runtime& runtime, KvCache& cache)
      : runtime_(runtime),
        cache_(cache),
        heads_(runtime.shape.layer_count * runtime.shape.kv_head_count) {}

  // Removes every node.
  void Reset(int root_position);

  // Returns the new node's index. The root is the first node, with a `parent_index` of -1.
  int AddNode(int parent_index, TokenId token_id);

  int GetRootPosition() const { return root_position_; }
  int GetNodeCount() const { return static_cast<int>(tokens_.size()); }
  std::span<const TokenId> GetTokens() const { return tokens_; }  // By node index.
  // Returns the node's position in the sequence.
  int GetPosition(int node_index) const;
  bool HasBranches() const { return paths_.back().size() < paths_.size(); }
  // Returns -1 if no child has that token.
  int FindChild(int parent_index, TokenId token_id) const;
  // Returns the indices from `first_node_index` on, in depth-first order.
  std::vector<int> ListNodesDepthFirst(int first_node_index) const;

  // Copies the rows that a pass has stored for the nodes that were added since the last call.
  void SaveRows(int layer, int kv_head);
  // Writes the saved rows of the node and of its ancestors at their positions in the sequence.
  void WritePath(int layer, int kv_head, int node_index);
  // Calls WritePath for every layer and KV head.
  void CommitPath(int node_index);

 private:
  using Path = std::vector<int>;  // Node indices, from the root on.

  struct HeadRows {
    std::vector<char> rows;  // By node index, as EncodeCacheRow writes them.
    Path written_path;       // Its rows are in the cache.
  };

  Runtime& runtime_;
  KvCache& cache_;
  int root_position_ = 0;
  std::vector<TokenId> tokens_;
  std::vector<Path> paths_;
  std::vector<HeadRows> heads_;
};

}  // namespace seqsplit
