#if defined(__x86_64__)

#include <immintrin.h>

#include "kernels/simd/prelude.h"

SEQSPLIT_BEGIN_TARGET("avx2,fma,popcnt,avx512f,avx512bw,avx512dq,avx512vl,avx512vnni")

namespace seqsplit {
namespace {

SEQSPLIT_DEFINE_VECTORS(16);
constexpr int kTileRowCount = 6;
constexpr int kTileVectorCount = 4;
constexpr int kUnrolledStepCount = 1;
constexpr bool kSumsIn16Bits = false;
constexpr int kCodeOffset = kUnsignedCodeOffset;

SEQSPLIT_INLINE Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
  return _mm512_fmadd_ps(left, right, addend);
}

SEQSPLIT_INLINE Floats Max(Floats left, Floats right) {
  return _mm512_maskz_max_ps(0xffff, left, right);
}

SEQSPLIT_INLINE Floats MaxMagnitude(Floats left, Floats right) {
  constexpr int kGreaterMagnitudeWithoutSign = 0b1011;
  return _mm512_range_ps(left, right, kGreaterMagnitudeWithoutSign);
}

SEQSPLIT_INLINE void HideValue(Ints& value) { asm volatile("" : "+v"(value)); }

SEQSPLIT_INLINE void StoreLowBytes(Words words, int8_t* destination) {
  _mm_storeu_epi8(destination,
                  _mm512_maskz_cvtepi32_epi8(0xffff, reinterpret_cast<__m512i>(words)));
}

SEQSPLIT_INLINE Floats LookUpLanes(Floats table, Words indices) {
  return _mm512_maskz_permutexvar_ps(0xffff, reinterpret_cast<__m512i>(indices), table);
}

SEQSPLIT_INLINE Floats LookUp32(const float* table, Words indices) {
  return _mm512_permutex2var_ps(_mm512_loadu_ps(table), reinterpret_cast<__m512i>(indices),
                                _mm512_loadu_ps(table + 16));
}

SEQSPLIT_INLINE unsigned GetLaneMask(Ints comparison) {
  return _mm512_movepi32_mask(reinterpret_cast<__m512i>(comparison));
}

// With the intrinsic, g++ 12 copies each accumulator to another register around the instruction.
SEQSPLIT_INLINE Ints AddSignedProducts(Ints sums, Ints left, Ints right) {
  asm("vpdpbusd %2, %1, %0" : "+v"(sums) : "v"(left), "v"(right));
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

constinit const seqsplit::KernelTable seqsplit::kAvx512VnniKernels = kKernelList;

#endif
