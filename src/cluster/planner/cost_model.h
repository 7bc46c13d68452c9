#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "plan/context.h"
#include "plan/model_shape.h"
#include "plan/plan.h"
#include "plan/sequence_layout.h"

namespace seqsplit {

struct NodeView;

// NodeView::operations_per_second as a share of the machine's int8 peak, until a prefill measures
// it.
inline constexpr double kPrefillShareOfPeak = 0.75;

// A session reserves memory for this many answer tokens beyond those that it has; see
// journal/memory-ledger.md.
inline constexpr int kReservedAnswerTokenCount = 4 * kBlockTokenCount;

// The positions that a task computes, and the start of the slice that holds them.
struct TaskExtent {
  TokenRange range;
  int slice_begin = 0;
  bool is_slice_closed = false;  // Another slice follows it.
};

TaskExtent FindTaskExtent(const Plan& plan, TokenRange range);

// One layer's operations, in the order in which a task runs them.
struct LayerOperations {
  double before_send = 0;     // The projection, and the encoding of the task's chunks.
  double before_receive = 0;  // Attention to the task's own rows.
  double after_receive = 0;   // Attention to its inputs, and the feed-forward network.

  double GetTotal() const { return before_send + before_receive + after_receive; }
};

// The operations, bytes and memory of tasks under one model, compression and set of 7-bit rows.
// Operations are weighted by kernel efficiency: one is the time of an int8 operation in a linear
// layer. Immutable.
class CostModel {
 public:
  CostModel(const ModelShape& shape, const CompressionSettings& compression);
  // `base` with the Plan::seven_bit_ranges of one plan.
  CostModel(CostModel base, std::vector<TokenRange> seven_bit_ranges);
  static CostModel CreateForPlan(const ModelShape& shape, const Plan& plan) {
    return {CostModel(shape, plan.compression), plan.seven_bit_ranges};
  }

  LayerOperations CountLayerOperations(const TaskExtent& task, int layer) const;

  // Returns the sum of CountLayerOperations over all layers, in constant time.
  double CountOperations(const TaskExtent& task) const;

  // Returns the part of every task's CountOperations that `node` saves, because it reads the
  // weights in fewer operations' time than a typical machine.
  double CountSavedOperations(const NodeView& node) const;

  // Returns the operations of one token's logits, with those of the layers that share keys and
  // values.
  double CountLogitOperations(const NodeView& node) const;

  // These estimates take constant time. They differ from plan/chunk_layout.h only for a span that
  // starts inside the prefix or has a partial block.
  double EstimateChunkBytes(const ContextSpan& span, int layer) const;
  double EstimateSpanBytes(const ContextSpan& span) const;

  // Returns the size of the summaries of `range`, with the kHalo span if it ends a slice.
  double EstimateSummaryBytes(TokenRange range, bool ends_slice) const;

  // Returns the size of ListRequiredContext for `task`.
  double EstimateInputBytes(const TaskExtent& task) const;

  // Returns what a generating task cannot release when it has `answer_token_count` more tokens: its
  // encoded inputs, and EstimateOwnCacheBytes.
  double EstimateCacheBytes(const TaskExtent& task, int answer_token_count) const;
  // Returns the part of that which no other task shares: its own rows, and the index of its inputs.
  double EstimateOwnCacheBytes(const TaskExtent& task, int answer_token_count) const;
  // Returns what KeepDecodedContext adds.
  double EstimateDecodedContextBytes(const TaskExtent& task) const;

  // Returns what the engine needs only during the prefill of a task, beyond its spans and the cache
  // of a generating task.
  double EstimatePrefillBytes(const TaskExtent& task, bool generates) const;

  // Returns the least memory in which a task runs. `answer_token_count` is 0 unless the task
  // generates. `exports_rows` is true if a later task of its slice follows.
  double EstimateMemoryBytes(const TaskExtent& task, int answer_token_count,
                             bool exports_rows) const;

  // Returns the share of an earlier slice's rows that an answer token attends to; a mean counts as
  // one row. Layers with a window do not count.
  double GetAttendedShare() const;
  double GetSummaryBytesPerToken() const { return GetBytesPerToken(ContextKind::kSummary); }
  ContextKind GetSummaryKind(const TaskExtent& task) const { return GetProfile(task).summary_kind; }
  // Of the summary that a closed slice receives.
  double GetClosedInputBytesPerToken() const { return GetBytesPerToken(closed_.summary_kind); }
  double GetRowBytesPerToken() const { return GetBytesPerToken(ContextKind::kRows); }
  // For one query position and all heads of a layer, if ModelShape::HasUniformAttention.
  double GetAttentionOperationsPerRow() const {
    return open_.layers.front().attention_operations.per_slice_position;
  }
  int GetLayerCount() const { return static_cast<int>(open_.layers.size()); }

  // Returns the length below which a slice other than the last is invalid.
  int GetMinSliceTokenCount() const;
  bool AllowsPartialBlocks() const { return allows_partial_blocks_; }

 private:
  // A cost for each position before a task, by where the position lies.
  struct PositionCost {
    double per_slice_position = 0;
    double per_earlier_position = 0;  // In an earlier slice.
    double per_halo_position = 0;     // In the prefix or the halo, beyond per_earlier_position.

    PositionCost& operator+=(const PositionCost& other);
  };

  // Of one layer, or sums over layers.
  struct LayerProfile {
    // For one query. A layer has one of the two.
    PositionCost attention_operations;
    double window_operations_per_row = 0;
    PositionCost copy_operations;
    PositionCost cache_bytes;
    std::array<double, kContextKindCount> bytes_per_token{};  // Indexed by ContextKind.
    std::array<double, kContextKindCount> prefix_extra_bytes{};
    // For one token.
    double quantization_operations = 0;  // Of a summary's rows below cache precision.
    double projection_operations = 0;
    double feed_forward_operations = 0;  // With everything else that follows attention.
    double expert_read_operations = 0;   // Of reading the experts that one token does not use.

    LayerProfile& operator+=(const LayerProfile& other);
  };

  // Of the tasks that see earlier slices through one kind of summary.
  struct SliceProfile {
    SliceProfile(const SequenceLayout& layout, ContextKind summary_kind);

    ContextKind summary_kind;
    std::vector<LayerProfile> layers;
    LayerProfile total;
    LayerProfile total_without_last;
    // Of the layers that a task holds at once unless it generates.
    PositionCost transient_cache_bytes;
  };

  const SliceProfile& GetProfile(const TaskExtent& task) const {
    return task.is_slice_closed ? closed_ : open_;
  }
  static LayerProfile BuildLayerProfile(const SequenceLayout& layout, ContextKind summary_kind,
                                        int layer);
  static double EstimateBytes(const LayerProfile& profile, const ContextSpan& span);
  double GetBytesPerToken(ContextKind kind) const;
  double SumInputCost(const TaskExtent& task, const PositionCost& cost) const;
  // Returns the operations of whole layers whose profiles sum to `profile`.
  LayerOperations CountWholeLayers(const TaskExtent& task, const LayerProfile& profile) const;

  SliceProfile open_;
  SliceProfile closed_;
  int prefix_token_count_;
  int halo_token_count_;
  bool allows_partial_blocks_;
  int window_row_count_;  // Of the whole blocks that a query with a window reads.
  double logit_operations_;
  double index_bytes_per_token_;
  double activation_bytes_per_token_;
  std::vector<TokenRange> seven_bit_ranges_;
};

// Returns the bytes of weights that one decode step reads, if each of its sessions selects experts
// uniformly at random.
double CountDecodeWeightBytes(const ModelShape& shape, int session_count = 1);

}  // namespace seqsplit
