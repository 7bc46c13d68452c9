#include "kernels/level_rows.h"

#include "kernels/kernel_table.h"

namespace seqsplit {

void RequantizeLevelRows(const LevelRows& input, QuantizedVectors keys, QuantizedVectors values) {
  GetKernelTable().requantize_levels(input, keys, values);
}

}  // namespace seqsplit
