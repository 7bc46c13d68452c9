#if defined(__x86_64__)

#include <immintrin.h>

#include "kernels/simd/prelude.h"

SEQSPLIT_BEGIN_TARGET("avx2,fma,popcnt")

#include "kernels/simd/x86_256_bit.h"

namespace seqsplit {
namespace {

constexpr int kTileRowCount = 4;
constexpr int kTileVectorCount = 2;
constexpr int kUnrolledStepCount = 4;
constexpr bool kSumsIn16Bits = true;
constexpr int kCodeOffset = 0;

// The 16-bit sums of vpmaddubsw cannot saturate: a pair of products is at most 2 * 127 * 127, or
// 255 * 128 for the operands of short_sums.h.
SEQSPLIT_INLINE Ints AddUnsignedProducts(Ints sums, Ints left, Ints right) {
  const __m256i pairs =
      _mm256_maddubs_epi16(reinterpret_cast<__m256i>(left), reinterpret_cast<__m256i>(right));
  const __m256i quads = _mm256_madd_epi16(pairs, _mm256_set1_epi16(1));
  // As assembly, so that the compiler neither reassociates the sums nor copies them.
  asm("vpaddd %1, %0, %0" : "+x"(sums) : "x"(quads));
  return sums;
}

// Moves the sign of `right` to `left`. The absolute value is shared by the rows of a tile.
SEQSPLIT_INLINE Ints AddSignedProducts(Ints sums, Ints left, Ints right) {
  const auto right_bytes = reinterpret_cast<__m256i>(right);
  return AddUnsignedProducts(
      sums, reinterpret_cast<Ints>(_mm256_abs_epi8(right_bytes)),
      reinterpret_cast<Ints>(_mm256_sign_epi8(reinterpret_cast<__m256i>(left), right_bytes)));
}

}  // namespace
}  // namespace seqsplit

#include "kernels/simd/short_sums.h"
// The algorithms use the specialisation above.
#include "kernels/simd/seven_bit_short_sum_tiles.h"

namespace seqsplit {
constexpr SevenBitKernel kSevenBitKernels[] = {BuildSevenBitKernel<ShortSumTiles>("short-sums")};
}  // namespace seqsplit

#include "kernels/simd/kernel_list.h"

SEQSPLIT_END_TARGET

constinit const seqsplit::KernelTable seqsplit::kAvx2Kernels = kKernelList;

#endif
