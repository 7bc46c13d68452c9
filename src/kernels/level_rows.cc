#include "kernels/level_rows.h"

#include "kernels/kernel_table.h"

namespace seqsplit {

void RequantizeLevelRows(const LevelRows& input, std::span<QuantizedKvRow> rows) {
  GetKernelTable().requantize_levels(input, rows);
}

}  // namespace seqsplit
