#include "engine/block_codec.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <utility>
#include <vector>

#include "engine/gaussian_quantizer.h"
#include "engine/row_clusters.h"
#include "kernels/checksum.h"
#include "kernels/portable_math.h"
#include "kernels/row_operations.h"

namespace seqsplit {
namespace {

static_assert(kBlockTokenCount == kKvBlockRowCount);

// Of a mean of `row_count` rows, from 1 to kBlockTokenCount.
float GetLogitBias(int row_count) {
  static const auto kBiases = [] {
    std::array<float, kBlockTokenCount> biases;
    for (int index = 0; index < kBlockTokenCount; ++index) {
      biases[index] = static_cast<float>(ComputeLog(index + 1));
    }
    return biases;
  }();
  return kBiases[row_count - 1];
}

// A constant head size lets the compiler unroll and vectorise the loops over a row.
template <int kHeadSize>
class BlockCodec {
 public:
  static void EncodeCacheRow(const QuantizedKvRow& row, char*& output) {
    EncodeCacheVector(row.key_scale, row.key_codes, output);
    EncodeCacheVector(row.value_scale, row.value_codes, output);
  }

  static bool DecodeCacheRow(const char*& input, QuantizedKvRow& row) {
    return DecodeCacheVector(input, row.key_scale, row.key_codes) &&
           DecodeCacheVector(input, row.value_scale, row.value_codes);
  }

  static void EncodeBlock(const KvBlock& block, const BlockEncoding& encoding, char* output,
                          int first_row) {
    QuantizedKvRows rows;
    block.ReadQuantizedRows(rows);
    const auto own_rows = std::span(rows).subspan(first_row, encoding.token_count);
    if (encoding.row_bit_count == kCacheBitCount) {
      for (const QuantizedKvRow& row : own_rows) EncodeCacheRow(row, output);
      return;
    }
    if (encoding.HasClusters()) return EncodeClusters(rows, encoding, output);
    for (int first = 0; first < encoding.token_count; first += encoding.segment_token_count) {
      const auto segment = own_rows.subspan(
          first, std::min(encoding.segment_token_count, encoding.token_count - first));
      const QuantizedKvRow mean = ComputeMean(segment);
      EncodeCacheRow(mean, output);
      if (encoding.row_bit_count != 0) {
        EncodeDifferences(segment, Dequantize(mean), encoding.row_bit_count, output);
      }
    }
  }

  static bool DecodeRows(const char* input, const BlockEncoding& encoding,
                         std::span<QuantizedKvRow> rows, float* logit_biases) {
    if (encoding.HasClusters()) {
      for (size_t index = 0; index < rows.size(); ++index) {
        const auto size = static_cast<uint8_t>(input[index]);
        if (size == 0 || size > kBlockTokenCount) return false;
        logit_biases[index] = GetLogitBias(size);
      }
      input += CountClusterSizeBytes(encoding);
      return DecodeSegment(input, encoding.row_bit_count, rows);
    }
    if (encoding.HasQuantizedRows()) {
      for (size_t first = 0; first < rows.size(); first += encoding.segment_token_count) {
        const size_t row_count =
            std::min<size_t>(encoding.segment_token_count, rows.size() - first);
        if (!DecodeSegment(input, encoding.row_bit_count, rows.subspan(first, row_count)))
          return false;
      }
      return true;
    }
    if (encoding.row_bit_count == 0)
      std::fill_n(logit_biases, rows.size(), GetLogitBias(encoding.segment_token_count));
    return std::ranges::all_of(rows,
                               [&](QuantizedKvRow& row) { return DecodeCacheRow(input, row); });
  }

 private:
  struct alignas(64) FloatRow {
    std::array<float, kHeadSize> key;
    std::array<float, kHeadSize> value;
  };

  static void EncodeCacheVector(float scale, const int8_t* codes, char*& output) {
    std::memcpy(output, &scale, sizeof(scale));
    std::memcpy(output + sizeof(scale), codes, kHeadSize);
    output += sizeof(scale) + kHeadSize;
  }

  static bool DecodeCacheVector(const char*& input, float& scale, int8_t* codes) {
    std::memcpy(&scale, input, sizeof(scale));
    std::memcpy(codes, input + sizeof(scale), kHeadSize);
    input += sizeof(scale) + kHeadSize;
    return IsValidScale(scale) && std::memchr(input - kHeadSize, INT8_MIN, kHeadSize) == nullptr;
  }

  static FloatRow Dequantize(const QuantizedKvRow& row) {
    FloatRow result;
    for (int index = 0; index < kHeadSize; ++index) {
      result.key[index] = row.key_scale * row.key_codes[index];
      result.value[index] = row.value_scale * row.value_codes[index];
    }
    return result;
  }

  static void Quantize(const FloatRow& row, QuantizedKvRow& result) {
    result.key_scale = QuantizeRow(row.key, result.key_codes);
    result.value_scale = QuantizeRow(row.value, result.value_codes);
  }

