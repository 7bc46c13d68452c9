#pragma once

// The part of the layer (see prelude.h) that AVX2 and AVX-VNNI share.

namespace seqsplit {
namespace {

SEQSPLIT_DEFINE_VECTORS(8);

SEQSPLIT_INLINE Floats MultiplyAdd(Floats left, Floats right, Floats addend) {
  return _mm256_fmadd_ps(left, right, addend);
}

SEQSPLIT_INLINE Floats Max(Floats left, Floats right) { return _mm256_max_ps(left, right); }

SEQSPLIT_INLINE Floats MaxMagnitude(Floats left, Floats right) {
  const __m256 signs = _mm256_set1_ps(-0.0F);
  return Max(_mm256_andnot_ps(signs, left), _mm256_andnot_ps(signs, right));
}

SEQSPLIT_INLINE void HideValue(Ints& value) { asm volatile("" : "+x"(value)); }

SEQSPLIT_INLINE void StoreLowBytes(Words words, int8_t* destination) {
  const __m256i bytes =
      _mm256_shuffle_epi8(reinterpret_cast<__m256i>(words), _mm256_set1_epi32(0x0c080400));
  _mm_storeu_si64(destination, _mm_unpacklo_epi32(_mm256_castsi256_si128(bytes),
                                                  _mm256_extracti128_si256(bytes, 1)));
}

SEQSPLIT_INLINE Floats LookUpLanes(Floats table, Words indices) {
  return _mm256_permutevar8x32_ps(table, reinterpret_cast<__m256i>(indices));
}

SEQSPLIT_INLINE Floats LookUp32(const float* table, Words indices) {
  Floats quarters[4];
  SEQSPLIT_UNROLL for (int quarter = 0; quarter < 4; ++quarter) {
    quarters[quarter] = _mm256_permutevar8x32_ps(_mm256_loadu_ps(table + 8 * quarter),
                                                 reinterpret_cast<__m256i>(indices));
  }
  const auto is_odd = reinterpret_cast<__m256>(indices << 28);
  return _mm256_blendv_ps(_mm256_blendv_ps(quarters[0], quarters[1], is_odd),
                          _mm256_blendv_ps(quarters[2], quarters[3], is_odd),
                          reinterpret_cast<__m256>(indices << 27));
}

SEQSPLIT_INLINE unsigned GetLaneMask(Ints comparison) {
  return _mm256_movemask_ps(reinterpret_cast<__m256>(comparison));
}

}  // namespace
}  // namespace seqsplit
