#include "kernels/kv_block.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "kernels/checksum.h"
#include "kernels/kernel_table.h"
#include "kernels/layouts.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

// Returns the address of the first component of `row`. Components are kStepDepth bytes apart within
// a panel.
int8_t* FindValueRow(const KvBlockLayout& layout, int row, int panel) {
  return layout.values + panel * kValuePanelByteCount + GetPanelOffset(0, GetValueDepth(row));
}

// Returns what the codes of `source` add to SumWords of a block when they are its row `row`.
uint32_t SumRowCodes(const QuantizedKvRow& source, int head_size, int row) {
  uint32_t key_sum = 0;
  uint32_t value_sum = 0;
  for (int begin = 0; begin < head_size; begin += kPanelWidth) {
    uint32_t key_words[kPanelWidth / kStepDepth];
    std::memcpy(key_words, source.key_codes + begin, sizeof(key_words));
    for (const uint32_t word : key_words) key_sum += word;
    const int8_t* value_codes = source.value_codes + begin;
    uint16_t panel_sum = 0;
    for (int index = 0; index < kPanelWidth; ++index) {
      panel_sum += static_cast<uint8_t>(value_codes[index]);
    }
    value_sum += panel_sum;
  }
  return key_sum + (value_sum << 8 * (GetValueDepth(row) % kStepDepth));
}

// Writes the rest of a row whose codes and offset correction are written. The codes add
// `code_word_sum` to SumWords of the block.
void WriteScales(KvBlockHeader& header, int row, const QuantizedKvRow& source, float logit_bias,
                 uint32_t code_word_sum) {
  header.keys.scales[row] = source.key_scale;
  header.value_scales[row] = source.value_scale;
  GetKernelTable().write_value_terms(source.value_scale, logit_bias, row, header);
  uint32_t sum = code_word_sum + header.keys.offset_corrections[row];
  for (const float field : {source.key_scale, source.value_scale, header.inverse_value_scales[row],
                            header.exponent_biases[row]}) {
    sum += std::bit_cast<uint32_t>(field);
  }
  header.row_checksums[row] = -sum;
}

void ReadKeyAndScales(const KvBlockLayout& layout, int head_size, int row,
                      QuantizedKvRow& destination) {
  destination.key_scale = layout.header->keys.scales[row];
  destination.value_scale = layout.header->value_scales[row];
  const int8_t* column = layout.keys + GetPanelOffset(row, 0);
#pragma GCC unroll 16
  for (int step = 0; step < head_size / kStepDepth; ++step) {
    std::memcpy(&destination.key_codes[step * kStepDepth], column + step * kStepByteCount,
                kStepDepth);
  }
}

}  // namespace

void KvRowViews::MarkRowUnused(int row) {
  static constexpr int8_t kZeroCodes[kMaxHeadSize] = {};
  key_codes[row] = value_codes[row] = kZeroCodes;
  key_scales[row] = value_scales[row] = 0;
  logit_biases[row] = kUnusedRowBias;
}

QuantizedKvRow KvRowViews::CopyRow(int row, int head_size) const {
  QuantizedKvRow result;
  result.key_scale = key_scales[row];
  result.value_scale = value_scales[row];
  std::memcpy(result.key_codes, key_codes[row], head_size);
  std::memcpy(result.value_codes, value_codes[row], head_size);
  return result;
}

size_t KvBlock::GetByteCount(int head_size) {
  return sizeof(KvBlockHeader) + 2 * kKvBlockRowCount * head_size;
}

void KvBlock::Clear() const {
  std::memset(data_, 0, GetByteCount(head_size_));
  KvBlockHeader& header = *KvBlockLayout(data_, head_size_).header;
  std::ranges::fill(header.exponent_biases, kMaskedLogit);
  std::ranges::fill(header.row_checksums, -std::bit_cast<uint32_t>(kMaskedLogit));
}

bool KvBlock::IsIntact() const { return SumWords(data_, GetByteCount(head_size_)) == 0; }

