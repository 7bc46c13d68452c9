#include "engine/token_tree.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "engine/block_codec.h"

namespace seqsplit {

void TokenTree::Reset(int root_position) {
  root_position_ = root_position;
  tokens_.clear();
  paths_.clear();
  for (HeadRows& head : heads_) head.rows.clear();
}

int TokenTree::AddNode(int parent_index, TokenId token_id) {
  Path path = parent_index < 0 ? Path() : paths_[parent_index];
  path.push_back(GetNodeCount());
  paths_.push_back(std::move(path));
  tokens_.push_back(token_id);
  return GetNodeCount() - 1;
}

int TokenTree::GetPosition(int node_index) const {
  return root_position_ + static_cast<int>(paths_[node_index].size()) - 1;
}

int TokenTree::FindChild(int parent_index, TokenId token_id) const {
  for (int index = parent_index + 1; index < GetNodeCount(); ++index) {
    if (tokens_[index] == token_id && paths_[index].end()[-2] == parent_index) return index;
  }
  return -1;
}

std::vector<int> TokenTree::ListNodesDepthFirst(int first_node_index) const {
  std::vector<int> indices(GetNodeCount() - first_node_index);
  std::iota(indices.begin(), indices.end(), first_node_index);
  std::ranges::sort(indices, {}, [&](int index) -> const Path& { return paths_[index]; });
  return indices;
}

void TokenTree::SaveRows(int layer, int kv_head) {
  HeadRows& head = heads_[runtime_.shape.GetHeadIndex(layer, kv_head)];
  head.written_path.clear();
  const int head_size = runtime_.shape.GetHeadSize(layer);
  const size_t row_byte_count = GetCacheRowByteCount(head_size);
  const int first_node_index = static_cast<int>(head.rows.size() / row_byte_count);
  head.rows.resize(GetNodeCount() * row_byte_count);
  for (int index = first_node_index; index < GetNodeCount(); ++index) {
    const int position = root_position_ + index;
    const KvBlock& block = cache_.GetBlocks(layer, kv_head, position).front();
    char* output = &head.rows[index * row_byte_count];
    EncodeCacheRow(block.ReadQuantizedRow(position % kBlockTokenCount), head_size, output);
  }
}

void TokenTree::WritePath(int layer, int kv_head, int node_index) {
  HeadRows& head = heads_[runtime_.shape.GetHeadIndex(layer, kv_head)];
  const Path& path = paths_[node_index];
  const int head_size = runtime_.shape.GetHeadSize(layer);
  for (auto index = std::ranges::mismatch(path, head.written_path).in1; index != path.end();
       ++index) {
    const int position = GetPosition(*index);
    const KvBlock& block = cache_.GetBlocks(layer, kv_head, position).front();
    const char* input = &head.rows[*index * GetCacheRowByteCount(head_size)];
    QuantizedKvRow row;
    runtime_.integrity.RecordCheck(DecodeCacheRow(input, head_size, row), "cached rows");
    block.WriteQuantizedRow(position % kBlockTokenCount, row);
  }
  head.written_path = path;
}

void TokenTree::CommitPath(int node_index) {
  runtime_.pool.ParallelFor(runtime_.shape.layer_count, [&](int layer) {
    for (int kv_head = 0; kv_head < runtime_.shape.GetKvHeadCount(layer); ++kv_head)
      WritePath(layer, kv_head, node_index);
  });
}

}  // namespace seqsplit
