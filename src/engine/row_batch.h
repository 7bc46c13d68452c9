#pragma once

// What the operations on a batch of rows share. The functions may be called from a task of `pool`.

#include <algorithm>
#include <span>

#include "base/integer_math.h"
#include "base/token_id.h"
#include "kernels/aligned_buffer.h"
#include "kernels/matrix_view.h"
#include "kernels/row_operations.h"
#include "kernels/row_precision.h"
#include "kernels/thread_pool.h"

namespace seqsplit {

class KvCache;

// Where a row of a batch belongs.
struct RowOrigin {
  KvCache* cache = nullptr;
  int position = 0;
  TokenId token_id = 0;
  RowPrecision precision = RowPrecision::kEightBits;
  int rope_position = position;  // It differs only in a TokenTree.
};

// Consecutive rows of a batch.
struct BatchRows {
  std::span<const RowOrigin> origins;
  MatrixView<float> hidden;  // [row][hidden_size]
  MatrixView<float> qkv;     // [row][query_size + 2 * kv_size] of the current layer, then padding.
  MatrixView<float> embeddings;  // [row][hidden_size] with per-layer inputs; otherwise no columns.

  int GetCount() const { return hidden.row_count; }
  BatchRows Slice(int first_row, int count) const {
    return {origins.subspan(first_row, count), hidden.SliceRows(first_row, count),
            qkv.SliceRows(first_row, count), embeddings.SliceRows(first_row, count)};
  }
};

// Returns an uninitialised matrix in `buffer`.
inline MatrixView<float> ResetMatrix(AlignedBuffer<float>& buffer, int row_count,
                                     int column_count) {
  buffer.Reset(static_cast<size_t>(row_count) * column_count);
  return {buffer.data(), row_count, column_count};
}

template <typename Function>
void ApplyToRows(ThreadPool& pool, int row_count, const Function& function) {
  constexpr int kTaskRowCount = 16;
  pool.ParallelFor(DivideRoundingUp(row_count, kTaskRowCount), [&](int task) {
    const int end = std::min(row_count, (task + 1) * kTaskRowCount);
    for (int row = task * kTaskRowCount; row < end; ++row) function(row);
  });
}

// The RMS normalisation of a branch's output. Without weights there is none.
struct OutputNorm {
  std::span<const float> weights;
  float epsilon = 0;
};

// Adds the normalised output of a residual branch to `sums`, and returns the result of
// compute(output, accumulate), which adds the branch to `output` or overwrites it.
template <typename Compute>
bool AddBranch(ThreadPool& pool, const OutputNorm& norm, AlignedBuffer<float>& scratch,
               MatrixView<float> sums, const Compute& compute) {
  if (norm.weights.empty()) return compute(sums, /*accumulate=*/true);
  const MatrixView<float> output = ResetMatrix(scratch, sums.row_count, sums.column_count);
  const bool result = compute(output, /*accumulate=*/false);
  ApplyToRows(pool, sums.row_count, [&](int row) {
    AddNormalizedRow(output.GetRow(row), norm.weights, norm.epsilon, sums.GetRow(row));
  });
  return result;
}

}  // namespace seqsplit
