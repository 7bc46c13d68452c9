#include "kernels/encoder_operations.h"

#include "kernels/kernel_table.h"

namespace seqsplit {

void NormalizeLayer(std::span<float> values, std::span<const float> weights,
                    std::span<const float> biases, float epsilon) {
  GetKernelTable().normalize_layer(values, weights.data(), biases.data(), epsilon);
}

void ApplyGelu(std::span<float> values) { GetKernelTable().apply_gelu(values); }

void AttendBidirectionally(const EncoderHead& head) { GetKernelTable().attend_encoder_head(head); }

}  // namespace seqsplit
