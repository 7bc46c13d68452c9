#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <span>
#include <vector>

#include "engine/attention_batch.h"
#include "engine/kv_cache.h"
#include "engine/layer_operations.h"
#include "engine/resumable.h"
#include "engine/runtime.h"

namespace seqsplit {

// Computes the attention of some KV heads of one sequence elsewhere.
class RemoteAttention {
 public:
  enum class Outcome : uint8_t { kPending, kCompleted, kAbandoned };

  virtual ~RemoteAttention() = default;

  // Sends the queries ([row][query_size]) of the KV heads that it returns, possibly none.
  virtual std::vector<int> SendQueries(int layer, int first_position,
                                       MatrixView<const float> queries) = 0;

  // On kCompleted it has replaced those heads' queries with their outputs. On kAbandoned the caller
  // computes them.
  virtual Outcome PollOutputs(MatrixView<float> queries) = 0;
};

// The consecutive positions of one sequence in a batch.
struct PassSequence {
  KvCache* cache = nullptr;  // Holds the own rows before `first_position`.
  int first_position = 0;
  std::span<const TokenId> tokens;  // Not empty, and inside the vocabulary and the context limit.
  int first_logit_position = std::numeric_limits<int>::max();
  RemoteAttention* remote_attention = nullptr;
  // If set, the rows are its last nodes, the positions are those at which they are stored, and
  // `remote_attention` is null.
  TokenTree* tree = nullptr;
};

enum class TensorKind : uint8_t {
  kLayerInput,       // [row][hidden_size]
  kQkv,              // [row][query_size + 2 * kv_size], after RoPE and in the Hadamard basis.
  kAttentionOutput,  // [row][query_size], in the Hadamard basis.
  kLayerOutput,      // [row][hidden_size]
};

// Called for the layers that compute keys and values. In the last of them, the two output tensors
// have only the rows whose logits are needed.
using TensorHook = std::function<void(TensorKind kind, int layer, int first_position,
                                      MatrixView<const float> rows)>;

// Called from several pool threads at once, for different rows.
using LogitsCallback =
    std::function<void(int sequence_index, int position, std::span<const float> logits)>;

// Every callback is optional.
struct PassOptions {
  // False lets each layer reuse the cache memory of the previous one; no further pass can follow.
  bool keeps_layers = true;
  // If set, the pass ends with the output of the layer before this one, and computes no logits.
  std::optional<int> end_layer;
  // Called when the layer's keys and values are in the caches, before its attention.
  std::function<void(int layer)> on_layer_projected;
  LogitsCallback on_logits;
  TensorHook on_tensor;
};

// Runs a batch of rows, from any number of sequences, through the model. A row's result does not
// depend on the other sequences or on where the pass is interrupted. Not thread-safe. The caches
// and tokens must outlive the pass.
class ForwardPass {
 public:
  ForwardPass(Runtime& runtime, std::span<const PassSequence> sequences, PassOptions options);
  ForwardPass(const ForwardPass&) = delete;
  ForwardPass& operator=(const ForwardPass&) = delete;

  // Runs to the end of a stage, or until runtime.should_yield(). kBlocked means that it needs
  // chunks or remote outputs. Fails with kDataCorrupt for a corrupt chunk, and as runtime.integrity
  // does.
  Result<Progress> Resume() { return coroutine_.Resume(); }

  // Counts only the layers that compute keys and values.
  int GetCompletedLayerCount() const {
    return std::min(completed_layer_count_, runtime_.shape.layer_count);
  }
  // Counts every layer, and the logits as one more.
  double GetCompletedShare() const {
    return completed_layer_count_ / (runtime_.shape.GetTotalLayerCount() + 1.0);
  }

 private:
  struct SequenceRows {
    PassSequence input;
    int index = 0;
    BatchRows rows;
    std::vector<int> remote_heads;  // Whose outputs of the current layer are pending.

    int GetFirstPosition() const { return rows.origins.front().position; }
  };

  Resumable Run();

  void ExtendCaches(int layer);
  void DropRowsWithoutLogits();
  bool HasLargeWeights() const;
  // Returns what the layer projects before on_layer_projected. Any queries follow it.
  Projection SelectFirstProjection(int layer) const;
  // Applies `operation` to the rows from `next_tile` on. Returns false if it yielded before the
  // end.
  bool ApplyToRowTiles(const std::function<void(const BatchRows&)>& operation, int& next_tile);
  MatrixView<float> GetQueries(const SequenceRows& sequence, int layer) const;
  void AddQueries(const SequenceRows& sequence, int layer, int kv_head,
                  AttentionBatch& attention) const;
  // Sends the delegated heads' queries, and adds the others to `attention`.
  void DistributeQueries(int layer, AttentionBatch& attention);
  // Adds abandoned heads to `attention`. Returns whether no remote output is pending any more.
  bool PollRemoteHeads(int layer, AttentionBatch& attention);
  bool HasContext(int layer) const;
  Status DecodeContext(int layer);
  void EmitLogits(int first_row, int row_count);
  void ReportTensor(TensorKind kind, int layer) const;

  Runtime& runtime_;
  const PassOptions options_;
  ObjectPool<PassBuffers>::Lease buffers_;
  std::vector<RowOrigin> origins_;
  BatchRows rows_;
  std::vector<SequenceRows> sequences_;
  int completed_layer_count_ = 0;
  Resumable coroutine_ = Run();
};

}  // namespace seqsplit
