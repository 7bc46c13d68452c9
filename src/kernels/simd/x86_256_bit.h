#pragma once

// The part of the layer (see prelude.h) that AVX2 and AVX-VNNI share.

namespace seqsplit {
namespace {

SEQSPLIT_DEFINE_VECTORS(8);

SEQSPLIT_INLINE Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
  return _mm256_fmadd_ps(left, right, addend);
}

SEQSPLIT_INLINE Floats Max(Floats left, Floats right) { return _mm256_max_ps(left, right); }

SEQSPLIT_INLINE void HideValue(Ints& value) { asm volatile("" : "+x"(value)); }

SEQSPLIT_INLINE unsigned GetLaneMask(Ints comparison) {
  return _mm256_movemask_ps(reinterpret_cast<__m256>(comparison));
}

}  // namespace
}  // namespace seqsplit
