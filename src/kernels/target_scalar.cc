// The plain twin of the other instruction sets: vectors of one lane, and no intrinsics.

#include "kernels/simd/prelude.h"

namespace seqsplit {
namespace {

SEQSPLIT_DEFINE_VECTORS(1);
constexpr int kTileRowCount = 2;
constexpr int kTileVectorCount = 2;
constexpr int kUnrolledStepCount = 1;
constexpr bool kSumsIn16Bits = false;
constexpr int kCodeOffset = 0;

SEQSPLIT_INLINE Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
  return Floats{std::fma(left[0], right[0], addend[0])};
}

SEQSPLIT_INLINE Floats Max(Floats left, Floats right) { return left[0] > right[0] ? left : right; }

SEQSPLIT_INLINE Floats MaxMagnitude(Floats left, Floats right) {
  return Max(Floats{std::abs(left[0])}, Floats{std::abs(right[0])});
}

SEQSPLIT_INLINE void HideValue(Ints& value) {
  int32_t lane = value[0];
  asm volatile("" : "+r"(lane));
  value = Ints{lane};
}

SEQSPLIT_INLINE void StoreLowBytes(Words words, int8_t* destination) {
  *destination = static_cast<int8_t>(words[0]);
}

SEQSPLIT_INLINE Floats LookUpLanes(Floats table, Words /*indices*/) { return table; }

SEQSPLIT_INLINE Floats LookUp32(const float* table, Words indices) {
  return Floats{table[indices[0] % 32]};
}

SEQSPLIT_INLINE unsigned GetLaneMask(Ints comparison) { return comparison[0] & 1; }

SEQSPLIT_INLINE Ints AddSignedProducts(Ints sums, Ints left, Ints right) {
  int32_t sum = sums[0];
  SEQSPLIT_UNROLL for (int shift = 0; shift < 32; shift += 8) {
    sum += static_cast<int8_t>(left[0] >> shift) * static_cast<int8_t>(right[0] >> shift);
  }
  return Ints{sum};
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

constinit const seqsplit::KernelTable seqsplit::kScalarKernels = kKernelList;
