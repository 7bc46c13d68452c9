#if defined(__aarch64__)

#include <arm_neon.h>

#include "kernels/simd/prelude.h"

#if defined(__clang__)
SEQSPLIT_BEGIN_TARGET("dotprod")
#else
SEQSPLIT_BEGIN_TARGET("arch=armv8.2-a+dotprod")
#endif

namespace seqsplit {
namespace {

SEQSPLIT_DEFINE_VECTORS(4);
constexpr int kTileRowCount = 5;
constexpr int kTileVectorCount = 4;
constexpr int kUnrolledStepCount = 1;
constexpr bool kSumsIn16Bits = false;
constexpr int kCodeOffset = 0;

SEQSPLIT_INLINE Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
  return vfmaq_f32(addend, left, right);
}

// vmaxq_f32 treats signed zeros and NaN differently from the other instruction sets.
SEQSPLIT_INLINE Floats Max(Floats left, Floats right) { return left > right ? left : right; }

SEQSPLIT_INLINE Floats MaxMagnitude(Floats left, Floats right) {
  return Max(vabsq_f32(left), vabsq_f32(right));
}

SEQSPLIT_INLINE void HideValue(Ints& value) { asm volatile("" : "+w"(value)); }

SEQSPLIT_INLINE void StoreLowBytes(Words words, int8_t* destination) {
  const uint16x4_t halves = vmovn_u32(words);
  const uint8x8_t bytes = vmovn_u16(vcombine_u16(halves, halves));
  std::memcpy(destination, &bytes, kLaneCount);
}

SEQSPLIT_INLINE Floats LookUpLanes(Floats table, Words indices) {
  indices %= kLaneCount;
  return Floats{table[indices[0]], table[indices[1]], table[indices[2]], table[indices[3]]};
}

SEQSPLIT_INLINE Floats LookUp32(const float* table, Words indices) {
  indices %= 32;
  return Floats{table[indices[0]], table[indices[1]], table[indices[2]], table[indices[3]]};
}

SEQSPLIT_INLINE unsigned GetLaneMask(Ints comparison) {
  return vaddvq_s32(comparison & Ints{1, 2, 4, 8});
}

SEQSPLIT_INLINE Ints AddSignedProducts(Ints sums, Ints left, Ints right) {
  return vdotq_s32(sums, vreinterpretq_s8_s32(left), vreinterpretq_s8_s32(right));
}

SEQSPLIT_INLINE Ints AddUnsignedProducts(Ints sums, Ints left, Ints right) {
  return AddSignedProducts(sums, left, right);
}

}  // namespace
}  // namespace seqsplit

#include "kernels/simd/seven_bit_plain_tiles.h"

namespace seqsplit {
constexpr SevenBitKernel kSevenBitKernels[] = {BuildSevenBitKernel<PlainTiles>("plain")};
}  // namespace seqsplit

#include "kernels/simd/kernel_list.h"

SEQSPLIT_END_TARGET

constinit const seqsplit::KernelTable seqsplit::kArmDotKernels = kKernelList;

#endif
