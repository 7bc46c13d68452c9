#include "kernels/checksum.h"

#include "kernels/kernel_table.h"

namespace seqsplit {

uint32_t SumWords(const void* data, size_t byte_count) {
  return GetKernelTable().sum_words(data, byte_count);
}

}  // namespace seqsplit
