#if defined(__x86_64__)

#include <immintrin.h>

#include "kernels/simd/prelude.h"

SEQSPLIT_BEGIN_TARGET("avx2,fma,popcnt,avxvnni")

#include "kernels/simd/x86_256_bit.h"

namespace seqsplit {
namespace {

constexpr int kTileRowCount = 6;
constexpr int kTileVectorCount = 2;
constexpr int kUnrolledStepCount = 4;
constexpr bool kSumsIn16Bits = false;
constexpr int kCodeOffset = kUnsignedCodeOffset;

// With the intrinsic, g++ 12 copies each accumulator to another register around the instruction.
SEQSPLIT_INLINE Ints AddSignedProducts(Ints sums, Ints left, Ints right) {
  asm("%{vex%} vpdpbusd %2, %1, %0" : "+x"(sums) : "x"(left), "x"(right));
  return sums;
}

SEQSPLIT_INLINE Ints AddUnsignedProducts(Ints sums, Ints left, Ints right) {
  return AddSignedProducts(sums, left, right);
}

}  // namespace
}  // namespace seqsplit

#include "kernels/simd/seven_bit_winograd_tiles.h"

namespace seqsplit {
constexpr SevenBitKernel kSevenBitKernels[] = {BuildSevenBitKernel<WinogradTiles>("winograd"),
                                               BuildSevenBitKernel<PlainTiles>("plain")};
}  // namespace seqsplit

#include "kernels/simd/kernel_list.h"

SEQSPLIT_END_TARGET

constinit const seqsplit::KernelTable seqsplit::kAvxVnniKernels = kKernelList;

#endif
