#pragma once

// The choice among the current instruction set's kernels for RowPrecision::kSevenBits. All give the
// same bits, so each process chooses for itself. Thread-safe.

#include <string_view>
#include <vector>

#include "kernels/thread_pool.h"

namespace seqsplit {

// The first is the default.
std::vector<std::string_view> ListSevenBitKernels();

// Applies to rows that are quantised from now on. `index` is one of ListSevenBitKernels.
void ForceSevenBitKernel(int index);

struct SevenBitChoice {
  std::string_view kernel_name;
  double speedup = 1;  // Of the product alone, against 8-bit rows.
};

// Times each kernel for about 50 ms and selects the fastest. All threads of `pool` run at once,
// because two threads of one core compete for the pipes that Winograd's product needs.
SevenBitChoice SelectFastestSevenBitKernel(ThreadPool& pool);

}  // namespace seqsplit
