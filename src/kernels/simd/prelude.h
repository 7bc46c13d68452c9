#pragma once

// Each target_*.cc file compiles the algorithms of this directory for one instruction set:
//
//   1. It includes this header, and with it every header that the algorithms use, so that shared
//      inline functions are compiled for the baseline processor.
//   2. SEQSPLIT_BEGIN_TARGET enables the instruction set for the functions that follow.
//   3. It defines the thin layer below, in an unnamed namespace.
//   4. It defines kSevenBitKernels from the tiles that suit it; see seven_bit_product.h.
//   5. It includes simd/kernel_list.h, whose functions also have internal linkage.
//
// The layer:
//   kLaneCount, Floats, Ints, Words   Vectors of float, int32_t and uint32_t.
//   kTileRowCount, kTileVectorCount   The accumulators that fit in registers.
//   kUnrolledStepCount                The steps in one iteration of a product loop: 1, 2 or 4.
//   kSumsIn16Bits                Selects the product of short_sums.h for linear layers.
//   kCodeOffset                       0 or kUnsignedCodeOffset.
//   MultiplyAdd(a, b, c)              a * b + c, rounded once.
//   Max(a, b)                         a > b ? a : b.
//   MaxMagnitude(a, b)                Max(|a|, |b|).
//   HideValue(v)                      Makes the compiler compute v, and forget what it is.
//   StoreLowBytes(words, destination) Stores the lowest byte of each lane.
//   LookUpLanes(vector, indices)      vector[index % kLaneCount] in each lane.
//   LookUp32(table, indices)          table[index % 32] in each lane.
//   GetLaneMask(comparison)           One bit for each true lane.
//   AddSignedProducts(sums, l, r)     Adds the four byte products of each lane, without saturation.
//                                     l has codes plus kCodeOffset; r has codes.
//   AddUnsignedProducts(sums, l, r)   The same for l in [0, 127], without an offset.

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <numbers>
#include <optional>
#include <span>
#include <type_traits>
#include <utility>

#include "base/integer_math.h"
#include "kernels/aligned_buffer.h"
#include "kernels/kernel_table.h"
#include "kernels/prefetch.h"
#include "kernels/row_operations.h"

#define SEQSPLIT_PRAGMA(text) _Pragma(#text)
// NOLINTBEGIN(bugprone-macro-parentheses): the argument is part of a pragma.
#if defined(__clang__)
#define SEQSPLIT_BEGIN_TARGET(features) \
  SEQSPLIT_PRAGMA(clang attribute push(__attribute__((target(features))), apply_to = function))
#define SEQSPLIT_END_TARGET SEQSPLIT_PRAGMA(clang attribute pop)
#else
#define SEQSPLIT_BEGIN_TARGET(features) \
  SEQSPLIT_PRAGMA(GCC push_options) SEQSPLIT_PRAGMA(GCC target(features))
#define SEQSPLIT_END_TARGET SEQSPLIT_PRAGMA(GCC pop_options)
#endif
// NOLINTEND(bugprone-macro-parentheses)

// Arrays of vectors stay in registers only if every loop over them is unrolled and inlined.
#define SEQSPLIT_UNROLL SEQSPLIT_PRAGMA(GCC unroll 16)
#define SEQSPLIT_INLINE [[gnu::always_inline]] inline

#define SEQSPLIT_DEFINE_VECTORS(lane_count)                  \
  constexpr int kLaneCount = (lane_count);                   \
  using Floats [[gnu::vector_size(4 * kLaneCount)]] = float; \
  using Ints [[gnu::vector_size(4 * kLaneCount)]] = int32_t; \
  using Words [[gnu::vector_size(4 * kLaneCount)]] = uint32_t
