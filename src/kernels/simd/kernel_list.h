#pragma once

// Instantiates every algorithm over the layer that the including file has defined (see prelude.h).

#include "kernels/simd/attention_kernels.h"
#include "kernels/simd/block_kernels.h"
#include "kernels/simd/encoder_kernels.h"
#include "kernels/simd/level_kernels.h"
#include "kernels/simd/limit_kernels.h"
#include "kernels/simd/linear_kernels.h"
#include "kernels/simd/row_kernels.h"

namespace seqsplit {
namespace {

constexpr KernelTable kKernelList = {
    .code_offset = kCodeOffset,
    .segment_byte_count = kSumsIn16Bits ? sizeof(ShortSumSegment) : kSegmentCodeCount,
    .rotate_hadamard = RotateRow,
    .normalize_rms = NormalizeRow,
    .add_normalized_row = AddNormalizedValues,
    .exponentiate_row = ExponentiateValues,
    .apply_soft_cap = CapValues,
    .rotate_heads = RotateHeads,
    .quantize_row = QuantizeValues,
    .quantize_activations = QuantizeActivations,
    .measure_levels = MeasureLevels,
    .requantize_levels = RequantizeLevels,
    .write_block_rows = WriteBlockRows,
    .write_row_checksums = WriteRowChecksums,
    .write_value_terms = WriteValueTerms,
    .sum_words = ComputeWordSum,
    .multiply_panels = MultiplyPanels,
    .multiply_interleaved_panels = kSumsIn16Bits ? nullptr : MultiplyInterleavedPanels,
    .seven_bit_kernels = kSevenBitKernels,
    .fold_blocks = FoldBlocks,
    .compute_partials = ComputePartials,
    .fold_partials = FoldPartials,
    .normalize_layer = NormalizeLayerRow,
    .apply_gelu = ApplyGeluToRow,
    .attend_encoder_head = AttendEncoderHead,
    .run_peak_loop = RunPeakLoop,
    .read_memory = ReadMemory,
};

}  // namespace
}  // namespace seqsplit
