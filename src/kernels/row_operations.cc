#include "kernels/row_operations.h"

#include "kernels/kernel_table.h"

namespace seqsplit {

void RotateHadamard(std::span<float> values) { GetKernelTable().rotate_hadamard(values); }

void NormalizeRms(std::span<float> values, std::span<const float> weights, float epsilon) {
  GetKernelTable().normalize_rms(values, weights.data(), epsilon);
}

void AddNormalizedRow(std::span<const float> values, std::span<const float> weights, float epsilon,
                      std::span<float> sums) {
  GetKernelTable().add_normalized_row(values, weights.data(), epsilon, sums.data());
}

void ApplySoftCap(std::span<float> values, float cap) {
  GetKernelTable().apply_soft_cap(values, cap);
}

float QuantizeRow(std::span<const float> values, std::span<int8_t> codes) {
  return GetKernelTable().quantize_row(values, /*code_offset=*/0, codes.data());
}

void ExponentiateRow(std::span<float> values) { GetKernelTable().exponentiate_row(values); }

}  // namespace seqsplit