  static QuantizedKvRow ComputeMean(std::span<const QuantizedKvRow> segment) {
    FloatRow mean = {};
    for (const QuantizedKvRow& row : segment) {
      const float key_scale = row.key_scale / segment.size();
      const float value_scale = row.value_scale / segment.size();
      for (int index = 0; index < kHeadSize; ++index) {
        mean.key[index] += key_scale * row.key_codes[index];
        mean.value[index] += value_scale * row.value_codes[index];
      }
    }
    QuantizedKvRow result;
    Quantize(mean, result);
    return result;
  }

  static void EncodeDifferences(std::span<const QuantizedKvRow> segment, const FloatRow& mean,
                                int bit_count, char*& output) {
    const GaussianQuantizer& quantizer = GaussianQuantizer::Get(bit_count);
    for (const QuantizedKvRow& row : segment) {
      FloatRow difference = Dequantize(row);
      for (int index = 0; index < kHeadSize; ++index) {
        difference.key[index] -= mean.key[index];
        difference.value[index] -= mean.value[index];
      }
      quantizer.EncodeRow(difference.key, output);
      quantizer.EncodeRow(difference.value, output);
    }
  }

  static void EncodeClusters(QuantizedKvRows& rows, const BlockEncoding& encoding, char* output) {
    const std::vector<int> sizes = ClusterRows(rows, kHeadSize, encoding.GetRowCount());
    std::fill_n(output, CountClusterSizeBytes(encoding), 0);
    std::ranges::copy(sizes, output);
    output += CountClusterSizeBytes(encoding);
    const QuantizedKvRow quantized_mean = ComputeMean(rows);
    EncodeCacheRow(quantized_mean, output);
    const FloatRow mean = Dequantize(quantized_mean);
    int first = 0;
    for (const int size : sizes) {
      const QuantizedKvRow cluster_mean = ComputeMean(std::span(rows).subspan(first, size));
      EncodeDifferences({&cluster_mean, 1}, mean, encoding.row_bit_count, output);
      first += size;
    }
  }

  // Reads a mean, and each row's difference from it.
  static bool DecodeSegment(const char*& input, int bit_count, std::span<QuantizedKvRow> rows) {
    QuantizedKvRow quantized_mean;
    if (!DecodeCacheRow(input, quantized_mean)) return false;
    const FloatRow mean = Dequantize(quantized_mean);
    return GaussianQuantizer::Get(bit_count).DecodeRows(input, kHeadSize,
                                                        {mean.key.data(), mean.value.data()}, rows);
  }
};

template <int kHeadSize = kMinHeadSize, typename Function>
auto SelectCodec(int head_size, const Function& function) {
  if constexpr (kHeadSize < kMaxHeadSize) {
    if (head_size > kHeadSize) return SelectCodec<2 * kHeadSize>(head_size, function);
  }
  return function(BlockCodec<kHeadSize>());
}

}  // namespace

void EncodeCacheRow(const QuantizedKvRow& row, int head_size, char*& output) {
  SelectCodec(head_size, [&](auto codec) { codec.EncodeCacheRow(row, output); });
}

bool DecodeCacheRow(const char*& input, int head_size, QuantizedKvRow& row) {
  return SelectCodec(head_size, [&](auto codec) { return codec.DecodeCacheRow(input, row); });
}

void WriteConsecutiveRows(const KvBlock& block, int first_row, const QuantizedKvRows& rows,
                          int row_count) {
  if (row_count == kBlockTokenCount) return block.WriteQuantizedRows(rows);
  for (int index = 0; index < row_count; ++index)
    block.WriteQuantizedRow(first_row + index, rows[index]);
}

void EncodeBlock(const KvBlock& block, const BlockEncoding& encoding, int head_size, char* output,
                 int first_row) {
  if (encoding.role == BlockEncoding::Role::kAbsent) return;
  SelectCodec(head_size,
              [&](auto codec) { codec.EncodeBlock(block, encoding, output, first_row); });
  const size_t byte_count = ComputeEncodedBlockSize(encoding, head_size) - sizeof(uint32_t);
  const uint32_t checksum = -SumWords(output, byte_count);
  std::memcpy(output + byte_count, &checksum, sizeof(checksum));
}

bool BlockDecoder::DecodeRows(const char* input, const BlockEncoding& encoding, int first_row) {
  const int row_count = encoding.GetRowCount();
  row_mask_ |= UINT64_MAX >> (kKvBlockRowCount - row_count) << first_row;
  return SelectCodec(head_size_, [&](auto codec) {
    return codec.DecodeRows(input, encoding, std::span(rows_).subspan(first_row, row_count),
                            &logit_biases_[first_row]);
  });
}

void BlockDecoder::WriteRows(const KvBlock& block) const {
  if (row_mask_ == UINT64_MAX) return block.WriteQuantizedRows(rows_, logit_biases_);
  for (int row = 0; row < kKvBlockRowCount; ++row) {
    if ((row_mask_ >> row & 1) != 0) block.WriteQuantizedRow(row, rows_[row], logit_biases_[row]);
  }
}

bool DecodeBlock(const char* input, const BlockEncoding& encoding, int head_size,
                 const KvBlock& block, int first_row) {
  BlockDecoder decoder(head_size);
  if (!decoder.DecodeRows(input, encoding, first_row)) return false;
  decoder.WriteRows(block);
  return true;
}

}  // namespace seqsplit
