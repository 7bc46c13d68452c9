#pragma once

// The operations of a BERT sentence encoder besides its linear layers. All run on the calling
// thread, are thread-safe and give the same bits on every machine.

#include <span>

#include "kernels/matrix_view.h"

namespace seqsplit {

inline constexpr int kMaxEncoderRowCount = 512;
inline constexpr int kMaxEncoderHeadSize = 64;

// values[i] = (values[i] - mean) / sqrt(variance + epsilon) * weights[i] + biases[i]. The size is a
// multiple of 64.
void NormalizeLayer(std::span<float> values, std::span<const float> weights,
                    std::span<const float> biases, float epsilon);

// values[i] = GELU(values[i]), with an error below 5e-4. The size is a multiple of 64.
void ApplyGelu(std::span<float> values);

// One attention head of one sequence. All four have the same shape: 1 to kMaxEncoderRowCount rows,
// and a multiple of 8 columns up to kMaxEncoderHeadSize.
struct EncoderHead {
  MatrixView<const float> queries;
  MatrixView<const float> keys;
  MatrixView<const float> values;
  MatrixView<float> output;
};

// output = softmax(queries x keys^T / sqrt(column_count)) x values, without a mask.
void AttendBidirectionally(const EncoderHead& head);

}  // namespace seqsplit
