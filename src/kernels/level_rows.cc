#include "kernels/level_rows.h"

#include "kernels/kernel_table.h"

namespace seqsplit {

void MeasureLevelRows(const LevelRows& input, float* magnitudes) {
  GetKernelTable().measure_levels(input, magnitudes);
}

void RequantizeLevelRows(const LevelRows& input, const float* magnitudes, QuantizedVectors keys,
                         QuantizedVectors values) {
  GetKernelTable().requantize_levels(input, magnitudes, keys, values);
}

}  // namespace seqsplit
