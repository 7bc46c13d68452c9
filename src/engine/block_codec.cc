#include "engine/block_codec.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "engine/gaussian_quantizer.h"
#include "kernels/portable_math.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

static_assert(kBlockTokenCount == kKvBlockRowCount);

// A key followed by a value.
class FloatRow {
 public:
  void SetHeadSize(int head_size) { head_size_ = head_size; }
  std::span<float> GetKey() { return {values_.data(), head_size_}; }
  std::span<float> GetValue() { return {values_.data() + head_size_, head_size_}; }
  std::span<float> GetBoth() { return {values_.data(), 2 * head_size_}; }

  void Dequantize(const QuantizedKvRow& row, int head_size) {
    head_size_ = head_size;
    for (int index = 0; index < head_size; ++index) {
      values_[index] = row.key_scale * row.key_codes[index];
      values_[head_size + index] = row.value_scale * row.value_codes[index];
    }
  }

 private:
  alignas(64) std::array<float, 2 * kMaxHeadSize> values_;
  size_t head_size_;
};

QuantizedKvRow ComputeMean(std::span<FloatRow> rows) {
  FloatRow mean = rows.front();
  const std::span<float> sums = mean.GetBoth();
  for (FloatRow& row : rows.subspan(1)) {
    std::ranges::transform(sums, row.GetBoth(), sums.begin(), std::plus());
  }
  for (float& sum : sums) sum *= 1.0F / rows.size();
  QuantizedKvRow quantized;
  quantized.key_scale = QuantizeRow(mean.GetKey(), {quantized.key_codes, sums.size() / 2});
  quantized.value_scale = QuantizeRow(mean.GetValue(), {quantized.value_codes, sums.size() / 2});
  return quantized;
}

void EncodeSegment(std::span<FloatRow> rows, int row_bit_count, int head_size, char*& output) {
  const QuantizedKvRow quantized_mean = ComputeMean(rows);
  EncodeCacheRow(quantized_mean, head_size, output);
  if (row_bit_count == 0) return;
  const GaussianQuantizer& quantizer = GaussianQuantizer::Get(row_bit_count);
  FloatRow mean;
  mean.Dequantize(quantized_mean, head_size);
  for (FloatRow& row : rows) {
    std::ranges::transform(row.GetBoth(), mean.GetBoth(), row.GetBoth().begin(), std::minus());
    quantizer.EncodeRow(row.GetKey(), output);
    quantizer.EncodeRow(row.GetValue(), output);
  }
}

// Decodes `row_count` cache rows, each of which represents `token_count` tokens.
bool DecodeCacheRows(const char* input, int head_size, int token_count, const KvBlock& block,
                     int first_row) {
  const auto logit_bias = token_count == 1 ? 0.0F : static_cast<float>(ComputeLog(token_count));
  for (int index = 0; index < kBlockTokenCount / token_count; ++index) {
    QuantizedKvRow row;
    if (!DecodeCacheRow(input, head_size, row)) return false;
    block.WriteQuantizedRow(first_row + index, row, logit_bias);
  }
  return true;
}

bool DecodeDifferences(const char* input, const BlockEncoding& encoding, int head_size,
                       const KvBlock& block) {
  const GaussianQuantizer& quantizer = GaussianQuantizer::Get(encoding.row_bit_count);
  FloatRow mean;
  FloatRow row;
  row.SetHeadSize(head_size);
  for (int index = 0; index < kBlockTokenCount; ++index) {
    if (index % encoding.segment_token_count == 0) {
      QuantizedKvRow quantized_mean;
      if (!DecodeCacheRow(input, head_size, quantized_mean)) return false;
      mean.Dequantize(quantized_mean, head_size);
    }
    if (!quantizer.DecodeRow(input, mean.GetKey(), row.GetKey()) ||
        !quantizer.DecodeRow(input, mean.GetValue(), row.GetValue())) {
      return false;
    }
    block.WriteRow(index, row.GetKey(), row.GetValue());
  }
  return true;
}

void EncodeCacheVector(float scale, const int8_t* codes, int head_size, char*& output) {
  std::memcpy(output, &scale, sizeof(scale));
  std::memcpy(output + sizeof(scale), codes, head_size);
  output += sizeof(scale) + head_size;
}

bool DecodeCacheVector(const char*& input, int head_size, float& scale, int8_t* codes) {
  std::memcpy(&scale, input, sizeof(scale));
  std::memcpy(codes, input + sizeof(scale), head_size);
  input += sizeof(scale) + head_size;
  return IsValidScale(scale) && std::memchr(codes, INT8_MIN, head_size) == nullptr;
}

}  // namespace

void EncodeCacheRow(const QuantizedKvRow& row, int head_size, char*& output) {
  EncodeCacheVector(row.key_scale, row.key_codes, head_size, output);
  EncodeCacheVector(row.value_scale, row.value_codes, head_size, output);
}

bool DecodeCacheRow(const char*& input, int head_size, QuantizedKvRow& row) {
  return DecodeCacheVector(input, head_size, row.key_scale, row.key_codes) &&
         DecodeCacheVector(input, head_size, row.value_scale, row.value_codes);
}

void EncodeBlock(const KvBlock& block, const BlockEncoding& encoding, int head_size, char* output) {
  if (encoding.role == BlockEncoding::Role::kAbsent) return;
  if (encoding.row_bit_count == kCacheBitCount) {
    for (int row = 0; row < kBlockTokenCount; ++row) {
      EncodeCacheRow(block.ReadQuantizedRow(row), head_size, output);
    }
    return;
  }
  std::array<FloatRow, kBlockTokenCount> storage;
  const std::span<FloatRow> rows(storage.data(), encoding.segment_token_count);
  for (int first_row = 0; first_row < kBlockTokenCount; first_row += encoding.segment_token_count) {
    for (int index = 0; index < encoding.segment_token_count; ++index) {
      rows[index].Dequantize(block.ReadQuantizedRow(first_row + index), head_size);
    }
    EncodeSegment(rows, encoding.row_bit_count, head_size, output);
  }
}

bool DecodeBlock(const char* input, const BlockEncoding& encoding, int head_size,
                 const KvBlock& block, int first_row) {
  if (encoding.row_bit_count == kCacheBitCount) {
    return DecodeCacheRows(input, head_size, 1, block, first_row);
  }
  if (encoding.row_bit_count == 0) {
    return DecodeCacheRows(input, head_size, encoding.segment_token_count, block, first_row);
  }
  return DecodeDifferences(input, encoding, head_size, block);
}

}  // namespace seqsplit
