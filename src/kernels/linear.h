#pragma once

// Linear layers in int8. An output row depends only on its input row and its precision, never on
// the batch, the thread count or the instruction set. These functions may be called inside a task
// of `pool`, so a caller may split rows between threads itself. Shapes must agree.
//
// The products return whether the weights passed their checksums after they were used.

#include <cstdint>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "kernels/activation.h"
#include "kernels/aligned_buffer.h"
#include "kernels/matrix_view.h"
#include "kernels/packed_matrix.h"
#include "kernels/row_precision.h"
#include "kernels/thread_pool.h"

namespace seqsplit {

// Returns whether the current instruction set supports ThreadPool::SetInterleaving.
bool CanInterleaveProducts();

struct QuantizeOptions {
  // If not empty, NormalizeRms is applied first, with these weights.
  std::span<const float> norm_weights;
  float norm_epsilon = 0;
  // True if the input is already in the basis of RotateHadamard, as attention over rotated values.
  bool is_rotated = false;
};

// Rows of codes in segments (see layouts.h), in the form that the current instruction set
// multiplies.
struct ActivationCodes {
  int8_t* data = nullptr;
  int row_count = 0;
  size_t row_stride = 0;
  size_t segment_stride = 0;

  int8_t* GetSegment(int row, int segment) const {
    return data + row * row_stride + segment * segment_stride;
  }
  ActivationCodes SliceRows(int first_row, int count) const {
    return {GetSegment(first_row, 0), count, row_stride, segment_stride};
  }
};

struct SevenBitKernel;

// The input of a linear layer: rotated int8 rows with one scale each. Reuse one to reuse its
// memory. Any number of threads may read it.
class QuantizedActivations {
 public:
  // Sets the precision of each row for all later calls of Quantize, one of which must precede the
  // next product. Rows past the end of `precisions` have 8 bits.
  void SetPrecisions(std::vector<RowPrecision> precisions) { precisions_ = std::move(precisions); }

  // Replaces the contents. input.column_count is a multiple of 64.
  void Quantize(ThreadPool& pool, MatrixView<const float> input,
                const QuantizeOptions& options = {});

  // Replaces the contents with copies of the `rows` of `source`, another object that is not empty,
  // and takes their precisions.
  void GatherRows(const QuantizedActivations& source, std::span<const int> rows) {
    const size_t row_stride = source.codes_view_.row_stride;
    const auto segment_count =
        static_cast<int>(source.codes_.size() / source.codes_view_.segment_stride);
    codes_.Reset(segment_count * rows.size() * row_stride);
    scales_.Reset(rows.size());
    row_terms_.Reset(rows.size());
    precisions_.resize(rows.size());
    seven_bit_kernel_ = source.seven_bit_kernel_;
    codes_view_ = {codes_.data(), static_cast<int>(rows.size()), row_stride,
                   rows.size() * row_stride};
    for (int row = 0; row < codes_view_.row_count; ++row) {
      scales_[row] = source.scales_[rows[row]];
      row_terms_[row] = source.row_terms_[rows[row]];
      precisions_[row] = source.GetPrecision(rows[row]);
      for (int segment = 0; segment < segment_count; ++segment) {
        std::memcpy(codes_view_.GetSegment(row, segment),
                    source.codes_view_.GetSegment(rows[row], segment), row_stride);
      }
    }
  }

  const ActivationCodes& GetCodes() const { return codes_view_; }
  size_t GetByteCount() const { return codes_.size() + scales_.size() * sizeof(float); }
  std::span<const float> GetScales() const { return scales_; }
  std::span<const int32_t> GetRowTerms() const { return row_terms_; }
  RowPrecision GetPrecision(int row) const {
    return row < std::ssize(precisions_) ? precisions_[row] : RowPrecision::kEightBits;
  }
  // Returns the kernel that prepared the 7-bit rows. If it is null, there are none.
  const SevenBitKernel* GetSevenBitKernel() const { return seven_bit_kernel_; }

 private:
  AlignedBuffer<int8_t> codes_;
  AlignedBuffer<float> scales_;
  AlignedBuffer<int32_t> row_terms_;
  ActivationCodes codes_view_;
  std::vector<RowPrecision> precisions_;
  const SevenBitKernel* seven_bit_kernel_ = nullptr;
};

struct LinearOptions {
  // Empty, or one value for each output.
  std::span<const float> bias;
  float multiplier = 1;
  // True adds the result to `output`, as for a residual connection. False overwrites it.
  bool accumulate = false;
};

// output = (or +=) multiplier * (input x weights^T + bias).
bool MultiplyLinear(ThreadPool& pool, const QuantizedActivations& input,
                    const PackedMatrix& weights, MatrixView<float> output,
                    const LinearOptions& options = {});

// output = activation(input x gate^T) * (input x up^T). `gate` and `up` have the same shape.
bool MultiplyGated(ThreadPool& pool, const QuantizedActivations& input, const PackedMatrix& gate,
                   const PackedMatrix& up, MatrixView<float> output,
                   Activation activation = Activation::kSilu);

}  // namespace seqsplit