void KvBlock::WriteRow(int row, std::span<const float> key, std::span<const float> value,
                       float logit_bias) const {
  QuantizedKvRow quantized;
  quantized.key_scale = QuantizeRow(key, quantized.key_codes);
  quantized.value_scale = QuantizeRow(value, quantized.value_codes);
  WriteQuantizedRow(row, quantized, logit_bias);
}

void KvBlock::WriteQuantizedRow(int row, const QuantizedKvRow& source, float logit_bias) const {
  const KvBlockLayout layout(data_, head_size_);
  const std::span<const int8_t> key_codes(source.key_codes, head_size_);
  WritePanelColumn(key_codes, row, layout.keys);
  layout.header->keys.offset_corrections[row] = ComputeOffsetCorrection(key_codes);
  WriteScales(*layout.header, row, source, logit_bias, SumRowCodes(source, head_size_, row));
  for (int panel = 0; panel < head_size_ / kPanelWidth; ++panel) {
    int8_t* destination = FindValueRow(layout, row, panel);
#pragma GCC unroll 16
    for (int column = 0; column < kPanelWidth; ++column) {
      destination[column * kStepDepth] = source.value_codes[panel * kPanelWidth + column];
    }
  }
}

void KvBlock::ReadRow(int row, std::span<float> key, std::span<float> value) const {
  const QuantizedKvRow quantized = ReadQuantizedRow(row);
  for (int index = 0; index < head_size_; ++index) {
    key[index] = quantized.key_scale * quantized.key_codes[index];
    value[index] = quantized.value_scale * quantized.value_codes[index];
  }
}

QuantizedKvRow KvBlock::ReadQuantizedRow(int row) const {
  const KvBlockLayout layout(data_, head_size_);
  QuantizedKvRow result{};
  ReadKeyAndScales(layout, head_size_, row, result);
  for (int panel = 0; panel < head_size_ / kPanelWidth; ++panel) {
    const int8_t* source = FindValueRow(layout, row, panel);
#pragma GCC unroll 16
    for (int column = 0; column < kPanelWidth; ++column) {
      result.value_codes[panel * kPanelWidth + column] = source[column * kStepDepth];
    }
  }
  return result;
}

void KvBlock::WriteQuantizedRows(const QuantizedKvRows& source) const {
  KvRowViews views;
  for (int row = 0; row < kKvBlockRowCount; ++row) {
    views.key_codes[row] = source[row].key_codes;
    views.value_codes[row] = source[row].value_codes;
    views.key_scales[row] = source[row].key_scale;
    views.value_scales[row] = source[row].value_scale;
    views.logit_biases[row] = 0;
  }
  WriteQuantizedRows(views);
}

void KvBlock::WriteQuantizedRows(const KvRowViews& source) const {
  WriteTransientRows(source);
  GetKernelTable().write_row_checksums(source, head_size_, {data_, head_size_});
}

void KvBlock::WriteTransientRows(const KvRowViews& source) const {
  GetKernelTable().write_block_rows(source, head_size_, {data_, head_size_});
}

// A step of values interleaves kStepDepth rows, which the compiler separates with vector shuffles.
void KvBlock::ReadQuantizedRows(QuantizedKvRows& destination) const {
  const KvBlockLayout layout(data_, head_size_);
  for (int row = 0; row < kKvBlockRowCount; ++row) {
    ReadKeyAndScales(layout, head_size_, row, destination[row]);
  }
  for (int panel = 0; panel < head_size_ / kPanelWidth; ++panel) {
    for (int row = 0; row < kValueStepCount; ++row) {
      const int8_t* step = FindValueRow(layout, row, panel);
#pragma GCC ivdep
      for (int column = 0; column < kPanelWidth; ++column) {
#pragma GCC unroll 4
        for (int depth = 0; depth < kStepDepth; ++depth) {
          destination[row + depth * kValueStepCount].value_codes[panel * kPanelWidth + column] =
              step[column * kStepDepth + depth];
        }
      }
    }
  }
}

}  // namespace seqsplit
